#include "models/dcn/pooling.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "models/dcn/element.h"

namespace spotps::models::dcn {
namespace {

constexpr size_t kPrefetchDistance = 32;
constexpr size_t kUsualDimension = 16;
alignas(base::kCacheLineBytes) constexpr float kZeros[kMaxEmbeddingDimension] = {};

// previous_values may be target.
void add_scaled_row(const float* previous_values, const float* source, float factor,
                    size_t dimension, float* target) {
#pragma GCC ivdep
#pragma GCC unroll 1  // GCC does not vectorize the loop once it has unrolled a constant count.
  for (size_t column = 0; column < dimension; ++column)
    target[column] = previous_values[column] + factor * source[column];
}

// Calls visit(key index, key's row, offset of the field in the inputs, value, dimension) for each
// feature.
template <typename RowLocator, typename Visitor>
SPOTPS_VECTORIZED [[gnu::flatten]] void visit_features(const Shape& shape, FeatureRows rows,
                                                       RowLocator locate_row, Visitor visit) {
  const size_t input_width = shape.input_width;
  const size_t end_offset = rows.row_offsets.back();
  const auto visit_rows = [&](size_t dimension) {
    for (size_t row = 0; row < rows.get_row_count(); ++row) {
      for (size_t offset = rows.row_offsets[row]; offset < rows.row_offsets[row + 1]; ++offset) {
        const size_t later_offset = std::min(offset + kPrefetchDistance, end_offset - 1);
        base::prefetch_line(locate_row(rows.key_indexes[later_offset], dimension));
        visit(rows.key_indexes[offset], locate_row(rows.key_indexes[offset], dimension),
              row * input_width + rows.fields[offset] * dimension, rows.values[offset], dimension);
      }
    }
  };
  if (shape.embedding_dimension == kUsualDimension) return visit_rows(kUsualDimension);
  visit_rows(shape.embedding_dimension);
}

void replace_zeros(const Shape& shape, std::span<const float> parameters, uint32_t field,
                   float* embedding) {
  const size_t dimension = shape.embedding_dimension;
  if (embedding[0] != 0 ||
      !std::all_of(embedding, embedding + dimension, [](float value) { return value == 0; })) {
    return;
  }
  std::copy_n(&parameters[shape.default_embedding_offset + field * dimension], dimension,
              embedding);
}

}  // namespace

void replace_absent_embeddings(const Shape& shape, std::span<const float> parameters,
                               std::span<const uint32_t> fields, std::span<float> embeddings) {
  for (size_t index = 0; index < fields.size(); ++index) {
    replace_zeros(shape, parameters, fields[index], &embeddings[index * shape.embedding_dimension]);
  }
}

void pool_embeddings(const Shape& shape, const FeatureRows& rows, const float* embeddings,
                     std::span<float> inputs) {
  std::ranges::fill(inputs, 0.0F);
  visit_features(
      shape, rows, [=](size_t index, size_t dimension) { return embeddings + index * dimension; },
      [=](size_t /*index*/, const float* embedding, size_t input_offset, float value,
          size_t dimension) {
        add_scaled_row(&inputs[input_offset], embedding, value, dimension, &inputs[input_offset]);
      });
}

void fill_empty_fields(const Shape& shape, std::span<const float> parameters, size_t row_count,
                       std::span<float> inputs) {
  for (size_t row = 0; row < row_count; ++row) {
    for (const uint32_t field : shape.filled_fields) {
      replace_zeros(shape, parameters, field,
                    &inputs[row * shape.input_width + field * shape.embedding_dimension]);
    }
  }
}

void center_input_gradients(const Shape& shape, std::span<const float> row_weights, float fraction,
                            std::span<float> input_gradients) {
  const double weight_sum = std::accumulate(row_weights.begin(), row_weights.end(), 0.0);
  if (fraction == 0 || weight_sum == 0) return;
  const size_t width = shape.input_width;
  std::vector<float> column_sums(width);
  float* const sums = column_sums.data();
  float* const gradients = input_gradients.data();
  visit_elements(row_weights.size(), width,
                 [=](size_t offset, size_t column) { sums[column] += gradients[offset]; });
  for (size_t row = 0; row < row_weights.size(); ++row) {
    const auto share = static_cast<float>(fraction * (row_weights[row] / weight_sum));
    visit_elements(1, width, [=, values = gradients + row * width](size_t, size_t column) {
      values[column] -= share * sums[column];
    });
  }
}

void add_embedding_gradients(const Shape& shape, const FeatureRows& rows,
                             std::span<const float> input_gradients, EmbeddingGradients gradients) {
  const auto locate_row = [=](size_t index, size_t dimension) {
    return (index < gradients.repeated_key_count ? gradients.of_repeated_keys
                                                 : gradients.of_all_keys) +
           index * dimension;
  };
  visit_features(
      shape, rows, locate_row,
      [=](size_t index, float* gradient, size_t input_offset, float value, size_t dimension) {
        const float* const candidates[] = {kZeros, gradient};  // A branch would be unpredictable.
        add_scaled_row(candidates[index < gradients.repeated_key_count],
                       &input_gradients[input_offset], value, dimension, gradient);
      });
}

}  // namespace spotps::models::dcn

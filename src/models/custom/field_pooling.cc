#include "models/custom/field_pooling.h"

#include <algorithm>

#include "base/vectorize.h"

namespace spotps::models {
namespace {

Status check_sizes(const Examples& examples, size_t dimension, size_t key_value_count,
                   size_t field_value_count) {
  if (key_value_count != examples.distinct_keys.size() * dimension ||
      field_value_count != examples.get_row_count() * examples.field_count * dimension) {
    return make_error(ErrorCode::kInvalidArgument,
                      "got {} row values and {} field values; expected {} each for {} keys and for "
                      "{} rows of {} fields",
                      key_value_count, field_value_count, dimension, examples.distinct_keys.size(),
                      examples.get_row_count(), examples.field_count);
  }
  if (examples.fields.empty() || std::ranges::max(examples.fields) < examples.field_count)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a feature has field {}, but the sampled input rows have {} fields",
                    std::ranges::max(examples.fields), examples.field_count);
}

template <bool kIsTransposed>
SPOTPS_VECTORIZED [[gnu::flatten]] void add_feature_products(const Examples& examples,
                                                             size_t dimension,
                                                             const float* __restrict source,
                                                             float* __restrict target) {
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    for (size_t feature = examples.offsets[row]; feature < examples.offsets[row + 1]; ++feature) {
      size_t source_offset = examples.key_indexes[feature] * dimension;
      size_t target_offset = (row * examples.field_count + examples.fields[feature]) * dimension;
      if constexpr (kIsTransposed) std::swap(source_offset, target_offset);
      const float value = examples.values[feature];
      for (size_t column = 0; column < dimension; ++column) {
        target[target_offset + column] += value * source[source_offset + column];
      }
    }
  }
}

}  // namespace

Status sum_rows_by_field(const Examples& examples, size_t dimension,
                         std::span<const float> key_rows, std::span<float> field_sums) {
  RETURN_IF_ERROR(check_sizes(examples, dimension, key_rows.size(), field_sums.size()));
  std::ranges::fill(field_sums, 0.0F);
  add_feature_products<false>(examples, dimension, key_rows.data(), field_sums.data());
  return {};
}

Status sum_gradients_by_key(const Examples& examples, size_t dimension,
                            std::span<const float> field_sums, std::span<float> key_rows) {
  RETURN_IF_ERROR(check_sizes(examples, dimension, key_rows.size(), field_sums.size()));
  std::ranges::fill(key_rows, 0.0F);
  add_feature_products<true>(examples, dimension, field_sums.data(), key_rows.data());
  return {};
}

}  // namespace spotps::models

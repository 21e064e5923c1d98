#include "models/dcn/dense_layout.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/hash.h"
#include "protocol/window_state.h"

namespace spotps::models::dcn {
namespace {

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Returns a value of mean 0 and variance 1.
float convert_to_uniform(uint64_t hash) {
  return static_cast<float>(static_cast<int32_t>(hash)) * 0x1p-31F * std::sqrt(3.0F);
}

// A block's step then has the root mean square of an orthogonal step of the whole layer, times
// sqrt(outputs / inputs), which changes the outputs of all layers equally. The projection of a
// cross layer, which has no bias, selects the fields that interact, and omits that factor to do so
// sooner.
float compute_step_scale(const Layer& layer, size_t block_length) {
  const auto output_count = static_cast<double>(layer.output_count);
  const auto column_count = static_cast<double>(layer.input_count + size_t{layer.has_bias});
  const double squared_gain = layer.has_bias ? output_count / column_count : 1;
  return static_cast<float>(
      std::sqrt(squared_gain * block_length / std::max(output_count, column_count)));
}

// Each cross layer multiplies the state by a function of the input, so their steps compound. Those
// of a deeper network together are as long as those of the depth for which the rate is meant.
float compute_cross_step_factor(const Shape& shape) {
  constexpr float kTunedLayerCount = 3;
  return std::min(kTunedLayerCount / static_cast<float>(shape.cross_layer_count), 1.0F);
}

}  // namespace

bool has_valid_layout(const pb::DcnSettings& settings) {
  constexpr size_t kMinBlockSide = 16;
  return settings.dense_row_size() >= kMinDenseRowSize &&
         settings.max_dense_block_side() >= kMinBlockSide &&
         settings.max_dense_block_side() <= settings.dense_row_size() &&
         std::cmp_less_equal(settings.first_additive_group_number(),
                             settings.field_group_sizes_size());
}

DenseLayout::DenseLayout(const pb::DcnSettings& settings)
    : row_size_(settings.dense_row_size()), max_block_side_(settings.max_dense_block_side()) {
  const Shape shape(settings);
  parameter_count_ = shape.parameter_count;
  Range group = {0, 0};  // Of the network's input.
  uint32_t group_number = 0;
  size_t additive_offset = shape.intercept_offset;
  for (const uint32_t field_count : settings.field_group_sizes()) {
    group = {group.begin + group.size, field_count * shape.embedding_dimension};
    const bool is_first_group = group.begin == 0;
    const size_t first_row_index = rows_.size();
    for (size_t index = 0; index < shape.layers.size(); ++index) {
      const Layer& layer = shape.layers[index];
      Block block = {layer, {0, layer.output_count}, {0, layer.input_count}, layer.has_bias};
      if (index < shape.get_first_mlp_index()) block.step_factor = compute_cross_step_factor(shape);
      if (index > shape.get_first_mlp_index()) {
        if (!is_first_group) break;
      } else if (index % 2 == 1) {
        block.outputs = group;
      } else {
        block.inputs = group;
        block.has_bias &= is_first_group;
      }
      split_block(block, first_row_index);
    }
    if (is_first_group) first_group_row_count_ = rows_.size();
    const uint32_t first_additive_number = settings.first_additive_group_number();
    if (++group_number < first_additive_number || first_additive_number == 0) continue;
    const size_t end_offset = shape.default_embedding_offset + group.begin + group.size;
    add_additive_rows(std::exchange(additive_offset, end_offset), end_offset);
  }
}

void DenseLayout::add_additive_rows(size_t begin_offset, size_t end_offset) {
  for (size_t offset = begin_offset; offset < end_offset; offset += row_size_) {
    const size_t size = std::min(row_size_, end_offset - offset);
    place_block({.layer = {.output_count = 1, .input_count = size, .weight_offset = offset},
                 .outputs = {0, 1},
                 .inputs = {0, size},
                 .has_bias = false,
                 .is_additive = true},
                rows_.size());
  }
}

// Orthogonalization costs each weight as much as its block's shorter side, so that is limited
// first.
void DenseLayout::split_block(const Block& block, size_t first_row_index) {
  const size_t column_count = block.get_column_count();
  const auto [short_size, long_size] = std::minmax(block.outputs.size, column_count);
  const size_t short_part_count = divide_rounding_up(short_size, max_block_side_);
  const size_t long_part_count =
      divide_rounding_up(long_size, row_size_ / divide_rounding_up(short_size, short_part_count));
  const bool is_tall = block.outputs.size > column_count;
  const size_t output_part_count = is_tall ? long_part_count : short_part_count;
  const size_t column_part_count = is_tall ? short_part_count : long_part_count;
  const auto get_part = [](Range range, size_t index, size_t part_count) {
    const size_t offset = range.size * index / part_count;
    return Range{range.begin + offset, range.size * (index + 1) / part_count - offset};
  };
  for (size_t output_part = 0; output_part < output_part_count; ++output_part) {
    for (size_t column_part = 0; column_part < column_part_count; ++column_part) {
      Block part = {block.layer, get_part(block.outputs, output_part, output_part_count),
                    get_part({block.inputs.begin, column_count}, column_part, column_part_count),
                    block.has_bias && column_part + 1 == column_part_count, block.step_factor};
      part.inputs.size -= size_t{part.has_bias};
      place_block(part, first_row_index);
    }
  }
}

void DenseLayout::place_block(const Block& block, size_t first_row_index) {
  const auto has_space = [&](const Row& row) {
    return row.used_size + block.get_size() <= row_size_ &&
           row.blocks.size() < protocol::kMaxRowMatrixCount;
  };
  const auto match = std::find_if(rows_.begin() + first_row_index, rows_.end(), has_space);
  Row& row = match == rows_.end() ? rows_.emplace_back() : *match;
  row.blocks.push_back(block);
  row.used_size += block.get_size();
}

template <typename Visitor>
void DenseLayout::visit_ranges(size_t row_index, Visitor visit) const {
  size_t offset = 0;
  for (const Block& block : rows_[row_index].blocks) {
    const Layer& layer = block.layer;
    for (size_t index = 0; index < block.outputs.size; ++index) {
      const size_t output = block.outputs.begin + index;
      visit(offset, layer.weight_offset + output * layer.input_count + block.inputs.begin,
            block.inputs.size);
      if (block.has_bias) visit(offset + block.inputs.size, layer.bias_offset + output, 1);
      offset += block.get_column_count();
    }
  }
}

void DenseLayout::pack_row(size_t row_index, std::span<const float> parameters,
                           std::span<float> row) const {
  visit_ranges(row_index, [&](size_t row_offset, size_t parameter_offset, size_t count) {
    std::copy_n(parameters.data() + parameter_offset, count, row.data() + row_offset);
  });
  std::ranges::fill(row.subspan(rows_[row_index].used_size), 0.0F);
}

void DenseLayout::unpack_row(size_t row_index, std::span<const float> row,
                             std::span<float> parameters) const {
  visit_ranges(row_index, [&](size_t row_offset, size_t parameter_offset, size_t count) {
    std::copy_n(row.data() + row_offset, count, parameters.data() + parameter_offset);
  });
}

std::vector<float> DenseLayout::unpack_rows(std::span<const float> rows) const {
  SPOTPS_CHECK(rows.size() == get_value_count());
  std::vector<float> parameters(parameter_count_);
  for (size_t index = 0; index < rows_.size(); ++index) {
    unpack_row(index, rows.subspan(index * row_size_, row_size_), parameters);
  }
  return parameters;
}

std::vector<float> DenseLayout::make_initial_row(size_t row_index, uint64_t seed) const {
  std::vector<float> row(row_size_ + protocol::kRowMatrixValueCount);
  float* values = row.data();
  float* descriptors = &row[row_size_];
  uint64_t hash_input = base::mix64(base::mix64(seed) + row_index);
  for (const Block& block : rows_[row_index].blocks) {
    const float stddev = row_index < first_group_row_count_
                             ? 1 / std::sqrt(3 * static_cast<float>(block.layer.input_count))
                             : 0;
    for (size_t output = 0; output < block.outputs.size; ++output) {
      std::generate_n(values, block.inputs.size,
                      [&] { return stddev * convert_to_uniform(base::mix64(hash_input++)); });
      values += block.get_column_count();
    }
    const protocol::RowMatrix descriptor = {
        .row_count = static_cast<float>(block.outputs.size),
        .column_count = static_cast<float>(block.get_column_count()),
        .step_scale = block.is_additive
                          ? protocol::kAdditiveStepScale
                          : block.step_factor *
                                compute_step_scale(block.layer, std::max(block.outputs.size,
                                                                         block.get_column_count())),
        .decay_scale = block.has_bias ? 1.0F : -1.0F};
    std::memcpy(descriptors, &descriptor, sizeof(descriptor));
    descriptors += sizeof(descriptor) / sizeof(float);
  }
  return row;
}

}  // namespace spotps::models::dcn

#include "models/dcn/feature_mapper.h"

#include <algorithm>
#include <cmath>

#include "data/feature_keys.h"
#include "models/dcn/shape.h"

namespace spotps::models::dcn {
namespace {

// So that no row's input is far beyond the others'.
constexpr float kMaxSummedCount = 4;

// Linear near 0 and logarithmic far from it, with 1 unchanged. Cross layers raise their input to a
// power, so it must be bounded.
float compress_value(float value) {
  constexpr float kMaxValue = 1e6F;
  constexpr double kAsinhOfOne = 0.881373587019543;
  if (value == 1) return 1;
  return static_cast<float>(std::asinh(double{std::clamp(value, -kMaxValue, kMaxValue)}) /
                            kAsinhOfOne);
}

}  // namespace

FeatureMapper::FeatureMapper(const pb::DcnSettings& settings)
    : field_source_(settings.field_source()),
      field_count_(count_fields(settings)),
      max_summed_counts_(field_count_ + 1, kMaxSummedCount),
      default_value_scale_(settings.default_value_scale()) {
  for (const uint32_t field : settings.mean_field_indexes()) {
    if (field < field_count_) max_summed_counts_[field] = 1;
  }
  for (int index = 0; index < settings.scaled_keys_size(); ++index) {
    value_scales_[settings.scaled_keys(index)] = settings.value_scales(index);
  }
}

uint32_t FeatureMapper::find_field(const data::ExampleBatch& batch, size_t offset) const {
  switch (field_source_) {
    case pb::FIELDS_FROM_KEY_PREFIX:
      return data::get_field_index(batch.keys[offset]);
    case pb::FIELDS_FROM_KEY_MODULO:
      return batch.keys[offset] % field_count_;
    default:
      return offset < batch.fields.size() ? batch.fields[offset] : 0;
  }
}

void FeatureMapper::limit_field_sums(std::span<const uint32_t> row_offsets,
                                     Buffers& buffers) const {
  uint32_t* const sizes = buffers.field_sizes.data();
  for (size_t row = 0; row + 1 < row_offsets.size(); ++row) {
    const auto fields = std::span(buffers.fields)
                            .subspan(row_offsets[row], row_offsets[row + 1] - row_offsets[row]);
    uint32_t max_size = 0;
    for (const uint32_t field : fields) max_size = std::max(max_size, ++sizes[field]);
    for (size_t index = 0; max_size > 1 && index < fields.size(); ++index) {
      const uint32_t field = fields[index];
      buffers.values[row_offsets[row] + index] *=
          std::min(max_summed_counts_[field] / static_cast<float>(sizes[field]), 1.0F);
    }
    for (const uint32_t field : fields) sizes[field] = 0;
  }
}

data::ExampleBatch FeatureMapper::map_batch(data::ExampleBatch batch, Buffers& buffers) const {
  const size_t feature_count = batch.keys.size();
  buffers.fields.resize(feature_count);
  buffers.values.assign(feature_count, 1);
  for (size_t offset = 0; offset < feature_count; ++offset) {
    buffers.fields[offset] = std::min(find_field(batch, offset), field_count_);
  }
  if (!batch.values.empty() || !value_scales_.empty() || default_value_scale_ != 1) {
    for (size_t offset = 0; offset < feature_count; ++offset) {
      if (is_mean_field(buffers.fields[offset])) continue;
      const auto entry = value_scales_.find(batch.keys[offset]);
      const float scale = entry == value_scales_.end() ? default_value_scale_ : entry->second;
      buffers.values[offset] =
          compress_value((batch.values.empty() ? 1 : batch.values[offset]) / scale);
    }
  }
  buffers.field_sizes.resize(field_count_ + 1);
  limit_field_sums(batch.row_offsets, buffers);
  for (size_t offset = 0; offset < feature_count; ++offset) {
    if (buffers.fields[offset] < field_count_) continue;
    buffers.fields[offset] = 0;
    buffers.values[offset] = 0;
  }
  if (field_source_ == pb::FIELDS_FROM_INPUT && batch.fields.size() != feature_count) {
    std::ranges::fill(buffers.values, NAN);
  }
  batch.fields = buffers.fields;
  batch.values = buffers.values;
  return batch;
}

}  // namespace spotps::models::dcn

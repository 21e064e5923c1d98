#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "data/example_batch.h"
#include "models/workload.pb.h"

namespace spotps::models::dcn {

// Gives each feature its field, and the factor by which its embedding is added to that field.
// Training and scoring share it. Immutable.
class FeatureMapper {
 public:
  // The memory of a mapped batch.
  struct Buffers {
    std::vector<uint32_t> fields;
    std::vector<float> values;
    std::vector<uint32_t> field_sizes;  // Of one row; zeros between rows.
  };

  // Requires valid settings.
  explicit FeatureMapper(const pb::DcnSettings& settings);

  // Returns the field of the feature at offset, which may be one that the model lacks.
  uint32_t find_field(const data::ExampleBatch& batch, size_t offset) const;

  bool is_mean_field(uint32_t field) const {
    return field < field_count_ && max_summed_counts_[field] == 1;
  }

  // Returns batch with a field and a value for every feature. One in an unknown field has the value
  // 0. With FIELDS_FROM_INPUT, the features of a batch without fields have the value NaN.
  data::ExampleBatch map_batch(data::ExampleBatch batch, Buffers& buffers) const;

 private:
  void limit_field_sums(std::span<const uint32_t> row_offsets, Buffers& buffers) const;

  pb::FieldSource field_source_;
  uint32_t field_count_;
  // By field, and one for unknown fields. A field with more features is that many times their mean.
  std::vector<float> max_summed_counts_;
  absl::flat_hash_map<uint64_t, float> value_scales_;
  float default_value_scale_;
};

}  // namespace spotps::models::dcn

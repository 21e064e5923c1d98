#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "data/example_batch.h"
#include "models/workload.pb.h"

namespace spotps::models {

struct ValueRange {
  float min_value = -std::numeric_limits<float>::infinity();
  float max_value = std::numeric_limits<float>::infinity();
  float magnitude = 0;  // As in pb::ValueRange; 0 for a key that is not listed.

  float clamp_value(float value) const { return std::min(std::max(value, min_value), max_value); }
  bool contains(float value) const { return value >= min_value && value <= max_value; }
};

// The ranges to which training and every scorer clamp feature values. Immutable.
class ValueRanges {
 public:
  explicit ValueRanges(const pb::ValueRanges& ranges = {});

  const ValueRange& find_range(uint64_t key) const {
    const auto entry = listed_ranges_.find(key);
    return entry == listed_ranges_.end() ? unlisted_range_ : entry->second;
  }

  float clamp_value(uint64_t key, float value) const {
    return common_range_.contains(value) ? value : find_range(key).clamp_value(value);
  }

  // Whether a batch whose values are all 1 may omit them.
  bool keeps_ones() const { return common_range_.contains(1); }

  // Returns batch with clamped values, which may be stored in buffer.
  data::ExampleBatch clamp_batch(data::ExampleBatch batch, std::vector<float>& buffer) const;

 private:
  absl::flat_hash_map<uint64_t, ValueRange> listed_ranges_;
  ValueRange unlisted_range_;
  ValueRange common_range_;  // The intersection of all ranges, which may be empty.
};

absl::flat_hash_set<uint64_t> list_real_column_keys(const pb::InputSchema& schema);

}  // namespace spotps::models

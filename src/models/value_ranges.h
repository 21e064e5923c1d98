#pragma once

#include <absl/container/flat_hash_map.h>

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
};

// The ranges to which training and every scorer clamp feature values. Immutable.
class ValueRanges {
 public:
  explicit ValueRanges(const pb::ValueRanges& ranges = {});

  const ValueRange& find_range(uint64_t key) const {
    const auto entry = listed_ranges_.find(key);
    return entry == listed_ranges_.end() ? unlisted_range_ : entry->second;
  }

  // Whether a batch whose values are all 1 may omit them.
  bool keeps_ones() const { return keeps_ones_; }

  // Returns batch with clamped values, which may be stored in buffer.
  data::ExampleBatch clamp_batch(data::ExampleBatch batch, std::vector<float>& buffer) const;

 private:
  absl::flat_hash_map<uint64_t, ValueRange> listed_ranges_;
  ValueRange unlisted_range_;
  bool keeps_ones_ = true;
};

}  // namespace spotps::models

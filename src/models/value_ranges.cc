#include "models/value_ranges.h"

namespace spotps::models {

ValueRanges::ValueRanges(const pb::ValueRanges& ranges) {
  if (const float limit = ranges.unlisted_limit(); limit > 0) unlisted_range_ = {-limit, limit};
  keeps_ones_ = unlisted_range_.clamp_value(1) == 1;
  for (const pb::ValueRange& listed : ranges.listed()) {
    const ValueRange range = {listed.min_value(), listed.max_value(), listed.magnitude()};
    listed_ranges_[listed.key()] = range;
    keeps_ones_ &= range.clamp_value(1) == 1;
  }
}

data::ExampleBatch ValueRanges::clamp_batch(data::ExampleBatch batch,
                                            std::vector<float>& buffer) const {
  if (batch.values.empty() && keeps_ones_) return batch;
  buffer.resize(batch.keys.size());
  for (size_t offset = 0; offset < buffer.size(); ++offset) {
    buffer[offset] =
        find_range(batch.keys[offset]).clamp_value(batch.values.empty() ? 1 : batch.values[offset]);
  }
  batch.values = buffer;
  return batch;
}

}  // namespace spotps::models

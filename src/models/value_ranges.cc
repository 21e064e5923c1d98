#include "models/value_ranges.h"

#include "data/features/columns.h"

namespace spotps::models {

ValueRanges::ValueRanges(const pb::ValueRanges& ranges) {
  if (const float limit = ranges.unlisted_limit(); limit > 0) unlisted_range_ = {-limit, limit};
  common_range_ = unlisted_range_;
  for (const pb::ValueRange& range : ranges.listed()) {
    listed_ranges_[range.key()] = {range.min_value(), range.max_value(), range.magnitude()};
    common_range_ = {std::max(common_range_.min_value, range.min_value()),
                     std::min(common_range_.max_value, range.max_value())};
  }
}

data::ExampleBatch ValueRanges::clamp_batch(data::ExampleBatch batch,
                                            std::vector<float>& buffer) const {
  if (batch.values.empty() && keeps_ones()) return batch;
  buffer.resize(batch.keys.size());
  for (size_t offset = 0; offset < buffer.size(); ++offset) {
    buffer[offset] =
        clamp_value(batch.keys[offset], batch.values.empty() ? 1 : batch.values[offset]);
  }
  batch.values = buffer;
  return batch;
}

absl::flat_hash_set<uint64_t> list_real_column_keys(const pb::InputSchema& schema) {
  absl::flat_hash_set<uint64_t> keys;
  for (const data::Column& column : data::make_feature_columns(schema)) {
    if (column.type == data::ColumnType::kReal) keys.insert(data::make_hashed_key(column.seed));
  }
  return keys;
}

}  // namespace spotps::models

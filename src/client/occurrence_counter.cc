#include "client/occurrence_counter.h"

#include <utility>

namespace spotps::client {

OccurrenceCounter::OccurrenceCounter(const Examples* examples) {
  if (examples == nullptr) return;
  unreported_counts_.reserve(examples->distinct_keys.size());
  for (const uint64_t key : examples->keys) ++unreported_counts_[key];
}

Status OccurrenceCounter::append_counts(
    std::span<const uint64_t> keys, std::span<const float> values, size_t dimension,
    absl::FunctionRef<Status(std::span<const float>)> add_rows) {
  std::vector<float> rows;
  rows.reserve(values.size() + keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::span<const float> row = values.subspan(index * dimension, dimension);
    rows.insert(rows.end(), row.begin(), row.end());
    const auto entry = unreported_counts_.find(keys[index]);
    rows.push_back(entry == unreported_counts_.end() ? 1 : std::exchange(entry->second, 0));
  }
  Status status = add_rows(rows);
  if (status.ok()) return status;
  for (size_t index = 0; index < keys.size(); ++index) {
    const auto entry = unreported_counts_.find(keys[index]);
    if (entry != unreported_counts_.end())
      entry->second += rows[index * (dimension + 1) + dimension];
  }
  return status;
}

}  // namespace spotps::client

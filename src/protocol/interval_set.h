#pragma once

#include <absl/container/btree_map.h>
#include <absl/types/span.h>

#include <cstdint>
#include <vector>

namespace spotps::protocol {

// A set of integers whose size in memory is proportional to its number of intervals.
class IntervalSet {
 public:
  // Inserts [begin, end).
  void insert(uint64_t begin, uint64_t end);
  bool contains(uint64_t value) const;
  size_t get_interval_count() const { return ends_by_begin_.size(); }

  // Removes the lowest interval and returns its end. Requires a non-empty set.
  uint64_t remove_first_interval();

  // Alternating gap and interval lengths.
  std::vector<uint64_t> encode() const;
  static IntervalSet decode(absl::Span<const uint64_t> lengths);

 private:
  absl::btree_map<uint64_t, uint64_t> ends_by_begin_;
};

}  // namespace spotps::protocol

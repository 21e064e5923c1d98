#include "protocol/interval_set.h"

#include <algorithm>

namespace spotps::protocol {

void IntervalSet::insert(uint64_t begin, uint64_t end) {
  if (begin >= end) return;
  auto next = ends_by_begin_.upper_bound(begin);
  while (next != ends_by_begin_.end() && next->first <= end) {
    end = std::max(end, next->second);
    next = ends_by_begin_.erase(next);
  }
  if (next != ends_by_begin_.begin()) {
    uint64_t& previous_end = std::prev(next)->second;
    if (previous_end >= begin) {
      previous_end = std::max(previous_end, end);
      return;
    }
  }
  ends_by_begin_.emplace_hint(next, begin, end);
}

bool IntervalSet::contains(uint64_t value) const {
  const auto next = ends_by_begin_.upper_bound(value);
  return next != ends_by_begin_.begin() && value < std::prev(next)->second;
}

uint64_t IntervalSet::remove_first_interval() {
  const uint64_t end = ends_by_begin_.begin()->second;
  ends_by_begin_.erase(ends_by_begin_.begin());
  return end;
}

std::vector<uint64_t> IntervalSet::encode() const {
  std::vector<uint64_t> lengths;
  uint64_t position = 0;
  for (const auto& [begin, end] : ends_by_begin_) {
    lengths.push_back(begin - position);
    lengths.push_back(end - begin);
    position = end;
  }
  return lengths;
}

IntervalSet IntervalSet::decode(absl::Span<const uint64_t> lengths) {
  IntervalSet set;
  uint64_t position = 0;
  for (size_t index = 0; index + 1 < lengths.size(); index += 2) {
    const uint64_t begin = position + lengths[index];
    position = begin + lengths[index + 1];
    set.insert(begin, position);
  }
  return set;
}

}  // namespace spotps::protocol

#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::protocol {

// clock * partition_count + partition. The load units are [-load_unit_count, 0).
using UnitIndex = int64_t;

// The units [begin, end).
struct UnitRange {
  UnitIndex begin = 0;
  UnitIndex end = 0;

  bool operator==(const UnitRange&) const = default;

  bool empty() const { return end <= begin; }
  int64_t size() const { return end - begin; }
  bool contains(UnitIndex index) const { return begin <= index && index < end; }
  bool contains(UnitRange other) const { return begin <= other.begin && other.end <= end; }
  bool overlaps(UnitRange other) const { return !intersect(other).empty(); }
  UnitRange intersect(UnitRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
};

constexpr UnitRange kAllUnits = {-(UnitIndex{1} << 61), UnitIndex{1} << 61};

// Converts between a job's UnitId and UnitIndex.
class UnitNumbering {
 public:
  explicit UnitNumbering(const pb::JobSpec& spec)
      : partition_count_(spec.partition_count()), load_unit_count_(spec.load_unit_count()) {}

  UnitIndex get_index(UnitId unit) const { return get_clock_begin(unit.clock) + unit.partition; }

  UnitId get_unit(UnitIndex index) const {
    if (index < 0) return {kLoadClock, static_cast<uint32_t>(index + load_unit_count_)};
    return {index / partition_count_, static_cast<uint32_t>(index % partition_count_)};
  }

  UnitIndex get_clock_begin(Clock clock) const {
    return clock == kLoadClock ? -load_unit_count_ : clock * partition_count_;
  }

  // Returns the longest run at the start of units: at most max_length units of one clock.
  UnitRange get_first_run(UnitRange units, int64_t max_length) const {
    return {units.begin, std::min({units.end, units.begin + max_length,
                                   get_clock_begin(get_unit(units.begin).clock + 1)})};
  }

 private:
  int64_t partition_count_;
  int64_t load_unit_count_;
};

}  // namespace spotps::protocol

#pragma once

#include "input/unit_layout.h"
#include "protocol/interval_set.h"

namespace spotps::migration {

// The input of each unit in a job of release 0.1.0 or 0.2.0. Each clock takes a consecutive part of
// the work, which its partitions divide evenly.
class LegacyUnitLocator {
 public:
  // Requires position_count > 0 and clock_count > layout.ramp_end_offsets_size().
  LegacyUnitLocator(pb::UnitLayout layout, uint64_t position_count, uint32_t partition_count,
                    int64_t clock_count);

  // Returns the length of the work of all earlier clocks.
  uint64_t get_clock_offset(int64_t clock) const;

  // Returns the unit's non-empty ranges of positions.
  std::vector<data::PositionRange> list_ranges(uint32_t partition, int64_t clock) const;

  // Returns those of all units whose indexes are not in committed_units, in the order of the work.
  std::vector<data::PositionRange> list_remaining_ranges(
      const protocol::IntervalSet& committed_units) const;

 private:
  data::PositionRange get_work_range(uint32_t partition, int64_t clock) const;
  // Returns the first clock of the window that contains clock, and the clock after its last.
  std::pair<int64_t, int64_t> get_window(int64_t clock) const;
  void append_stratum_ranges(data::PositionRange work,
                             std::vector<data::PositionRange>& ranges) const;
  void append_ranges(data::PositionRange work, std::vector<data::PositionRange>& ranges) const;

  pb::UnitLayout layout_;
  uint32_t partition_count_;
  int64_t clock_count_;
  uint64_t epoch_length_;
  input::WorkOrder order_;
};

}  // namespace spotps::migration

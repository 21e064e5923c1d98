#pragma once

#include <absl/functional/function_ref.h>

#include "models/unit_layout.h"

namespace spotps::migration {

// The input of each unit in a job of release 0.1.0 or 0.2.0. Each clock takes a consecutive part of
// the work, which its partitions divide evenly.
class LegacyUnitLocator {
 public:
  // Requires position_count > 0 and clock_count > layout.ramp_end_offsets_size().
  LegacyUnitLocator(pb::UnitLayout layout, uint64_t position_count, uint32_t partition_count,
                    int64_t clock_count);

  data::PositionRange get_work_range(uint32_t partition, int64_t clock) const;

  // Returns the unit's non-empty ranges of positions.
  std::vector<data::PositionRange> list_ranges(uint32_t partition, int64_t clock) const;

 private:
  // Returns the first clock of the window that contains clock, and the clock after its last.
  std::pair<int64_t, int64_t> get_window(int64_t clock) const;
  void append_stratum_ranges(data::PositionRange work,
                             std::vector<data::PositionRange>& ranges) const;
  uint64_t get_clock_offset(int64_t clock) const;

  pb::UnitLayout layout_;
  uint32_t partition_count_;
  int64_t clock_count_;
  uint64_t epoch_length_;
  models::WorkOrder order_;
};

// Returns a current layout in which each unit that is_needed accepts, by its number, has the same
// positions as in legacy_layout. Other units may have none. clock_count excludes validation clocks.
// The job's manifest needs no conversion.
pb::UnitLayout convert_unit_layout(const pb::UnitLayout& legacy_layout, uint64_t position_count,
                                   uint32_t partition_count, int64_t clock_count,
                                   absl::FunctionRef<bool(uint64_t)> is_needed);

}  // namespace spotps::migration

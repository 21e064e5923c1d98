#pragma once

#include <cstdint>
#include <vector>

#include "data/position_range.h"
#include "models/workload.pb.h"

namespace spotps::models {

using data::PositionRange;

// Returns the start of part `index` when [0, length) is divided into part_count even parts.
constexpr uint64_t get_part_offset(uint64_t length, uint64_t index, uint64_t part_count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(length) * index / part_count);
}

// Returns the number of work offsets in one epoch: position_count, rounded up to whole blocks.
uint64_t get_epoch_length(const pb::UnitLayout& layout, uint64_t position_count);

// The input of each unit, a pure function of the job. The units' ranges tile
// [0, position_count) once for each epoch.
class UnitLocator {
 public:
  // Requires position_count > 0 and clock_count > layout.ramp_end_offsets_size().
  UnitLocator(pb::UnitLayout layout, uint64_t position_count, uint32_t partition_count,
              int64_t clock_count);

  // Returns the non-empty ranges of a run of unit_count partitions, in ascending order; possibly
  // none.
  std::vector<PositionRange> list_ranges(uint32_t partition, int64_t clock,
                                         uint32_t unit_count = 1) const;

  // Returns the first clock of the window that contains clock, and the clock after its last.
  std::pair<int64_t, int64_t> get_window(int64_t clock) const;

 private:
  PositionRange get_work_range(uint32_t partition, int64_t clock) const;
  void append_block_ranges(PositionRange work, std::vector<PositionRange>& ranges) const;
  void append_stratum_ranges(PositionRange work, std::vector<PositionRange>& ranges) const;
  uint64_t get_clock_offset(int64_t clock) const;

  pb::UnitLayout layout_;
  uint64_t position_count_;
  uint32_t partition_count_;
  int64_t clock_count_;
  uint64_t epoch_length_;
  uint64_t block_size_;
  uint64_t block_count_;
  uint64_t block_stride_;
};

}  // namespace spotps::models

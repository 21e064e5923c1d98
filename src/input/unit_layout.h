#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "data/position_range.h"
#include "input/unit_layout.pb.h"

// The input of each unit, a pure function of the job. pb::UnitLayout defines the terms.
namespace spotps::input {

using data::get_part_offset;
using data::PositionRange;

// Consecutive units, numbered clock * partition_count + partition.
using UnitRange = PositionRange;

inline bool ranges_overlap(UnitRange first, UnitRange second) {
  return std::max(first.begin, second.begin) < std::min(first.end, second.end);
}

// Returns the number of work offsets in one epoch: position_count, with each stripe rounded up to
// whole blocks.
uint64_t get_epoch_length(const pb::UnitLayout& layout, uint64_t position_count);

// Maps work offsets to input positions.
class WorkOrder {
 public:
  // Requires position_count > 0.
  WorkOrder(const pb::UnitLayout& layout, uint64_t position_count);

  // Appends the non-empty ranges of positions that work covers.
  void append_ranges(PositionRange work, std::vector<PositionRange>& ranges) const;

 private:
  // Returns the positions of a block, which are fewer than block_size_ at the end of a stripe.
  PositionRange locate_block(uint64_t block_number) const;
  // Takes a non-empty range of the input, or of the listed ranges' concatenation if there are any.
  void append_positions(PositionRange range, std::vector<PositionRange>& ranges) const;

  std::vector<uint64_t> listed_begins_;
  std::vector<uint64_t> listed_offsets_;  // Of each range in the concatenation, then its length.
  uint64_t position_count_;
  uint64_t block_size_;
  uint64_t split_count_;
  uint64_t blocks_per_split_;
  uint64_t blocks_per_stripe_;
  uint64_t block_stride_;
};

class UnitLocator {
 public:
  // Requires position_count > 0.
  UnitLocator(const pb::UnitLayout& layout, uint64_t position_count);

  uint64_t get_unit_count() const { return section_units_.back(); }

  // Returns the non-empty ranges of units, in the order of the work; possibly none. Requires
  // units.end <= get_unit_count().
  std::vector<PositionRange> list_ranges(UnitRange units) const;

  // Returns the units of the section of unit. Requires unit < get_unit_count().
  UnitRange find_section(uint64_t unit) const;

 private:
  uint64_t get_work_offset(uint64_t unit) const;

  WorkOrder order_;
  // The start of each section, then the end of the last.
  std::vector<uint64_t> section_units_;
  std::vector<uint64_t> section_offsets_;
};

}  // namespace spotps::input

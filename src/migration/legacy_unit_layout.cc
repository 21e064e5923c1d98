#include "migration/legacy_unit_layout.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/hash.h"

namespace spotps::migration {

using data::get_part_offset;
using data::PositionRange;

LegacyUnitLocator::LegacyUnitLocator(pb::UnitLayout layout, uint64_t position_count,
                                     uint32_t partition_count, int64_t clock_count)
    : layout_(std::move(layout)),
      partition_count_(partition_count),
      clock_count_(clock_count),
      epoch_length_(input::get_epoch_length(layout_, position_count)),
      order_(layout_, position_count) {}

uint64_t LegacyUnitLocator::get_clock_offset(int64_t clock) const {
  const int ramp_clock_count = layout_.ramp_end_offsets_size();
  const int64_t ramp_clock = std::min<int64_t>(clock, ramp_clock_count);
  const uint64_t ramp_offset = ramp_clock == 0 ? 0 : layout_.ramp_end_offsets(ramp_clock - 1);
  return ramp_offset + get_part_offset(epoch_length_ * layout_.epoch_count() - ramp_offset,
                                       clock - ramp_clock, clock_count_ - ramp_clock_count);
}

std::pair<int64_t, int64_t> LegacyUnitLocator::get_window(int64_t clock) const {
  const int64_t length = std::max<int64_t>(layout_.window_clock_count(), 1);
  if (layout_.stratum_count() > 0) {
    const int64_t first_clock = clock / length * length;
    return {first_clock, std::min(first_clock + length, clock_count_)};
  }
  // In time order the last windows halve, so that a row's distance from the end of the job changes
  // by a factor of 2 at most.
  const int64_t distance = clock_count_ - clock;
  if (distance >= length) {
    const int64_t end_clock = clock_count_ - distance / length * length + 1;
    return {std::max<int64_t>(end_clock - length, 0), end_clock};
  }
  const auto min_distance = static_cast<int64_t>(std::bit_floor<uint64_t>(distance));
  return {std::max<int64_t>(clock_count_ - std::min(2 * min_distance, length) + 1, 0),
          clock_count_ - min_distance + 1};
}

PositionRange LegacyUnitLocator::get_work_range(uint32_t partition, int64_t clock) const {
  const auto [first_clock, end_clock] = get_window(clock);
  uint64_t offset = get_clock_offset(first_clock);
  uint64_t length = 0;
  for (int64_t other_clock = first_clock; other_clock < end_clock; ++other_clock) {
    const uint64_t clock_length = get_clock_offset(other_clock + 1) - get_clock_offset(other_clock);
    const uint64_t begin = get_part_offset(clock_length, partition, partition_count_);
    const uint64_t end = get_part_offset(clock_length, partition + 1, partition_count_);
    offset += other_clock < clock ? end : begin;
    if (other_clock == clock) length = end - begin;
  }
  return {offset, offset + length};
}

std::vector<PositionRange> LegacyUnitLocator::list_ranges(uint32_t partition, int64_t clock) const {
  std::vector<PositionRange> ranges;
  append_ranges(get_work_range(partition, clock), ranges);
  return ranges;
}

std::vector<PositionRange> LegacyUnitLocator::list_remaining_ranges(
    const protocol::IntervalSet& committed_units) const {
  protocol::IntervalSet work;
  for (uint32_t partition = 0; partition < partition_count_; ++partition) {
    const auto is_committed = [&](int64_t clock) {
      return committed_units.contains(clock * partition_count_ + partition);
    };
    for (int64_t clock = 0; clock < clock_count_; ++clock) {
      if (is_committed(clock)) continue;
      // A partition's units in a window are adjacent in the work.
      const uint64_t begin = get_work_range(partition, clock).begin;
      const int64_t end_clock = get_window(clock).second;
      while (clock + 1 < end_clock && !is_committed(clock + 1)) ++clock;
      work.insert(begin, get_work_range(partition, clock).end);
    }
  }
  std::vector<PositionRange> ranges;
  const std::vector<uint64_t> lengths = work.encode();
  for (uint64_t index = 0, end = 0; index < lengths.size(); index += 2) {
    const uint64_t begin = end + lengths[index];
    end = begin + lengths[index + 1];
    append_ranges({begin, end}, ranges);
  }
  return ranges;
}

void LegacyUnitLocator::append_ranges(PositionRange work,
                                      std::vector<PositionRange>& ranges) const {
  if (layout_.stratum_count() > 0) return append_stratum_ranges(work, ranges);
  order_.append_ranges(work, ranges);
}

// Offset x of an epoch is element x / stratum_count of stratum x % stratum_count. Each stratum is
// rotated by another fraction, so that strata are not in phase if the input is periodic.
void LegacyUnitLocator::append_stratum_ranges(PositionRange work,
                                              std::vector<PositionRange>& ranges) const {
  constexpr uint64_t kGoldenFraction = 0x9e3779b97f4a7c15;  // Of 2^64.
  const uint64_t stratum_count = layout_.stratum_count();
  while (work.begin < work.end) {
    const uint64_t begin = work.begin % epoch_length_;
    const uint64_t end = std::min(begin + work.end - work.begin, epoch_length_);
    uint64_t fraction = base::mix64(work.begin / epoch_length_);
    uint64_t stratum_position = 0;
    for (uint64_t stratum = 0; stratum < stratum_count; ++stratum, fraction += kGoldenFraction) {
      const auto count_elements = [&](uint64_t end_offset) {
        return (end_offset + stratum_count - 1 - stratum) / stratum_count;
      };
      const uint64_t size = count_elements(epoch_length_);
      const auto rotation = static_cast<uint64_t>(static_cast<__uint128_t>(fraction) * size >> 64);
      for (uint64_t index = count_elements(begin); index < count_elements(end);) {
        const uint64_t offset = (index + rotation) % size;
        const uint64_t length = std::min(count_elements(end) - index, size - offset);
        ranges.push_back({stratum_position + offset, stratum_position + offset + length});
        index += length;
      }
      stratum_position += size;
    }
    work.begin += end - begin;
  }
}

}  // namespace spotps::migration

#include "models/unit_layout.h"

#include <algorithm>
#include <bit>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/hash.h"

namespace spotps::models {
namespace {

// Multiples of stride modulo count are evenly spread, for every length of run, if stride / count
// has small continued-fraction terms. Returns the largest term, or count if they are not coprime.
uint64_t compute_largest_quotient(uint64_t count, uint64_t stride) {
  if (std::gcd(count, stride) != 1) return count;
  uint64_t largest_quotient = 0;
  for (; stride > 1; count = std::exchange(stride, count % stride)) {
    largest_quotient = std::max(largest_quotient, count / stride);
  }
  return std::max(largest_quotient, count - 1);
}

// Returns a stride that is coprime to block_count and near its golden section.
uint64_t choose_block_stride(uint64_t block_count) {
  constexpr uint64_t kCandidateCount = 256;
  const auto first_stride = static_cast<uint64_t>(block_count / std::numbers::phi);
  uint64_t best_stride = 1;
  for (uint64_t stride = std::max<uint64_t>(first_stride, 1);
       stride < std::min(block_count, first_stride + kCandidateCount); ++stride) {
    if (compute_largest_quotient(block_count, stride) <
        compute_largest_quotient(block_count, best_stride)) {
      best_stride = stride;
    }
  }
  return best_stride;
}

}  // namespace

uint64_t get_epoch_length(const pb::UnitLayout& layout, uint64_t position_count) {
  const uint64_t block_size = std::max<uint64_t>(layout.shuffle_block_size(), 1);
  return (position_count + block_size - 1) / block_size * block_size;
}

UnitLocator::UnitLocator(pb::UnitLayout layout, uint64_t position_count, uint32_t partition_count,
                         int64_t clock_count)
    : layout_(std::move(layout)),
      position_count_(position_count),
      partition_count_(partition_count),
      clock_count_(clock_count),
      epoch_length_(get_epoch_length(layout_, position_count)),
      block_size_(layout_.shuffle_block_size() > 0 ? layout_.shuffle_block_size() : epoch_length_),
      block_count_(epoch_length_ / block_size_),
      block_stride_(choose_block_stride(block_count_)) {}

uint64_t UnitLocator::get_clock_offset(int64_t clock) const {
  const int ramp_clock_count = layout_.ramp_end_offsets_size();
  const int64_t ramp_clock = std::min<int64_t>(clock, ramp_clock_count);
  const uint64_t ramp_offset = ramp_clock == 0 ? 0 : layout_.ramp_end_offsets(ramp_clock - 1);
  return ramp_offset + get_part_offset(epoch_length_ * layout_.epoch_count() - ramp_offset,
                                       clock - ramp_clock, clock_count_ - ramp_clock_count);
}

std::pair<int64_t, int64_t> UnitLocator::get_window(int64_t clock) const {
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

PositionRange UnitLocator::get_work_range(uint32_t partition, int64_t clock) const {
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

std::vector<PositionRange> UnitLocator::list_ranges(uint32_t partition, int64_t clock,
                                                    uint32_t unit_count) const {
  std::vector<PositionRange> work_ranges;
  for (uint32_t index = 0; index < unit_count; ++index) {
    const PositionRange work = get_work_range(partition + index, clock);
    if (work_ranges.empty() || work_ranges.back().end != work.begin) work_ranges.push_back(work);
    work_ranges.back().end = work.end;
  }
  std::vector<PositionRange> ranges;
  for (const PositionRange& work : work_ranges) {
    if (layout_.stratum_count() > 0) {
      append_stratum_ranges(work, ranges);
    } else {
      append_block_ranges(work, ranges);
    }
  }
  std::ranges::sort(ranges, {}, &PositionRange::begin);
  return ranges;
}

// Offset x of an epoch is element x / stratum_count of stratum x % stratum_count. Each stratum is
// rotated by another fraction, so that strata are not in phase if the input is periodic.
void UnitLocator::append_stratum_ranges(PositionRange work,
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

void UnitLocator::append_block_ranges(PositionRange work,
                                      std::vector<PositionRange>& ranges) const {
  auto [offset, end_offset] = work;
  while (offset < end_offset) {
    const uint64_t block_number = offset / block_size_;
    const uint64_t epoch = block_number / block_count_;
    const auto block = static_cast<uint64_t>(
        (static_cast<__uint128_t>(block_number) * block_stride_ + base::mix64(epoch)) %
        block_count_);
    const uint64_t length = std::min(end_offset - offset, block_size_ - offset % block_size_);
    const uint64_t begin = block * block_size_ + offset % block_size_;
    if (begin < position_count_) {
      ranges.push_back({begin, std::min(begin + length, position_count_)});
    }
    offset += length;
  }
}

}  // namespace spotps::models

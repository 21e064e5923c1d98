#include "models/unit_layout.h"

#include <algorithm>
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

std::vector<PositionRange> UnitLocator::list_ranges(uint32_t partition, int64_t clock,
                                                    uint32_t unit_count) const {
  const uint64_t clock_offset = get_clock_offset(clock);
  const uint64_t clock_length = get_clock_offset(clock + 1) - clock_offset;
  uint64_t offset = clock_offset + get_part_offset(clock_length, partition, partition_count_);
  const uint64_t end_offset =
      clock_offset + get_part_offset(clock_length, partition + unit_count, partition_count_);
  std::vector<PositionRange> ranges;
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
  std::ranges::sort(ranges, {}, &PositionRange::begin);
  return ranges;
}

}  // namespace spotps::models

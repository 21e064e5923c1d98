#include "input/unit_layout.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "base/hash.h"

namespace spotps::input {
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

// Returns 0 and the running sums of lengths.
std::vector<uint64_t> list_offsets(const google::protobuf::RepeatedField<uint64_t>& lengths) {
  std::vector<uint64_t> offsets(lengths.size() + 1);
  std::inclusive_scan(lengths.begin(), lengths.end(), offsets.begin() + 1);
  return offsets;
}

// Returns the index of the last of the ascending offsets that is at most value.
size_t find_interval(const std::vector<uint64_t>& offsets, uint64_t value) {
  return std::ranges::upper_bound(offsets, value) - offsets.begin() - 1;
}

}  // namespace

uint64_t get_epoch_length(const pb::UnitLayout& layout, uint64_t position_count) {
  const uint64_t multiple = std::max<uint64_t>(layout.shuffle_block_size(), 1) *
                            std::max(layout.shuffled_split_count(), 1U) *
                            std::max(layout.stripe_count(), 1U);
  return (position_count + multiple - 1) / multiple * multiple;
}

WorkOrder::WorkOrder(const pb::UnitLayout& layout, uint64_t position_count)
    : listed_begins_(layout.listed_begins().begin(), layout.listed_begins().end()),
      listed_offsets_(list_offsets(layout.listed_lengths())),
      position_count_(listed_begins_.empty() ? position_count : listed_offsets_.back()),
      block_size_(layout.shuffle_block_size() > 0 ? layout.shuffle_block_size() : position_count_),
      split_count_(std::max(layout.shuffled_split_count(), 1U)),
      blocks_per_split_(get_epoch_length(layout, position_count_) / block_size_ / split_count_),
      blocks_per_stripe_(blocks_per_split_ / std::max(layout.stripe_count(), 1U)),
      block_stride_(choose_block_stride(blocks_per_split_)) {}

PositionRange WorkOrder::locate_block(uint64_t block_number) const {
  const uint64_t split_number = block_number / blocks_per_split_;
  const uint64_t epoch_hash = base::mix64(split_number / split_count_);
  const auto index = static_cast<uint64_t>(
      (static_cast<__uint128_t>(block_number) * block_stride_ + epoch_hash) % blocks_per_split_);
  const uint64_t part = index / blocks_per_stripe_;
  // Each part is rotated differently, so that stripes are not in phase if the input is periodic.
  const uint64_t stripe =
      part * split_count_ +
      (split_number + base::mix64(epoch_hash + part) % split_count_) % split_count_;
  const uint64_t stripe_count = blocks_per_split_ / blocks_per_stripe_ * split_count_;
  const uint64_t begin = get_part_offset(position_count_, stripe, stripe_count) +
                         index % blocks_per_stripe_ * block_size_;
  return {begin, std::clamp(get_part_offset(position_count_, stripe + 1, stripe_count), begin,
                            begin + block_size_)};
}

void WorkOrder::append_positions(PositionRange range, std::vector<PositionRange>& ranges) const {
  if (listed_begins_.empty()) return ranges.push_back(range);
  for (size_t index = find_interval(listed_offsets_, range.begin); range.begin < range.end;
       ++index) {
    const uint64_t begin = listed_begins_[index] + range.begin - listed_offsets_[index];
    const uint64_t length = std::min(range.end, listed_offsets_[index + 1]) - range.begin;
    ranges.push_back({begin, begin + length});
    range.begin += length;
  }
}

void WorkOrder::append_ranges(PositionRange work, std::vector<PositionRange>& ranges) const {
  while (work.begin < work.end) {
    const uint64_t block_number = work.begin / block_size_;
    const PositionRange block = locate_block(block_number);
    const uint64_t begin = block.begin + work.begin % block_size_;
    const uint64_t end = std::min(begin + work.get_length(), block.end);
    if (begin < end) append_positions({begin, end}, ranges);
    work.begin = (block_number + 1) * block_size_;
  }
}

UnitLocator::UnitLocator(const pb::UnitLayout& layout, uint64_t position_count)
    : order_(layout, position_count),
      section_units_(list_offsets(layout.section_unit_counts())),
      section_offsets_(list_offsets(layout.section_lengths())) {}

uint64_t UnitLocator::get_work_offset(uint64_t unit) const {
  SPOTPS_CHECK(unit <= get_unit_count());
  const size_t index = find_interval(section_units_, unit);
  if (unit == section_units_[index]) return section_offsets_[index];
  return section_offsets_[index] +
         get_part_offset(section_offsets_[index + 1] - section_offsets_[index],
                         unit - section_units_[index],
                         section_units_[index + 1] - section_units_[index]);
}

UnitRange UnitLocator::find_section(uint64_t unit) const {
  const size_t index = find_interval(section_units_, unit);
  return {section_units_[index], section_units_[index + 1]};
}

std::vector<PositionRange> UnitLocator::list_ranges(UnitRange units) const {
  std::vector<PositionRange> ranges;
  order_.append_ranges({get_work_offset(units.begin), get_work_offset(units.end)}, ranges);
  return ranges;
}

}  // namespace spotps::input

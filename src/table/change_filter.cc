#include "table/change_filter.h"

#include <algorithm>

#include "base/prefetch.h"

namespace spotps::table {
namespace {

// Each changed row then shares its range with a quarter of an unchanged one.
constexpr uint64_t kBitsPerRow = 4;
// With this part of the bits set, the filter contains about three quarters of the rows.
constexpr uint64_t kBitsPerMaxSetBit = 6;

}  // namespace

ChangeFilter::ChangeFilter(uint64_t row_count)
    : words_(row_count * kBitsPerRow / kWordBitCount + 1) {}

void ChangeFilter::add_hashes(std::span<const uint64_t> hashes) {
  if (contains_all_hashes()) return;
  uint64_t* const words = words_.data();
  const uint64_t word_count = words_.size();
  uint64_t set_bit_count = set_bit_count_;
  for (const uint64_t hash : hashes)
    base::prefetch_line(&words[get_bit_index(hash, word_count) / kWordBitCount]);
  for (const uint64_t hash : hashes) {
    const uint64_t index = get_bit_index(hash, word_count);
    const uint64_t word = words[index / kWordBitCount];
    set_bit_count += ~word >> index % kWordBitCount & 1;
    words[index / kWordBitCount] = word | uint64_t{1} << index % kWordBitCount;
  }
  set_bit_count_ = set_bit_count;
  if (set_bit_count * kBitsPerMaxSetBit > word_count * kWordBitCount) *this = {};
}

// A range has the row that changed, and its share of all others.
uint64_t ChangeFilter::estimate_row_count(uint64_t row_count) const {
  if (contains_all_hashes()) return row_count;
  const auto other_row_count = static_cast<uint64_t>(__uint128_t{row_count} * set_bit_count_ /
                                                     (words_.size() * kWordBitCount));
  return std::min(row_count, set_bit_count_ + other_row_count);
}

}  // namespace spotps::table

#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace spotps::table {

// A superset of the hashes of the rows that have changed in a table: one bit for each of equally
// wide ranges of hashes. Ascending hashes therefore pass over its memory once.
class ChangeFilter {
 public:
  // Contains every hash, and takes no memory or time.
  ChangeFilter() = default;
  // Contains no hash, and is sized for a table of row_count rows.
  explicit ChangeFilter(uint64_t row_count);

  // Once most ranges have changed, the filter becomes the default one.
  void add_hashes(std::span<const uint64_t> hashes);

  bool contains_all_hashes() const { return words_.empty(); }
  bool contains_hash(uint64_t hash) const {
    if (contains_all_hashes()) return true;
    const uint64_t index = get_bit_index(hash, words_.size());
    return (words_[index / kWordBitCount] >> index % kWordBitCount & 1) != 0;
  }

  // Returns about how many rows it contains of a table that now has row_count.
  uint64_t estimate_row_count(uint64_t row_count) const;

 private:
  static constexpr uint64_t kWordBitCount = 64;

  static uint64_t get_bit_index(uint64_t hash, uint64_t word_count) {
    return static_cast<uint64_t>(__uint128_t{hash} * (word_count * kWordBitCount) >> 64);
  }

  std::vector<uint64_t> words_;
  uint64_t set_bit_count_ = 0;
};

}  // namespace spotps::table

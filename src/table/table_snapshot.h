#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "table/row_table.h"

namespace spotps::table {

// The rows of a table as they were at construction, read chunk by chunk while the table changes.
// Each row is copied once: when the scan reaches it, or just before its first modification.
// The table must outlive the snapshot.
class TableSnapshot {
 public:
  TableSnapshot(RowTable& table, size_t chunk_bytes);
  TableSnapshot(const TableSnapshot&) = delete;
  TableSnapshot& operator=(const TableSnapshot&) = delete;
  ~TableSnapshot();

  bool is_finished() const { return uncopied_row_count_ == 0 && full_chunks_.empty(); }

  // Returns packed (key, row) pairs in no particular order. Requires !is_finished().
  base::Buffer read_chunk();

 private:
  friend class RowTable;

  static constexpr uint32_t kWordSlotCount = 64;

  uint64_t& get_visited_word(size_t word_index) const {
    auto* const words =
        reinterpret_cast<uint64_t*>(visited_extents_[word_index >> extent_word_bits_].get());
    return words[word_index & ((size_t{1} << extent_word_bits_) - 1)];
  }

  void prefetch_slot(uint64_t slot) const {
    base::prefetch_line(&get_visited_word(std::min(slot / kWordSlotCount, word_count_ - 1)));
  }

  // Marks a slot, numbered across segments, as visited. Returns whether it was unvisited.
  bool visit_slot(uint64_t slot) {
    if (slot / kWordSlotCount >= word_count_) return false;
    uint64_t& word = get_visited_word(slot / kWordSlotCount);
    const uint64_t bit = uint64_t{1} << (slot % kWordSlotCount);
    const bool was_unvisited = (word & bit) == 0;
    word |= bit;
    return was_unvisited;
  }

  void copy_row(uint64_t key, const std::byte* row);
  void copy_word(size_t word_index);
  void copy_segment(uint32_t segment_index);

  RowTable& table_;
  const size_t packed_row_bytes_;
  const size_t chunk_row_count_;
  const size_t segment_word_count_;
  const size_t word_count_;
  const int extent_word_bits_;
  uint64_t uncopied_row_count_;
  // One bit for each slot. It is in pool memory, because faulting in new pages would hold pulls.
  std::vector<MemoryPool::Extent> visited_extents_;
  size_t next_word_index_ = 0;

  base::Buffer open_chunk_;
  size_t open_chunk_offset_ = 0;
  std::vector<base::Buffer> full_chunks_;
};

}  // namespace spotps::table

#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "table/ordered_hash_map.h"

namespace spotps::table {

// The writable rows of consecutive hashes.
struct RowBatch {
  size_t first_index = 0;  // Among the hashes of the call.
  std::span<const uint64_t> hashes;
  std::span<std::byte* const> rows;
  // The index of the first occurrence of each hash that had no row. That row is zeroed.
  std::span<const uint16_t> new_indexes;
};

// The hashes of rows to modify.
struct RowHashes {
  std::span<const uint64_t> hashes;
  // If set, what find_rows has stored for them at any earlier time. Requires wide rows.
  std::byte* const* found_rows = nullptr;
};

// Rows of one size, by the hashes of their keys. A narrow row is beside its hash. A wide row is in
// an append-only arena, because empty slots and moves would cost more than a pointer. Not
// thread-safe.
class RowTable {
 public:
  static constexpr size_t kMaxBatchSize = OrderedHashMap::kMaxBatchSize;

  // row_bytes is a positive multiple of 4. Results do not depend on salt.
  RowTable(MemoryPool& pool, size_t row_bytes, uint64_t salt);

  // Returns about the most memory that each row of a large table takes.
  static size_t estimate_row_memory(size_t row_bytes) {
    const bool is_wide = row_bytes > OrderedHashMap::kMaxPayloadBytes;
    const size_t payload_bytes = is_wide ? sizeof(std::byte*) : row_bytes;
    return (OrderedHashMap::kHashBytes + payload_bytes) * 3 / 2 + (is_wide ? row_bytes : 0);
  }

  bool has_wide_rows() const { return row_bytes_ > OrderedHashMap::kMaxPayloadBytes; }
  size_t get_row_bytes() const { return row_bytes_; }
  // Of a hash or key that is followed by its row.
  size_t get_packed_row_bytes() const { return OrderedHashMap::kHashBytes + row_bytes_; }
  uint64_t get_row_count() const { return map_.get_record_count(); }
  uint64_t get_memory_bytes() const { return map_.get_memory_bytes() + arena_bytes_; }

  // Stores the row of hashes[i], or nullptr, in rows[i], and prefetches it. Pointers last until
  // modify_rows, and those to wide rows as long as the table. Requires at most kMaxBatchSize
  // hashes.
  void find_rows(std::span<const uint64_t> hashes, std::byte** rows) const;

  // Passes the rows of hashes, which ascend and may repeat, to modify_batch in batches of up to
  // kMaxBatchSize, and inserts those that are absent.
  void modify_rows(RowHashes target, absl::FunctionRef<void(const RowBatch&)> modify_batch);

  // Copies the lowest packed (hash, row) pairs in [min_hash, max_hash] that fit output, and returns
  // them. May overwrite the rest of output.
  std::span<std::byte> copy_rows(uint64_t min_hash, uint64_t max_hash,
                                 std::span<std::byte> output) const;

 private:
  // Copies found_rows to rows, and looks up those that were absent.
  void restore_found_rows(std::span<const uint64_t> hashes, std::byte* const* found_rows,
                          std::byte** rows) const;
  // Writes the map's record for a new row, and returns that row.
  std::byte* create_row(uint64_t hash, std::byte* record);
  void extend_arena();

  MemoryPool& pool_;
  const size_t row_bytes_;
  OrderedHashMap map_;
  std::vector<MemoryPool::Allocation> arena_blocks_;
  std::span<std::byte> unused_arena_;
  uint64_t arena_bytes_ = 0;
};

}  // namespace spotps::table

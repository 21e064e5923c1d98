#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "table/row_table.h"

namespace spotps::table {

// The rows of a table as they were at construction, read chunk by chunk while the table changes.
// A row that the scan has not reached is saved just before its first modification. The table must
// outlive the snapshot.
class TableSnapshot {
 public:
  TableSnapshot(RowTable& table, size_t chunk_bytes);
  TableSnapshot(const TableSnapshot&) = delete;
  TableSnapshot& operator=(const TableSnapshot&) = delete;
  ~TableSnapshot();

  bool is_finished() const { return next_row_id_ == row_count_; }
  protocol::RowId get_next_row_id() const { return next_row_id_; }
  // Only the last chunk can have fewer rows.
  size_t get_chunk_row_count() const { return chunk_row_count_; }

  // Returns the next packed (key, row) pairs, in order of row ID. Requires !is_finished().
  base::Buffer read_chunk();

 private:
  friend class RowTable;

  void preserve_rows(std::span<const protocol::RowId> row_ids, std::byte* const* rows);

  RowTable& table_;
  const size_t row_word_count_;  // The size of a row, in 32-bit words.
  const uint32_t chunk_row_count_;
  const protocol::RowId row_count_;
  protocol::RowId next_row_id_ = 0;
  std::vector<uint64_t> saved_row_bits_;
  // For each chunk, the ID and then the words of each saved row.
  std::vector<std::vector<uint32_t>> saved_rows_;
};

}  // namespace spotps::table

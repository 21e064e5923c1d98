#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "table/change_filter.h"
#include "table/row_table.h"

namespace spotps::table {

// The rows of a table as they were at construction, read in order of hash while the table changes.
// The table must outlive the cursor.
class TableCursor {
 public:
  // It has only the rows that filter contains.
  TableCursor(const RowTable& table, MemoryPool& pool, ChangeFilter filter = {});

  bool is_finished() const { return unread_row_count_ == 0; }

  // Saves the rows that the scan has not reached. Call it before every modification of the table.
  void preserve_rows(const RowBatch& batch);

  // Returns the next packed (key, row) pairs: at most max_bytes, or one. Only a filter can leave
  // none. Requires !is_finished().
  base::Buffer read_chunk(size_t max_bytes);

 private:
  // Undoes the modifications of packed (hash, row) pairs, and returns those that remain.
  std::span<std::byte> restore_rows(std::span<std::byte> packed_rows, uint64_t max_hash) const;

  const RowTable& table_;
  const ChangeFilter filter_;
  uint64_t unread_row_count_;
  uint64_t next_hash_ = 0;
  // Each modified row as it was before, followed by a u32 that is 0 if it did not exist.
  RowTable saved_rows_;
};

}  // namespace spotps::table

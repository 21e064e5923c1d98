#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "table/key_index.h"
#include "table/row_kernel.h"

namespace spotps::table {

class TableSnapshot;

// One shard's rows of one table, numbered from 0 in the order of their insertion. Not thread-safe,
// but const calls can run concurrently. Pointers to rows last until the next insertion.
class RowTable {
 public:
  // The limit on the keys or row IDs of one call.
  static constexpr size_t kMaxBatchSize = KeyIndex::kMaxBatchSize;

  // salt randomizes the key index; results do not depend on it.
  RowTable(const RowKernel& kernel, MemoryPool& pool, uint64_t salt);
  RowTable(const RowTable&) = delete;
  RowTable& operator=(const RowTable&) = delete;

  const RowKernel& get_kernel() const { return kernel_; }
  uint64_t get_row_count() const { return rows_.get_row_count(); }
  uint64_t get_memory_bytes() const { return rows_.get_memory_bytes() + index_.get_memory_bytes(); }

  // Stores the ID of keys[i] in row_ids[i] and its row in rows[i], or kNoRowId and nullptr.
  void find_rows(std::span<const uint64_t> keys, protocol::RowId* row_ids,
                 const std::byte** rows) const;

  // Stores the ID of keys[i] in row_ids[i]. Inserts and initializes absent rows, in order.
  void find_or_insert_rows(std::span<const uint64_t> keys, protocol::RowId* row_ids);

  // Stores the row of row_ids[i], which must exist, in rows[i].
  void get_writable_rows(std::span<const protocol::RowId> row_ids, std::byte** rows);

 private:
  friend class TableSnapshot;

  const RowKernel& kernel_;
  RowArray rows_;
  KeyIndex index_;
  std::vector<TableSnapshot*> snapshots_;
};

}  // namespace spotps::table

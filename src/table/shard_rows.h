#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "table/row_table.h"
#include "table/table_schema.h"
#include "table/table_snapshot.h"

namespace spotps::table {

// One shard's rows in all tables of the job. Not thread-safe.
class ShardRows {
 public:
  ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt);

  // Writes the reply to a validated pull.
  // Calls can run concurrently with each other.
  void read_slice(const protocol::Slice& slice, std::byte* output) const;

  // Applies a validated update.
  void apply_slice(const protocol::Slice& slice, float staleness_fraction);

  // Takes the step of the windowed optimizers for a log batch that advances min_clock.
  void close_window(protocol::Clock previous_min_clock, protocol::Clock min_clock);

  // Inserts the next chunk of a snapshot. Returns kDataLoss if table or the size is invalid.
  Status insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows);

  // Returns the packed (key, row) pairs of those keys that have a row.
  std::vector<std::byte> copy_packed_rows(uint32_t table, std::span<const uint64_t> keys) const;

  std::vector<uint64_t> get_row_counts() const;
  uint64_t count_rows() const;
  uint64_t get_packed_bytes() const;
  uint64_t get_memory_bytes() const;

 private:
  friend class ShardSnapshot;

  template <typename Source, typename ModifyBatch>
  void modify_rows(uint32_t table, const Source& source, ModifyBatch modify_batch);
  void apply_block(const protocol::Block& block, float staleness_fraction);

  const TableSchema& schema_;
  std::shared_ptr<MemoryPool> pool_;
  std::deque<RowTable> tables_;
  // The (table, row ID) of every row that may have a gradient in the open window.
  absl::btree_set<std::pair<uint32_t, protocol::RowId>> window_rows_;
};

// The rows of a shard as they were at construction. It stays valid while they change.
class ShardSnapshot {
 public:
  struct Chunk {
    uint32_t table = 0;
    base::Buffer packed_rows;  // Empty only in the single chunk of an empty shard.
    bool is_last = false;
    size_t packed_row_bytes = 0;
    protocol::RowId first_row_id = 0;
    // Every later snapshot of the shard, on any replica, has a chunk with the same keys.
    bool has_final_keys = false;
  };

  ShardSnapshot(std::shared_ptr<ShardRows> rows, size_t chunk_bytes);

  const std::vector<uint64_t>& get_row_counts() const { return row_counts_; }

  // Chunks come in order of table and row ID. Requires that no earlier chunk was the last.
  Chunk read_chunk();

  // Returns the sum of the hashes of a chunk's rows, with their IDs.
  uint64_t compute_digest(const Chunk& chunk) const;

 private:
  void drop_finished_tables();

  std::shared_ptr<ShardRows> rows_;
  std::vector<uint64_t> row_counts_;
  std::deque<TableSnapshot> unfinished_tables_;
};

}  // namespace spotps::table

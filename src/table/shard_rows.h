#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "table/change_filter.h"
#include "table/row_table.h"
#include "table/table_cursor.h"
#include "table/table_schema.h"

namespace spotps::table {

// The format of packed rows. The two differ only for a table with narrow rows.
enum class RowFormat { kLayout, kServer };

// The scans for checkpoints restart the tracking of changes.
enum class ScanPurpose {
  kCopy,
  kBase,
  kDelta,  // Omits most rows that have not changed since the tracking was last restarted.
};

// One shard's rows in all tables of the job. Only its const functions, and those of its cursors
// beside them, may run concurrently.
class ShardRows {
 public:
  ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt);

  const TableSchema& get_schema() const { return schema_; }

  // Each is a Sweep of one validated slice.
  void read_slice(const protocol::Slice& slice, std::byte* output);
  void apply_slice(const protocol::Slice& slice, float staleness_fraction);

  // Both take the hashes of a validated block's keys from first_index on; a read takes at most
  // RowTable::kMaxBatchSize.
  void read_rows(const protocol::Block& block, size_t first_index, std::span<const uint64_t> hashes,
                 std::byte* block_reply) const;
  void write_rows(const protocol::Block& block, size_t first_index, RowHashes rows,
                  float staleness_fraction, uint8_t admission_epoch, uint64_t rounding_seed);

  // Returns the target for a later write_rows. If the table's rows never move, it looks them up
  // now, and stores one for each of hashes in rows.
  RowHashes find_rows_to_write(uint32_t table, std::span<const uint64_t> hashes,
                               std::byte** rows) const;

  // Takes the step of the windowed optimizers for a log batch that advances window_number.
  // See WindowOptimizer::take_step.
  void close_window(int64_t previous_window_number, int64_t window_number,
                    double reported_example_count = 0);
  bool has_windowed_table() const { return schema_.has_windowed_table(); }
  // Takes about a millisecond's part of that step, and returns whether it has finished. Until then,
  // nothing else may use the windowed tables.
  bool advance_step(int64_t previous_window_number, int64_t window_number,
                    double reported_example_count);
  // Returns whether close_window has rows to change.
  bool has_open_window() const;

  // Moves the windowed tables to the result, which another thread may use until it is attached.
  std::unique_ptr<ShardRows> detach_windowed_tables();
  void attach_tables(std::unique_ptr<ShardRows> detached) { tables_.merge(detached->tables_); }

  // Assigns packed (key, row) pairs, which is fastest in order of hash. Returns kDataLoss if table
  // or the size is invalid.
  Status insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows,
                            RowFormat format = RowFormat::kLayout);

  // Returns the packed (key, row) pairs of those keys that have a row, in RowFormat::kServer.
  std::vector<std::byte> copy_packed_rows(uint32_t table, std::span<const uint64_t> keys) const;

  std::vector<uint64_t> get_row_counts() const;
  uint64_t count_rows() const;
  uint64_t get_packed_bytes() const;  // In RowFormat::kServer.
  uint64_t get_memory_bytes() const;

  // Until the first call, all rows count as changed.
  void restart_change_tracking();
  // Returns about the part of get_packed_bytes that a scan for a delta would read.
  uint64_t estimate_changed_bytes() const;

 private:
  friend class ShardCursor;

  struct Table : RowTable {
    using RowTable::RowTable;

    std::vector<TableCursor*> cursors;
    ChangeFilter changes;
    // The hash of every row that may have a gradient in the open window.
    absl::btree_set<uint64_t> window_hashes;
    // The replies to quantized reads since the values last changed, by hash and bit count.
    mutable absl::flat_hash_map<std::pair<uint64_t, uint8_t>, base::Buffer> encoded_rows;
    mutable std::mutex encoded_rows_mutex;  // For concurrent reads.
  };

  Table& get_or_create_table(uint32_t table);
  // Encodes a row once for all reads of a window.
  void read_quantized_rows(const protocol::Block& block, size_t first_index,
                           std::span<const uint64_t> hashes, std::span<std::byte* const> rows,
                           std::byte* block_reply) const;
  void drop_encoded_rows(uint32_t table);
  void modify_rows(uint32_t table, RowHashes rows,
                   absl::FunctionRef<void(const RowBatch&)> modify_batch);
  // Passes the rows in RowFormat::kLayout.
  void modify_wide_rows(uint32_t table, RowHashes rows, uint64_t rounding_seed,
                        absl::FunctionRef<void(const RowBatch&)> modify_batch);

  const TableSchema& schema_;
  std::shared_ptr<MemoryPool> pool_;
  const uint64_t salt_;
  // Only those that have been written: a job may have millions of pairs of a table and a shard.
  std::map<uint32_t, Table> tables_;
};

// The rows of a shard as they were at construction. It stays valid while they change.
class ShardCursor {
 public:
  struct Chunk {
    uint32_t table = 0;
    base::Buffer packed_rows;  // Empty only in a delta, or in the only chunk of an empty shard.
    bool is_last = false;
    size_t packed_row_bytes = 0;
  };

  ShardCursor(std::shared_ptr<ShardRows> rows, size_t chunk_bytes,
              RowFormat format = RowFormat::kLayout, ScanPurpose purpose = ScanPurpose::kCopy);
  ShardCursor(const ShardCursor&) = delete;
  ShardCursor& operator=(const ShardCursor&) = delete;
  ~ShardCursor();

  const std::vector<uint64_t>& get_row_counts() const { return row_counts_; }

  // Rows come in order of table and hash, but chunk sizes vary. Requires that no earlier chunk was
  // the last.
  Chunk read_chunk();

  // Returns the sum of the checksums of a chunk's rows.
  static uint64_t compute_digest(const Chunk& chunk);

 private:
  struct UnfinishedTable {
    uint32_t table = 0;
    TableCursor cursor;

    UnfinishedTable(uint32_t table, const RowTable& rows, MemoryPool& pool, ChangeFilter filter)
        : table(table), cursor(rows, pool, std::move(filter)) {}
  };

  void drop_next_table();
  void drop_finished_tables();

  const std::shared_ptr<ShardRows> rows_;
  const size_t chunk_bytes_;
  const RowFormat format_;
  const std::vector<uint64_t> row_counts_;
  std::deque<UnfinishedTable> unfinished_tables_;
};

}  // namespace spotps::table

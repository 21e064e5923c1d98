#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "migration/legacy_slice.h"
#include "migration/legacy_update_rule.h"
#include "table/shard_rows.h"

namespace spotps::migration {

// One shard's rows during the replay of an earlier release's commits. A row's ID is its index in
// its table, in order of insertion. Each Status is kDataLoss for input that does not fit the
// tables.
class LegacyShard {
 public:
  // spec may be converted or not.
  explicit LegacyShard(const pb::JobSpec& spec);

  // Takes (key, row) pairs if keys is empty, and else the rows of those 8-byte keys.
  Status insert_rows(uint32_t table_index, std::span<const std::byte> keys,
                     std::span<const std::byte> rows);

  Status apply_block(const LegacyBlock& block, float staleness_fraction);
  void close_window(protocol::Clock previous_min_clock, protocol::Clock min_clock);

  // Calls write_chunk for the chunks of a current checkpoint.
  Status write_chunks(
      absl::FunctionRef<Status(const table::ShardCursor::Chunk&)> write_chunk) const;

 private:
  struct Table {
    size_t get_row_bytes() const { return rule.get_kernel().get_layout().row_bytes; }
    std::byte* get_writable_row(size_t row_id);
    size_t find_or_insert_row(uint64_t key);

    LegacyUpdateRule rule;
    absl::flat_hash_map<uint64_t, size_t> row_ids;
    std::vector<std::byte> rows;
    absl::flat_hash_set<size_t> window_row_ids;  // Of the rows that may have a gradient sum.
  };

  Status check_table_index(uint32_t table_index) const;

  std::vector<Table> tables_;
};

}  // namespace spotps::migration

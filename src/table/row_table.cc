#include "table/row_table.h"

#include <array>

#include "table/table_snapshot.h"

namespace spotps::table {

using protocol::RowId;

RowTable::RowTable(const RowKernel& kernel, MemoryPool& pool, uint64_t salt)
    : kernel_(kernel), rows_(pool, kernel.get_layout().row_bytes), index_(rows_, pool, salt) {}

void RowTable::find_rows(std::span<const uint64_t> keys, RowId* row_ids,
                         const std::byte** rows) const {
  const protocol::RowLayout& layout = kernel_.get_layout();
  index_.find_keys(keys, layout.pull_dimension * layout.value_bytes, row_ids, rows);
}

void RowTable::find_or_insert_rows(std::span<const uint64_t> keys, RowId* row_ids) {
  std::array<const std::byte*, kMaxBatchSize> found_rows;
  index_.find_keys(keys, /*used_bytes=*/0, row_ids, found_rows.data());
  const RowId first_new_row_id = rows_.get_row_count();
  const bool has_zero_initial_rows = kernel_.has_zero_initial_rows();
  for (size_t index = 0; index < keys.size(); ++index) {
    if (row_ids[index] != protocol::kNoRowId) continue;
    // The batch may repeat a key.
    row_ids[index] = index_.insert_key(keys[index], first_new_row_id);
    if (row_ids[index] < rows_.get_row_count()) continue;
    std::byte* const row = rows_.append_row(keys[index]);
    if (!has_zero_initial_rows) kernel_.initialize_row(keys[index], row);
  }
}

void RowTable::get_writable_rows(std::span<const RowId> row_ids, std::byte** rows) {
  const RowArray::View view = rows_.get_view();
  for (size_t index = 0; index < row_ids.size(); ++index) {
    rows[index] = view.get_packed_row(row_ids[index]) + RowArray::kKeyBytes;
    RowArray::prefetch_row(rows[index], view.packed_row_bytes - RowArray::kKeyBytes);
  }
  for (TableSnapshot* snapshot : snapshots_) snapshot->preserve_rows(row_ids, rows);
}

}  // namespace spotps::table

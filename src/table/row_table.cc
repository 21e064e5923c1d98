#include "table/row_table.h"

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
  const RowId first_new_row_id = rows_.get_row_count();
  index_.find_or_insert_keys(keys, row_ids);
  for (RowId row_id = first_new_row_id; row_id < rows_.get_row_count(); ++row_id) {
    std::byte* const packed_row = rows_.get_view().get_packed_row(row_id);
    const uint64_t key = RowArray::load_key(packed_row);
    if (kernel_.has_zero_initial_row(key)) continue;
    kernel_.initialize_row(key, packed_row + RowArray::kKeyBytes);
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

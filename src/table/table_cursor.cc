#include "table/table_cursor.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/key_hash.h"
#include "table/part_format.h"

namespace spotps::table {

TableCursor::TableCursor(const RowTable& table, MemoryPool& pool, ChangeFilter filter)
    : table_(table),
      filter_(std::move(filter)),
      unread_row_count_(table.get_row_count()),
      saved_rows_(pool, table.get_row_bytes() + sizeof(uint32_t), /*salt=*/0) {}

void TableCursor::preserve_rows(const RowBatch& batch) {
  const size_t row_bytes = table_.get_row_bytes();
  std::array<bool, RowTable::kMaxBatchSize> is_new = {};
  for (const size_t index : batch.new_indexes) is_new[index] = true;
  const size_t read_count =
      std::ranges::lower_bound(batch.hashes, next_hash_) - batch.hashes.begin();
  saved_rows_.modify_rows({batch.hashes.subspan(read_count)}, [&](const RowBatch& saved) {
    for (const size_t index : saved.new_indexes) {
      if (is_new[read_count + index]) continue;
      std::memcpy(saved.rows[index], batch.rows[read_count + index], row_bytes);
      saved.rows[index][row_bytes] = std::byte{1};
    }
  });
}

base::Buffer TableCursor::read_chunk(size_t max_bytes) {
  const size_t stride = table_.get_packed_row_bytes();
  const base::Buffer chunk(std::clamp<size_t>(max_bytes / stride, 1, table_.get_row_count()) *
                           stride);
  std::span<std::byte> packed_rows;
  while (packed_rows.empty()) {
    packed_rows = table_.copy_rows(next_hash_, UINT64_MAX, chunk.span());
    const auto last_hash = load_unaligned<uint64_t>(packed_rows.last(stride).data());
    packed_rows = restore_rows(packed_rows, last_hash);
    next_hash_ = last_hash + 1;
  }
  unread_row_count_ -= packed_rows.size() / stride;
  size_t kept_bytes = 0;
  for (size_t offset = 0; offset < packed_rows.size(); offset += stride) {
    const auto hash = load_unaligned<uint64_t>(&packed_rows[offset]);
    if (!filter_.contains_hash(hash)) continue;
    if (kept_bytes != offset) std::memcpy(&packed_rows[kept_bytes], &packed_rows[offset], stride);
    const uint64_t key = protocol::restore_key(hash);
    std::memcpy(&packed_rows[kept_bytes], &key, sizeof(key));
    kept_bytes += stride;
  }
  return chunk.slice(0, kept_bytes);
}

std::span<std::byte> TableCursor::restore_rows(std::span<std::byte> packed_rows,
                                               uint64_t max_hash) const {
  const size_t stride = table_.get_packed_row_bytes();
  const size_t saved_stride = saved_rows_.get_packed_row_bytes();
  // Rows are never removed, so packed_rows has every saved hash in its range.
  const base::Buffer buffer(
      std::min<size_t>(packed_rows.size() / stride, saved_rows_.get_row_count()) * saved_stride);
  std::byte* row = packed_rows.data();
  std::byte* kept_end = row;
  const std::byte* unmoved_begin = row;
  const auto keep_rows_before = [&](const std::byte* end) {
    if (kept_end != unmoved_begin) std::memmove(kept_end, unmoved_begin, end - unmoved_begin);
    kept_end += end - unmoved_begin;
  };
  for (auto saved = saved_rows_.copy_rows(next_hash_, max_hash, buffer.span()); !saved.empty();
       saved = saved.subspan(saved_stride), row += stride) {
    while (load_unaligned<uint64_t>(row) != load_unaligned<uint64_t>(saved.data())) row += stride;
    if (saved[stride] != std::byte{0}) {
      std::memcpy(row, saved.data(), stride);
    } else {
      keep_rows_before(row);
      unmoved_begin = row + stride;
    }
  }
  keep_rows_before(packed_rows.data() + packed_rows.size());
  return {packed_rows.data(), kept_end};
}

}  // namespace spotps::table

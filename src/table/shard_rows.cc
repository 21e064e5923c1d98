#include "table/shard_rows.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/prefetch.h"

namespace spotps::table {
namespace {

constexpr size_t kKeyBytes = sizeof(uint64_t);

template <typename Value>
using BatchArray = std::array<Value, RowTable::kMaxBatchSize>;

size_t get_packed_row_bytes(const RowTable& table) {
  return kKeyBytes + table.get_kernel().get_layout().row_bytes;
}

// Packed (key, row) pairs, with the interface of Block that for_each_batch needs.
struct PackedRows {
  const std::byte* bytes;
  size_t stride;
  size_t key_count;

  std::span<const uint64_t> unpack_keys(size_t first_index, std::span<uint64_t> buffer) const {
    const std::span<uint64_t> keys = buffer.first(std::min(buffer.size(), key_count - first_index));
    for (size_t index = 0; index < keys.size(); ++index) {
      std::memcpy(&keys[index], bytes + (first_index + index) * stride, kKeyBytes);
    }
    return keys;
  }
};

// Calls process_batch(first_index, keys) for consecutive batches of the keys of source.
template <typename Source, typename ProcessBatch>
void for_each_batch(const RowTable& table, const Source& source, ProcessBatch process_batch) {
  BatchArray<uint64_t> buffer;
  const std::span<uint64_t> keys = std::span(buffer).first(table.get_batch_size());
  for (size_t first_index = 0; first_index < source.key_count; first_index += keys.size()) {
    process_batch(first_index, source.unpack_keys(first_index, keys));
  }
}

// A slice was received a while ago, and is too short for the hardware prefetcher to get going.
void prefetch_slice(const protocol::Slice& slice) {
  base::prefetch_bytes(slice.bytes.span(), /*max_bytes=*/8192);
}

// Overwrites the row of key i of source with the bytes at values + i * stride.
template <typename Source>
void assign_rows(RowTable& table, const Source& source, const std::byte* values, size_t stride) {
  const size_t row_bytes = table.get_kernel().get_layout().row_bytes;
  BatchArray<std::byte*> rows;
  for_each_batch(table, source, [&](size_t first_index, auto keys) {
    table.find_or_insert_rows(keys, rows.data());
    for (size_t index = 0; index < keys.size(); ++index) {
      std::memcpy(rows[index], values + (first_index + index) * stride, row_bytes);
    }
  });
}

void update_rows(RowTable& table, const protocol::Block& block, float staleness_fraction) {
  BatchArray<std::byte*> rows;
  const auto update_batch = [&](size_t first_index, auto keys) {
    table.find_or_insert_rows(keys, rows.data());
    table.get_kernel().apply_updates({rows.data(), keys.size()},
                                     block.values + first_index * block.row_bytes,
                                     staleness_fraction);
  };
  for_each_batch(table, block, update_batch);
}

void assign_absent_rows(RowTable& table, const protocol::Block& block) {
  for_each_batch(table, block, [&](size_t first_index, auto keys) {
    for (size_t index = 0; index < keys.size(); ++index) {
      const uint64_t previous_row_count = table.get_row_count();
      std::byte* row = nullptr;
      table.find_or_insert_rows(keys.subspan(index, 1), &row);
      // An existing row takes only the metadata, so that it does not expire.
      const size_t offset = table.get_row_count() > previous_row_count
                                ? 0
                                : table.get_kernel().get_layout().metadata_offset;
      std::memcpy(row + offset, block.values + (first_index + index) * block.row_bytes + offset,
                  block.row_bytes - offset);
    }
  });
}

void accumulate_gradients(RowTable& table, const WindowOptimizer& optimizer,
                          const protocol::Block& block) {
  BatchArray<std::byte*> rows;
  for_each_batch(table, block, [&](size_t first_index, auto keys) {
    table.find_or_insert_rows(keys, rows.data());
    for (size_t index = 0; index < keys.size(); ++index) {
      optimizer.add_gradient(rows[index], block.values + (first_index + index) * block.row_bytes);
    }
  });
}

}  // namespace

ShardRows::ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt)
    : schema_(schema), pool_(std::move(pool)) {
  for (uint32_t table = 0; table < schema.get_table_count(); ++table) {
    tables_.emplace_back(schema.get_kernel(table), *pool_, salt);
  }
}

void ShardRows::read_slice(const protocol::Slice& slice, std::byte* output,
                           bool /*reports_row_ids*/) const {
  prefetch_slice(slice);
  BatchArray<const std::byte*> rows;
  for (const protocol::Block& block : slice.blocks) {
    const RowTable& table = tables_[block.table];
    const auto read_batch = [&](size_t /*first_index*/, auto keys) {
      table.find_rows(keys, rows.data());
      table.get_kernel().read_rows(keys, {rows.data(), keys.size()}, output);
      output += keys.size() * table.get_kernel().get_layout().pull_bytes;
    };
    for_each_batch(table, block, read_batch);
  }
}

template <typename Source>
void ShardRows::record_window_keys(uint32_t table, const Source& source) {
  if (schema_.find_window_optimizer(table) == nullptr) return;
  for_each_batch(tables_[table], source, [&](size_t /*first_index*/, auto keys) {
    for (const uint64_t key : keys) window_keys_.emplace(table, key);
  });
}

void ShardRows::apply_slice(const protocol::Slice& slice, float staleness_fraction) {
  prefetch_slice(slice);
  for (const protocol::Block& block : slice.blocks) {
    RowTable& table = tables_[block.table];
    record_window_keys(block.table, block);
    if (block.operation == protocol::Operation::kAssign) {
      assign_rows(table, block, block.values, block.row_bytes);
    } else if (block.operation == protocol::Operation::kAssignIfAbsent) {
      assign_absent_rows(table, block);
    } else if (const WindowOptimizer* optimizer = schema_.find_window_optimizer(block.table)) {
      accumulate_gradients(table, *optimizer, block);
    } else {
      update_rows(table, block, staleness_fraction);
    }
  }
}

void ShardRows::close_window(protocol::Clock previous_min_clock, protocol::Clock min_clock) {
  for (const auto& [table, key] : window_keys_) {
    std::byte* row = nullptr;
    tables_[table].find_or_insert_rows({&key, 1}, &row);
    schema_.find_window_optimizer(table)->take_step(row, previous_min_clock, min_clock);
  }
  window_keys_.clear();
}

Status ShardRows::insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows) {
  if (packed_rows.empty()) return {};
  if (table >= tables_.size() || packed_rows.size() % get_packed_row_bytes(tables_[table]) != 0) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not whole rows of table {}",
                      packed_rows.size(), table);
  }
  const size_t stride = get_packed_row_bytes(tables_[table]);
  const PackedRows source{packed_rows.data(), stride, packed_rows.size() / stride};
  assign_rows(tables_[table], source, packed_rows.data() + kKeyBytes, stride);
  record_window_keys(table, source);
  return {};
}

std::vector<std::byte> ShardRows::copy_packed_rows(uint32_t table,
                                                   std::span<const uint64_t> keys) const {
  const RowTable& source = tables_[table];
  const size_t row_bytes = source.get_kernel().get_layout().row_bytes;
  std::vector<std::byte> packed_rows;
  std::array<const std::byte*, RowTable::kMaxBatchSize> rows;
  while (!keys.empty()) {
    const size_t key_count = std::min(keys.size(), source.get_batch_size());
    source.find_rows(keys.first(key_count), rows.data());
    for (size_t index = 0; index < key_count; ++index) {
      if (rows[index] == nullptr) continue;
      const auto key_bytes = std::as_bytes(keys.subspan(index, 1));
      packed_rows.insert(packed_rows.end(), key_bytes.begin(), key_bytes.end());
      packed_rows.insert(packed_rows.end(), rows[index], rows[index] + row_bytes);
    }
    keys = keys.subspan(key_count);
  }
  return packed_rows;
}

std::vector<uint64_t> ShardRows::get_row_counts() const {
  std::vector<uint64_t> row_counts;
  row_counts.reserve(tables_.size());
  for (const RowTable& table : tables_) row_counts.push_back(table.get_row_count());
  return row_counts;
}

uint64_t ShardRows::count_rows() const {
  uint64_t row_count = 0;
  for (const RowTable& table : tables_) row_count += table.get_row_count();
  return row_count;
}

uint64_t ShardRows::get_packed_bytes() const {
  uint64_t bytes = 0;
  for (const RowTable& table : tables_)
    bytes += table.get_row_count() * get_packed_row_bytes(table);
  return bytes;
}

uint64_t ShardRows::get_memory_bytes() const {
  uint64_t bytes = 0;
  for (const RowTable& table : tables_) bytes += table.get_memory_bytes();
  return bytes;
}

ShardSnapshot::ShardSnapshot(std::shared_ptr<ShardRows> rows, size_t chunk_bytes)
    : rows_(std::move(rows)), row_counts_(rows_->get_row_counts()) {
  for (RowTable& table : rows_->tables_) unfinished_tables_.emplace_back(table, chunk_bytes);
  drop_finished_tables();
}

ShardSnapshot::Chunk ShardSnapshot::read_chunk() {
  Chunk chunk;
  if (!unfinished_tables_.empty()) {
    chunk.table = row_counts_.size() - unfinished_tables_.size();
    chunk.packed_row_bytes = get_packed_row_bytes(rows_->tables_[chunk.table]);
    chunk.packed_rows = unfinished_tables_.front().read_chunk();
    drop_finished_tables();
  }
  chunk.is_last = unfinished_tables_.empty();
  return chunk;
}

uint64_t ShardSnapshot::compute_digest(const Chunk& chunk) const {
  if (chunk.packed_rows.empty()) return 0;
  const size_t stride = get_packed_row_bytes(rows_->tables_[chunk.table]);
  uint64_t digest = 0;
  for (size_t offset = 0; offset < chunk.packed_rows.size(); offset += stride) {
    digest += base::hash_bytes(chunk.packed_rows.span().subspan(offset, stride), chunk.table);
  }
  return digest;
}

void ShardSnapshot::drop_finished_tables() {
  while (!unfinished_tables_.empty() && unfinished_tables_.front().is_finished()) {
    unfinished_tables_.pop_front();
  }
}

}  // namespace spotps::table

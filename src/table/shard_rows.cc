#include "table/shard_rows.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "table/part_format.h"
#include "table/sweep.h"

namespace spotps::table {
namespace {

using protocol::Operation;

void copy_row(const std::byte* source, size_t row_bytes, std::byte* row) {
  if (row_bytes == sizeof(uint64_t)) {
    std::memcpy(row, source, sizeof(uint64_t));  // Inlined, unlike the general copy.
  } else {
    std::memcpy(row, source, row_bytes);
  }
}

void assign_rows(const protocol::Block& block, size_t first_index,
                 const protocol::RowLayout& layout, uint32_t rule_version, const RowBatch& batch) {
  const std::byte* source = block.values + first_index * block.row_bytes;
  auto new_index = batch.new_indexes.begin();
  for (size_t index = 0; index < batch.rows.size(); ++index, source += block.row_bytes) {
    bool is_new = new_index != batch.new_indexes.end() && *new_index == index;
    if (is_new) ++new_index;
    // A key that is not admitted has only a count, and zeros as its state.
    is_new |= rule_version > 0 &&
              protocol::read_row_metadata(layout, batch.rows[index]).missing_occurrence_count > 0;
    // A row that keeps its values takes the metadata, so that it does not expire.
    const size_t offset =
        is_new || block.operation == Operation::kAssign ? 0 : layout.metadata_offset;
    if (block.row_bytes < layout.row_bytes) {
      if (is_new) std::memcpy(batch.rows[index], source, block.row_bytes);
      protocol::write_row_metadata(layout, {}, batch.rows[index]);
      continue;
    }
    copy_row(source + offset, layout.row_bytes - offset, batch.rows[index] + offset);
  }
}

}  // namespace

ShardRows::ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt)
    : schema_(schema), pool_(std::move(pool)), salt_(salt) {
  for (uint32_t table = 0; table < schema.get_table_count(); ++table) {
    has_windowed_table_ |= schema.find_window_optimizer(table) != nullptr;
  }
}

void ShardRows::read_slice(const protocol::Slice& slice, std::byte* output) {
  Sweep sweep(*this);
  sweep.add_read(slice, output);
  sweep.finish();
}

void ShardRows::apply_slice(const protocol::Slice& slice, float staleness_fraction) {
  Sweep sweep(*this);
  sweep.add_update(slice, staleness_fraction);
  sweep.finish();
}

void ShardRows::read_rows(const protocol::Block& block, size_t first_index,
                          std::span<const uint64_t> hashes, std::byte* block_reply) const {
  std::array<std::byte*, RowTable::kMaxBatchSize> rows;
  if (const auto entry = tables_.find(block.table); entry != tables_.end()) {
    entry->second.find_rows(hashes, rows.data());
  } else {
    std::fill_n(rows.begin(), hashes.size(), nullptr);
  }
  schema_.read_rows(block, first_index, hashes, {rows.data(), hashes.size()}, block_reply);
}

ShardRows::Table& ShardRows::get_or_create_table(uint32_t table) {
  const size_t row_bytes = schema_.get_kernel(table).get_layout().row_bytes;
  return tables_.try_emplace(table, *pool_, row_bytes, salt_).first->second;
}

void ShardRows::modify_rows(uint32_t table, std::span<const uint64_t> hashes,
                            absl::FunctionRef<void(const RowBatch&)> modify_batch) {
  Table& target = get_or_create_table(table);
  target.modify_rows(hashes, [&](const RowBatch& batch) {
    for (TableSnapshot* snapshot : target.snapshots) snapshot->preserve_rows(batch);
    modify_batch(batch);
  });
  if (schema_.find_window_optimizer(table) == nullptr) return;
  target.window_hashes.insert(hashes.begin(), hashes.end());
}

void ShardRows::write_rows(const protocol::Block& block, size_t first_index,
                           std::span<const uint64_t> hashes, float staleness_fraction,
                           uint8_t admission_epoch) {
  const RowKernel& kernel = schema_.get_kernel(block.table);
  modify_rows(block.table, hashes, [&](const RowBatch& batch) {
    if (protocol::is_assignment(block.operation)) {
      return assign_rows(block, first_index + batch.first_index, kernel.get_layout(),
                         schema_.get_rule_version(), batch);
    }
    for (const size_t index : batch.new_indexes) {
      const uint64_t key = protocol::restore_key(batch.hashes[index]);
      if (!kernel.has_zero_initial_row(key)) kernel.initialize_row(key, batch.rows[index]);
    }
    schema_.apply_updates(block, first_index + batch.first_index, batch.rows, staleness_fraction,
                          admission_epoch);
  });
}

void ShardRows::close_window(int64_t previous_window_number, int64_t window_number) {
  for (auto& entry : tables_) {
    const uint32_t table = entry.first;
    absl::btree_set<uint64_t>& hashes = entry.second.window_hashes;
    modify_rows(table, std::vector(hashes.begin(), hashes.end()), [&](const RowBatch& batch) {
      for (std::byte* const row : batch.rows) {
        schema_.find_window_optimizer(table)->take_step(row, previous_window_number, window_number);
      }
    });
    hashes.clear();
  }
}

Status ShardRows::insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows) {
  if (packed_rows.empty()) return {};
  if (table >= schema_.get_table_count() ||
      packed_rows.size() % get_or_create_table(table).get_packed_row_bytes() != 0) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not whole rows of table {}",
                      packed_rows.size(), table);
  }
  const size_t stride = tables_.at(table).get_packed_row_bytes();
  std::vector<uint64_t> hashes(packed_rows.size() / stride);
  for (size_t index = 0; index < hashes.size(); ++index) {
    hashes[index] = protocol::hash_key(load_unaligned<uint64_t>(&packed_rows[index * stride]));
  }
  std::vector<uint32_t> order(hashes.size());
  std::iota(order.begin(), order.end(), 0);
  if (!std::ranges::is_sorted(hashes)) {
    std::ranges::stable_sort(order, {}, [&](size_t index) { return hashes[index]; });
    std::ranges::sort(hashes);
  }
  modify_rows(table, hashes, [&](const RowBatch& batch) {
    for (size_t index = 0; index < batch.rows.size(); ++index) {
      copy_row(&packed_rows[order[batch.first_index + index] * stride + kKeyBytes],
               stride - kKeyBytes, batch.rows[index]);
    }
  });
  return {};
}

std::vector<std::byte> ShardRows::copy_packed_rows(uint32_t table,
                                                   std::span<const uint64_t> keys) const {
  if (!tables_.contains(table)) return {};
  const RowTable& source = tables_.at(table);
  std::vector<std::byte> packed_rows;
  std::array<uint64_t, RowTable::kMaxBatchSize> hashes;
  std::array<std::byte*, RowTable::kMaxBatchSize> rows;
  while (!keys.empty()) {
    const size_t key_count = std::min(keys.size(), rows.size());
    std::ranges::transform(keys.first(key_count), hashes.begin(), protocol::hash_key);
    source.find_rows({hashes.data(), key_count}, rows.data());
    for (size_t index = 0; index < key_count; ++index) {
      if (rows[index] == nullptr) continue;
      const auto key_bytes = std::as_bytes(keys.subspan(index, 1));
      packed_rows.insert(packed_rows.end(), key_bytes.begin(), key_bytes.end());
      packed_rows.insert(packed_rows.end(), rows[index], rows[index] + source.get_row_bytes());
    }
    keys = keys.subspan(key_count);
  }
  return packed_rows;
}

std::vector<uint64_t> ShardRows::get_row_counts() const {
  std::vector<uint64_t> row_counts(schema_.get_table_count());
  for (const auto& [index, table] : tables_) row_counts[index] = table.get_row_count();
  return row_counts;
}

uint64_t ShardRows::count_rows() const {
  uint64_t row_count = 0;
  for (const auto& [index, table] : tables_) row_count += table.get_row_count();
  return row_count;
}

uint64_t ShardRows::get_packed_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [index, table] : tables_) {
    bytes += table.get_row_count() * table.get_packed_row_bytes();
  }
  return bytes;
}

uint64_t ShardRows::get_memory_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [index, table] : tables_) bytes += table.get_memory_bytes();
  return bytes;
}

ShardSnapshot::ShardSnapshot(std::shared_ptr<ShardRows> rows, size_t chunk_bytes)
    : rows_(std::move(rows)), chunk_bytes_(chunk_bytes), row_counts_(rows_->get_row_counts()) {
  for (auto& [index, table] : rows_->tables_) {
    table.snapshots.push_back(
        &unfinished_tables_.emplace_back(index, table, *rows_->pool_).snapshot);
  }
  drop_finished_tables();
}

ShardSnapshot::~ShardSnapshot() {
  while (!unfinished_tables_.empty()) drop_next_table();
}

ShardSnapshot::Chunk ShardSnapshot::read_chunk() {
  Chunk chunk;
  if (!unfinished_tables_.empty()) {
    chunk.table = unfinished_tables_.front().table;
    chunk.packed_row_bytes = rows_->tables_.at(chunk.table).get_packed_row_bytes();
    chunk.packed_rows = unfinished_tables_.front().snapshot.read_chunk(chunk_bytes_);
    drop_finished_tables();
  }
  chunk.is_last = unfinished_tables_.empty();
  return chunk;
}

uint64_t ShardSnapshot::compute_digest(const Chunk& chunk) {
  uint64_t digest = 0;
  for (size_t offset = 0; offset < chunk.packed_rows.size(); offset += chunk.packed_row_bytes) {
    digest += base::hash_bytes(chunk.packed_rows.span().subspan(offset, chunk.packed_row_bytes),
                               chunk.table);
  }
  return digest;
}

void ShardSnapshot::drop_next_table() {
  UnfinishedTable& next = unfinished_tables_.front();
  std::erase(rows_->tables_.at(next.table).snapshots, &next.snapshot);
  unfinished_tables_.pop_front();
}

void ShardSnapshot::drop_finished_tables() {
  while (!unfinished_tables_.empty() && unfinished_tables_.front().snapshot.is_finished())
    drop_next_table();
}

}  // namespace spotps::table

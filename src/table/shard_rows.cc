#include "table/shard_rows.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/prefetch.h"

namespace spotps::table {
namespace {

using protocol::Operation;
using protocol::RowId;

template <typename Value>
using BatchArray = std::array<Value, RowTable::kMaxBatchSize>;

size_t get_packed_row_bytes(const RowTable& table) {
  return RowArray::kKeyBytes + table.get_kernel().get_layout().row_bytes;
}

// Packed (key, row) pairs.
struct PackedRows {
  const std::byte* bytes;
  size_t stride;
  size_t key_count;
};

// The writable rows of consecutive keys of a block.
struct RowBatch {
  size_t first_index;  // In the block.
  std::span<std::byte* const> rows;
  const RowId* row_ids;
};

// Calls process_batch(first_index, keys) for consecutive batches of the keys of source.
template <typename ProcessBatch>
void for_each_batch(const PackedRows& source, ProcessBatch process_batch) {
  BatchArray<uint64_t> buffer;
  for (size_t first_index = 0; first_index < source.key_count; first_index += buffer.size()) {
    const auto keys =
        std::span(buffer).first(std::min(buffer.size(), source.key_count - first_index));
    for (size_t index = 0; index < keys.size(); ++index) {
      keys[index] = RowArray::load_key(source.bytes + (first_index + index) * source.stride);
    }
    process_batch(first_index, keys);
  }
}

template <typename ProcessBatch>
void for_each_batch(const protocol::Block& source, ProcessBatch process_batch) {
  BatchArray<uint64_t> buffer;
  for (protocol::HashDecoder decoder = source.make_decoder(); !decoder.is_finished();) {
    const std::span<uint64_t> keys = decoder.decode_hashes(buffer);
    for (uint64_t& key : keys) key = protocol::restore_key(key);
    process_batch(decoder.get_index() - keys.size(), keys);
  }
}

// A slice was received a while ago, and is too short for the hardware prefetcher to get going.
void prefetch_slice(const protocol::Slice& slice) {
  base::prefetch_bytes(slice.bytes.span(), /*max_bytes=*/8192);
}

// Overwrites the row of key i with the row_bytes at values + i * stride.
void assign_rows(const RowBatch& batch, const std::byte* values, size_t stride, size_t row_bytes) {
  for (size_t index = 0; index < batch.rows.size(); ++index) {
    std::memcpy(batch.rows[index], values + (batch.first_index + index) * stride, row_bytes);
  }
}

}  // namespace

ShardRows::ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt)
    : schema_(schema), pool_(std::move(pool)) {
  for (uint32_t table = 0; table < schema.get_table_count(); ++table) {
    tables_.emplace_back(schema.get_kernel(table), *pool_, salt);
  }
}

void ShardRows::read_slice(const protocol::Slice& slice, std::byte* output) const {
  prefetch_slice(slice);
  BatchArray<RowId> row_ids;
  BatchArray<const std::byte*> rows;
  for (const protocol::Block& block : slice.blocks) {
    const RowTable& table = tables_[block.table];
    for_each_batch(block, [&](size_t first_index, auto keys) {
      table.find_rows(keys, row_ids.data(), rows.data());
      BatchArray<uint64_t> hashes;
      for (size_t index = 0; index < keys.size(); ++index)
        hashes[index] = protocol::hash_key(keys[index]);
      schema_.read_rows(block, first_index, {hashes.data(), keys.size()},
                        {rows.data(), keys.size()}, output);
    });
    output += block.key_count * schema_.get_reply_bytes(block);
  }
}

// Calls modify_batch(RowBatch) for the rows of source, and inserts those that are absent.
template <typename Source, typename ModifyBatch>
void ShardRows::modify_rows(uint32_t table, const Source& source, ModifyBatch modify_batch) {
  RowTable& target = tables_[table];
  BatchArray<RowId> row_ids;
  const auto modify_row_ids = [&](size_t first_index, size_t count) {
    BatchArray<std::byte*> rows;
    target.get_writable_rows({row_ids.data(), count}, rows.data());
    modify_batch(RowBatch{first_index, {rows.data(), count}, row_ids.data()});
    if (schema_.find_window_optimizer(table) == nullptr) return;
    for (size_t index = 0; index < count; ++index) window_rows_.emplace(table, row_ids[index]);
  };
  for_each_batch(source, [&](size_t first_index, std::span<const uint64_t> keys) {
    target.find_or_insert_rows(keys, row_ids.data());
    modify_row_ids(first_index, keys.size());
  });
}

void ShardRows::apply_slice(const protocol::Slice& slice, float staleness_fraction) {
  prefetch_slice(slice);
  for (const protocol::Block& block : slice.blocks) apply_block(block, staleness_fraction);
}

void ShardRows::apply_block(const protocol::Block& block, float staleness_fraction) {
  const RowKernel& kernel = schema_.get_kernel(block.table);
  uint64_t next_new_row_id = tables_[block.table].get_row_count();
  modify_rows(block.table, block, [&](const RowBatch& batch) {
    const auto get_values = [&](size_t index) {
      return block.values + (batch.first_index + index) * block.row_bytes;
    };
    if (block.operation == Operation::kAssign) {
      assign_rows(batch, block.values, block.row_bytes, block.row_bytes);
    } else if (block.operation == Operation::kAssignIfAbsent) {
      for (size_t index = 0; index < batch.rows.size(); ++index) {
        const bool is_new = batch.row_ids[index] == next_new_row_id;
        if (is_new) ++next_new_row_id;
        // An existing row takes only the metadata, so that it does not expire.
        const size_t offset = is_new ? 0 : kernel.get_layout().metadata_offset;
        std::memcpy(batch.rows[index] + offset, get_values(index) + offset,
                    block.row_bytes - offset);
      }
    } else {
      schema_.apply_updates(block, batch.first_index, batch.rows, staleness_fraction);
    }
  });
}

void ShardRows::close_window(protocol::Clock previous_min_clock, protocol::Clock min_clock) {
  for (const auto& [table, row_id] : window_rows_) {
    std::byte* row = nullptr;
    tables_[table].get_writable_rows({&row_id, 1}, &row);
    schema_.find_window_optimizer(table)->take_step(row, previous_min_clock, min_clock);
  }
  window_rows_.clear();
}

Status ShardRows::insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows) {
  if (packed_rows.empty()) return {};
  if (table >= tables_.size() || packed_rows.size() % get_packed_row_bytes(tables_[table]) != 0) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not whole rows of table {}",
                      packed_rows.size(), table);
  }
  const size_t stride = get_packed_row_bytes(tables_[table]);
  const PackedRows source{packed_rows.data(), stride, packed_rows.size() / stride};
  modify_rows(table, source, [&](const RowBatch& batch) {
    assign_rows(batch, packed_rows.data() + RowArray::kKeyBytes, stride,
                stride - RowArray::kKeyBytes);
  });
  return {};
}

std::vector<std::byte> ShardRows::copy_packed_rows(uint32_t table,
                                                   std::span<const uint64_t> keys) const {
  const RowTable& source = tables_[table];
  const size_t row_bytes = source.get_kernel().get_layout().row_bytes;
  std::vector<std::byte> packed_rows;
  BatchArray<RowId> row_ids;
  BatchArray<const std::byte*> rows;
  while (!keys.empty()) {
    const size_t key_count = std::min(keys.size(), rows.size());
    source.find_rows(keys.first(key_count), row_ids.data(), rows.data());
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
    TableSnapshot& table = unfinished_tables_.front();
    chunk.first_row_id = table.get_next_row_id();
    chunk.packed_rows = table.read_chunk();
    chunk.has_final_keys =
        table.get_next_row_id() - chunk.first_row_id == table.get_chunk_row_count();
    drop_finished_tables();
  }
  chunk.is_last = unfinished_tables_.empty();
  return chunk;
}

uint64_t ShardSnapshot::compute_digest(const Chunk& chunk) const {
  const size_t stride = chunk.packed_row_bytes;
  uint64_t digest = 0;
  for (size_t index = 0; index * stride < chunk.packed_rows.size(); ++index) {
    const uint64_t row_id = chunk.first_row_id + index;
    digest += base::hash_bytes(chunk.packed_rows.span().subspan(index * stride, stride),
                               row_id << 32 | chunk.table);
  }
  return digest;
}

void ShardSnapshot::drop_finished_tables() {
  while (!unfinished_tables_.empty() && unfinished_tables_.front().is_finished()) {
    unfinished_tables_.pop_front();
  }
}

}  // namespace spotps::table

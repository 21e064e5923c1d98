#include "table/shard_rows.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "table/narrow_rows.h"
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

uint64_t derive_table_seed(uint64_t rounding_seed, uint32_t table) {
  return base::mix64(rounding_seed + table);
}

// Widened copies of narrow rows, in batches that stay in the cache.
class WideRows {
 public:
  WideRows(const protocol::RowLayout& layout, size_t row_count)
      : layout_(layout),
        batch_size_(std::min(std::max<size_t>(kMaxBatchBytes / layout.row_bytes, 1), row_count)),
        buffer_(batch_size_ * layout.row_bytes / sizeof(float)) {}

  size_t get_batch_size() const { return batch_size_; }

  // Takes at most get_batch_size rows. An absent row stays nullptr.
  std::span<std::byte* const> widen_rows(std::span<std::byte* const> narrow_rows) {
    table::widen_rows(layout_, narrow_rows, reinterpret_cast<std::byte*>(buffer_.data()),
                      rows_.data());
    return {rows_.data(), narrow_rows.size()};
  }

 private:
  static constexpr size_t kMaxBatchBytes = size_t{8} << 10;

  const protocol::RowLayout& layout_;
  const size_t batch_size_;
  absl::FixedArray<float, kMaxBatchBytes / sizeof(float)> buffer_;
  std::array<std::byte*, RowTable::kMaxBatchSize> rows_;
};

}  // namespace

ShardRows::ShardRows(const TableSchema& schema, std::shared_ptr<MemoryPool> pool, uint64_t salt)
    : schema_(schema), pool_(std::move(pool)), salt_(salt) {}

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
    if (block.operation == Operation::kReadQuantized &&
        schema_.find_window_optimizer(block.table) != nullptr) {
      return read_quantized_rows(block, first_index, hashes, rows, block_reply);
    }
  } else {
    std::fill_n(rows.begin(), hashes.size(), nullptr);
  }
  if (const EmbeddingKernel* const embedding = schema_.find_embedding_kernel(block))
    return embedding->read_rows(block, first_index, hashes, rows.data(), block_reply);
  const protocol::RowLayout& layout = schema_.get_kernel(block.table).get_layout();
  if (!layout.is_narrow)
    return schema_.read_rows(block, first_index, hashes, {rows.data(), hashes.size()}, block_reply);
  WideRows wide(layout, hashes.size());
  for (size_t offset = 0; offset < hashes.size(); offset += wide.get_batch_size()) {
    const size_t count = std::min(wide.get_batch_size(), hashes.size() - offset);
    schema_.read_rows(block, first_index + offset, hashes.subspan(offset, count),
                      wide.widen_rows({&rows[offset], count}), block_reply);
  }
}

void ShardRows::read_quantized_rows(const protocol::Block& block, size_t first_index,
                                    std::span<const uint64_t> hashes,
                                    std::span<std::byte* const> rows,
                                    std::byte* block_reply) const {
  const Table& source = tables_.at(block.table);
  const std::scoped_lock lock(source.encoded_rows_mutex);
  auto& encoded_rows = source.encoded_rows;
  const size_t reply_bytes = schema_.get_reply_bytes(block);
  for (size_t index = 0; index < hashes.size(); ++index) {
    const std::span<std::byte> reply(block_reply + (first_index + index) * reply_bytes,
                                     reply_bytes);
    const std::pair key(hashes[index], block.bit_count);
    if (const auto entry = encoded_rows.find(key); entry != encoded_rows.end()) {
      std::ranges::copy(entry->second.span(), reply.begin());
      continue;
    }
    schema_.read_rows(block, first_index + index, hashes.subspan(index, 1), rows.subspan(index, 1),
                      block_reply);
    if (rows[index] != nullptr) encoded_rows.emplace(key, base::Buffer::copy_from(reply));
  }
}

void ShardRows::drop_encoded_rows(uint32_t table) {
  if (const auto entry = tables_.find(table); entry != tables_.end())
    entry->second.encoded_rows.clear();
}

ShardRows::Table& ShardRows::get_or_create_table(uint32_t table) {
  const size_t row_bytes = schema_.get_kernel(table).get_layout().server_row_bytes;
  return tables_.try_emplace(table, *pool_, row_bytes, salt_).first->second;
}

RowHashes ShardRows::find_rows_to_write(uint32_t table, std::span<const uint64_t> hashes,
                                        std::byte** rows) const {
  const auto entry = tables_.find(table);
  if (entry == tables_.end() || !entry->second.has_wide_rows()) return {hashes};
  for (size_t offset = 0; offset < hashes.size(); offset += RowTable::kMaxBatchSize) {
    entry->second.find_rows(
        hashes.subspan(offset, std::min(RowTable::kMaxBatchSize, hashes.size() - offset)),
        rows + offset);
  }
  return {hashes, rows};
}

void ShardRows::modify_rows(uint32_t table, RowHashes rows,
                            absl::FunctionRef<void(const RowBatch&)> modify_batch) {
  Table& target = get_or_create_table(table);
  target.modify_rows(rows, [&](const RowBatch& batch) {
    for (TableCursor* cursor : target.cursors) cursor->preserve_rows(batch);
    target.changes.add_hashes(batch.hashes);
    modify_batch(batch);
  });
  if (schema_.find_window_optimizer(table) == nullptr) return;
  target.window_hashes.insert(rows.hashes.begin(), rows.hashes.end());
}

void ShardRows::modify_wide_rows(uint32_t table, RowHashes rows, uint64_t rounding_seed,
                                 absl::FunctionRef<void(const RowBatch&)> modify_batch) {
  const protocol::RowLayout& layout = schema_.get_kernel(table).get_layout();
  if (!layout.is_narrow) return modify_rows(table, rows, modify_batch);
  WideRows wide(layout, std::min(rows.hashes.size(), RowTable::kMaxBatchSize));
  const uint64_t table_seed = derive_table_seed(rounding_seed, table);
  std::array<uint16_t, RowTable::kMaxBatchSize> new_indexes;
  modify_rows(table, rows, [&](const RowBatch& batch) {
    auto new_index = batch.new_indexes.begin();
    for (size_t offset = 0; offset < batch.rows.size(); offset += wide.get_batch_size()) {
      const size_t count = std::min(wide.get_batch_size(), batch.rows.size() - offset);
      size_t new_count = 0;
      for (; new_index != batch.new_indexes.end() && *new_index < offset + count; ++new_index)
        new_indexes[new_count++] = *new_index - offset;
      const RowBatch part{batch.first_index + offset,
                          batch.hashes.subspan(offset, count),
                          wide.widen_rows(batch.rows.subspan(offset, count)),
                          {new_indexes.data(), new_count}};
      modify_batch(part);
      narrow_rows(layout, part.rows, table_seed, part.hashes.data(), &batch.rows[offset]);
    }
  });
}

void ShardRows::write_rows(const protocol::Block& block, size_t first_index, RowHashes rows,
                           float staleness_fraction, uint8_t admission_epoch,
                           uint64_t rounding_seed) {
  const RowKernel& kernel = schema_.get_kernel(block.table);
  if (protocol::is_assignment(block.operation) || block.operation == Operation::kAssignValues)
    drop_encoded_rows(block.table);
  if (has_narrow_rows(block, kernel.get_layout())) {
    return modify_rows(block.table, rows, [&](const RowBatch& batch) {
      assign_rows(block, first_index + batch.first_index, make_part_layout(kernel.get_layout()),
                  /*rule_version=*/0, batch);
    });
  }
  if (const EmbeddingKernel* const embedding = schema_.find_embedding_kernel(block)) {
    return modify_rows(block.table, rows, [&](const RowBatch& batch) {
      embedding->apply_updates(block, first_index + batch.first_index, batch, staleness_fraction,
                               derive_table_seed(rounding_seed, block.table));
    });
  }
  modify_wide_rows(block.table, rows, rounding_seed, [&](const RowBatch& batch) {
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

void ShardRows::close_window(int64_t previous_window_number, int64_t window_number,
                             double reported_example_count) {
  while (!advance_step(previous_window_number, window_number, reported_example_count)) {
  }
}

bool ShardRows::advance_step(int64_t previous_window_number, int64_t window_number,
                             double reported_example_count) {
  constexpr size_t kStepValueCount = size_t{1} << 15;
  for (auto& entry : tables_) {
    const uint32_t table = entry.first;
    absl::btree_set<uint64_t>& open_hashes = entry.second.window_hashes;
    if (open_hashes.empty()) continue;
    std::vector<uint64_t> hashes(std::clamp<size_t>(
        kStepValueCount / schema_.get_kernel(table).get_layout().dimension, 1, open_hashes.size()));
    std::copy_n(open_hashes.begin(), hashes.size(), hashes.begin());
    modify_rows(table, {hashes}, [&](const RowBatch& batch) {
      for (std::byte* const row : batch.rows) {
        schema_.find_window_optimizer(table)->take_step(row, previous_window_number, window_number,
                                                        reported_example_count);
      }
    });
    open_hashes.erase(open_hashes.begin(), open_hashes.upper_bound(hashes.back()));
    drop_encoded_rows(table);
    break;
  }
  return !has_open_window();
}

bool ShardRows::has_open_window() const {
  return std::ranges::any_of(tables_,
                             [](const auto& entry) { return !entry.second.window_hashes.empty(); });
}

std::unique_ptr<ShardRows> ShardRows::detach_windowed_tables() {
  auto detached = std::make_unique<ShardRows>(schema_, pool_, salt_);
  for (auto next = tables_.begin(); next != tables_.end();) {
    const auto entry = next++;
    if (schema_.find_window_optimizer(entry->first) != nullptr)
      detached->tables_.insert(tables_.extract(entry));
  }
  return detached;
}

Status ShardRows::insert_packed_rows(uint32_t table, std::span<const std::byte> packed_rows,
                                     RowFormat format) {
  if (packed_rows.empty()) return {};
  size_t stride = 0;
  if (table < schema_.get_table_count()) {
    const protocol::RowLayout& layout = schema_.get_kernel(table).get_layout();
    stride =
        kKeyBytes + (format == RowFormat::kServer ? layout.server_row_bytes : layout.row_bytes);
  }
  if (stride == 0 || packed_rows.size() % stride != 0) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not whole rows of table {}",
                      packed_rows.size(), table);
  }
  drop_encoded_rows(table);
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
  const auto copy_batch = [&](const RowBatch& batch) {
    for (size_t index = 0; index < batch.rows.size(); ++index) {
      copy_row(&packed_rows[order[batch.first_index + index] * stride + kKeyBytes],
               stride - kKeyBytes, batch.rows[index]);
    }
  };
  format == RowFormat::kServer ? modify_rows(table, {hashes}, copy_batch)
                               : modify_wide_rows(table, {hashes}, /*rounding_seed=*/0, copy_batch);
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

void ShardRows::restart_change_tracking() {
  // A larger filter costs a cache miss for each update, which is more than writing small rows does.
  constexpr uint64_t kMaxCachedRowCount = uint64_t{1} << 18;
  constexpr size_t kMaxSmallRowBytes = 16;
  for (auto& [index, table] : tables_) {
    const bool is_tracked =
        table.get_row_bytes() > kMaxSmallRowBytes || table.get_row_count() <= kMaxCachedRowCount;
    table.changes = is_tracked ? ChangeFilter(table.get_row_count()) : ChangeFilter();
  }
}

uint64_t ShardRows::estimate_changed_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [index, table] : tables_) {
    bytes += table.changes.estimate_row_count(table.get_row_count()) * table.get_packed_row_bytes();
  }
  return bytes;
}

ShardCursor::ShardCursor(std::shared_ptr<ShardRows> rows, size_t chunk_bytes, RowFormat format,
                         ScanPurpose purpose)
    : rows_(std::move(rows)),
      chunk_bytes_(chunk_bytes),
      format_(format),
      row_counts_(rows_->get_row_counts()) {
  for (auto& [index, table] : rows_->tables_) {
    ChangeFilter filter;
    if (purpose == ScanPurpose::kDelta) std::swap(filter, table.changes);
    table.cursors.push_back(
        &unfinished_tables_.emplace_back(index, table, *rows_->pool_, std::move(filter)).cursor);
  }
  if (purpose != ScanPurpose::kCopy) rows_->restart_change_tracking();
  drop_finished_tables();
}

ShardCursor::~ShardCursor() {
  while (!unfinished_tables_.empty()) drop_next_table();
}

ShardCursor::Chunk ShardCursor::read_chunk() {
  Chunk chunk;
  if (!unfinished_tables_.empty()) {
    chunk.table = unfinished_tables_.front().table;
    const protocol::RowLayout& layout = rows_->schema_.get_kernel(chunk.table).get_layout();
    const size_t server_bytes = kKeyBytes + layout.server_row_bytes;
    const bool widens_rows = layout.is_narrow && format_ == RowFormat::kLayout;
    chunk.packed_row_bytes = widens_rows ? get_record_bytes(layout) : server_bytes;
    chunk.packed_rows = unfinished_tables_.front().cursor.read_chunk(
        chunk_bytes_ / chunk.packed_row_bytes * server_bytes);
    if (widens_rows) chunk.packed_rows = widen_packed_rows(layout, chunk.packed_rows.span());
    drop_finished_tables();
  }
  chunk.is_last = unfinished_tables_.empty();
  return chunk;
}

uint64_t ShardCursor::compute_digest(const Chunk& chunk) {
  uint64_t digest = 0;
  for (size_t offset = 0; offset < chunk.packed_rows.size(); offset += chunk.packed_row_bytes) {
    digest += base::hash_bytes(chunk.packed_rows.span().subspan(offset, chunk.packed_row_bytes),
                               chunk.table);
  }
  return digest;
}

void ShardCursor::drop_next_table() {
  UnfinishedTable& next = unfinished_tables_.front();
  std::erase(rows_->tables_.at(next.table).cursors, &next.cursor);
  unfinished_tables_.pop_front();
}

void ShardCursor::drop_finished_tables() {
  while (!unfinished_tables_.empty() && unfinished_tables_.front().cursor.is_finished())
    drop_next_table();
}

}  // namespace spotps::table

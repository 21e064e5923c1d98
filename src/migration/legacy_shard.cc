#include "migration/legacy_shard.h"

#include <algorithm>
#include <cstring>

#include "protocol/key_hash.h"
#include "table/part_format.h"

namespace spotps::migration {
namespace {

using table::kKeyBytes;

constexpr size_t kChunkBytes = size_t{1} << 20;

}  // namespace

std::byte* LegacyShard::Table::get_writable_row(size_t row_id) {
  if (rule.get_window_optimizer()) window_row_ids.insert(row_id);
  return &rows[row_id * get_row_bytes()];
}

size_t LegacyShard::Table::find_or_insert_row(uint64_t key) {
  const auto [entry, is_new] = row_ids.try_emplace(key, row_ids.size());
  if (is_new) {
    rows.resize(rows.size() + get_row_bytes());
    rule.get_kernel().initialize_row(key, get_writable_row(entry->second));
  }
  return entry->second;
}

LegacyShard::LegacyShard(const pb::JobSpec& spec) {
  for (const pb::TableSpec& table :
       spec.legacy_tables().empty() ? spec.tables() : spec.legacy_tables()) {
    tables_.push_back({LegacyUpdateRule(spec, table, tables_.size())});
  }
}

Status LegacyShard::check_table_index(uint32_t table_index) const {
  if (table_index < tables_.size()) return {};
  return make_error(ErrorCode::kDataLoss, "table index is {}; the job has {} tables", table_index,
                    tables_.size());
}

Status LegacyShard::insert_rows(uint32_t table_index, std::span<const std::byte> keys,
                                std::span<const std::byte> rows) {
  RETURN_IF_ERROR(check_table_index(table_index));
  Table& target = tables_[table_index];
  const size_t row_offset = keys.empty() ? kKeyBytes : 0;
  const size_t stride = row_offset + target.get_row_bytes();
  const size_t row_count = keys.empty() ? rows.size() / stride : keys.size() / kKeyBytes;
  if (rows.size() != row_count * stride) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not {} rows of table {}", rows.size(),
                      row_count, table_index);
  }
  for (size_t index = 0; index < row_count; ++index) {
    const auto key = table::load_unaligned<uint64_t>(keys.empty() ? &rows[index * stride]
                                                                  : &keys[index * kKeyBytes]);
    std::memcpy(target.get_writable_row(target.find_or_insert_row(key)),
                &rows[index * stride + row_offset], target.get_row_bytes());
  }
  return {};
}

Status LegacyShard::apply_block(const LegacyBlock& block, float staleness_fraction) {
  using enum LegacyOperation;
  RETURN_IF_ERROR(check_table_index(block.table));
  Table& target = tables_[block.table];
  const bool is_update = block.operation == kUpdate || block.operation == kUpdateByRowId;
  const size_t stride = is_update ? target.rule.get_update_bytes() : target.get_row_bytes();
  if (block.values.size() != block.keys.size() * stride) {
    return make_error(ErrorCode::kDataLoss, "{} keys of table {} have {} bytes; expected {} each",
                      block.keys.size(), block.table, block.values.size(), stride);
  }
  for (size_t index = 0; index < block.keys.size(); ++index) {
    const size_t previous_row_count = target.row_ids.size();
    const uint64_t key = block.keys[index];
    const size_t row_id = block.operation == kUpdateByRowId ? key : target.find_or_insert_row(key);
    if (row_id >= target.row_ids.size()) continue;  // As every replica did.
    std::byte* const row = target.get_writable_row(row_id);
    const std::byte* const values = &block.values[index * stride];
    if (is_update) {
      target.rule.apply_update(row, values, staleness_fraction);
      continue;
    }
    const bool keeps_values = block.operation == kAssignIfAbsent && row_id < previous_row_count;
    const size_t offset = keeps_values ? target.rule.get_kernel().get_layout().metadata_offset : 0;
    std::memcpy(row + offset, values + offset, stride - offset);
  }
  return {};
}

void LegacyShard::close_window(protocol::Clock previous_min_clock, protocol::Clock min_clock) {
  for (Table& target : tables_) {
    const auto& optimizer = target.rule.get_window_optimizer();
    if (!optimizer) continue;
    for (const size_t row_id : target.window_row_ids) {
      optimizer->take_step(&target.rows[row_id * target.get_row_bytes()], previous_min_clock,
                           min_clock);
    }
    target.window_row_ids.clear();
  }
}

Status LegacyShard::write_chunks(
    absl::FunctionRef<Status(const table::ShardCursor::Chunk&)> write_chunk) const {
  for (uint32_t table_index = 0; table_index < tables_.size(); ++table_index) {
    const Table& source = tables_[table_index];
    std::vector<std::pair<uint64_t, size_t>> entries(source.row_ids.begin(), source.row_ids.end());
    for (auto& entry : entries) entry.first = protocol::hash_key(entry.first);
    std::ranges::sort(entries);
    const size_t row_bytes = source.get_row_bytes();
    const size_t stride = kKeyBytes + row_bytes;
    for (std::span remaining(entries); !remaining.empty();) {
      const size_t row_count = std::min(remaining.size(), 1 + kChunkBytes / stride);
      const base::Buffer packed_rows(row_count * stride);
      std::byte* output = packed_rows.data();
      for (const auto& [hash, row_id] : remaining.first(row_count)) {
        const uint64_t key = protocol::restore_key(hash);
        std::memcpy(output, &key, kKeyBytes);
        output = std::copy_n(&source.rows[row_id * row_bytes], row_bytes, output + kKeyBytes);
      }
      RETURN_IF_ERROR(write_chunk({.table = table_index, .packed_rows = packed_rows}));
      remaining = remaining.subspan(row_count);
    }
  }
  return write_chunk({.is_last = true});
}

}  // namespace spotps::migration

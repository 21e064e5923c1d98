#include "table/table_schema.h"

#include <algorithm>
#include <array>

#include "base/vectorize.h"

namespace spotps::table {
namespace {

constexpr size_t kValidationBatchSize = 256;

SPOTPS_VECTORIZED bool are_keys_in_shard(std::span<const uint64_t> keys, protocol::ShardId shard,
                                         uint32_t shard_count) {
  protocol::ShardId different_bits = 0;
  for (const uint64_t key : keys) different_bits |= protocol::get_shard(key, shard_count) ^ shard;
  return different_bits == 0;
}

bool are_rows_finite(const RowKernel& kernel, const protocol::Block& block) {
  for (size_t index = 0; index < block.key_count; ++index) {
    if (!kernel.is_row_finite(block.values + index * block.row_bytes)) return false;
  }
  return true;
}

}  // namespace

TableSchema::TableSchema(const pb::JobSpec& spec)
    : shard_count_(spec.shard_count()), has_row_ids_(spec.has_row_ids()) {
  for (const pb::TableSpec& table : spec.tables()) {
    table_names_.push_back(table.name());
    kernels_.push_back(make_row_kernel(table, spec.seed(), kernels_.size()));
    window_optimizers_.push_back(protocol::is_windowed(table.optimizer())
                                     ? std::make_unique<WindowOptimizer>(spec, table)
                                     : nullptr);
  }
}

Result<uint64_t> TableSchema::validate_read(const protocol::Slice& slice) const {
  uint64_t reply_bytes = 0;
  for (const protocol::Block& block : slice.blocks) {
    RETURN_IF_ERROR(validate_table(block));
    if (!protocol::is_read(block.operation)) {
      return make_error(ErrorCode::kInvalidArgument, "a pull of table {} contains a write block",
                        table_names_[block.table]);
    }
    reply_bytes +=
        uint64_t{block.key_count} *
        protocol::get_reply_bytes(block.operation, get_kernel(block.table).get_layout().pull_bytes);
  }
  return reply_bytes;
}

Status TableSchema::validate_update(const protocol::Slice& slice) const {
  RETURN_IF_ERROR(protocol::verify_checksum(slice));
  for (const protocol::Block& block : slice.blocks) {
    RETURN_IF_ERROR(validate_table(block));
    RETURN_IF_ERROR(validate_block_values(block));
  }
  return validate_keys(slice);
}

Status TableSchema::validate_keys(const protocol::Slice& slice) const {
  for (const protocol::Block& block : slice.blocks)
    RETURN_IF_ERROR(validate_block_keys(block, slice.shard));
  return {};
}

Status TableSchema::validate_table(const protocol::Block& block) const {
  if (block.table >= get_table_count()) {
    return make_error(ErrorCode::kInvalidArgument, "table index is {}; the job has {} tables",
                      block.table, get_table_count());
  }
  return {};
}

Status TableSchema::validate_block_keys(const protocol::Block& block,
                                        protocol::ShardId shard) const {
  if (block.operation == protocol::Operation::kUpdateByRowId) {
    if (!has_row_ids_) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "an update of table {} has row IDs; expected keys in a job of release 0.1.0",
          table_names_[block.table]);
    }
    if (block.key_width <= sizeof(protocol::RowId)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "row IDs of table {} have key_width {}; expected at most {}",
                      table_names_[block.table], block.key_width, sizeof(protocol::RowId));
  }
  std::array<uint64_t, kValidationBatchSize> buffer;
  for (size_t first_index = 0; first_index < block.key_count; first_index += buffer.size()) {
    const std::span<const uint64_t> keys = block.unpack_keys(first_index, buffer);
    if (are_keys_in_shard(keys, shard, shard_count_)) continue;
    const uint64_t foreign_key = *std::ranges::find_if(
        keys, [&](uint64_t key) { return protocol::get_shard(key, shard_count_) != shard; });
    return make_error(ErrorCode::kInvalidArgument, "key {} belongs to shard {}, not to shard {}",
                      foreign_key, protocol::get_shard(foreign_key, shard_count_), shard);
  }
  return {};
}

Status TableSchema::validate_block_values(const protocol::Block& block) const {
  const RowKernel& kernel = get_kernel(block.table);
  const std::string& name = table_names_[block.table];
  if (protocol::is_read(block.operation)) {
    return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains a read block",
                      name);
  }
  if (block.key_count == 0) return {};
  const bool is_update = protocol::is_update(block.operation);
  const protocol::RowLayout& layout = kernel.get_layout();
  const uint32_t expected_row_bytes = is_update ? layout.push_bytes : layout.row_bytes;
  if (block.row_bytes != expected_row_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "row_bytes of table {} is {}; expected {}", name,
                      block.row_bytes, expected_row_bytes);
  }
  if (is_update ? kernel.are_updates_finite(block.get_values()) : are_rows_finite(kernel, block)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "an update of table {} contains NaN or infinity",
                    name);
}

}  // namespace spotps::table

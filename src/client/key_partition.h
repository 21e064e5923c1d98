#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "protocol/slice.h"

namespace spotps::client {

// Keys of one table, grouped by shard and in their original order within each shard. They are
// packed once, for both a pull and an update. The slice of a shard without keys has no block.
class KeyPartition {
 public:
  // Writes to target the rows of the keys with these original indexes.
  using RowWriter = absl::FunctionRef<void(std::span<const uint32_t> indexes, std::byte* target)>;

  // Requires fewer than 2^32 keys.
  KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
               bool reads_row_ids = false);

  uint32_t get_table() const { return table_; }
  uint32_t get_shard_count() const { return offsets_.size() - 1; }
  bool reads_row_ids() const { return reads_row_ids_; }
  size_t get_key_count() const { return offsets_.back(); }

  // Returns the original index of each key of shard.
  std::span<const uint32_t> get_indexes(protocol::ShardId shard) const {
    return {indexes_.get() + offsets_[shard], indexes_.get() + offsets_[shard + 1]};
  }

  const base::Buffer& get_read_slice(protocol::ShardId shard) const { return read_slices_[shard]; }

  // Returns the keys of shard, possibly in buffer.
  std::span<const uint64_t> unpack_keys(protocol::ShardId shard,
                                        std::vector<uint64_t>& buffer) const;

  // Returns a checksummed slice for each shard, with a row of row_bytes for each key.
  std::vector<base::Buffer> encode_write_slices(protocol::Operation operation, uint32_t row_bytes,
                                                RowWriter write_rows) const;

  // Like encode_write_slices with kUpdate, but replaces each key that has a row ID by that ID.
  // row_ids has an element for each key, shard by shard.
  std::vector<base::Buffer> encode_updates_by_row_id(std::span<const protocol::RowId> row_ids,
                                                     uint32_t row_bytes,
                                                     RowWriter write_rows) const;

 private:
  using BlockHeaders = absl::InlinedVector<protocol::BlockHeader, 2>;

  // Returns the header of a block with all keys of shard, unless it has none.
  BlockHeaders list_key_headers(protocol::ShardId shard, protocol::Operation operation,
                                uint32_t row_bytes) const;

  // The slices share one allocation. write_blocks is not called for a slice without blocks.
  std::vector<base::Buffer> encode_slices(
      bool has_checksums, absl::FunctionRef<BlockHeaders(protocol::ShardId)> list_headers,
      absl::FunctionRef<void(protocol::ShardId, protocol::SliceWriter&)> write_blocks) const;

  uint32_t table_;
  bool reads_row_ids_;
  // For each shard, the bitwise OR of its keys, so that a large key widens only its own slice.
  std::vector<uint64_t> used_key_bits_;
  std::vector<uint32_t> offsets_;
  std::shared_ptr<uint32_t[]> indexes_;
  std::vector<base::Buffer> read_slices_;
};

}  // namespace spotps::client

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
  KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count);

  uint32_t get_table() const { return table_; }
  size_t get_key_count() const { return offsets_.back(); }

  // Returns the original index of each key of shard.
  std::span<const uint32_t> get_indexes(protocol::ShardId shard) const {
    return {indexes_.get() + offsets_[shard], indexes_.get() + offsets_[shard + 1]};
  }

  const base::Buffer& get_read_slice(protocol::ShardId shard) const { return read_slices_[shard]; }

  // Returns a checksummed slice for each shard, with a row of row_bytes for each key.
  std::vector<base::Buffer> encode_write_slices(protocol::Operation operation, uint32_t row_bytes,
                                                RowWriter write_rows) const;

 private:
  // The slices share one allocation.
  std::vector<base::Buffer> encode_slices(
      protocol::Operation operation, uint32_t row_bytes,
      absl::FunctionRef<void(protocol::ShardId, protocol::SliceWriter&)> write_block) const;

  uint32_t table_;
  // For each shard, the bitwise OR of its keys, so that a large key widens only its own slice.
  std::vector<uint64_t> used_key_bits_;
  std::vector<uint32_t> offsets_;
  std::shared_ptr<uint32_t[]> indexes_;
  std::vector<base::Buffer> read_slices_;
};

}  // namespace spotps::client

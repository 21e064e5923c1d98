#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/background_threads.h"
#include "base/scratch_array.h"
#include "client/shard_read.h"
#include "protocol/slice.h"

namespace spotps::client {

// Hashes in the order of KeySorter. Reuses its memory.
struct KeyList {
  void clear(uint32_t shard_count) {
    hashes.clear();
    shard_key_counts.assign(shard_count, 0);
  }

  base::ScratchArray<uint64_t> hashes;
  std::vector<uint32_t> shard_key_counts;
};

struct BlockFormat {
  protocol::Operation operation = protocol::Operation::kRead;
  size_t row_bytes = 0;  // Of the reply, in a read.
  protocol::Precision precision = protocol::Precision::kFloat32;
  uint8_t bit_count = 0;
  uint64_t first_seed = 0;  // Key i of a dithered list has the seed first_seed + i.
};

// The rows of consecutive keys of a list, in a reply or in a slice.
template <typename Byte>
struct RowRange {
  size_t list_index = 0;
  size_t first_key_index = 0;  // In the list.
  size_t key_count = 0;
  Byte* rows = nullptr;
  size_t block_index = 0;  // Among those of all shards.
};

// Lists of keys of one table, encoded once for both a pull and a push. A shard's slice has a block
// for each list, or no block if the shard has no key. Immutable.
class KeySlices {
 public:
  using RowReader = absl::FunctionRef<void(RowRange<const std::byte>)>;
  // Also writes the parameters that precede the rows, if the block has any.
  using RowWriter = absl::FunctionRef<void(RowRange<std::byte>)>;

  KeySlices() = default;
  // Requires at least one list. List i has read_formats[i].
  KeySlices(uint32_t table, std::span<const KeyList> lists,
            std::span<const BlockFormat> read_formats);

  uint32_t get_table() const { return table_; }
  size_t get_key_count() const { return key_count_; }

  // Has a read for each shard that has keys.
  const std::vector<ShardRead>& get_reads() const { return reads_; }

  // Passes all hashes to read_hashes in batches, in the order of the blocks.
  void decode_hashes(absl::FunctionRef<void(std::span<const uint64_t>)> read_hashes) const;

  // Calls read_rows for each block; in order, on one thread. replies starts with those of
  // get_reads().
  void decode_replies(std::span<const base::Buffer> replies, RowReader read_rows,
                      base::Parallelism parallelism = {}) const;

  // Returns a checksummed slice for each shard. List i has formats[i].
  std::vector<base::Buffer> encode_writes(std::span<const BlockFormat> formats,
                                          RowWriter write_rows,
                                          base::Parallelism parallelism = {}) const;

 private:
  std::span<const protocol::Block> get_blocks(size_t read_index) const {
    return std::span(read_blocks_).subspan(read_index * list_count_, list_count_);
  }

  uint32_t table_ = 0;
  uint32_t shard_count_ = 0;
  size_t list_count_ = 0;
  size_t key_count_ = 0;
  std::vector<ShardRead> reads_;
  // Point into reads_. Their row_bytes are those of the reply.
  std::vector<protocol::Block> read_blocks_;
};

}  // namespace spotps::client

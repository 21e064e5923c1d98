#include "client/key_partition.h"

#include <numeric>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::client {
namespace {

// AVX-512 has the 64-bit multiplication that vectorizes the hash.
SPOTPS_VECTORIZED
void compute_shards(const uint64_t* keys, size_t key_count, uint32_t shard_count,
                    uint16_t* shards) {
  for (size_t index = 0; index < key_count; ++index) {
    shards[index] = static_cast<uint16_t>(protocol::get_shard(keys[index], shard_count));
  }
}

}  // namespace

KeyPartition::KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count)
    : table_(table),
      used_key_bits_(shard_count),
      offsets_(shard_count + 1),
      indexes_(std::make_unique_for_overwrite<uint32_t[]>(keys.size())) {
  const auto shards = std::make_unique_for_overwrite<uint16_t[]>(keys.size());
  compute_shards(keys.data(), keys.size(), shard_count, shards.get());
  for (size_t index = 0; index < keys.size(); ++index) {
    ++offsets_[shards[index] + 1];
    used_key_bits_[shards[index]] |= keys[index];
    // The scatter below has more streams than the hardware prefetcher follows.
    base::prefetch_line(&indexes_[index]);
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  std::vector<uint32_t> positions = offsets_;
  for (size_t index = 0; index < keys.size(); ++index) {
    indexes_[positions[shards[index]]++] = static_cast<uint32_t>(index);
  }
  read_slices_ = encode_slices(protocol::Operation::kRead, 0,
                               [&](protocol::ShardId shard, protocol::SliceWriter& writer) {
                                 writer.gather_keys(0, keys, get_indexes(shard));
                               });
}

std::vector<base::Buffer> KeyPartition::encode_write_slices(protocol::Operation operation,
                                                            uint32_t row_bytes,
                                                            RowWriter write_rows) const {
  return encode_slices(operation, row_bytes,
                       [&](protocol::ShardId shard, protocol::SliceWriter& writer) {
                         writer.copy_keys(0, read_slices_[shard]);
                         write_rows(get_indexes(shard), writer.get_values(0));
                       });
}

std::vector<base::Buffer> KeyPartition::encode_slices(
    protocol::Operation operation, uint32_t row_bytes,
    absl::FunctionRef<void(protocol::ShardId, protocol::SliceWriter&)> write_block) const {
  const size_t shard_count = offsets_.size() - 1;
  protocol::BlockHeader header{table_, 0, row_bytes, operation};
  const auto list_headers = [&](protocol::ShardId shard) {
    header.key_count = static_cast<uint32_t>(get_indexes(shard).size());
    header.key_width = protocol::compute_key_width({&used_key_bits_[shard], 1});
    return std::span<const protocol::BlockHeader>(&header, header.key_count == 0 ? 0 : 1);
  };
  std::vector<size_t> byte_offsets(shard_count + 1);
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    byte_offsets[shard + 1] =
        byte_offsets[shard] + protocol::compute_slice_size(list_headers(shard));
  }
  const base::Buffer storage(byte_offsets.back());
  std::vector<base::Buffer> slices;
  slices.reserve(shard_count);
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    const size_t size = byte_offsets[shard + 1] - byte_offsets[shard];
    protocol::SliceWriter writer(shard, list_headers(shard),
                                 storage.slice(byte_offsets[shard], size));
    if (header.key_count != 0) write_block(shard, writer);
    slices.push_back(operation == protocol::Operation::kRead
                         ? std::move(writer).finish_without_checksum()
                         : std::move(writer).finish_with_checksum());
  }
  return slices;
}

}  // namespace spotps::client

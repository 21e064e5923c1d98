#include "client/key_partition.h"

#include <numeric>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "protocol/row_id_order.h"

namespace spotps::client {
namespace {

using protocol::Operation;
using protocol::RowId;

// AVX-512 has the 64-bit multiplication that vectorizes the hash.
SPOTPS_VECTORIZED
void compute_shards(const uint64_t* keys, size_t key_count, uint32_t shard_count,
                    uint16_t* shards) {
  for (size_t index = 0; index < key_count; ++index) {
    shards[index] = static_cast<uint16_t>(protocol::get_shard(keys[index], shard_count));
  }
}

}  // namespace

KeyPartition::KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
                           bool reads_row_ids)
    : table_(table),
      reads_row_ids_(reads_row_ids),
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
  const Operation operation = reads_row_ids ? Operation::kReadWithRowIds : Operation::kRead;
  read_slices_ =
      encode_slices(/*has_checksums=*/false,
                    [&](protocol::ShardId shard) { return list_key_headers(shard, operation, 0); },
                    [&](protocol::ShardId shard, protocol::SliceWriter& writer) {
                      writer.gather_keys(0, keys, get_indexes(shard));
                    });
}

std::span<const uint64_t> KeyPartition::unpack_keys(protocol::ShardId shard,
                                                    std::vector<uint64_t>& buffer) const {
  buffer.resize(get_indexes(shard).size());
  if (buffer.empty()) return {};
  return protocol::decode_first_block(read_slices_[shard]).unpack_keys(0, buffer);
}

std::vector<base::Buffer> KeyPartition::encode_write_slices(Operation operation, uint32_t row_bytes,
                                                            RowWriter write_rows) const {
  return encode_slices(
      /*has_checksums=*/true,
      [&](protocol::ShardId shard) { return list_key_headers(shard, operation, row_bytes); },
      [&](protocol::ShardId shard, protocol::SliceWriter& writer) {
        writer.copy_keys(0, protocol::decode_first_block(read_slices_[shard]));
        write_rows(get_indexes(shard), writer.get_values(0));
      });
}

std::vector<base::Buffer> KeyPartition::encode_updates_by_row_id(std::span<const RowId> row_ids,
                                                                 uint32_t row_bytes,
                                                                 RowWriter write_rows) const {
  const auto get_row_ids = [&](protocol::ShardId shard) {
    return row_ids.subspan(offsets_[shard], get_indexes(shard).size());
  };
  const auto list_headers = [&](protocol::ShardId shard) {
    BlockHeaders headers = list_key_headers(shard, Operation::kUpdate, row_bytes);
    const protocol::BlockHeader header =
        protocol::make_row_id_header(table_, get_row_ids(shard), row_bytes);
    if (header.key_count == 0) return headers;
    headers[0].key_count -= header.key_count;
    return headers[0].key_count == 0 ? BlockHeaders{header} : BlockHeaders{header, headers[0]};
  };
  protocol::RowIdSorter sorter;
  const auto write_blocks = [&](protocol::ShardId shard, protocol::SliceWriter& writer) {
    const std::span<const uint32_t> indexes = get_indexes(shard);
    // These index the shard's keys, until they are replaced by the original indexes.
    std::span<uint32_t> positions = sorter.sort_indexes(writer.get_header(0), get_row_ids(shard));
    for (size_t block_index = 0; !positions.empty(); ++block_index) {
      const protocol::BlockHeader header = writer.get_header(block_index);
      const std::span<uint32_t> block_positions = positions.first(header.key_count);
      positions = positions.subspan(header.key_count);
      if (header.operation == Operation::kUpdateByRowId) {
        writer.gather_row_ids(block_index, get_row_ids(shard), block_positions);
      } else {
        writer.select_keys(block_index, protocol::decode_first_block(read_slices_[shard]),
                           block_positions);
      }
      for (uint32_t& position : block_positions) position = indexes[position];
      write_rows(block_positions, writer.get_values(block_index));
    }
  };
  return encode_slices(/*has_checksums=*/true, list_headers, write_blocks);
}

KeyPartition::BlockHeaders KeyPartition::list_key_headers(protocol::ShardId shard,
                                                          Operation operation,
                                                          uint32_t row_bytes) const {
  const uint32_t key_count = get_indexes(shard).size();
  if (key_count == 0) return {};
  return {{table_, key_count, row_bytes, operation,
           protocol::compute_key_width({&used_key_bits_[shard], 1})}};
}

std::vector<base::Buffer> KeyPartition::encode_slices(
    bool has_checksums, absl::FunctionRef<BlockHeaders(protocol::ShardId)> list_headers,
    absl::FunctionRef<void(protocol::ShardId, protocol::SliceWriter&)> write_blocks) const {
  const size_t shard_count = get_shard_count();
  std::vector<BlockHeaders> headers(shard_count);
  std::vector<size_t> byte_offsets(shard_count + 1);
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    headers[shard] = list_headers(shard);
    byte_offsets[shard + 1] = byte_offsets[shard] + protocol::compute_slice_size(headers[shard]);
  }
  const base::Buffer storage(byte_offsets.back());
  std::vector<base::Buffer> slices;
  slices.reserve(shard_count);
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    const size_t size = byte_offsets[shard + 1] - byte_offsets[shard];
    protocol::SliceWriter writer(shard, headers[shard], storage.slice(byte_offsets[shard], size));
    if (!headers[shard].empty()) write_blocks(shard, writer);
    slices.push_back(has_checksums ? std::move(writer).finish_with_checksum()
                                   : std::move(writer).finish_without_checksum());
  }
  return slices;
}

}  // namespace spotps::client

#include "client/key_slices.h"

#include <algorithm>
#include <array>
#include <utility>

namespace spotps::client {
namespace {

template <typename T>
using ListArray = absl::InlinedVector<T, 2>;

}  // namespace

// The slices of a request share one allocation.
KeySlices::KeySlices(uint32_t table, std::span<const KeyList> lists,
                     std::span<const BlockFormat> read_formats)
    : table_(table),
      shard_count_(lists.front().shard_key_counts.size()),
      list_count_(lists.size()) {
  reads_.reserve(shard_count_);
  read_blocks_.reserve(shard_count_ * list_count_);
  std::vector<protocol::BlockHeader> headers;
  headers.reserve(shard_count_ * list_count_);
  ListArray<size_t> offsets(list_count_);
  size_t byte_count = 0;
  for (protocol::ShardId shard = 0; shard < shard_count_; ++shard) {
    size_t reply_bytes = 0;
    for (size_t index = 0; index < list_count_; ++index) {
      reply_bytes += lists[index].shard_key_counts[shard] * read_formats[index].row_bytes;
    }
    if (reply_bytes == 0) continue;
    for (size_t index = 0; index < list_count_; ++index) {
      const uint32_t count = lists[index].shard_key_counts[shard];
      headers.push_back(
          {table, count, 0, read_formats[index].operation, read_formats[index].precision,
           protocol::count_extra_bits({lists[index].hashes.data() + offsets[index], count}),
           read_formats[index].bit_count});
      offsets[index] += count;
      key_count_ += count;
    }
    byte_count += protocol::compute_slice_size(std::span(headers).last(list_count_));
    reads_.push_back({.shard = shard, .value_bytes = reply_bytes});
  }

  const base::Buffer storage(std::exchange(byte_count, 0));
  offsets.assign(list_count_, 0);
  for (ShardRead& read : reads_) {
    const auto slice_headers = std::span(headers).subspan(read_blocks_.size(), list_count_);
    const size_t size = protocol::compute_slice_size(slice_headers);
    protocol::SliceWriter writer(read.shard, slice_headers, storage.slice(byte_count, size));
    byte_count += size;
    for (size_t index = 0; index < list_count_; ++index) {
      const size_t count = slice_headers[index].key_count;
      writer.write_hashes(index, {lists[index].hashes.data() + offsets[index], count});
      writer.set_first_seed(index, read_formats[index].first_seed + offsets[index]);
      offsets[index] += count;
      read_blocks_.emplace_back(writer.get_block(index)).row_bytes = read_formats[index].row_bytes;
    }
    read.slice = std::move(writer).finish_without_checksum();
  }
}

void KeySlices::decode_hashes(
    absl::FunctionRef<void(std::span<const uint64_t>)> read_hashes) const {
  std::array<uint64_t, 512> buffer;
  for (const protocol::Block& block : read_blocks_) {
    for (protocol::HashDecoder decoder = block.make_decoder(); !decoder.is_finished();) {
      read_hashes(decoder.decode_hashes(buffer));
    }
  }
}

void KeySlices::decode_replies(std::span<const base::Buffer> replies, RowReader read_rows,
                               base::Parallelism parallelism) const {
  // Each task passes over the blocks of the others, to find its keys' indexes.
  const size_t task_count = std::min(parallelism.thread_count, reads_.size());
  parallelism.run_tasks(task_count, [&](size_t task) {
    ListArray<size_t> offsets(list_count_);
    for (size_t read_index = 0; read_index < reads_.size(); ++read_index) {
      const std::byte* rows = replies[read_index].data();
      for (size_t index = 0; index < list_count_; ++index) {
        const protocol::Block& block = get_blocks(read_index)[index];
        if (read_index % task_count == task)
          read_rows(
              {index, offsets[index], block.key_count, rows, read_index * list_count_ + index});
        offsets[index] += block.key_count;
        rows += size_t{block.key_count} * block.row_bytes;
      }
    }
  });
}

std::vector<base::Buffer> KeySlices::encode_writes(std::span<const BlockFormat> formats,
                                                   RowWriter write_rows,
                                                   base::Parallelism parallelism) const {
  std::vector<protocol::BlockHeader> headers(read_blocks_.begin(), read_blocks_.end());
  for (size_t index = 0; index < headers.size();) {
    for (const BlockFormat& format : formats.first(list_count_)) {
      protocol::BlockHeader& header = headers[index++];
      header.operation = format.operation;
      header.row_bytes = format.row_bytes;
      header.precision = format.precision;
      header.bit_count = format.bit_count;
    }
  }
  const base::Buffer storage(protocol::compute_slice_size(headers) +
                             (shard_count_ - 1) * protocol::compute_slice_size({}));
  std::vector<size_t> first_key_indexes(headers.size());
  for (size_t index = list_count_; index < headers.size(); ++index) {
    first_key_indexes[index] =
        first_key_indexes[index - list_count_] + headers[index - list_count_].key_count;
  }
  const auto get_headers = [&](size_t read_index) {
    return std::span(headers).subspan(read_index * list_count_, list_count_);
  };
  std::vector<base::Buffer> slices(shard_count_);
  for (size_t shard = 0, read_index = 0, byte_count = 0; shard < shard_count_; ++shard) {
    const bool has_keys = read_index < reads_.size() && reads_[read_index].shard == shard;
    const auto slice_headers = has_keys ? get_headers(read_index++) : std::span(headers).first(0);
    slices[shard] = storage.slice(byte_count, protocol::compute_slice_size(slice_headers));
    byte_count += slices[shard].size();
    if (has_keys) continue;
    slices[shard] = protocol::SliceWriter(shard, {}, slices[shard]).finish_with_checksum();
  }
  parallelism.run_tasks(reads_.size(), [&](size_t read_index) {
    const protocol::ShardId shard = reads_[read_index].shard;
    protocol::SliceWriter writer(shard, get_headers(read_index), std::move(slices[shard]));
    for (size_t index = 0; index < list_count_; ++index) {
      const size_t block = read_index * list_count_ + index;
      writer.copy_keys(index, read_blocks_[block]);
      writer.set_first_seed(index, formats[index].first_seed + first_key_indexes[block]);
      write_rows({index, first_key_indexes[block], headers[block].key_count,
                  writer.get_values(index), block});
    }
    slices[shard] = std::move(writer).finish_with_checksum();
  });
  return slices;
}

}  // namespace spotps::client

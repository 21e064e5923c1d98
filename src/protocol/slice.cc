#include "protocol/slice.h"

#include <algorithm>
#include <limits>

#include "base/hash.h"
#include "base/vectorize.h"

namespace spotps::protocol {
namespace {

constexpr uint16_t kFormatVersion = 1;
constexpr size_t kWordBytes = 8;

struct SliceHeader {
  uint16_t format_version = kFormatVersion;
  uint16_t shard = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
};

static_assert(sizeof(SliceHeader) == 16 && sizeof(BlockHeader) == 16);
static_assert(kMaxShardCount <= std::numeric_limits<uint16_t>::max());

template <typename T>
T load_value(const std::byte* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return value;
}

uint64_t load_key(const std::byte* keys, size_t index, size_t width) {
  return load_value<uint64_t>(keys + index * width) & (~uint64_t{0} >> (64 - 8 * width));
}

constexpr uint64_t round_up_to_word(uint64_t size) {
  return (size + kWordBytes - 1) / kWordBytes * kWordBytes;
}

uint64_t get_key_bytes(const BlockHeader& header) {
  if (header.key_count == 0) return 0;
  return round_up_to_word(uint64_t{header.key_count - 1} * header.key_width + kWordBytes);
}

uint64_t get_value_bytes(const BlockHeader& header) {
  return round_up_to_word(uint64_t{header.key_count} * header.row_bytes);
}

uint64_t get_block_bytes(const BlockHeader& header) {
  return sizeof(BlockHeader) + get_key_bytes(header) + get_value_bytes(header) +
         header.count_bitmap_words() * kWordBytes;
}

uint64_t compute_checksum(const base::Buffer& slice) {
  return base::hash_bytes(slice.span().subspan(sizeof(SliceHeader)),
                          load_value<uint64_t>(slice.data()));
}

void write_slice_header(ShardId shard, const base::Buffer& slice) {
  SPOTPS_CHECK(slice.size() <= std::numeric_limits<uint32_t>::max());
  const SliceHeader header{.shard = static_cast<uint16_t>(shard),
                           .size = static_cast<uint32_t>(slice.size())};
  std::memcpy(slice.data(), &header, sizeof(header));
}

void write_checksum(const base::Buffer& slice) {
  const uint64_t checksum = compute_checksum(slice);
  std::memcpy(slice.data() + offsetof(SliceHeader, checksum), &checksum, sizeof(checksum));
}

// Writes get_key(i) as key i of the block that starts at block.
template <typename GetKey>
void pack_keys(std::byte* block, size_t key_count, GetKey get_key) {
  const auto header = load_value<BlockHeader>(block);
  SPOTPS_CHECK(key_count == header.key_count);
  std::byte* output = block + sizeof(BlockHeader);
  // Each store overwrites the zero high bytes of the one before it.
#pragma GCC unroll 4
  for (size_t index = 0; index < key_count; ++index) {
    const uint64_t key = get_key(index);
    std::memcpy(output, &key, sizeof(key));
    output += header.key_width;
  }
}

SPOTPS_VECTORIZED uint64_t count_set_bits(const std::byte* words, size_t word_count) {
  uint64_t count = 0;
  for (size_t index = 0; index < word_count; ++index) {
    count += std::popcount(load_value<uint64_t>(words + index * kWordBytes));
  }
  return count;
}

// Completes the low bytes of the row IDs from first_index on. Requires at least one.
SPOTPS_VECTORIZED void add_high_bits(const Block& block, size_t first_index,
                                     uint64_t previous_row_id, std::span<uint64_t> row_ids) {
  const uint32_t shift = 8 * block.key_width;
  const uint64_t min_position = (previous_row_id >> shift) + first_index;
  uint64_t word_position = min_position / 64 * 64;
  uint64_t word =
      load_value<uint64_t>(block.bitmap + word_position / 8) & ~uint64_t{0} << (min_position % 64);
  for (size_t index = 0; index < row_ids.size(); ++index, word &= word - 1) {
    while (word == 0) {
      word_position += 64;
      word = load_value<uint64_t>(block.bitmap + word_position / 8);
    }
    row_ids[index] |= (word_position + std::countr_zero(word) - first_index - index) << shift;
  }
}

// Removes the bitmap of block from the front of bytes.
Status consume_bitmap(Block& block, std::span<const std::byte>& bytes) {
  const uint64_t word_count = block.count_bitmap_words();
  if (block.operation != Operation::kUpdateByRowId || block.key_width >= sizeof(RowId) ||
      word_count * kWordBytes > bytes.size() ||
      count_set_bits(bytes.data(), word_count) != block.key_count) {
    return make_error(ErrorCode::kDataLoss,
                      "block with operation {} and key_width {} has bitmap_scale {}; expected row "
                      "IDs of under 4 bytes and a bitmap with {} set bits",
                      static_cast<int>(block.operation), block.key_width, block.bitmap_scale,
                      block.key_count);
  }
  block.bitmap = bytes.data();
  bytes = bytes.subspan(word_count * kWordBytes);
  return {};
}

// Removes one block from the front of bytes.
Result<Block> consume_block(std::span<const std::byte>& bytes) {
  if (bytes.size() < sizeof(BlockHeader)) {
    return make_error(ErrorCode::kDataLoss, "block header is truncated to {} bytes", bytes.size());
  }
  Block block{load_value<BlockHeader>(bytes.data())};
  bytes = bytes.subspan(sizeof(BlockHeader));
  if (block.operation > Operation::kReadWithRowIds || block.key_width < 1 ||
      block.key_width > kWordBytes) {
    return make_error(ErrorCode::kDataLoss,
                      "block has operation {} and key_width {}; expected [0, 5] and [1, 8]",
                      static_cast<int>(block.operation), block.key_width);
  }
  const uint64_t key_bytes = get_key_bytes(block);
  const uint64_t value_bytes = get_value_bytes(block);
  if (key_bytes > bytes.size() || value_bytes > bytes.size() - key_bytes) {
    return make_error(ErrorCode::kDataLoss,
                      "block with key_count {} and row_bytes {} exceeds the remaining {} bytes",
                      block.key_count, block.row_bytes, bytes.size());
  }
  block.keys = bytes.data();
  block.values = bytes.data() + key_bytes;
  bytes = bytes.subspan(key_bytes + value_bytes);
  if (block.bitmap_scale != 0) RETURN_IF_ERROR(consume_bitmap(block, bytes));
  return block;
}

Result<Slice> decode_slice(const base::Buffer& payload, size_t offset) {
  const size_t remaining_bytes = payload.size() - offset;
  if (remaining_bytes < sizeof(SliceHeader)) {
    return make_error(ErrorCode::kDataLoss, "header is truncated to {} bytes", remaining_bytes);
  }
  const auto header = load_value<SliceHeader>(payload.data() + offset);
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "format version is {}; expected {}",
                      header.format_version, kFormatVersion);
  }
  if (header.size < sizeof(SliceHeader) || header.size > remaining_bytes) {
    return make_error(ErrorCode::kDataLoss, "size is {}; expected a size in [{}, {}]", header.size,
                      sizeof(SliceHeader), remaining_bytes);
  }
  Slice slice{.shard = header.shard, .bytes = payload.slice(offset, header.size)};
  std::span<const std::byte> bytes = slice.bytes.span().subspan(sizeof(SliceHeader));
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(const Block block, consume_block(bytes));
    slice.blocks.push_back(block);
  }
  return slice;
}

}  // namespace

Result<std::vector<Slice>> decode_slices(const base::Buffer& payload) {
  constexpr size_t kUsualSliceCount = 32;
  std::vector<Slice> slices;
  slices.reserve(kUsualSliceCount);
  for (size_t offset = 0; offset < payload.size(); offset += slices.back().bytes.size()) {
    if (slices.size() == kMaxShardCount) {
      return make_error(ErrorCode::kDataLoss, "payload has more than {} slices", kMaxShardCount);
    }
    Result<Slice> slice = decode_slice(payload, offset);
    if (!slice.ok()) {
      return make_error(ErrorCode::kDataLoss, "slice at offset {}: {}", offset,
                        slice.status().message());
    }
    slices.push_back(*std::move(slice));
  }
  return slices;
}

Block decode_first_block(const base::Buffer& slice) {
  std::span<const std::byte> bytes = slice.span().subspan(sizeof(SliceHeader));
  return *consume_block(bytes);
}

Status verify_checksum(const Slice& slice) {
  const uint64_t expected_checksum = load_value<SliceHeader>(slice.bytes.data()).checksum;
  const uint64_t checksum = compute_checksum(slice.bytes);
  if (checksum == expected_checksum) return {};
  return make_error(ErrorCode::kDataLoss, "slice of shard {} has checksum {:#x}; expected {:#x}",
                    slice.shard, checksum, expected_checksum);
}

std::span<const uint64_t> Block::unpack_keys(size_t first_index, std::span<uint64_t> buffer,
                                             uint64_t previous_key) const {
  const size_t count = std::min(buffer.size(), key_count - first_index);
  const std::byte* const first_key = keys + first_index * key_width;
  if (key_width == kWordBytes && reinterpret_cast<uintptr_t>(keys) % kWordBytes == 0) {
    return {reinterpret_cast<const uint64_t*>(first_key), count};
  }
  const size_t width = key_width;
#pragma GCC unroll 8
  for (size_t index = 0; index < count; ++index) {
    buffer[index] = load_key(first_key, index, width);
  }
  if (bitmap_scale != 0 && count > 0) {
    add_high_bits(*this, first_index, previous_key, buffer.first(count));
  }
  return buffer.first(count);
}

SPOTPS_VECTORIZED uint8_t compute_key_width(std::span<const uint64_t> keys) {
  uint64_t used_bits = 1;
  for (const uint64_t key : keys) used_bits |= key;
  return static_cast<uint8_t>((std::bit_width(used_bits) + 7) / 8);
}

size_t compute_slice_size(std::span<const BlockHeader> headers) {
  size_t size = sizeof(SliceHeader);
  for (const BlockHeader& header : headers) size += get_block_bytes(header);
  return size;
}

SliceWriter::SliceWriter(ShardId shard, std::span<const BlockHeader> headers, base::Buffer bytes)
    : bytes_(std::move(bytes)) {
  size_t size = sizeof(SliceHeader);
  for (const BlockHeader& header : headers) {
    block_offsets_.push_back(size);
    size += get_block_bytes(header);
  }
  SPOTPS_CHECK(size == bytes_.size());
  write_slice_header(shard, bytes_);
  for (size_t index = 0; index < headers.size(); ++index) {
    const BlockHeader& header = headers[index];
    std::memcpy(get_block(index), &header, sizeof(header));
    if (header.key_count == 0) continue;
    // Padding is confined to the last word of the keys and the last word of the values.
    std::byte* values = get_values(index);
    std::memset(values - kWordBytes, 0, kWordBytes);
    std::memset(values + get_value_bytes(header) - kWordBytes, 0, kWordBytes);
  }
}

BlockHeader SliceWriter::get_header(size_t block_index) const {
  return load_value<BlockHeader>(get_block(block_index));
}

void SliceWriter::write_keys(size_t block_index, std::span<const uint64_t> keys) {
  pack_keys(get_block(block_index), keys.size(), [=](size_t index) { return keys[index]; });
}

void SliceWriter::gather_row_ids(size_t block_index, std::span<const RowId> row_ids,
                                 std::span<const uint32_t> indexes) {
  const BlockHeader header = get_header(block_index);
  const uint32_t shift = 8 * header.key_width;
  const uint64_t mask = (uint64_t{1} << shift) - 1;
  pack_keys(get_block(block_index), indexes.size(),
            [=](size_t index) { return row_ids[indexes[index]] & mask; });
  if (header.bitmap_scale == 0) return;
  auto* const words =
      reinterpret_cast<uint64_t*>(get_values(block_index) + get_value_bytes(header));
  std::fill_n(words, header.count_bitmap_words(), 0);
  // The current word stays in a register.
  uint64_t word = 0;
  uint64_t word_index = 0;
  for (size_t index = 0; index < indexes.size(); ++index) {
    const uint64_t position = (row_ids[indexes[index]] >> shift) + index;
    word = (word & -uint64_t{position / 64 == word_index}) | uint64_t{1} << (position % 64);
    word_index = position / 64;
    words[word_index] = word;
  }
}

void SliceWriter::gather_keys(size_t block_index, std::span<const uint64_t> keys,
                              std::span<const uint32_t> indexes) {
  pack_keys(get_block(block_index), indexes.size(),
            [=](size_t index) { return keys[indexes[index]]; });
}

void SliceWriter::copy_keys(size_t block_index, const Block& source) {
  std::byte* block = get_block(block_index);
  const auto header = load_value<BlockHeader>(block);
  SPOTPS_CHECK(header.key_count == source.key_count && header.key_width == source.key_width);
  std::memcpy(block + sizeof(BlockHeader), source.keys, get_key_bytes(header));
}

void SliceWriter::select_keys(size_t block_index, const Block& source,
                              std::span<const uint32_t> indexes) {
  pack_keys(get_block(block_index), indexes.size(),
            [=](size_t index) { return load_key(source.keys, indexes[index], source.key_width); });
}

std::byte* SliceWriter::get_values(size_t block_index) const {
  std::byte* block = get_block(block_index);
  return block + sizeof(BlockHeader) + get_key_bytes(load_value<BlockHeader>(block));
}

base::Buffer SliceWriter::finish_with_checksum() && {
  write_checksum(bytes_);
  return std::move(bytes_);
}

base::Buffer merge_slices(ShardId shard, std::span<const base::Buffer> slices) {
  size_t size = sizeof(SliceHeader);
  for (const base::Buffer& slice : slices) size += slice.size() - sizeof(SliceHeader);
  base::Buffer merged(size);
  write_slice_header(shard, merged);
  std::byte* output = merged.data() + sizeof(SliceHeader);
  for (const base::Buffer& slice : slices) {
    output = std::ranges::copy(slice.span().subspan(sizeof(SliceHeader)), output).out;
  }
  write_checksum(merged);
  return merged;
}

base::Buffer encode_slice(ShardId shard, uint32_t table, Operation operation,
                          std::span<const uint64_t> keys, std::span<const std::byte> values) {
  const BlockHeader header{
      .table = table,
      .key_count = static_cast<uint32_t>(keys.size()),
      .row_bytes = static_cast<uint32_t>(keys.empty() ? 0 : values.size() / keys.size()),
      .operation = operation,
      .key_width = compute_key_width(keys)};
  SPOTPS_CHECK(values.size() == keys.size() * header.row_bytes);
  SliceWriter writer(shard, {&header, 1});
  writer.write_keys(0, keys);
  std::ranges::copy(values, writer.get_values(0));
  return std::move(writer).finish_with_checksum();
}

}  // namespace spotps::protocol

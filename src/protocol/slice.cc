#include "protocol/slice.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <utility>

#include "base/hash.h"
#include "base/vectorize.h"

namespace spotps::protocol {
namespace {

constexpr uint16_t kFormatVersion = 2;
constexpr size_t kWordBytes = 8;
constexpr size_t kValidationBatchSize = 512;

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

constexpr uint64_t round_up_to_word(uint64_t size) {
  return (size + kWordBytes - 1) / kWordBytes * kWordBytes;
}

uint64_t get_key_bytes(const BlockHeader& header) { return header.get_key_shape().get_size(); }

uint64_t get_parameter_bytes(const BlockHeader& header) {
  if (is_dithered(header.operation)) return sizeof(uint64_t);
  return header.operation == Operation::kStep ? kStepParameterBytes : 0;
}

// Includes the parameters.
uint64_t get_value_bytes(const BlockHeader& header) {
  return get_parameter_bytes(header) +
         round_up_to_word(uint64_t{header.key_count} * header.row_bytes);
}

uint64_t get_block_bytes(const BlockHeader& header) {
  return sizeof(BlockHeader) + get_key_bytes(header) + get_value_bytes(header);
}

// Requires a well-formed block at bytes.
Block view_block(const std::byte* bytes) {
  Block block{load_value<BlockHeader>(bytes), bytes + sizeof(BlockHeader)};
  block.values = block.keys + get_key_bytes(block) + get_parameter_bytes(block);
  return block;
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

Result<BlockHeader> decode_block_header(std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(BlockHeader)) {
    return make_error(ErrorCode::kDataLoss, "block header is truncated to {} bytes", bytes.size());
  }
  const auto header = load_value<BlockHeader>(bytes.data());
  if (header.operation > Operation::kUpdateDithered || header.precision > Precision::kFloat8 ||
      header.extra_bit_count > kMaxExtraBitCount) {
    return make_error(ErrorCode::kDataLoss,
                      "block has operation {}, precision {} and extra_bit_count {}; expected at "
                      "most 14, 2 and 32",
                      static_cast<int>(header.operation), static_cast<int>(header.precision),
                      header.extra_bit_count);
  }
  return header;
}

// Removes one block from the front of bytes.
Result<Block> consume_block(std::span<const std::byte>& bytes) {
  ASSIGN_OR_RETURN(const BlockHeader header, decode_block_header(bytes));
  if (get_value_bytes(header) > bytes.size() || get_block_bytes(header) > bytes.size()) {
    return make_error(ErrorCode::kDataLoss,
                      "block with key_count {} and row_bytes {} exceeds the remaining {} bytes",
                      header.key_count, header.row_bytes, bytes.size());
  }
  const Block block = view_block(bytes.data());
  if (!is_hash_list_decodable(block.get_key_shape(), block.keys)) {
    return make_error(ErrorCode::kDataLoss, "block has a key bitmap without {} set bits",
                      block.key_count);
  }
  bytes = bytes.subspan(get_block_bytes(header));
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

// get_shard divides the range of this position evenly among the shards.
constexpr uint64_t get_shard_position(uint64_t key) { return base::mix64(key) >> 32; }

constexpr uint64_t get_first_shard_position(ShardId shard, uint32_t shard_count) {
  return ((uint64_t{shard} << 32) + shard_count - 1) / shard_count;
}

SPOTPS_VECTORIZED bool are_hashes_valid(std::span<const uint64_t> hashes, ShardId shard,
                                        uint32_t shard_count, bool& has_repetition) {
  // Separate loops for 32-bit and 64-bit arithmetic need fewer shuffles.
  std::array<uint64_t, kValidationBatchSize> keys;
  for (size_t index = 0; index < hashes.size(); ++index) keys[index] = restore_key(hashes[index]);
  const uint64_t min_position = get_first_shard_position(shard, shard_count);
  const uint64_t max_position = get_first_shard_position(shard + 1, shard_count) - 1;
  uint64_t margins = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const uint64_t position = get_shard_position(keys[index]);
    margins |= (position - min_position) | (max_position - position);
  }
  uint64_t inversions = 0;
  uint64_t repetitions = 0;
  for (size_t index = 1; index < hashes.size(); ++index) {
    inversions |= uint64_t{hashes[index] < hashes[index - 1]};
    repetitions |= uint64_t{hashes[index] == hashes[index - 1]};
  }
  has_repetition = repetitions != 0;
  return margins >> 63 == 0 && inversions == 0;
}

Status describe_invalid_keys(const Block& block, ShardId shard, uint32_t shard_count) {
  for (const uint64_t key : decode_keys(block)) {
    if (get_shard(key, shard_count) == shard) continue;
    return make_error(ErrorCode::kInvalidArgument, "key {} belongs to shard {}, not to shard {}",
                      key, get_shard(key, shard_count), shard);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the keys of shard {} are out of order; expected ascending hashes, and "
                    "distinct ones in a write",
                    shard);
}

// Calls visit(block, its offset) for each block of a well-formed slice.
template <typename Visit>
void for_each_block(const base::Buffer& slice, Visit visit) {
  for (size_t offset = sizeof(SliceHeader); offset < slice.size();) {
    const Block block = view_block(slice.data() + offset);
    visit(block, offset);
    offset += get_block_bytes(block);
  }
}

// One shard's pulled blocks; see AbridgedPayload. A push in the order of its pull takes constant
// time for each block.
class KeySources {
 public:
  void add_block(const Block& block) { blocks_.push_back(block); }

  // Returns nullptr if no block is left for header.
  Block* find_source(const BlockHeader& header) {
    while (first_index_ < blocks_.size() && blocks_[first_index_].keys == nullptr) ++first_index_;
    for (Block& block : std::span(blocks_).subspan(first_index_)) {
      if (block.keys != nullptr && block.table == header.table &&
          block.key_count == header.key_count && block.extra_bit_count == header.extra_bit_count) {
        return &block;
      }
    }
    return nullptr;
  }

  static const std::byte* take_keys(Block& source) { return std::exchange(source.keys, nullptr); }

 private:
  absl::InlinedVector<Block, 4> blocks_;
  size_t first_index_ = 0;  // The earlier blocks are taken.
};

// Reads an AbridgedPayload, and lists the byte ranges of its whole slices.
struct KeyRestorer {
  Status restore_slice(std::span<const Slice> pulled_slices) {
    ASSIGN_OR_RETURN(const std::byte* const header_bytes, take_bytes(sizeof(SliceHeader)));
    const auto header = load_value<SliceHeader>(header_bytes);
    KeySources pulled;
    for (auto slice = std::ranges::lower_bound(pulled_slices, header.shard, {}, &Slice::shard);
         slice != pulled_slices.end() && slice->shard == header.shard; ++slice) {
      for (const Block& block : slice->blocks) pulled.add_block(block);
    }
    for (size_t size = sizeof(SliceHeader); size < header.size;) {
      ASSIGN_OR_RETURN(const BlockHeader block, decode_block_header(input));
      RETURN_IF_ERROR(restore_block(block, pulled));
      size += get_block_bytes(block);
    }
    return {};
  }

  Status restore_block(const BlockHeader& header, KeySources& pulled) {
    const bool is_keyless = !keyless_blocks.empty() && keyless_blocks.front() == block_count;
    RETURN_IF_ERROR(take_bytes(sizeof(header) + (is_keyless ? 0 : get_key_bytes(header))).status());
    if (is_keyless) {
      Block* const source = pulled.find_source(header);
      if (source == nullptr) {
        return make_error(ErrorCode::kDataLoss, "no pulled block has the {} keys of block {}",
                          header.key_count, block_count);
      }
      parts.emplace_back(KeySources::take_keys(*source), get_key_bytes(header));
      keyless_blocks = keyless_blocks.subspan(1);
    }
    ++block_count;
    return take_bytes(get_value_bytes(header)).status();
  }

  // Moves size bytes from input to parts.
  Result<const std::byte*> take_bytes(uint64_t size) {
    if (size > input.size()) {
      return make_error(ErrorCode::kDataLoss, "block {} is truncated to {} bytes; expected {}",
                        block_count, input.size(), size);
    }
    parts.push_back(input.first(size));
    input = input.subspan(size);
    return parts.back().data();
  }

  std::span<const std::byte> input;
  std::span<const uint32_t> keyless_blocks;  // The remaining ones.
  uint32_t block_count = 0;
  std::vector<std::span<const std::byte>> parts;
};

base::Buffer concatenate_parts(std::span<const std::span<const std::byte>> parts) {
  size_t size = 0;
  for (const std::span<const std::byte> part : parts) size += part.size();
  base::Buffer bytes(size);
  std::byte* output = bytes.data();
  for (const std::span<const std::byte> part : parts) {
    output = std::copy(part.begin(), part.end(), output);
  }
  return bytes;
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

Status verify_checksum(const Slice& slice) {
  const uint64_t expected_checksum = load_value<SliceHeader>(slice.bytes.data()).checksum;
  const uint64_t checksum = compute_checksum(slice.bytes);
  if (checksum == expected_checksum) return {};
  return make_error(ErrorCode::kDataLoss, "slice of shard {} has checksum {:#x}; expected {:#x}",
                    slice.shard, checksum, expected_checksum);
}

Status validate_keys(const Slice& slice, uint32_t shard_count, bool* are_distinct) {
  std::array<uint64_t, kValidationBatchSize> buffer;
  for (const Block& block : slice.blocks) {
    // Each batch after the first starts with the last hash of the previous one.
    size_t overlap = 0;
    for (HashDecoder decoder = block.make_decoder(); !decoder.is_finished(); overlap = 1) {
      const size_t count =
          overlap + decoder.decode_hashes(std::span(buffer).subspan(overlap)).size();
      bool has_repetition = false;
      if (!are_hashes_valid({buffer.data(), count}, slice.shard, shard_count, has_repetition) ||
          (has_repetition && !is_read(block.operation))) {
        return describe_invalid_keys(block, slice.shard, shard_count);
      }
      if (has_repetition && are_distinct != nullptr) *are_distinct = false;
      buffer[0] = buffer[count - 1];
    }
  }
  return {};
}

std::vector<uint64_t> decode_keys(const Block& block) {
  std::vector<uint64_t> keys(block.key_count);
  for (uint64_t& hash : block.make_decoder().decode_hashes(keys)) hash = restore_key(hash);
  return keys;
}

size_t compute_slice_size(std::span<const BlockHeader> headers) {
  size_t size = sizeof(SliceHeader);
  for (const BlockHeader& header : headers) size += get_block_bytes(header);
  return size;
}

SliceWriter::SliceWriter(ShardId shard, std::span<const BlockHeader> headers, base::Buffer bytes)
    : bytes_(std::move(bytes)) {
  SPOTPS_CHECK(compute_slice_size(headers) == bytes_.size());
  write_slice_header(shard, bytes_);
  std::byte* block = bytes_.data() + sizeof(SliceHeader);
  for (const BlockHeader& header : headers) {
    blocks_.push_back(block);
    block += get_block_bytes(header);
    std::memset(block - kWordBytes, 0, kWordBytes);  // The padding of the values.
    std::memcpy(blocks_.back(), &header, sizeof(header));
  }
}

Block SliceWriter::get_block(size_t block_index) const { return view_block(blocks_[block_index]); }

void SliceWriter::write_hashes(size_t block_index, std::span<const uint64_t> hashes) {
  const auto header = load_value<BlockHeader>(blocks_[block_index]);
  SPOTPS_CHECK(header.key_count == hashes.size());
  encode_hash_list(hashes, header.extra_bit_count, blocks_[block_index] + sizeof(BlockHeader));
}

void SliceWriter::copy_keys(size_t block_index, const Block& source) {
  const auto header = load_value<BlockHeader>(blocks_[block_index]);
  SPOTPS_CHECK(header.key_count == source.key_count &&
               header.extra_bit_count == source.extra_bit_count);
  std::copy_n(source.keys, get_key_bytes(header), blocks_[block_index] + sizeof(BlockHeader));
}

std::byte* SliceWriter::get_values(size_t block_index) const {
  return const_cast<std::byte*>(get_block(block_index).values);
}

void SliceWriter::set_first_seed(size_t block_index, uint64_t seed) {
  if (!is_dithered(load_value<BlockHeader>(blocks_[block_index]).operation)) return;
  std::memcpy(get_values(block_index) - sizeof(seed), &seed, sizeof(seed));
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
                          std::span<const uint64_t> keys, std::span<const std::byte> values,
                          uint8_t bit_count) {
  std::vector<uint32_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](uint32_t index) { return hash_key(keys[index]); });
  std::vector<uint64_t> hashes;
  hashes.reserve(keys.size());
  for (const uint32_t index : order) hashes.push_back(hash_key(keys[index]));
  const size_t row_bytes = keys.empty() ? 0 : values.size() / keys.size();
  SPOTPS_CHECK(values.size() == keys.size() * row_bytes);
  const BlockHeader header{.table = table,
                           .key_count = static_cast<uint32_t>(keys.size()),
                           .row_bytes = static_cast<uint32_t>(row_bytes),
                           .operation = operation,
                           .extra_bit_count = count_extra_bits(hashes),
                           .bit_count = bit_count};
  SliceWriter writer(shard, {&header, 1});
  writer.write_hashes(0, hashes);
  writer.set_first_seed(0, 0);
  std::byte* output = writer.get_values(0);
  for (const uint32_t index : order) {
    output = std::copy_n(values.data() + index * row_bytes, row_bytes, output);
  }
  return std::move(writer).finish_with_checksum();
}

absl::InlinedVector<BlockHeader, 4> list_block_headers(const base::Buffer& slice) {
  absl::InlinedVector<BlockHeader, 4> headers;
  for_each_block(slice, [&](const BlockHeader& header, size_t) { headers.push_back(header); });
  return headers;
}

void AbridgedPayload::append_slice(const base::Buffer& slice,
                                   std::span<const base::Buffer> pulled_slices) {
  KeySources pulled;
  for (const base::Buffer& pulled_slice : pulled_slices) {
    for_each_block(pulled_slice, [&](const Block& block, size_t) { pulled.add_block(block); });
  }
  size_t part_offset = 0;
  for_each_block(slice, [&](const Block& block, size_t offset) {
    const uint32_t index = block_count++;
    Block* const source = pulled.find_source(block);
    if (source == nullptr || std::memcmp(block.keys, source->keys, get_key_bytes(block)) != 0)
      return;
    KeySources::take_keys(*source);
    keyless_blocks.push_back(index);
    parts.push_back(slice.slice(part_offset, offset + sizeof(BlockHeader) - part_offset));
    part_offset = offset + sizeof(BlockHeader) + get_key_bytes(block);
  });
  if (part_offset < slice.size())
    parts.push_back(slice.slice(part_offset, slice.size() - part_offset));
}

Result<base::Buffer> restore_keys(const base::Buffer& payload,
                                  std::span<const uint32_t> keyless_blocks,
                                  std::span<const Slice> pulled_slices) {
  KeyRestorer restorer{payload.span(), keyless_blocks};
  restorer.parts.reserve(5 * keyless_blocks.size());
  while (!restorer.keyless_blocks.empty()) RETURN_IF_ERROR(restorer.restore_slice(pulled_slices));
  restorer.parts.push_back(restorer.input);
  return concatenate_parts(restorer.parts);
}

}  // namespace spotps::protocol

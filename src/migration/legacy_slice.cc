#include "migration/legacy_slice.h"

#include <cstring>

#include "server/storage/record_file.h"

namespace spotps::migration {
namespace {

constexpr uint64_t kWordBytes = 8;

struct SliceHeader {
  uint16_t format_version;
  uint16_t shard;
  uint32_t size;
  uint64_t checksum;  // Verified when the slice was staged. The WAL record has its own.
};

struct BlockHeader {
  uint32_t table;
  uint32_t key_count;
  uint32_t row_bytes;
  LegacyOperation operation;
  uint8_t key_width;
  uint8_t bitmap_scale;
};

// Returns whether bitmap has a set bit for each of row_ids.
bool add_high_bits(std::span<const std::byte> bitmap, uint32_t low_bit_count,
                   std::span<uint64_t> row_ids) {
  size_t index = 0;
  for (uint64_t position = 0; position < 8 * bitmap.size() && index < row_ids.size(); ++position) {
    if ((std::to_integer<int>(bitmap[position / 8]) >> position % 8 & 1) == 0) continue;
    row_ids[index] |= (position - index) << low_bit_count;
    ++index;
  }
  return index == row_ids.size();
}

// Removes one block from the front of bytes.
std::optional<LegacyBlock> consume_block(std::span<const std::byte>& bytes) {
  const std::optional<BlockHeader> header = server::consume_struct<BlockHeader>(bytes);
  if (!header || header->operation < LegacyOperation::kUpdate ||
      header->operation > LegacyOperation::kUpdateByRowId || header->key_width == 0 ||
      header->key_width > (header->bitmap_scale == 0 ? kWordBytes : sizeof(uint32_t))) {
    return std::nullopt;
  }
  const uint64_t count = header->key_count;
  const uint64_t key_bytes =
      count == 0 ? 0 : base::round_up((count - 1) * header->key_width + kWordBytes, kWordBytes);
  const uint64_t value_bytes = base::round_up(count * header->row_bytes, kWordBytes);
  constexpr uint64_t kScalePerByte = uint64_t{16} * 8;
  const uint64_t bitmap_bytes =
      base::round_up(count * header->bitmap_scale, kScalePerByte * kWordBytes) / kScalePerByte;
  if (value_bytes > bytes.size() || key_bytes + bitmap_bytes > bytes.size() - value_bytes) {
    return std::nullopt;
  }
  LegacyBlock block{header->table, header->operation, std::vector<uint64_t>(count),
                    bytes.subspan(key_bytes, count * header->row_bytes)};
  for (size_t index = 0; index < count; ++index) {
    std::memcpy(&block.keys[index], &bytes[index * header->key_width], header->key_width);
  }
  const std::span<const std::byte> bitmap = bytes.subspan(key_bytes + value_bytes, bitmap_bytes);
  if (!bitmap.empty() && !add_high_bits(bitmap, 8 * header->key_width, block.keys)) {
    return std::nullopt;
  }
  bytes = bytes.subspan(key_bytes + value_bytes + bitmap_bytes);
  return block;
}

}  // namespace

Result<std::vector<LegacySlice>> split_legacy_slices(const base::Buffer& payload) {
  std::vector<LegacySlice> slices;
  for (size_t offset = 0; offset < payload.size();) {
    std::span<const std::byte> bytes = payload.span().subspan(offset);
    const std::optional<SliceHeader> header = server::consume_struct<SliceHeader>(bytes);
    if (!header || header->format_version != 1 || header->size < sizeof(SliceHeader) ||
        header->size > payload.size() - offset) {
      return make_error(ErrorCode::kDataLoss, "no slice of format 1 is at offset {} of {} bytes",
                        offset, payload.size());
    }
    slices.push_back({header->shard, payload.slice(offset + sizeof(SliceHeader),
                                                   header->size - sizeof(SliceHeader))});
    offset += header->size;
  }
  return slices;
}

Result<std::vector<LegacyBlock>> decode_legacy_blocks(std::span<const std::byte> bytes) {
  std::vector<LegacyBlock> blocks;
  while (!bytes.empty()) {
    std::optional<LegacyBlock> block = consume_block(bytes);
    if (!block) return make_error(ErrorCode::kDataLoss, "block {} is malformed", blocks.size());
    blocks.push_back(*std::move(block));
  }
  return blocks;
}

}  // namespace spotps::migration

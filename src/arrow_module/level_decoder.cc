#include "arrow_module/level_decoder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {

void LevelDecoder::start_page(const PageHeader::Levels& format, uint64_t entry_count,
                              Bytes& bytes) {
  const uint32_t bit_width = std::bit_width(max_level_);
  if (format.size || max_level_ == 0) {
    decoder_ = HybridDecoder(take_bytes(bytes, format.size.value_or(0)), bit_width);
  } else if (format.encoding == parquet::Encoding::RLE) {
    uint32_t size = 0;
    std::memcpy(&size, take_bytes(bytes, sizeof(size)).data(), sizeof(size));
    decoder_ = HybridDecoder(take_bytes(bytes, size), bit_width);
  } else if (format.encoding == parquet::Encoding::BIT_PACKED) {
    // This deprecated encoding packs from the most significant bit, and the hybrid from the least.
    const Bytes source = take_bytes(bytes, (entry_count * bit_width + 7) / 8);
    const std::span<uint8_t> target = repacked_bytes_.resize(source.size());
    std::ranges::fill(target, 0);
    for (uint64_t bit = 0; bit < entry_count * bit_width; ++bit) {
      const uint64_t target_bit = bit - bit % bit_width + (bit_width - 1 - bit % bit_width);
      target[target_bit / 8] |= (source[bit / 8] >> (7 - bit % 8) & 1) << target_bit % 8;
    }
    decoder_ = HybridDecoder(target, bit_width);
    decoder_.start_final_packed_run();
  } else {
    throw parquet::ParquetException("a page's levels have the unknown encoding ", format.encoding);
  }
}

LevelDecoder::PageRows LevelDecoder::count_rows(uint64_t entry_count) const {
  HybridDecoder decoder = decoder_;
  std::array<uint32_t, data::kMaxEntryCount + HybridDecoder::kOutputPadding> levels{};
  PageRows rows;
  for (uint64_t index = 0; index < entry_count; index += data::kMaxEntryCount) {
    const size_t count = std::min(entry_count - index, data::kMaxEntryCount);
    decoder.decode_values(levels.data(), count);
    if (index == 0) rows.starts_with_row = levels[0] == 0;
    rows.row_count += std::count(levels.begin(), levels.begin() + count, 0U);
  }
  return rows;
}

size_t LevelDecoder::decode_levels(size_t count) {
  if (max_level_ == 0) return count;
  levels_.resize(std::max(levels_.size(), count + HybridDecoder::kOutputPadding));
  decoder_.decode_values(levels_.data(), count);
  uint32_t max_level_count = 0;
  uint32_t invalid_count = 0;
  for (const uint32_t level : std::span(levels_).first(count)) {
    max_level_count += level == max_level_;
    invalid_count += level > max_level_;
  }
  if (invalid_count > 0) throw parquet::ParquetException("a page has a level above ", max_level_);
  return max_level_count;
}

}  // namespace spotps::arrow_module

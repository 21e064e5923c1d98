#include "protocol/hash_list.h"

#include <cstring>

#include "base/vectorize.h"

namespace spotps::protocol {
namespace {

uint64_t load_word(const std::byte* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

void store_word(uint64_t word, std::byte* bytes) { std::memcpy(bytes, &word, sizeof(word)); }

constexpr uint64_t make_mask(uint32_t bit_count) { return (uint64_t{1} << bit_count) - 1; }

// Both current words stay in registers, and are stored for every hash instead of after a branch.
SPOTPS_VECTORIZED void write_hashes(HashListShape shape, const uint64_t* hashes,
                                    std::byte* bitmap) {
  const uint32_t packed_bit_count = shape.get_packed_bit_count();
  const uint64_t remainder_mask = make_mask(shape.remainder_bit_count);
  std::byte* packed = bitmap + shape.get_bitmap_bytes();
  uint64_t bitmap_word = 0;
  uint64_t word_index = 0;
  for (size_t index = 0; index < shape.hash_count; ++index) {
    const uint64_t position = (hashes[index] >> 32 >> shape.remainder_bit_count) + index;
    bitmap_word &= -uint64_t{position / 64 == word_index};
    bitmap_word |= uint64_t{1} << (position % 64);
    word_index = position / 64;
    store_word(bitmap_word, bitmap + 8 * word_index);
  }
  uint64_t packed_word = 0;
  uint64_t pending_bit_count = 0;
  for (size_t index = 0; index < shape.hash_count; ++index) {
    const uint64_t hash = hashes[index];
    packed_word |= ((hash >> 32 & remainder_mask) << shape.extra_bit_count | (hash & UINT32_MAX))
                   << pending_bit_count;
    store_word(packed_word, packed);
    pending_bit_count += packed_bit_count;
    packed += pending_bit_count / 8;
    packed_word >>= pending_bit_count & 56;
    pending_bit_count %= 8;
  }
}

// Returns the number of hashes decoded, and advances bit_position past them. Requires that the list
// has hashes.size() > 0 more from first_index on.
SPOTPS_VECTORIZED size_t read_hashes(HashListShape shape, const std::byte* bitmap,
                                     uint64_t first_index, uint64_t max_hash,
                                     std::span<uint64_t> hashes, uint64_t& bit_position) {
  const std::byte* const packed = bitmap + shape.get_bitmap_bytes();
  const uint64_t packed_bit_count = shape.get_packed_bit_count();
  const uint64_t remainder_mask = make_mask(shape.remainder_bit_count);
  const uint64_t extra_mask = make_mask(shape.extra_bit_count);
  const std::byte* word_address = bitmap + bit_position / 64 * 8;
  uint64_t word = load_word(word_address) & ~make_mask(bit_position % 64);
  uint64_t bucket_base = bit_position / 64 * 64 - first_index;
  uint64_t packed_position = first_index * packed_bit_count;
  size_t count = 0;
  for (; count < hashes.size(); ++count, --bucket_base, packed_position += packed_bit_count) {
    for (; word == 0; bucket_base += 64) word = load_word(word_address += 8);
    const uint64_t bucket = bucket_base + std::countr_zero(word);
    const uint64_t bits = load_word(packed + packed_position / 8) >> (packed_position % 8);
    const uint64_t upper_half =
        bucket << shape.remainder_bit_count | (bits >> shape.extra_bit_count & remainder_mask);
    const uint64_t hash = upper_half << 32 | (bits & extra_mask);
    if (hash > max_hash) break;
    hashes[count] = hash;
    word &= word - 1;
  }
  bit_position = 8 * (word_address - bitmap) + std::countr_zero(word);
  return count;
}

}  // namespace

SPOTPS_VECTORIZED uint8_t count_extra_bits(std::span<const uint64_t> hashes) {
  uint64_t used_bits = 0;
  for (const uint64_t hash : hashes) used_bits |= hash;
  return std::bit_width(used_bits & UINT32_MAX);
}

void encode_hash_list(std::span<const uint64_t> hashes, uint32_t extra_bit_count,
                      std::byte* output) {
  if (hashes.empty()) return;
  const HashListShape shape(hashes.size(), extra_bit_count);
  std::memset(output, 0, shape.get_bitmap_bytes());
  store_word(0, output + shape.get_size() - 8);
  write_hashes(shape, hashes.data(), output);
}

SPOTPS_VECTORIZED bool is_hash_list_decodable(HashListShape shape, const std::byte* list) {
  const uint64_t bitmap_bytes = shape.get_bitmap_bytes();
  uint64_t set_bit_count = 0;
  for (uint64_t offset = 0; offset < bitmap_bytes; offset += 8) {
    set_bit_count += std::popcount(load_word(list + offset));
  }
  return set_bit_count == shape.hash_count;
}

std::span<uint64_t> HashDecoder::decode_hashes(std::span<uint64_t> buffer, uint64_t max_hash) {
  buffer = buffer.first(std::min<size_t>(buffer.size(), shape_.hash_count - index_));
  if (buffer.empty()) return buffer;
  const size_t count = read_hashes(shape_, list_, index_, max_hash, buffer, bit_position_);
  index_ += count;
  return buffer.first(count);
}

}  // namespace spotps::protocol

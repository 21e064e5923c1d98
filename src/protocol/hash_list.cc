#include "protocol/hash_list.h"

#include <array>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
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

// Requires a zeroed bitmap. The first loop vectorizes. The current packed word stays in a register,
// and is stored for every hash instead of after a branch.
SPOTPS_VECTORIZED void write_hashes(HashListShape shape, const uint64_t* hashes,
                                    std::byte* bitmap) {
  constexpr size_t kChunkSize = 256;
  std::array<uint64_t, kChunkSize> byte_offsets;
  std::array<uint64_t, kChunkSize> bit_masks;
  std::array<uint64_t, kChunkSize> fields;
  const uint64_t packed_bit_count = shape.get_packed_bit_count();
  const uint64_t remainder_bit_count = shape.remainder_bit_count;
  const uint64_t extra_bit_count = shape.extra_bit_count;
  const uint64_t remainder_mask = make_mask(shape.remainder_bit_count);
  std::byte* packed = bitmap + shape.get_bitmap_bytes();
  uint64_t packed_word = 0;
  uint64_t pending_bit_count = 0;
  for (size_t first_index = 0; first_index < shape.hash_count; first_index += kChunkSize) {
    const size_t count = std::min(kChunkSize, shape.hash_count - first_index);
    for (size_t index = 0; index < count; ++index) {
      const uint64_t hash = hashes[first_index + index];
      const uint64_t position = (hash >> 32 >> remainder_bit_count) + first_index + index;
      byte_offsets[index] = position / 8;
      bit_masks[index] = 1U << static_cast<uint32_t>(position % 8);
      fields[index] = (hash >> 32 & remainder_mask) << extra_bit_count | (hash & UINT32_MAX);
    }
#pragma GCC unroll 4
    for (size_t index = 0; index < count; ++index) {
      bitmap[byte_offsets[index]] |= static_cast<std::byte>(bit_masks[index]);
      packed_word |= fields[index] << pending_bit_count;
      store_word(packed_word, packed);
      pending_bit_count += packed_bit_count;
      packed += pending_bit_count / 8;
      packed_word >>= pending_bit_count & 56;
      pending_bit_count %= 8;
    }
  }
}

using Buckets [[gnu::vector_size(32)]] = uint32_t;
using Words [[gnu::vector_size(32)]] = uint64_t;

constexpr size_t kMaxReadCount = 512;

// For each byte of a bitmap, the number of zeros below each of its set bits.
constexpr auto kZeroCounts = [] {
  std::array<std::array<uint32_t, 8>, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    for (uint32_t bit = 0, rank = 0; bit < 8; ++bit) {
      table[byte][rank] = bit - rank;
      rank += byte >> bit & 1;
    }
  }
  return table;
}();

// Decodes whole words of the bitmap from bit_position, which belongs to hash first_index, and
// returns how many buckets, up to max_count, are at most max_bucket.
inline size_t read_buckets(const std::byte* bitmap, uint64_t bit_position, uint64_t first_index,
                           size_t max_count, uint64_t max_bucket, uint32_t* buckets) {
  bitmap += bit_position / 64 * 8;
  uint64_t unread_bits = ~make_mask(bit_position % 64);
  auto base = static_cast<uint32_t>(bit_position / 64 * 64 - first_index);
  size_t count = 0;
  do {
    const uint64_t word = load_word(bitmap) & unread_bits;
#pragma GCC unroll 8
    for (uint32_t shift = 0; shift < 64; shift += 8) {
      const auto byte = static_cast<uint8_t>(word >> shift);
      Buckets values;
      std::memcpy(&values, &kZeroCounts[byte], sizeof(values));
      values += base + shift - static_cast<uint32_t>(count);
      std::memcpy(buckets + count, &values, sizeof(values));
      count += std::popcount(byte);
    }
    bitmap += 8;
    base += 64;
    unread_bits = UINT64_MAX;
  } while (count == 0 || (count < max_count && buckets[count - 1] <= max_bucket));
  count = std::min(count, max_count);
  while (count > 0 && buckets[count - 1] > max_bucket) --count;
  return count;
}

// Loads each field of bit_count bits from first_index on into the low bits of a word. Eight fields
// are bit_count bytes, so their offsets and shifts repeat.
inline void read_fields(const std::byte* packed, uint64_t bit_count, uint64_t first_index,
                        std::span<uint64_t> words) {
  const auto get_position = [&](size_t index) { return (first_index + index) * bit_count; };
  size_t index = 0;
  for (const std::byte* bytes = packed; index + 8 <= words.size(); index += 8, bytes += bit_count) {
    for (const size_t lane : {0, 4}) {
      const auto load = [&](size_t offset) {
        return load_word(bytes + get_position(lane + offset) / 8);
      };
      const Words shifts = (get_position(lane) + Words{0, 1, 2, 3} * bit_count) % 8;
      const Words values = Words{load(0), load(1), load(2), load(3)} >> shifts;
      std::memcpy(&words[index + lane], &values, sizeof(values));
    }
  }
  for (; index < words.size(); ++index) {
    words[index] = load_word(packed + get_position(index) / 8) >> (get_position(index) % 8);
  }
}

// Returns the number of hashes decoded, and advances bit_position past them. Requires that the list
// has hashes.size() more from first_index on, and that this is in [1, kMaxReadCount].
SPOTPS_VECTORIZED [[gnu::flatten]] size_t read_hashes(HashListShape shape, const std::byte* bitmap,
                                                      uint64_t first_index, uint64_t max_hash,
                                                      std::span<uint64_t> hashes,
                                                      uint64_t& bit_position) {
  std::array<uint32_t, kMaxReadCount + 64 + 8> buckets;
  size_t count = read_buckets(bitmap, bit_position, first_index, hashes.size(),
                              max_hash >> 32 >> shape.remainder_bit_count, buckets.data());
  read_fields(bitmap + shape.get_bitmap_bytes(), shape.get_packed_bit_count(), first_index,
              hashes.first(count));
  // With 32 remainder bits there is only bucket 0.
  const uint64_t bucket_shift = (32 + shape.remainder_bit_count) % 64;
  const uint64_t remainder_shift = 32 - shape.extra_bit_count;
  const uint64_t remainder_mask = make_mask(shape.remainder_bit_count) << 32;
  const uint64_t extra_mask = make_mask(shape.extra_bit_count);
  for (size_t index = 0; index < count; ++index) {
    const uint64_t bits = hashes[index];
    hashes[index] = uint64_t{buckets[index]} << bucket_shift |
                    (bits << remainder_shift & remainder_mask) | (bits & extra_mask);
  }
  while (count > 0 && hashes[count - 1] > max_hash) --count;
  if (count > 0) bit_position = first_index + count + buckets[count - 1];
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
  if (set_bit_count == 0) return shape.hash_count == 0;
  // A bit in the padding would be a bucket beyond the last.
  const uint64_t padding_bit_count =
      8 * bitmap_bytes - (shape.hash_count + shape.get_bucket_count() - 1);
  return set_bit_count == shape.hash_count &&
         std::cmp_greater_equal(std::countl_zero(load_word(list + bitmap_bytes - 8)),
                                padding_bit_count);
}

void HashDecoder::prefetch_hashes(size_t hash_count) const {
  const std::span list(list_, shape_.get_size());
  const std::span packed = list.subspan(shape_.get_bitmap_bytes());
  const size_t bit_count = shape_.get_packed_bit_count();
  // A hash takes up to about 3 bits of the bitmap.
  base::prefetch_bytes(list.subspan(bit_position_ / 8), hash_count * 3 / 8 + base::kCacheLineBytes);
  base::prefetch_bytes(packed.subspan(index_ * bit_count / 8), hash_count * bit_count / 8);
}

std::span<uint64_t> HashDecoder::decode_hashes(std::span<uint64_t> buffer, uint64_t max_hash) {
  buffer = buffer.first(std::min<size_t>(buffer.size(), shape_.hash_count - index_));
  size_t count = 0;
  for (size_t part_count = kMaxReadCount; part_count == kMaxReadCount && count < buffer.size();) {
    const auto part = buffer.subspan(count, std::min(kMaxReadCount, buffer.size() - count));
    part_count = read_hashes(shape_, list_, index_, max_hash, part, bit_position_);
    index_ += part_count;
    count += part_count;
  }
  return buffer.first(count);
}

}  // namespace spotps::protocol

#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

// Elias-Fano coding of ascending results of hash_key.
//
// A hash is a bucket (its top bits), a remainder (the rest of its upper half), zeros, and
// extra_bit_count low bits. A list is a bitmap, in which hash i sets bit i + bucket, followed by
// the packed extra bits and remainder of each hash. Both parts are zero-padded to 8-byte words, the
// second so that an 8-byte load of the last hash stays within it.

namespace spotps::protocol {

constexpr uint32_t kMaxExtraBitCount = 32;

struct HashListShape {
  // Requires extra_bit_count <= kMaxExtraBitCount.
  constexpr HashListShape(uint32_t hash_count, uint32_t extra_bit_count)
      : hash_count(hash_count),
        extra_bit_count(extra_bit_count),
        // One unaligned 8-byte load covers up to 56 packed bits.
        remainder_bit_count(std::min<uint32_t>(
            33 - std::min<uint32_t>(std::bit_width((uint64_t{hash_count} * 3 / 2) | 1), 33),
            56 - extra_bit_count)) {}

  constexpr uint32_t get_packed_bit_count() const { return remainder_bit_count + extra_bit_count; }
  constexpr uint64_t get_bucket_count() const { return uint64_t{1} << (32 - remainder_bit_count); }
  constexpr uint64_t get_bitmap_bytes() const {
    return hash_count == 0 ? 0 : (hash_count + get_bucket_count() + 62) / 64 * 8;
  }
  constexpr uint64_t get_size() const {
    if (hash_count == 0) return 0;
    return get_bitmap_bytes() +
           (uint64_t{hash_count - 1} * get_packed_bit_count() / 8 + 15) / 8 * 8;
  }

  uint32_t hash_count;
  uint32_t extra_bit_count;
  uint32_t remainder_bit_count;
};

// Returns the lowest extra_bit_count for hashes: the bits of their widest key beyond 32.
uint8_t count_extra_bits(std::span<const uint64_t> hashes);

// Writes HashListShape::get_size() bytes. Requires ascending hashes, which may repeat.
void encode_hash_list(std::span<const uint64_t> hashes, uint32_t extra_bit_count,
                      std::byte* output);

// Returns whether list can be decoded. Its hashes may still be out of order.
bool is_hash_list_decodable(HashListShape shape, const std::byte* list);

// Decodes a list in batches, so that the hashes stay in the L1 cache. A copy keeps its position.
class HashDecoder {
 public:
  // Requires is_hash_list_decodable(shape, list). list must outlive the decoder.
  HashDecoder(HashListShape shape, const std::byte* list) : shape_(shape), list_(list) {}

  // Returns the number of hashes decoded so far.
  size_t get_index() const { return index_; }
  bool is_finished() const { return index_ == shape_.hash_count; }

  // Decodes hashes until buffer is full, the list ends or the next hash exceeds max_hash, and
  // returns them. May overwrite the rest of buffer.
  std::span<uint64_t> decode_hashes(std::span<uint64_t> buffer, uint64_t max_hash = UINT64_MAX);

  // Starts loading about the next hash_count hashes into the cache.
  void prefetch_hashes(size_t hash_count) const;

 private:
  HashListShape shape_;
  uint32_t index_ = 0;
  const std::byte* list_;
  uint64_t bit_position_ = 0;  // In the bitmap, after the bit of the last decoded hash.
};

}  // namespace spotps::protocol

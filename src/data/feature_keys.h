#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/hash.h"

// The functions from cells to keys. Stored models depend on them; see docs/input-formats.md.
namespace spotps::data {

inline constexpr int kCriteoIntegerCount = 13;
inline constexpr int kCriteoFieldCount = 39;
inline constexpr int kMantissaBitCount = 23;
inline constexpr int kBucketShift = 20;

// The limit of feature values and row weights, which training squares in 32 bits.
inline constexpr float kMaxFeatureValue = 1e19F;

// By default keeps the sign, the exponent and 3 mantissa bits: integers up to 16 are exact, and
// every further power of two has 8 buckets.
constexpr uint32_t get_number_bucket(float number, int shift = kBucketShift) {
  return number == 0 ? 0 : std::bit_cast<uint32_t>(number) >> shift;
}

// field counts from 1. value is a number's bucket, or the value of 8 hexadecimal digits.
constexpr uint64_t make_field_key(uint64_t field, uint32_t value) { return field << 32 | value; }

// Returns field - 1 for a result of make_field_key.
constexpr uint32_t get_field_index(uint64_t field_key) { return (field_key >> 32) - 1; }

// Reduces a hash to 48 bits. Bit 47 is set, so the result differs from every make_field_key.
constexpr uint64_t make_hashed_key(uint64_t hash) {
  constexpr uint64_t kTopBit = uint64_t{1} << 47;
  return kTopBit | (hash & (kTopBit - 1));
}

constexpr uint64_t make_bucket_key(uint64_t column_seed, float number, int shift = kBucketShift) {
  return make_hashed_key(base::mix64(column_seed + get_number_bucket(number, shift)));
}

}  // namespace spotps::data

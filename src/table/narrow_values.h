#pragma once

// The conversion of single values for narrow_rows.h.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/hash.h"

namespace spotps::table::narrow {

constexpr uint32_t kExponentMask = 0x7f800000;

constexpr size_t kChunkSize = 16;

// The product of a random number and an odd factor is as uniform as that number.
inline constexpr auto kRandomFactors = [] {
  std::array<uint32_t, kChunkSize> factors{};
  for (size_t index = 0; index < factors.size(); ++index) factors[index] = base::mix64(index) | 1;
  return factors;
}();

constexpr uint32_t draw_chunk_random(uint64_t random_seed, size_t first_column) {
  return static_cast<uint32_t>(base::mix64(random_seed + first_column));
}

// Each format rounds with 16 random bits, and neither makes nor changes an infinity or a NaN.
struct Bfloat16 {
  static uint32_t widen_value(uint32_t code) { return code << 16; }
  static uint32_t narrow_value(uint32_t bits, uint32_t random) {
    const uint32_t sum = bits + random;
    return (std::max(bits & kExponentMask, sum & kExponentMask) != kExponentMask ? sum : bits) >>
           16;
  }
};

// Adds a random fraction of a step, and truncates. The results are those of the F16C instructions.
struct Float16 {
  static constexpr int kShift = 13;
  static constexpr int32_t kExponentOffset = (127 - 15) << 23;
  static constexpr int32_t kMinNormalCode = 0x0400;
  static constexpr int32_t kInfiniteCode = 0x7c00;
  static constexpr int32_t kMinNormalBits = (kMinNormalCode << kShift) + kExponentOffset;
  static constexpr int32_t kMaxBits = ((kInfiniteCode - 1) << kShift) + kExponentOffset;

  static uint32_t widen_value(uint32_t code) {
    const int32_t magnitude = static_cast<int32_t>(code) & 0x7fff;
    const int32_t normal_bits =
        (magnitude << kShift) + (magnitude < kInfiniteCode ? kExponentOffset : 2 * kExponentOffset);
    const auto subnormal_bits = std::bit_cast<int32_t>(static_cast<float>(magnitude) * 0x1p-24F);
    return (magnitude < kMinNormalCode ? subnormal_bits : normal_bits) | code >> 15 << 31;
  }

  static uint32_t narrow_value(uint32_t bits, uint32_t random) {
    const auto magnitude = static_cast<int32_t>(bits & INT32_MAX);
    const auto power = std::clamp(magnitude, kMinNormalBits, kMaxBits) & kExponentMask;
    const auto fraction = static_cast<int32_t>(random >> (16 - kShift));
    const auto sum = std::bit_cast<int32_t>(std::bit_cast<float>(magnitude) +
                                            std::bit_cast<float>(power) * 0x1p-23F *
                                                static_cast<float>(fraction));
    const auto subnormal_part =
        static_cast<int32_t>(std::bit_cast<float>(std::min(sum, kMinNormalBits)) * 0x1p24F);
    const int32_t normal_part =
        (std::clamp(sum, kMinNormalBits, kMaxBits) - kMinNormalBits) >> kShift;
    const int32_t special_code = sum >> kShift & 0x7fff;  // The sum of a NaN is quiet.
    const bool is_finite = magnitude < static_cast<int32_t>(kExponentMask);
    return (is_finite ? subnormal_part + normal_part : special_code) | bits >> 31 << 15;
  }
};

}  // namespace spotps::table::narrow

#pragma once

// The arithmetic of dithered_rows.h, for the kernels that code rows without storing their values.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "base/avx512.h"
#include "base/hash.h"
#include "protocol/dithered_rows.h"

namespace spotps::protocol::dithered {

using Plane = uint16_t;
constexpr size_t kLaneCount = 16;
// Codes and offsets are fixed-point numbers, in steps, with this many fractional bits.
constexpr int kFractionBitCount = 8;
constexpr int kHalfStep = 1 << (kFractionBitCount - 1);

constexpr int kScaleShift = 21;  // From the bits of a float32.
constexpr int32_t kScaleBias = std::bit_cast<int32_t>(0x1p-32F) >> kScaleShift;
constexpr uint8_t kNanScale = 255;
static_assert(std::bit_cast<float>((kNanScale - 1 + kScaleBias) << kScaleShift) ==
              kMaxDitheredMagnitude);

// The product of a random number and an odd factor is as uniform as that number.
inline constexpr auto kRandomFactors = [] {
  std::array<uint16_t, kLaneCount> factors{};
  for (size_t lane = 0; lane < kLaneCount; ++lane) factors[lane] = base::mix64(lane) | 1;
  return factors;
}();

constexpr bool has_codes(int32_t scale) { return scale != 0 && scale != kNanScale; }

// The result is meaningful only if has_codes(scale).
constexpr float get_scale_value(int32_t scale) {
  return std::bit_cast<float>((scale + kScaleBias) << kScaleShift);
}

inline constexpr auto kScaleValues = [] {
  std::array<float, kNanScale + 1> values{};
  for (int scale = 1; scale < kNanScale; ++scale) values[scale] = get_scale_value(scale);
  values[kNanScale] = std::numeric_limits<float>::quiet_NaN();
  return values;
}();

// max_bits are those of a group's largest magnitude.
constexpr uint8_t choose_scale(int32_t max_bits) {
  if (max_bits > std::bit_cast<int32_t>(kMaxDitheredMagnitude)) return kNanScale;
  const int32_t scale = ((max_bits + (1 << kScaleShift) - 1) >> kScaleShift) - kScaleBias;
  return std::max(scale, max_bits == 0 ? 0 : 1);
}

// Returns the fixed-point number that a group's scale stands for.
constexpr int get_fixed_limit(uint32_t bit_count) { return ((1 << bit_count) - 1) * kHalfStep; }

// Yields one random number for each kLaneCount values of a row.
class RowRandom {
 public:
  explicit RowRandom(uint64_t seed) : state_(base::mix64(seed) | 1) {}

  uint16_t draw_number() { return (state_ *= 0xd1342543de82ef95) >> 48; }

  // Returns a number in [-0.5, 0.5) from other bits of the last draw. Added to a value, it removes
  // the bias of the conversion to fixed point.
  float get_fraction() const {
    return static_cast<float>(static_cast<int32_t>(state_ >> 16)) * 0x1p-32F;
  }

 private:
  uint64_t state_;
};

#ifdef __x86_64__
// Both directions for one register. random and fraction are from one draw of RowRandom.
struct Avx512Register {
  SPOTPS_AVX512 static __m512i get_offsets(uint32_t random) {
    const __m512i factors = _mm512_cvtepu16_epi32(
        _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(kRandomFactors.data())));
    // The upper half of each factor is 0, and so is that of its product.
    return _mm512_srli_epi32(
        _mm512_mullo_epi16(_mm512_set1_epi32(static_cast<int>(random)), factors),
        kFractionBitCount);
  }

  // factor is get_fixed_limit over the group's scale value.
  SPOTPS_AVX512 static void encode_values(__m512 values, float factor, float fraction,
                                          uint32_t random, uint32_t bit_count, std::byte* output) {
    const int limit = get_fixed_limit(bit_count);
    const __m512 limits = _mm512_set1_ps(static_cast<float>(limit));
    const __m512i fixed = _mm512_cvtps_epi32(
        _mm512_max_ps(_mm512_min_ps(values * factor + fraction, limits), -limits));
    const __m512i sums =
        _mm512_add_epi32(_mm512_add_epi32(fixed, _mm512_set1_epi32(limit)), get_offsets(random));
    for (uint32_t index = 0; index < bit_count; ++index) {
      const Plane plane = _mm512_test_epi32_mask(
          sums, _mm512_set1_epi32(1 << (kFractionBitCount + bit_count - 1 - index)));
      std::memcpy(output + index * sizeof(Plane), &plane, sizeof(plane));
    }
  }

  // factor is the group's scale value over get_fixed_limit.
  SPOTPS_AVX512 static __m512 decode_values(const std::byte* input, float factor, uint32_t random,
                                            uint32_t bit_count) {
    __m512i fixed = _mm512_sub_epi32(_mm512_set1_epi32(kHalfStep - 1 - get_fixed_limit(bit_count)),
                                     get_offsets(random));
    for (uint32_t index = 0; index < bit_count; ++index) {
      Plane plane = 0;
      std::memcpy(&plane, input + index * sizeof(Plane), sizeof(plane));
      fixed = _mm512_mask_add_epi32(
          fixed, plane, fixed, _mm512_set1_epi32(1 << (kFractionBitCount + bit_count - 1 - index)));
    }
    return (_mm512_cvtepi32_ps(fixed) + 0.5F) * factor;
  }
};
#endif

}  // namespace spotps::protocol::dithered

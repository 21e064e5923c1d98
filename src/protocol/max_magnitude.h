#pragma once

#ifdef __x86_64__
#include <immintrin.h>

#include <cstddef>
#include <cstdint>

namespace spotps::protocol {

// Returns the bits of the largest magnitude in values. count is a multiple of 8.
[[gnu::target("avx2")]] inline int32_t find_max_bits_avx2(const float* values, size_t count) {
  __m256i lanes = _mm256_setzero_si256();
  for (size_t index = 0; index < count; index += 8) {
    const __m256i bits = _mm256_castps_si256(_mm256_loadu_ps(values + index));
    lanes = _mm256_max_epi32(lanes, _mm256_and_si256(bits, _mm256_set1_epi32(INT32_MAX)));
  }
  __m128i half = _mm_max_epi32(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256(lanes, 1));
  half = _mm_max_epi32(half, _mm_shuffle_epi32(half, 0b01'00'11'10));
  return _mm_cvtsi128_si32(_mm_max_epi32(half, _mm_shuffle_epi32(half, 0b10'11'00'01)));
}

}  // namespace spotps::protocol
#endif

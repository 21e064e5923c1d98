#include "protocol/dithered_rows.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/vectorize.h"
#include "protocol/dithered_lanes.h"
#include "protocol/max_magnitude.h"

namespace spotps::protocol {
namespace {

using namespace dithered;

// The operations on kLaneCount values.
struct PortableLanes {
  static int get_offset(uint16_t random, size_t lane) {
    return static_cast<uint16_t>(uint32_t{random} * kRandomFactors[lane]) >> kFractionBitCount;
  }

  // count is a multiple of kLaneCount.
  static int32_t find_max_bits(const float* values, size_t count) {
    int32_t max_bits = 0;
    for (size_t index = 0; index < count; ++index)
      max_bits = std::max(max_bits, std::bit_cast<int32_t>(values[index]) & INT32_MAX);
    return max_bits;
  }

  static void encode_lanes(const float* values, float factor, float fraction, uint16_t random,
                           uint32_t bit_count, std::byte* output) {
    const int limit = get_fixed_limit(bit_count);
    std::array<Plane, 8> planes{};
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const float fixed = std::clamp<float>(values[lane] * factor + fraction, -limit, limit);
      const auto code = (std::lrint(fixed) + limit + get_offset(random, lane)) >> kFractionBitCount;
      for (uint32_t index = 0; index < bit_count; ++index)
        planes[index] |= (code >> (bit_count - 1 - index) & 1) << lane;
    }
    std::memcpy(output, planes.data(), bit_count * sizeof(Plane));
  }

  template <bool kAdds>
  static void decode_lanes(const std::byte* input, float factor, uint16_t random,
                           uint32_t bit_count, float* values) {
    std::array<Plane, 8> planes{};
    std::memcpy(planes.data(), input, bit_count * sizeof(Plane));
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      int code = 0;
      for (uint32_t index = 0; index < bit_count; ++index)
        code = 2 * code + (planes[index] >> lane & 1);
      const int fixed = (code << kFractionBitCount) + kHalfStep - 1 - get_fixed_limit(bit_count) -
                        get_offset(random, lane);
      const float value = (static_cast<float>(fixed) + 0.5F) * factor;
      values[lane] = kAdds ? values[lane] + value : value;
    }
  }
};

#ifdef __x86_64__
// The same results, about 10 times faster.
struct Avx2Lanes {
  static constexpr size_t kHalfCount = kLaneCount / 2;

  [[gnu::target("avx2")]] static __m256i broadcast_word(int value) {
    return _mm256_set1_epi16(static_cast<int16_t>(value));
  }

  [[gnu::target("avx2")]] static __m256i get_offsets(uint16_t random) {
    const __m256i factors =
        _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(kRandomFactors.data()));
    return _mm256_srli_epi16(_mm256_mullo_epi16(broadcast_word(random), factors),
                             kFractionBitCount);
  }

  [[gnu::target("avx2")]] static int32_t find_max_bits(const float* values, size_t count) {
    return find_max_bits_avx2(values, count);
  }

  [[gnu::target("avx2")]] static __m256i convert_half(const float* values, float factor,
                                                      float fraction, int limit) {
    const __m256 limits = _mm256_set1_ps(static_cast<float>(limit));
    return _mm256_cvtps_epi32(
        _mm256_max_ps(_mm256_min_ps(_mm256_loadu_ps(values) * factor + fraction, limits), -limits));
  }

  [[gnu::target("avx2")]] static void encode_lanes(const float* values, float factor,
                                                   float fraction, uint16_t random,
                                                   uint32_t bit_count, std::byte* output) {
    const int limit = get_fixed_limit(bit_count);
    const __m256i fixed = _mm256_permute4x64_epi64(
        _mm256_packs_epi32(convert_half(values, factor, fraction, limit),
                           convert_half(values + kHalfCount, factor, fraction, limit)),
        0b11'01'10'00);
    const __m256i sums =
        _mm256_add_epi16(_mm256_add_epi16(fixed, broadcast_word(limit)), get_offsets(random));
    // Each byte has its code in its highest bits.
    const __m256i words = _mm256_srl_epi16(sums, _mm_cvtsi32_si128(static_cast<int>(bit_count)));
    __m128i codes =
        _mm_packus_epi16(_mm256_castsi256_si128(words), _mm256_extracti128_si256(words, 1));
    for (uint32_t index = 0; index < bit_count; ++index, codes = _mm_add_epi8(codes, codes)) {
      const auto plane = static_cast<Plane>(_mm_movemask_epi8(codes));
      std::memcpy(output + index * sizeof(Plane), &plane, sizeof(plane));
    }
  }

  template <bool kAdds>
  [[gnu::target("avx2")]] static void store_half(__m128i fixed, float factor, float* values) {
    const __m256 half = (_mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(fixed)) + 0.5F) * factor;
    _mm256_storeu_ps(values, kAdds ? _mm256_loadu_ps(values) + half : half);
  }

  template <bool kAdds>
  [[gnu::target("avx2")]] static void decode_lanes(const std::byte* input, float factor,
                                                   uint16_t random, uint32_t bit_count,
                                                   float* values) {
    const __m256i lane_bits =
        _mm256_setr_epi16(0x1, 0x2, 0x4, 0x8, 0x10, 0x20, 0x40, 0x80, 0x100, 0x200, 0x400, 0x800,
                          0x1000, 0x2000, 0x4000, -0x8000);
    __m256i codes = _mm256_setzero_si256();
    for (uint32_t index = 0; index < bit_count; ++index) {
      Plane plane = 0;
      std::memcpy(&plane, input + index * sizeof(Plane), sizeof(plane));
      const __m256i bits = _mm256_and_si256(broadcast_word(plane), lane_bits);
      codes = _mm256_sub_epi16(_mm256_add_epi16(codes, codes), _mm256_cmpeq_epi16(bits, lane_bits));
    }
    const __m256i fixed = _mm256_add_epi16(
        _mm256_slli_epi16(codes, kFractionBitCount),
        _mm256_sub_epi16(broadcast_word(kHalfStep - 1 - get_fixed_limit(bit_count)),
                         get_offsets(random)));
    store_half<kAdds>(_mm256_castsi256_si128(fixed), factor, values);
    store_half<kAdds>(_mm256_extracti128_si256(fixed, 1), factor, values + kHalfCount);
  }
};

template <typename Function>
[[gnu::target("avx2"), gnu::flatten]] void call_with_avx2(Function function) {
  function(Avx2Lanes());
}
#endif

// Calls function(the fastest lanes, value_count), with a constant for the usual embedding.
template <typename Function>
void dispatch_lanes(DitheredRows format, Function function) {
  const size_t value_count = format.value_count;
#ifdef __x86_64__
  if (base::has_avx2() && !format.uses_portable_code) {
    return call_with_avx2([=](Avx2Lanes lanes) {
      value_count == kLaneCount ? function(lanes, kLaneCount) : function(lanes, value_count);
    });
  }
#endif
  function(PortableLanes(), value_count);
}

constexpr size_t count_lane_sets(size_t value_count) {
  return (value_count + kLaneCount - 1) / kLaneCount;
}

constexpr size_t get_group_bytes(size_t value_count, uint32_t bit_count) {
  return value_count == 0 ? 0 : 1 + count_lane_sets(value_count) * bit_count * sizeof(Plane);
}

// Calls visit(index of its first value, value count, byte offset) for each group.
template <typename Visit>
void for_each_group(size_t value_count, uint32_t bit_count, Visit visit) {
  for (size_t index = 0, offset = 0; index < value_count; index += kDitheredGroupSize) {
    visit(index, std::min(kDitheredGroupSize, value_count - index), offset);
    offset += get_group_bytes(kDitheredGroupSize, bit_count);
  }
}

template <typename Lanes>
void encode_group(const float* values, size_t count, uint32_t bit_count, RowRandom& random,
                  std::byte* output) {
  std::array<float, kDitheredGroupSize> padded_values;
  if (count % kLaneCount != 0) {
    std::fill(std::copy_n(values, count, padded_values.begin()), padded_values.end(), 0.0F);
    values = padded_values.data();
    count = count_lane_sets(count) * kLaneCount;
  }
  const uint8_t scale = choose_scale(Lanes::find_max_bits(values, count));
  *output++ = std::byte{scale};
  const size_t lane_bytes = bit_count * sizeof(Plane);
  const float factor =
      has_codes(scale) ? static_cast<float>(get_fixed_limit(bit_count)) / kScaleValues[scale] : 0;
  for (size_t index = 0; index < count; index += kLaneCount, output += lane_bytes) {
    const uint16_t number = random.draw_number();
    if (has_codes(scale)) {
      Lanes::encode_lanes(values + index, factor, random.get_fraction(), number, bit_count, output);
    } else {
      std::fill_n(output, lane_bytes, std::byte{0});
    }
  }
}

template <typename Lanes, bool kAdds>
void decode_group(const std::byte* input, size_t count, uint32_t bit_count, RowRandom& random,
                  float* values) {
  const float factor =
      kScaleValues[static_cast<uint8_t>(*input++)] / static_cast<float>(get_fixed_limit(bit_count));
  size_t index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount, input += bit_count * sizeof(Plane)) {
    Lanes::template decode_lanes<kAdds>(input, factor, random.draw_number(), bit_count,
                                        values + index);
  }
  if (index == count) return;
  std::array<float, kLaneCount> padded_values{};
  if (kAdds) std::copy(values + index, values + count, padded_values.begin());
  Lanes::template decode_lanes<kAdds>(input, factor, random.draw_number(), bit_count,
                                      padded_values.data());
  std::copy_n(padded_values.begin(), count - index, values + index);
}

template <bool kAdds>
void decode_all_rows(DitheredRows format, const std::byte* wire_rows, size_t row_bytes,
                     uint64_t first_seed, std::span<float* const> rows) {
  dispatch_lanes(format, [=]<typename Lanes>(Lanes, size_t value_count) {
    for (size_t row = 0; row < rows.size(); ++row) {
      RowRandom random(first_seed + row);
      for_each_group(value_count, format.bit_count, [&](size_t index, size_t count, size_t offset) {
        decode_group<Lanes, kAdds>(wire_rows + row * row_bytes + offset, count, format.bit_count,
                                   random, rows[row] + index);
      });
    }
  });
}

}  // namespace

size_t DitheredRows::get_value_bytes() const {
  return value_count / kDitheredGroupSize * get_group_bytes(kDitheredGroupSize, bit_count) +
         get_group_bytes(value_count % kDitheredGroupSize, bit_count);
}

void DitheredRows::encode_rows(std::span<const float* const> rows, uint64_t first_seed,
                               std::byte* wire_rows, size_t row_bytes) const {
  dispatch_lanes(*this, [=, bits = bit_count]<typename Lanes>(Lanes, size_t row_size) {
    for (size_t row = 0; row < rows.size(); ++row) {
      RowRandom random(first_seed + row);
      for_each_group(row_size, bits, [&](size_t index, size_t count, size_t offset) {
        encode_group<Lanes>(rows[row] + index, count, bits, random,
                            wire_rows + row * row_bytes + offset);
      });
    }
  });
}

void DitheredRows::decode_rows(const std::byte* wire_rows, size_t row_bytes, uint64_t first_seed,
                               std::span<float* const> rows) const {
  decode_all_rows<false>(*this, wire_rows, row_bytes, first_seed, rows);
}

void DitheredRows::add_row(const std::byte* wire_row, uint64_t seed, float* sums) const {
  decode_all_rows<true>(*this, wire_row, /*row_bytes=*/0, seed, {&sums, 1});
}

bool DitheredRows::are_rows_finite(std::span<const std::byte> wire_rows, size_t row_bytes) const {
  bool is_finite = true;
  for_each_group(value_count, bit_count, [&](size_t, size_t, size_t first_offset) {
    for (size_t offset = first_offset; offset < wire_rows.size(); offset += row_bytes)
      is_finite &= wire_rows[offset] != std::byte{kNanScale};
  });
  return is_finite;
}

}  // namespace spotps::protocol

#include "protocol/quantized_rows.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cmath>
#include <cstring>
#include <type_traits>

#include "base/bfloat16.h"
#include "base/hash.h"
#include "base/vectorize.h"
#include "protocol/max_magnitude.h"

namespace spotps::protocol {
namespace {

using Scale = uint16_t;  // bfloat16.
using Codes = std::array<uint8_t, kQuantizedGroupSize>;
template <size_t kValue>
using Constant = std::integral_constant<size_t, kValue>;

constexpr Scale kMinScale = 0x0080;  // The smallest normal number, whose inverse is finite.
constexpr Scale kInfiniteScale = 0x7f80;

// The product of a random number and an odd factor is as uniform as that number.
constexpr auto kRandomFactors = [] {
  std::array<uint32_t, kQuantizedGroupSize> factors{};
  for (size_t index = 0; index < factors.size(); ++index) factors[index] = base::mix64(index) | 1;
  return factors;
}();

constexpr size_t get_plane_bytes(size_t value_count, size_t width) {
  return (value_count * width + CHAR_BIT - 1) / CHAR_BIT;
}

template <typename Visit>
void for_each_plane(uint32_t bit_count, Visit visit) {
  if ((bit_count & 8) != 0) visit(Constant<8>());
  if ((bit_count & 4) != 0) visit(Constant<4>());
  if ((bit_count & 2) != 0) visit(Constant<2>());
  if ((bit_count & 1) != 0) visit(Constant<1>());
}

size_t get_group_bytes(size_t value_count, uint32_t bit_count) {
  size_t byte_count = value_count == 0 ? 0 : sizeof(Scale);
  for_each_plane(bit_count, [&](auto width) { byte_count += get_plane_bytes(value_count, width); });
  return byte_count;
}

// Calls visit(index of its first value, value count, byte offset) for each group. The count of a
// full group is a constant, so its inlined loops become a few vector instructions.
template <typename Visit>
void for_each_group(size_t value_count, uint32_t bit_count, Visit visit) {
  const size_t group_bytes = get_group_bytes(kQuantizedGroupSize, bit_count);
  size_t index = 0;
  size_t offset = 0;
  for (; index + kQuantizedGroupSize <= value_count; index += kQuantizedGroupSize) {
    visit(index, kQuantizedGroupSize, offset);
    offset += group_bytes;
  }
  if (index < value_count) visit(index, value_count - index, offset);
}

void pack_codes(const Codes& codes, size_t count, uint32_t bit_count, std::byte* output) {
  uint32_t shift = 0;
  for_each_plane(bit_count, [&](auto width) {
    const size_t byte_count = get_plane_bytes(count, width);
    Codes plane{};
    for (size_t part = 0; part < CHAR_BIT / width; ++part) {
#pragma GCC unroll 1
      for (size_t index = 0; index < byte_count; ++index) {
        plane[index] |= (codes[part * byte_count + index] >> shift & ((1 << width) - 1))
                        << part * width;
      }
    }
    std::memcpy(output, plane.data(), byte_count);
    output += byte_count;
    shift += width;
  });
}

Codes unpack_codes(const std::byte* input, size_t count, uint32_t bit_count) {
  Codes codes{};
  uint32_t shift = 0;
  for_each_plane(bit_count, [&](auto width) {
    const size_t byte_count = get_plane_bytes(count, width);
    for (size_t part = 0; part < CHAR_BIT / width; ++part) {
#pragma GCC unroll 1
      for (size_t index = 0; index < byte_count; ++index) {
        codes[part * byte_count + index] |=
            (static_cast<uint8_t>(input[index]) >> part * width & ((1 << width) - 1)) << shift;
      }
    }
    input += byte_count;
    shift += width;
  });
  return codes;
}

// Returns the bits of the largest magnitude.
int32_t find_max_bits(const float* values, size_t count) {
  int32_t max_bits = 0;
#pragma GCC unroll 1
  for (size_t index = 0; index < count; ++index) {
    max_bits = std::max(max_bits, std::bit_cast<int32_t>(values[index]) & INT32_MAX);
  }
  return max_bits;
}

// Returns the smallest scale with which the codes cover the magnitude with max_bits.
Scale choose_scale(int32_t max_bits, uint32_t bit_count) {
  const float scale = std::bit_cast<float>(max_bits) / get_max_quantized_code(bit_count);
  return std::clamp<uint32_t>((std::bit_cast<uint32_t>(scale) + UINT16_MAX) >> 16, kMinScale,
                              kInfiniteScale);
}

float read_bfloat16(const std::byte* bytes) {
  uint16_t bits = 0;
  std::memcpy(&bits, bytes, sizeof(bits));
  return base::decode_bfloat16(bits);
}

uint32_t draw_group_random(uint64_t seed, size_t first_index) {
  return static_cast<uint32_t>(base::mix64(base::mix64(seed) + first_index));
}

// make_offsets(index of a group's first value) returns a function from an index in the group to a
// number in [0, 1), which is added before rounding down.
template <typename MakeOffsets>
void encode_row(std::span<const float> values, uint32_t bit_count, std::byte* row,
                MakeOffsets make_offsets) {
  const int zero_code = 1 << (bit_count - 1);
  for_each_group(values.size(), bit_count, [&](size_t first_index, size_t count, size_t offset) {
    const float* const group = &values[first_index];
    const Scale scale = choose_scale(find_max_bits(group, count), bit_count);
    Codes codes;
    codes.fill(zero_code);
    if (scale != kInfiniteScale) {
      const float inverse = 1 / base::decode_bfloat16(scale);
      const auto get_offset = make_offsets(first_index);
#pragma GCC unroll 1
      for (size_t index = 0; index < count; ++index) {
        const float code = group[index] * inverse + static_cast<float>(zero_code);
        codes[index] = std::min(static_cast<int>(code + get_offset(index)), 2 * zero_code - 1);
      }
    }
    std::memcpy(row + offset, &scale, sizeof(scale));
    pack_codes(codes, count, bit_count, row + offset + sizeof(scale));
  });
}

// Calls store(values[i], decoded value i).
template <typename Store>
void decode_row(const std::byte* row, uint32_t bit_count, std::span<float> values, Store store) {
  const int zero_code = 1 << (bit_count - 1);
  for_each_group(values.size(), bit_count, [&](size_t first_index, size_t count, size_t offset) {
    const float scale = read_bfloat16(row + offset);
    const Codes codes = unpack_codes(row + offset + sizeof(Scale), count, bit_count);
#pragma GCC unroll 1
    for (size_t index = 0; index < count; ++index) {
      store(values[first_index + index], static_cast<float>(codes[index] - zero_code) * scale);
    }
  });
}

#ifdef __x86_64__
// The same results for 4 or 8 bits and a multiple of kStepSize values. A step takes kLaneCount
// values from each half of a group. GCC's own code for so short a group is 5 to 10 times slower.
namespace avx2 {

constexpr size_t kLaneCount = 8;
constexpr size_t kStepSize = 2 * kLaneCount;

template <int kBitCount>
[[gnu::target("avx2")]] __m128i encode_lanes(const float* group, size_t index, float inverse,
                                             std::optional<uint32_t> random) {
  constexpr int kZeroCode = 1 << (kBitCount - 1);
  __m256 offsets = _mm256_set1_ps(0.5F);
  if (random) {
    const __m256i products = _mm256_mullo_epi32(
        _mm256_set1_epi32(static_cast<int>(*random)),
        _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(&kRandomFactors[index])));
    offsets = _mm256_cvtepi32_ps(_mm256_srli_epi32(products, 16)) * 0x1p-16F;
  }
  const __m256 numbers = _mm256_loadu_ps(group + index) * inverse + float{kZeroCode} + offsets;
  const __m256i codes =
      _mm256_min_epi32(_mm256_cvttps_epi32(numbers), _mm256_set1_epi32(2 * kZeroCode - 1));
  return _mm_packus_epi32(_mm256_castsi256_si128(codes), _mm256_extracti128_si256(codes, 1));
}

[[gnu::target("avx2")]] void store_lanes(__m128i codes, std::byte* output) {
  _mm_storeu_si64(output, _mm_packus_epi16(codes, codes));
}

template <int kBitCount>
[[gnu::target("avx2")]] void encode_group(const float* group, size_t count,
                                          std::optional<uint32_t> random, std::byte* output) {
  const Scale scale = choose_scale(find_max_bits_avx2(group, count), kBitCount);
  if (scale == kInfiniteScale) return quantize_row({group, count}, kBitCount, output);
  std::memcpy(output, &scale, sizeof(scale));
  output += sizeof(scale);
  const float inverse = 1 / base::decode_bfloat16(scale);
  for (size_t index = 0; index < count / 2; index += kLaneCount) {
    const __m128i first = encode_lanes<kBitCount>(group, index, inverse, random);
    const __m128i second = encode_lanes<kBitCount>(group, count / 2 + index, inverse, random);
    if constexpr (kBitCount == 4) {
      store_lanes(_mm_or_si128(first, _mm_slli_epi16(second, 4)), output + index);
    } else {
      store_lanes(first, output + index);
      store_lanes(second, output + count / 2 + index);
    }
  }
}

template <int kBitCount>
[[gnu::target("avx2")]] void decode_group(const std::byte* input, size_t count, float* group) {
  const float scale = read_bfloat16(input);
  input += sizeof(Scale);
  const __m256i zero_code = _mm256_set1_epi32(1 << (kBitCount - 1));
  for (size_t index = 0; index < count / 2; index += kLaneCount) {
    __m256i first = _mm256_cvtepu8_epi32(_mm_loadu_si64(input + index));
    __m256i second = _mm256_srli_epi32(first, 4);
    if constexpr (kBitCount == 4) {
      first = _mm256_and_si256(first, _mm256_set1_epi32(0xf));
    } else {
      second = _mm256_cvtepu8_epi32(_mm_loadu_si64(input + count / 2 + index));
    }
    _mm256_storeu_ps(group + index, _mm256_cvtepi32_ps(_mm256_sub_epi32(first, zero_code)) * scale);
    _mm256_storeu_ps(group + count / 2 + index,
                     _mm256_cvtepi32_ps(_mm256_sub_epi32(second, zero_code)) * scale);
  }
}

bool supports_format(const QuantizedRows& format) {
  return format.value_count % kStepSize == 0 && (format.bit_count == 4 || format.bit_count == 8) &&
         base::has_avx2();
}

// Calls visit(bit count, row index, index of a group's first value, value count, byte offset) for
// each group. The bit count is a constant, and so is the value count of the shortest rows.
template <typename Visit>
[[gnu::target("avx2"), gnu::flatten]] void for_each_row_group(QuantizedRows format,
                                                              size_t row_count, Visit visit) {
  const size_t row_bytes = format.get_row_bytes();
  const auto visit_rows = [&](auto bit_count, size_t value_count) {
    for (size_t row = 0; row < row_count; ++row) {
      for_each_group(value_count, bit_count, [&](size_t first_index, size_t count, size_t offset) {
        visit(bit_count, row, first_index, count, row * row_bytes + offset);
      });
    }
  };
  const auto visit_widths = [&](auto bit_count) {
    format.value_count == kStepSize ? visit_rows(bit_count, kStepSize)
                                    : visit_rows(bit_count, format.value_count);
  };
  format.bit_count == 4 ? visit_widths(Constant<4>()) : visit_widths(Constant<8>());
}

}  // namespace avx2
#endif

void encode_values(const QuantizedRows& format, std::span<const float* const> rows,
                   std::optional<uint64_t> first_seed, std::byte* wire_rows) {
#ifdef __x86_64__
  if (avx2::supports_format(format)) {
    return avx2::for_each_row_group(
        format, rows.size(),
        [=](auto bit_count, size_t row, size_t first_index, size_t count, size_t offset) {
          std::optional<uint32_t> random;
          if (first_seed) random = draw_group_random(*first_seed + row, first_index);
          avx2::encode_group<bit_count>(rows[row] + first_index, count, random, wire_rows + offset);
        });
  }
#endif
  const size_t row_bytes = format.get_row_bytes();
  for (size_t row = 0; row < rows.size(); ++row, wire_rows += row_bytes) {
    const std::span values(rows[row], format.value_count);
    first_seed ? quantize_row_stochastically(values, format.bit_count, *first_seed + row, wire_rows)
               : quantize_row(values, format.bit_count, wire_rows);
  }
}

void decode_values(const QuantizedRows& format, const std::byte* wire_rows,
                   std::span<float* const> rows) {
#ifdef __x86_64__
  if (avx2::supports_format(format)) {
    return avx2::for_each_row_group(
        format, rows.size(),
        [=](auto bit_count, size_t row, size_t first_index, size_t count, size_t offset) {
          avx2::decode_group<bit_count>(wire_rows + offset, count, rows[row] + first_index);
        });
  }
#endif
  const size_t row_bytes = format.get_row_bytes();
  for (size_t row = 0; row < rows.size(); ++row, wire_rows += row_bytes) {
    decode_quantized_row(wire_rows, format.bit_count, {rows[row], format.value_count});
  }
}

}  // namespace

size_t get_quantized_row_bytes(size_t value_count, uint32_t bit_count) {
  return value_count / kQuantizedGroupSize * get_group_bytes(kQuantizedGroupSize, bit_count) +
         get_group_bytes(value_count % kQuantizedGroupSize, bit_count);
}

SPOTPS_VECTORIZED [[gnu::flatten]] void quantize_row(std::span<const float> values,
                                                     uint32_t bit_count, std::byte* row) {
  encode_row(values, bit_count, row, [](size_t) { return [](size_t) { return 0.5F; }; });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void quantize_row_stochastically(std::span<const float> values,
                                                                    uint32_t bit_count,
                                                                    uint64_t seed, std::byte* row) {
  encode_row(values, bit_count, row, [seed](size_t first_index) {
    return [random = draw_group_random(seed, first_index)](size_t index) {
      // With 16 bits, the sum with an exact code is exact too.
      return static_cast<float>(static_cast<int>(random * kRandomFactors[index] >> 16)) * 0x1p-16F;
    };
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void decode_quantized_row(const std::byte* row,
                                                             uint32_t bit_count,
                                                             std::span<float> values) {
  decode_row(row, bit_count, values, [](float& target, float value) { target = value; });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void add_quantized_row(const std::byte* row, uint32_t bit_count,
                                                          std::span<float> sums) {
  decode_row(row, bit_count, sums, [](float& sum, float value) { sum += value; });
}

void QuantizedRows::encode_rows(std::span<const float* const> rows,
                                std::optional<uint64_t> first_seed, std::byte* wire_rows) const {
  const size_t row_bytes = get_row_bytes();
  is_dithered ? get_dithered_rows().encode_rows(rows, first_seed.value(), wire_rows, row_bytes)
              : encode_values(*this, rows, first_seed, wire_rows);
  for (size_t row = 0; has_count && row < rows.size(); ++row) {
    const uint16_t count = base::encode_bfloat16(rows[row][value_count]);
    std::memcpy(wire_rows + (row + 1) * row_bytes - sizeof(count), &count, sizeof(count));
  }
}

void QuantizedRows::decode_rows(const std::byte* wire_rows, std::span<float* const> rows,
                                uint64_t first_seed) const {
  const size_t row_bytes = get_row_bytes();
  is_dithered ? get_dithered_rows().decode_rows(wire_rows, row_bytes, first_seed, rows)
              : decode_values(*this, wire_rows, rows);
  for (size_t row = 0; has_count && row < rows.size(); ++row) {
    rows[row][value_count] = read_bfloat16(wire_rows + (row + 1) * row_bytes - sizeof(uint16_t));
  }
}

void QuantizedRows::add_row(const std::byte* wire_row, uint64_t seed, float* sums) const {
  is_dithered ? get_dithered_rows().add_row(wire_row, seed, sums)
              : add_quantized_row(wire_row, bit_count, {sums, value_count});
}

bool QuantizedRows::are_rows_finite(std::span<const std::byte> wire_rows) const {
  const size_t row_bytes = get_row_bytes();
  bool is_finite = true;
  const auto check_column = [&](size_t first_offset, float max_factor) {
    for (size_t offset = first_offset; offset < wire_rows.size(); offset += row_bytes) {
      is_finite &= std::isfinite(read_bfloat16(&wire_rows[offset]) * max_factor);
    }
  };
  if (has_count) check_column(row_bytes - sizeof(uint16_t), 1);
  if (is_dithered) return is_finite && get_dithered_rows().are_rows_finite(wire_rows, row_bytes);
  for_each_group(value_count, bit_count, [&](size_t, size_t, size_t offset) {
    check_column(offset, static_cast<float>(1 << (bit_count - 1)));
  });
  return is_finite;
}

}  // namespace spotps::protocol

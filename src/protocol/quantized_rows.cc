#include "protocol/quantized_rows.h"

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

// Returns the smallest scale with which the codes cover values.
Scale choose_scale(const float* values, size_t count, uint32_t bit_count) {
  int32_t max_bits = 0;
#pragma GCC unroll 1
  for (size_t index = 0; index < count; ++index) {
    max_bits = std::max(max_bits, std::bit_cast<int32_t>(values[index]) & INT32_MAX);
  }
  const float scale = std::bit_cast<float>(max_bits) / get_max_quantized_code(bit_count);
  return std::clamp<uint32_t>((std::bit_cast<uint32_t>(scale) + UINT16_MAX) >> 16, kMinScale,
                              kInfiniteScale);
}

float read_scale(const std::byte* group) {
  Scale scale = 0;
  std::memcpy(&scale, group, sizeof(scale));
  return base::decode_bfloat16(scale);
}

// make_offsets(index of a group's first value) returns a function from an index in the group to a
// number in [0, 1), which is added before rounding down.
template <typename MakeOffsets>
void encode_row(std::span<const float> values, uint32_t bit_count, std::byte* row,
                MakeOffsets make_offsets) {
  const int zero_code = 1 << (bit_count - 1);
  for_each_group(values.size(), bit_count, [&](size_t first_index, size_t count, size_t offset) {
    const float* const group = &values[first_index];
    const Scale scale = choose_scale(group, count, bit_count);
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
    const float scale = read_scale(row + offset);
    const Codes codes = unpack_codes(row + offset + sizeof(Scale), count, bit_count);
#pragma GCC unroll 1
    for (size_t index = 0; index < count; ++index) {
      store(values[first_index + index], static_cast<float>(codes[index] - zero_code) * scale);
    }
  });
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
  encode_row(values, bit_count, row, [row_seed = base::mix64(seed)](size_t first_index) {
    return [random = static_cast<uint32_t>(base::mix64(row_seed + first_index))](size_t index) {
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

bool is_quantized_row_finite(const std::byte* row, uint32_t bit_count, size_t value_count) {
  const auto max_magnitude = static_cast<float>(1 << (bit_count - 1));
  bool is_finite = true;
  for_each_group(value_count, bit_count, [&](size_t, size_t, size_t offset) {
    is_finite &= std::isfinite(read_scale(row + offset) * max_magnitude);
  });
  return is_finite;
}

}  // namespace spotps::protocol

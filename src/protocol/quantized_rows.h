#pragma once

// The wire rows of Operation::kReadQuantized and kUpdateQuantized. A row is cut into groups of
// kQuantizedGroupSize values, of which the last may be shorter. A group is:
//
//   a bfloat16 scale
//   for each width in 8, 4, 2, 1 that is a bit of bit_count: a plane with that many bits of each
//   code, from the lowest. In a plane of n bytes, code i is in byte i % n, from bit i / n * width.
//
// A value is (code - 2^(bit_count - 1)) * scale. Zero is always exact, and so are the integers of a
// group whose largest magnitude is get_max_quantized_code. Rows may be unaligned.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/dithered_rows.h"

namespace spotps::protocol {

constexpr size_t kQuantizedGroupSize = 64;
constexpr uint32_t kMinQuantizedBitCount = 2;
constexpr uint32_t kMaxQuantizedBitCount = 8;
// Values up to this magnitude give rows that pass QuantizedRows::are_rows_finite.
constexpr float kMaxQuantizedMagnitude = 0x1p126F;

constexpr bool is_quantized_bit_count(uint32_t bit_count) {
  return bit_count >= kMinQuantizedBitCount && bit_count <= kMaxQuantizedBitCount;
}

// The remaining functions require is_quantized_bit_count.

constexpr int get_max_quantized_code(uint32_t bit_count) { return (1 << (bit_count - 1)) - 1; }

size_t get_quantized_row_bytes(size_t value_count, uint32_t bit_count);

// Rounds to nearest. A group with NaN or infinity decodes as NaN.
void quantize_row(std::span<const float> values, uint32_t bit_count, std::byte* row);

// Rounds each value up or down so that its mean over all seeds is the value itself.
void quantize_row_stochastically(std::span<const float> values, uint32_t bit_count, uint64_t seed,
                                 std::byte* row);

// Both give the same bits on every instruction set.
void decode_quantized_row(const std::byte* row, uint32_t bit_count, std::span<float> values);
void add_quantized_row(const std::byte* row, uint32_t bit_count, std::span<float> sums);

// Consecutive wire rows. These functions are several times faster than those above for short rows.
struct QuantizedRows {
  size_t get_row_bytes() const {
    return (is_dithered ? get_dithered_rows().get_value_bytes()
                        : get_quantized_row_bytes(value_count, bit_count)) +
           (has_count ? sizeof(uint16_t) : 0);
  }

  // Rounds row i to nearest, or stochastically with the seed first_seed + i. Dithered rows
  // require a seed, and the same one for their decoding.
  void encode_rows(std::span<const float* const> rows, std::optional<uint64_t> first_seed,
                   std::byte* wire_rows) const;
  void decode_rows(const std::byte* wire_rows, std::span<float* const> rows,
                   uint64_t first_seed = 0) const;
  // Adds the value_count values of one row.
  void add_row(const std::byte* wire_row, uint64_t seed, float* sums) const;
  bool are_rows_finite(std::span<const std::byte> wire_rows) const;

  size_t value_count = 0;
  uint32_t bit_count = 0;
  // Each row ends with one more value, which travels as bfloat16: the count for admission.
  bool has_count = false;
  bool is_dithered = false;  // The values have the format of dithered_rows.h.

 private:
  DitheredRows get_dithered_rows() const { return {value_count, bit_count}; }
};

}  // namespace spotps::protocol

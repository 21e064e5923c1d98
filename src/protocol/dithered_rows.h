#pragma once

// The wire rows of Operation::kReadDithered and kUpdateDithered. The sender adds a random offset to
// each value before it rounds, and the receiver subtracts the same offset. The error is then
// unbiased, uniform within half a step plus 1/512 and independent of the value, which halves the
// variance of stochastic rounding. Unlike in quantized_rows.h, zero is exact only in a group of
// zeros.
//
// A row is cut into groups of kDitheredGroupSize values, of which the last may be shorter:
//
//   u8 scale: an upper bound of the magnitudes, with 6 bits of exponent and 2 of mantissa. 0 stands
//     for a group of zeros, and 255 for one with NaN or a magnitude above kMaxDitheredMagnitude,
//     which decodes as NaN.
//   for each 16 values, padded with zeros: bit_count u16 planes, from the highest bit of the codes
//
// A step is 2 * scale / (2^bit_count - 1). Rows may be unaligned.

#include <cstddef>
#include <cstdint>
#include <span>

namespace spotps::protocol {

constexpr size_t kDitheredGroupSize = 64;
constexpr float kMaxDitheredMagnitude = 0x1.8p31F;

// Consecutive wire rows, of which row i has the seed first_seed + i. Results have the same bits on
// every instruction set.
struct DitheredRows {
  size_t get_value_bytes() const;

  void encode_rows(std::span<const float* const> rows, uint64_t first_seed, std::byte* wire_rows,
                   size_t row_bytes) const;
  void decode_rows(const std::byte* wire_rows, size_t row_bytes, uint64_t first_seed,
                   std::span<float* const> rows) const;
  void add_row(const std::byte* wire_row, uint64_t seed, float* sums) const;
  bool are_rows_finite(std::span<const std::byte> wire_rows, size_t row_bytes) const;

  size_t value_count = 0;
  uint32_t bit_count = 0;           // 1 to 8.
  bool uses_portable_code = false;  // For tests.
};

}  // namespace spotps::protocol

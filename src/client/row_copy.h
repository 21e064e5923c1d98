#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/quantized_rows.h"

namespace spotps::client {

// Copies rows between a caller's array and the wire format. Rows may be unaligned.
class RowCopier {
 public:
  // With is_bfloat16 the array holds float32 values; otherwise its rows are the wire's rows.
  RowCopier(size_t wire_row_bytes, bool is_bfloat16)
      : array_row_bytes_(is_bfloat16 ? 2 * wire_row_bytes : wire_row_bytes),
        is_bfloat16_(is_bfloat16) {}

  // Copies row indexes[i] of array to row i of wire_rows. Requires finite values.
  void gather_rows(const std::byte* array, std::span<const uint32_t> indexes, std::byte* wire_rows);

  // Copies row i of wire_rows to row indexes[i] of array.
  void scatter_rows(const std::byte* wire_rows, std::span<const uint32_t> indexes,
                    std::byte* array);

 private:
  std::span<float> reserve_floats(size_t row_count);

  const size_t array_row_bytes_;
  const bool is_bfloat16_;
  std::vector<float> floats_;  // The rows of one call, which stay in the cache for the conversion.
};

// The same for quantized wire rows. Row i is rounded or dithered with the seed first_seed + i.
void gather_quantized_rows(const protocol::QuantizedRows& format, const float* array,
                           std::span<const uint32_t> indexes, uint64_t first_seed,
                           std::byte* wire_rows);
void scatter_quantized_rows(const protocol::QuantizedRows& format, const std::byte* wire_rows,
                            std::span<const uint32_t> indexes, uint64_t first_seed, float* array);

}  // namespace spotps::client

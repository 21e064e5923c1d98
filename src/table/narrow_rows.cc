#include "table/narrow_rows.h"

#include <cstring>

#include "base/hash.h"
#include "base/vectorize.h"
#include "table/part_format.h"

namespace spotps::table {
namespace {

constexpr uint32_t kExponentMask = 0x7f800000;

// The upper half of the lowbias32 hash, whose 32-bit operations vectorize.
uint32_t generate_random_bits(uint32_t input) {
  input = (input ^ input >> 16) * 0x7feb352d;
  return (input ^ input >> 15) * 0x846ca68b >> 16;
}

}  // namespace

SPOTPS_VECTORIZED void widen_row(const protocol::RowLayout& layout,
                                 const std::byte* __restrict narrow_row,
                                 std::byte* __restrict row) {
  const size_t dimension = layout.dimension;
  for (size_t column = 0; column < dimension; ++column) {
    const uint32_t bits = uint32_t{load_unaligned<uint16_t>(narrow_row + 2 * column)} << 16;
    std::memcpy(row + 4 * column, &bits, sizeof(bits));
  }
  const size_t state_bytes = layout.row_bytes - layout.state_offset;
  std::memcpy(row + layout.state_offset, narrow_row + layout.server_row_bytes - state_bytes,
              state_bytes);
}

SPOTPS_VECTORIZED void narrow_row(const protocol::RowLayout& layout,
                                  const std::byte* __restrict row, uint64_t random_seed,
                                  std::byte* __restrict narrow_row) {
  const auto first_input = static_cast<uint32_t>(base::mix64(random_seed));
  const uint32_t dimension = layout.dimension;
  for (size_t column = 0; column < dimension; ++column) {
    const auto bits = load_unaligned<uint32_t>(row + 4 * column);
    const uint32_t sum = bits + generate_random_bits(first_input + static_cast<uint32_t>(column));
    // Rounding neither makes nor changes an infinity or a NaN.
    const bool is_finite =
        (bits & kExponentMask) != kExponentMask && (sum & kExponentMask) != kExponentMask;
    const auto value = static_cast<uint16_t>((is_finite ? sum : bits) >> 16);
    std::memcpy(narrow_row + 2 * column, &value, sizeof(value));
  }
  const size_t state_bytes = layout.row_bytes - layout.state_offset;
  std::memcpy(narrow_row + layout.server_row_bytes - state_bytes, row + layout.state_offset,
              state_bytes);
}

}  // namespace spotps::table

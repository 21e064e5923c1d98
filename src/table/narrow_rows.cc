#include "table/narrow_rows.h"

#include <algorithm>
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

// The sizes that the conversion needs, which are constants for the usual embedding.
struct RowShape {
  bool operator==(const RowShape&) const = default;

  size_t get_narrow_state_offset() const { return (dimension + 1) / 2 * sizeof(float); }
  size_t get_row_bytes() const { return dimension * sizeof(float) + state_bytes; }

  size_t dimension;
  size_t state_bytes;
};

RowShape get_shape(const protocol::RowLayout& layout) {
  return {layout.dimension, layout.row_bytes - layout.state_offset};
}

template <typename Visit>
void visit_shape(const protocol::RowLayout& layout, Visit visit) {
  constexpr RowShape kUsualShape = {16, sizeof(float)};
  const RowShape shape = get_shape(layout);
  shape == kUsualShape ? visit(kUsualShape) : visit(shape);
}

// Calls visit(column) in loops of a constant length, each of which becomes a few instructions.
template <typename Visit>
void for_each_column(size_t dimension, Visit visit) {
  constexpr size_t kChunkSize = 16;
  size_t first_column = 0;
  for (; first_column + kChunkSize <= dimension; first_column += kChunkSize) {
#pragma GCC ivdep
#pragma GCC unroll 1
    for (uint32_t offset = 0; offset < kChunkSize; ++offset) visit(first_column, offset);
  }
  for (uint32_t offset = 0; offset < dimension % kChunkSize; ++offset) visit(first_column, offset);
}

void widen_shaped_row(RowShape shape, const std::byte* narrow_row, std::byte* row) {
  for_each_column(shape.dimension, [=](size_t first_column, uint32_t offset) {
    const size_t column = first_column + offset;
    const uint32_t bits = uint32_t{load_unaligned<uint16_t>(narrow_row + 2 * column)} << 16;
    std::memcpy(row + 4 * column, &bits, sizeof(bits));
  });
  std::memcpy(row + 4 * shape.dimension, narrow_row + shape.get_narrow_state_offset(),
              shape.state_bytes);
}

void narrow_shaped_row(RowShape shape, const std::byte* row, uint64_t random_seed,
                       std::byte* narrow_row) {
  const auto first_input = static_cast<uint32_t>(base::mix64(random_seed));
  for_each_column(shape.dimension, [=](size_t first_column, uint32_t offset) {
    const size_t column = first_column + offset;
    const auto bits = load_unaligned<uint32_t>(row + 4 * column);
    const uint32_t sum =
        bits + generate_random_bits(first_input + static_cast<uint32_t>(first_column) + offset);
    // Rounding neither makes nor changes an infinity or a NaN.
    const bool is_finite = std::max(bits & kExponentMask, sum & kExponentMask) != kExponentMask;
    const auto value = static_cast<uint16_t>((is_finite ? sum : bits) >> 16);
    std::memcpy(narrow_row + 2 * column, &value, sizeof(value));
  });
  std::memcpy(narrow_row + shape.get_narrow_state_offset(), row + 4 * shape.dimension,
              shape.state_bytes);
}

}  // namespace

SPOTPS_VECTORIZED [[gnu::flatten]] void widen_row(const protocol::RowLayout& layout,
                                                  const std::byte* narrow_row, std::byte* row) {
  visit_shape(layout, [=](RowShape shape) { widen_shaped_row(shape, narrow_row, row); });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void narrow_row(const protocol::RowLayout& layout,
                                                   const std::byte* row, uint64_t random_seed,
                                                   std::byte* narrow_row) {
  narrow_shaped_row(get_shape(layout), row, random_seed, narrow_row);
}

SPOTPS_VECTORIZED [[gnu::flatten]] void widen_rows(const protocol::RowLayout& layout,
                                                   std::span<std::byte* const> narrow_rows,
                                                   std::byte* buffer, std::byte** rows) {
  visit_shape(layout, [=](RowShape shape) {
    for (size_t index = 0; index < narrow_rows.size(); ++index) {
      const std::byte* const source = narrow_rows[index];
      std::byte* const row = buffer + index * shape.get_row_bytes();
      rows[index] = source == nullptr ? nullptr : row;
      if (source != nullptr) widen_shaped_row(shape, source, row);
    }
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void narrow_rows(const protocol::RowLayout& layout,
                                                    std::span<std::byte* const> rows, uint64_t seed,
                                                    const uint64_t* hashes,
                                                    std::byte* const* narrow_rows) {
  visit_shape(layout, [=](RowShape shape) {
    for (size_t index = 0; index < rows.size(); ++index) {
      narrow_shaped_row(shape, rows[index], seed ^ hashes[index], narrow_rows[index]);
    }
  });
}

}  // namespace spotps::table

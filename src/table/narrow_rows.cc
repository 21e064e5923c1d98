#include "table/narrow_rows.h"

#include <algorithm>
#include <bit>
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

// Each format rounds with 16 random bits, and neither makes nor changes an infinity or a NaN.
struct Bfloat16 {
  static uint32_t widen_value(uint32_t code) { return code << 16; }
  static uint32_t narrow_value(uint32_t bits, uint32_t random) {
    const uint32_t sum = bits + random;
    return (std::max(bits & kExponentMask, sum & kExponentMask) != kExponentMask ? sum : bits) >>
           16;
  }
};

struct Float16 {
  static constexpr int kShift = 13;
  static constexpr int32_t kExponentOffset = (127 - 15) << 23;
  static constexpr int32_t kMinNormalCode = 0x0400;
  static constexpr int32_t kInfiniteCode = 0x7c00;

  static uint32_t widen_value(uint32_t code) {
    const int32_t magnitude = static_cast<int32_t>(code) & 0x7fff;
    const int32_t normal_bits =
        (magnitude << kShift) + (magnitude < kInfiniteCode ? kExponentOffset : 2 * kExponentOffset);
    const auto subnormal_bits = std::bit_cast<int32_t>(static_cast<float>(magnitude) * 0x1p-24F);
    return (magnitude < kMinNormalCode ? subnormal_bits : normal_bits) | code >> 15 << 31;
  }

  static uint32_t narrow_value(uint32_t bits, uint32_t random) {
    constexpr int32_t kMinNormalBits = (kMinNormalCode << kShift) + kExponentOffset;
    constexpr int32_t kMaxBits = ((kInfiniteCode - 1) << kShift) + kExponentOffset;
    constexpr auto kInfiniteBits = static_cast<int32_t>(kExponentMask);
    const auto magnitude = static_cast<int32_t>(bits & INT32_MAX);
    // A subnormal code with its fraction is the value in units of 2^-37.
    const auto subnormal_part =
        static_cast<int32_t>(std::bit_cast<float>(std::min(magnitude, kMinNormalBits)) * 0x1p37F);
    const int32_t normal_part = std::clamp(magnitude, kMinNormalBits, kMaxBits) - kMinNormalBits;
    const int32_t code =
        (subnormal_part + normal_part + static_cast<int32_t>(random >> (16 - kShift))) >> kShift;
    const int32_t special_code = magnitude == kInfiniteBits ? kInfiniteCode : kInfiniteCode | 0x200;
    return (magnitude < kInfiniteBits ? code : special_code) | bits >> 31 << 15;
  }
};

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

// Calls visit(format, shape).
template <typename Visit>
void visit_shape(const protocol::RowLayout& layout, Visit visit) {
  constexpr RowShape kUsualShape = {16, sizeof(float)};
  const RowShape shape = get_shape(layout);
  const auto visit_format = [&](auto format) {
    shape == kUsualShape ? visit(format, kUsualShape) : visit(format, shape);
  };
  layout.is_float16 ? visit_format(Float16()) : visit_format(Bfloat16());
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

template <typename Format>
void widen_shaped_row(Format /*format*/, RowShape shape, const std::byte* narrow_row,
                      std::byte* row) {
  for_each_column(shape.dimension, [=](size_t first_column, uint32_t offset) {
    const size_t column = first_column + offset;
    const uint32_t bits = Format::widen_value(load_unaligned<uint16_t>(narrow_row + 2 * column));
    std::memcpy(row + 4 * column, &bits, sizeof(bits));
  });
  std::memcpy(row + 4 * shape.dimension, narrow_row + shape.get_narrow_state_offset(),
              shape.state_bytes);
}

template <typename Format>
void narrow_shaped_row(Format /*format*/, RowShape shape, const std::byte* row,
                       uint64_t random_seed, std::byte* narrow_row) {
  const auto first_input = static_cast<uint32_t>(base::mix64(random_seed));
  for_each_column(shape.dimension, [=](size_t first_column, uint32_t offset) {
    const size_t column = first_column + offset;
    const auto value = static_cast<uint16_t>(Format::narrow_value(
        load_unaligned<uint32_t>(row + 4 * column),
        generate_random_bits(first_input + static_cast<uint32_t>(first_column) + offset)));
    std::memcpy(narrow_row + 2 * column, &value, sizeof(value));
  });
  std::memcpy(narrow_row + shape.get_narrow_state_offset(), row + 4 * shape.dimension,
              shape.state_bytes);
}

}  // namespace

SPOTPS_VECTORIZED [[gnu::flatten]] void widen_row(const protocol::RowLayout& layout,
                                                  const std::byte* narrow_row, std::byte* row) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    widen_shaped_row(format, shape, narrow_row, row);
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void narrow_row(const protocol::RowLayout& layout,
                                                   const std::byte* row, uint64_t random_seed,
                                                   std::byte* narrow_row) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    narrow_shaped_row(format, shape, row, random_seed, narrow_row);
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void widen_rows(const protocol::RowLayout& layout,
                                                   std::span<std::byte* const> narrow_rows,
                                                   std::byte* buffer, std::byte** rows) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    for (size_t index = 0; index < narrow_rows.size(); ++index) {
      const std::byte* const source = narrow_rows[index];
      std::byte* const row = buffer + index * shape.get_row_bytes();
      rows[index] = source == nullptr ? nullptr : row;
      if (source != nullptr) widen_shaped_row(format, shape, source, row);
    }
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void narrow_rows(const protocol::RowLayout& layout,
                                                    std::span<std::byte* const> rows, uint64_t seed,
                                                    const uint64_t* hashes,
                                                    std::byte* const* narrow_rows) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    for (size_t index = 0; index < rows.size(); ++index) {
      narrow_shaped_row(format, shape, rows[index], seed ^ hashes[index], narrow_rows[index]);
    }
  });
}

}  // namespace spotps::table

#include "table/narrow_rows.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <cstring>

#include "base/vectorize.h"
#include "table/narrow_values.h"
#include "table/part_format.h"

namespace spotps::table {
namespace {

using namespace narrow;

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

constexpr RowShape kUsualShape = {16, sizeof(float)};

// Calls visit(first column of a chunk, offset) in loops of a constant length, each of which becomes
// a few instructions.
template <typename Visit>
void for_each_column(size_t dimension, Visit visit) {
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
  for_each_column(shape.dimension, [=](size_t first_column, uint32_t offset) {
    const size_t column = first_column + offset;
    const auto value = static_cast<uint16_t>(Format::narrow_value(
        load_unaligned<uint32_t>(row + 4 * column),
        draw_chunk_random(random_seed, first_column) * kRandomFactors[offset] >> 16));
    std::memcpy(narrow_row + 2 * column, &value, sizeof(value));
  });
  std::memcpy(narrow_row + shape.get_narrow_state_offset(), row + 4 * shape.dimension,
              shape.state_bytes);
}

#ifdef __x86_64__
// Float16 for whole chunks, in a quarter of the instructions.
struct F16c {
  static constexpr size_t kLaneCount = 8;

  static bool supports_layout(const protocol::RowLayout& layout) {
    return layout.is_float16 && layout.dimension % kChunkSize == 0 && base::has_avx2();
  }

  template <typename Visit>
  [[gnu::target("avx2,f16c"), gnu::flatten]] static void visit_shape(RowShape shape, Visit visit) {
    shape == kUsualShape ? visit(F16c(), kUsualShape) : visit(F16c(), shape);
  }
};

[[gnu::target("avx2,f16c")]] void widen_shaped_row(F16c /*format*/, RowShape shape,
                                                   const std::byte* narrow_row, std::byte* row) {
  for (size_t column = 0; column < shape.dimension; column += F16c::kLaneCount) {
    const auto* const codes = reinterpret_cast<const __m128i_u*>(narrow_row + 2 * column);
    _mm256_storeu_ps(reinterpret_cast<float*>(row) + column,
                     _mm256_cvtph_ps(_mm_loadu_si128(codes)));
  }
  std::memcpy(row + 4 * shape.dimension, narrow_row + 2 * shape.dimension, shape.state_bytes);
}

[[gnu::target("avx2,f16c")]] void narrow_shaped_row(F16c /*format*/, RowShape shape,
                                                    const std::byte* row, uint64_t random_seed,
                                                    std::byte* narrow_row) {
  using Integers [[gnu::vector_size(32)]] = uint32_t;
  for (size_t column = 0; column < shape.dimension; column += F16c::kLaneCount) {
    const size_t offset = column % kChunkSize;
    Integers factors;
    Integers bits;
    std::memcpy(&factors, &kRandomFactors[offset], sizeof(factors));
    std::memcpy(&bits, row + 4 * column, sizeof(bits));
    const Integers fractions =
        draw_chunk_random(random_seed, column - offset) * factors >> (32 - Float16::kShift);
    const __m256i exponents =
        _mm256_min_epi32(_mm256_max_epi32(reinterpret_cast<__m256i>(bits & kExponentMask),
                                          _mm256_set1_epi32(Float16::kMinNormalBits)),
                         _mm256_set1_epi32(Float16::kMaxBits & kExponentMask));
    const Integers powers = reinterpret_cast<Integers>(exponents) | (bits & 1U << 31);
    const __m256 steps = reinterpret_cast<__m256>(powers) * 0x1p-23F;
    const __m256 sums = reinterpret_cast<__m256>(bits) +
                        steps * _mm256_cvtepi32_ps(reinterpret_cast<__m256i>(fractions));
    _mm_storeu_si128(reinterpret_cast<__m128i_u*>(narrow_row + 2 * column),
                     _mm256_cvtps_ph(sums, _MM_FROUND_TO_ZERO));
  }
  std::memcpy(narrow_row + 2 * shape.dimension, row + 4 * shape.dimension, shape.state_bytes);
}
#endif

template <typename Visit>
SPOTPS_VECTORIZED [[gnu::flatten]] void visit_portable_shape(const protocol::RowLayout& layout,
                                                             Visit visit) {
  const RowShape shape = get_shape(layout);
  if (layout.is_float16) return visit(Float16(), shape);
  shape == kUsualShape ? visit(Bfloat16(), kUsualShape) : visit(Bfloat16(), shape);
}

// Calls visit(format, shape).
template <typename Visit>
void visit_shape(const protocol::RowLayout& layout, Visit visit) {
#ifdef __x86_64__
  if (F16c::supports_layout(layout)) return F16c::visit_shape(get_shape(layout), visit);
#endif
  visit_portable_shape(layout, visit);
}

}  // namespace

void widen_row(const protocol::RowLayout& layout, const std::byte* narrow_row, std::byte* row) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    widen_shaped_row(format, shape, narrow_row, row);
  });
}

void narrow_row(const protocol::RowLayout& layout, const std::byte* row, uint64_t random_seed,
                std::byte* narrow_row) {
  visit_portable_shape(layout, [=](auto format, RowShape shape) {
    narrow_shaped_row(format, shape, row, random_seed, narrow_row);
  });
}

void widen_rows(const protocol::RowLayout& layout, std::span<std::byte* const> narrow_rows,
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

void narrow_rows(const protocol::RowLayout& layout, std::span<std::byte* const> rows, uint64_t seed,
                 const uint64_t* hashes, std::byte* const* narrow_rows) {
  visit_shape(layout, [=](auto format, RowShape shape) {
    for (size_t index = 0; index < rows.size(); ++index) {
      narrow_shaped_row(format, shape, rows[index], seed ^ hashes[index], narrow_rows[index]);
    }
  });
}

base::Buffer widen_packed_rows(const protocol::RowLayout& layout,
                               std::span<const std::byte> packed_rows) {
  const size_t stride = kKeyBytes + layout.server_row_bytes;
  base::Buffer output(packed_rows.size() / stride * get_record_bytes(layout));
  for (std::byte* record = output.data(); !packed_rows.empty();
       record += get_record_bytes(layout)) {
    std::memcpy(record, packed_rows.data(), kKeyBytes);
    widen_row(layout, &packed_rows[kKeyBytes], record + kKeyBytes);
    packed_rows = packed_rows.subspan(stride);
  }
  return output;
}

}  // namespace spotps::table

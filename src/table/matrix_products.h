#pragma once

// Matrix products whose bits do not depend on the instruction set: each element is summed in a
// vector lane of its own, in ascending order of the inner index. A caller is compiled for the
// instruction set of its Vectors argument, and inlines these templates.

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/aligned_buffer.h"

namespace spotps::table {

// The unit of padding and of symmetry, on which results depend.
constexpr size_t kBlockSide = 16;

// A tile is the part of a product that is summed in registers.
struct PortableVectors {
  using Lanes [[gnu::vector_size(16)]] = float;
  static constexpr size_t kTileRowCount = 2;
  static constexpr size_t kTileBlockCount = 1;

  static void add_fused_product(float factor, const Lanes& factors, Lanes& sums) {
#if defined(__x86_64__)
    if (try_add_in_doubles(factor, factors, sums)) return;
#endif
    for (size_t lane = 0; lane < sizeof(Lanes) / sizeof(float); ++lane) {
      sums[lane] = std::fma(factor, factors[lane], sums[lane]);
    }
  }

#if defined(__x86_64__)
  // std::fma is very slow on a processor without FMA. The product is exact in a double, and
  // rounding the sum twice gives the same bits, unless the double is halfway between two floats or
  // in their subnormal range. Returns false in those cases.
  static bool try_add_in_doubles(float factor, const Lanes& factors, Lanes& sums) {
    using Words [[gnu::vector_size(16)]] = int32_t;
    constexpr int32_t kHalfUlp = 1 << 28;           // In the lower word of a double.
    constexpr int32_t kMinNormalFloat = 897 << 20;  // In its upper word.
    const auto add_product = [&](__m128 left, __m128 right) {
      return _mm_cvtps_pd(left) * double{factor} + _mm_cvtps_pd(right);
    };
    const __m128d first = add_product(factors, sums);
    const __m128d second = add_product(_mm_movehl_ps(factors, factors), _mm_movehl_ps(sums, sums));
    const Words lower = __builtin_shufflevector(Words(first), Words(second), 0, 2, 4, 6);
    const Words upper =
        __builtin_shufflevector(Words(first), Words(second), 1, 3, 5, 7) & INT32_MAX;
    const Words is_uncertain =
        ((lower & (2 * kHalfUlp - 1)) == kHalfUlp) | ((upper > 0) & (upper < kMinNormalFloat));
    if (_mm_movemask_ps(__m128(is_uncertain)) != 0) [[unlikely]]
      return false;
    sums = _mm_movelh_ps(_mm_cvtpd_ps(first), _mm_cvtpd_ps(second));
    return true;
  }
#endif
};

#if defined(__x86_64__)
struct Avx2Vectors {
  using Lanes [[gnu::vector_size(32)]] = float;
  static constexpr size_t kTileRowCount = 4;
  static constexpr size_t kTileBlockCount = 1;

  [[gnu::target("avx2,fma")]] static void add_fused_product(float factor, const Lanes& factors,
                                                            Lanes& sums) {
    sums = _mm256_fmadd_ps(_mm256_set1_ps(factor), factors, sums);
  }
};

struct Avx512Vectors {
  using Lanes [[gnu::vector_size(64)]] = float;
  static constexpr size_t kTileRowCount = 8;
  static constexpr size_t kTileBlockCount = 3;

  [[gnu::target("avx512f")]] static void add_fused_product(float factor, const Lanes& factors,
                                                           Lanes& sums) {
    sums = _mm512_fmadd_ps(_mm512_set1_ps(factor), factors, sums);
  }
};
#endif

// Row-major, and padded to whole blocks. The values start uninitialized.
class PaddedMatrix {
 public:
  PaddedMatrix(size_t min_row_count, size_t min_column_count)
      : row_count_(base::round_up(min_row_count, kBlockSide)),
        column_count_(base::round_up(min_column_count, kBlockSide)),
        stride_(column_count_ | kBlockSide),
        memory_(row_count_ * stride_ * sizeof(float), kBlockSide * sizeof(float)) {}

  size_t get_row_count() const { return row_count_; }
  size_t get_column_count() const { return column_count_; }
  size_t get_stride() const { return stride_; }
  float* get_row(size_t row) const {
    return reinterpret_cast<float*>(memory_.data()) + row * stride_;
  }

 private:
  size_t row_count_;
  size_t column_count_;
  size_t stride_;  // An odd number of cache lines, so that a column uses every cache set.
  base::AlignedBuffer memory_;
};

template <typename Vectors, bool kFusesProducts>
class MatrixProducts {
 public:
  // Stores left * right.
  static void multiply(const PaddedMatrix& left, const PaddedMatrix& right, PaddedMatrix& product) {
    for (size_t row = 0; row < product.get_row_count(); row += kBlockSide) {
      multiply_block_row</*kTransposesLeft=*/false>(left, right, row, 0, product);
    }
  }

  // Stores transpose(left) * right, which must be symmetric apart from rounding. The blocks below
  // the diagonal are copies of those above it.
  static void multiply_symmetric(const PaddedMatrix& left, const PaddedMatrix& right,
                                 PaddedMatrix& product) {
    for (size_t row = 0; row < product.get_row_count(); row += kBlockSide) {
      multiply_block_row</*kTransposesLeft=*/true>(left, right, row, row, product);
      copy_transposed(product.get_row(0) + row, product.get_stride(), row, kBlockSide,
                      product.get_row(row), product.get_stride());
    }
  }

  // row_count and column_count are those of source.
  static void copy_transposed(const float* source, size_t source_stride, size_t row_count,
                              size_t column_count, float* target, size_t target_stride) {
    const size_t whole_row_count = row_count - row_count % kLaneCount;
    const size_t whole_column_count = column_count - column_count % kLaneCount;
    for (size_t row = 0; row < whole_row_count; row += kLaneCount) {
      for (size_t column = 0; column < whole_column_count; column += kLaneCount) {
        transpose_square(source + row * source_stride + column, source_stride,
                         target + column * target_stride + row, target_stride,
                         std::make_index_sequence<kLaneCount>());
      }
    }
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = row < whole_row_count ? whole_column_count : 0; column < column_count;
           ++column) {
        target[column * target_stride + row] = source[row * source_stride + column];
      }
    }
  }

 private:
  using Lanes = typename Vectors::Lanes;
  static constexpr size_t kLaneCount = sizeof(Lanes) / sizeof(float);

  // Each pass interleaves the first half of the rows with the second half.
  template <size_t... kLanes>
  static void transpose_square(const float* source, size_t source_stride, float* target,
                               size_t target_stride, std::index_sequence<kLanes...> /*lanes*/) {
    constexpr size_t kHalf = kLaneCount / 2;
    Lanes rows[2][kLaneCount];
    (std::memcpy(&rows[0][kLanes], source + kLanes * source_stride, sizeof(Lanes)), ...);
    constexpr size_t kPassCount = std::countr_zero(kLaneCount);
#pragma GCC unroll 4
    for (size_t pass = 0; pass < kPassCount; ++pass) {
#pragma GCC unroll 8
      for (size_t row = 0; row < kHalf; ++row) {
        const Lanes& first = rows[pass % 2][row];
        const Lanes& second = rows[pass % 2][kHalf + row];
        rows[1 - pass % 2][2 * row] =
            __builtin_shufflevector(first, second, (kLanes / 2 + kLanes % 2 * kLaneCount)...);
        rows[1 - pass % 2][2 * row + 1] = __builtin_shufflevector(
            first, second, (kHalf + kLanes / 2 + kLanes % 2 * kLaneCount)...);
      }
    }
    (std::memcpy(target + kLanes * target_stride, &rows[kPassCount % 2][kLanes], sizeof(Lanes)),
     ...);
  }

  // Stores kBlockSide rows of the product, from column on, in the widest tiles that fit.
  template <bool kTransposesLeft, size_t kBlockCount = Vectors::kTileBlockCount>
  static void multiply_block_row(const PaddedMatrix& left, const PaddedMatrix& right, size_t row,
                                 size_t column, PaddedMatrix& product) {
    constexpr size_t kWidth = kBlockCount * kBlockSide;
    // A remainder of one block would need a load for each multiplication.
    for (; column + kWidth <= product.get_column_count() &&
           (kBlockCount < 3 || column + kWidth + kBlockSide != product.get_column_count());
         column += kWidth) {
      for (size_t offset = 0; offset < kBlockSide; offset += Vectors::kTileRowCount) {
        multiply_tile<kTransposesLeft, kWidth / kLaneCount>(left, right, row + offset, column,
                                                            product);
      }
    }
    if constexpr (kBlockCount > 1) {
      multiply_block_row<kTransposesLeft, kBlockCount - 1>(left, right, row, column, product);
    }
  }

  template <bool kTransposesLeft, size_t kPartCount>
  static void multiply_tile(const PaddedMatrix& left, const PaddedMatrix& right, size_t row,
                            size_t column, PaddedMatrix& product) {
    constexpr size_t kRowCount = Vectors::kTileRowCount;
    const size_t row_stride = kTransposesLeft ? 1 : left.get_stride();
    const size_t inner_stride = kTransposesLeft ? left.get_stride() : 1;
    const float* left_values = left.get_row(0) + row * row_stride;
    Lanes sums[kRowCount][kPartCount] = {};
    for (size_t inner = 0; inner < right.get_row_count(); ++inner, left_values += inner_stride) {
      Lanes factors[kPartCount];
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        std::memcpy(&factors[part], right.get_row(inner) + column + part * kLaneCount,
                    sizeof(Lanes));
      }
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kRowCount; ++offset) {
        const float factor = left_values[offset * row_stride];
#pragma GCC unroll 4
        for (size_t part = 0; part < kPartCount; ++part) {
          if constexpr (kFusesProducts) {
            Vectors::add_fused_product(factor, factors[part], sums[offset][part]);
          } else {
            sums[offset][part] += factor * factors[part];
          }
        }
      }
    }
    float* const target = product.get_row(row) + column;
    const size_t target_stride = product.get_stride();
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kRowCount; ++offset) {
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        std::memcpy(target + offset * target_stride + part * kLaneCount, &sums[offset][part],
                    sizeof(Lanes));
      }
    }
  }
};

}  // namespace spotps::table

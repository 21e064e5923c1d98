#include "table/orthogonalization.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/scratch_array.h"
#include "base/vectorize.h"

namespace spotps::table {
namespace {

constexpr size_t kTileColumnCount = 16;

// A tile has 8 vectors, which hide the latency of their additions.
constexpr size_t count_tile_rows(size_t lane_count) { return 8 * lane_count / kTileColumnCount; }

// Row-major, and padded with zeros to whole tiles.
struct PaddedMatrix {
  PaddedMatrix(size_t min_row_count, size_t min_column_count)
      : row_count(pad_count(min_row_count)), column_count(pad_count(min_column_count)) {
    values.reset(row_count * column_count);
    std::ranges::fill(values, 0.0F);
  }

  static size_t pad_count(size_t count) {
    return (count + kTileColumnCount - 1) / kTileColumnCount * kTileColumnCount;
  }
  float& at(size_t row, size_t column) { return values[row * column_count + column]; }
  const float& at(size_t row, size_t column) const { return values[row * column_count + column]; }

  size_t row_count;
  size_t column_count;
  base::ScratchArray<float> values;  // A vector that spans two cache lines takes two loads.
};

// Stores a tile of left * right, or of transpose(left) * right. Each element is summed in ascending
// order of the inner index, in a vector lane of its own, so its bits do not depend on kLaneCount.
template <size_t kLaneCount, bool kTransposesLeft>
void multiply_tile(const PaddedMatrix& left, const PaddedMatrix& right, size_t row, size_t column,
                   PaddedMatrix& product) {
  constexpr size_t kPartCount = kTileColumnCount / kLaneCount;
  constexpr size_t kRowCount = count_tile_rows(kLaneCount);
  using Lanes [[gnu::vector_size(kLaneCount * sizeof(float))]] = float;
  Lanes sums[kRowCount][kPartCount] = {};
  for (size_t inner = 0; inner < right.row_count; ++inner) {
    for (size_t part = 0; part < kPartCount; ++part) {
      Lanes factors;
      std::memcpy(&factors, &right.at(inner, column + part * kLaneCount), sizeof(factors));
      for (size_t offset = 0; offset < kRowCount; ++offset) {
        sums[offset][part] +=
            (kTransposesLeft ? left.at(inner, row + offset) : left.at(row + offset, inner)) *
            factors;
      }
    }
  }
  for (size_t offset = 0; offset < kRowCount; ++offset) {
    std::memcpy(&product.at(row + offset, column), sums[offset], sizeof(sums[offset]));
  }
}

template <size_t kLaneCount>
void multiply_matrices(const PaddedMatrix& left, const PaddedMatrix& right, PaddedMatrix& product) {
  for (size_t row = 0; row < product.row_count; row += count_tile_rows(kLaneCount)) {
    for (size_t column = 0; column < product.column_count; column += kTileColumnCount) {
      multiply_tile<kLaneCount, false>(left, right, row, column, product);
    }
  }
}

// Stores transpose(matrix) * matrix, which is symmetric to the last bit.
template <size_t kLaneCount>
void compute_gram_matrix(const PaddedMatrix& matrix, PaddedMatrix& gram) {
  for (size_t column = 0; column < gram.column_count; column += kTileColumnCount) {
    for (size_t row = 0; row < column + kTileColumnCount; row += count_tile_rows(kLaneCount)) {
      multiply_tile<kLaneCount, true>(matrix, matrix, row, column, gram);
    }
    for (size_t index = column; index < column + kTileColumnCount; ++index) {
      for (size_t other = 0; other < column; ++other) gram.at(index, other) = gram.at(other, index);
    }
  }
}

// Sets target to target_factor * target + source_factor * source.
void combine_matrices(float target_factor, PaddedMatrix& target, float source_factor,
                      const PaddedMatrix& source) {
  for (size_t index = 0; index < target.values.size(); ++index) {
    target.values[index] =
        target_factor * target.values[index] + source_factor * source.values[index];
  }
}

// Muon's quintic iteration, at a cost that is quadratic in the column count. Requires singular
// values of at most 1.
template <size_t kLaneCount>
SPOTPS_VECTORIZED [[gnu::flatten]] void iterate_newton_schulz(PaddedMatrix& matrix) {
  constexpr int kIterationCount = 5;
  constexpr std::array<float, 3> kCoefficients = {3.4445F, -4.775F, 2.0315F};
  PaddedMatrix gram(matrix.column_count, matrix.column_count);
  PaddedMatrix polynomial(matrix.column_count, matrix.column_count);
  PaddedMatrix product(matrix.row_count, matrix.column_count);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    compute_gram_matrix<kLaneCount>(matrix, gram);
    compute_gram_matrix<kLaneCount>(gram, polynomial);
    combine_matrices(kCoefficients[2], polynomial, kCoefficients[1], gram);
    multiply_matrices<kLaneCount>(matrix, polynomial, product);
    combine_matrices(kCoefficients[0], matrix, 1, product);
  }
}

void normalize_values(std::span<float> values) {
  double squared_norm = 0;
  for (const double value : values) squared_norm += value * value;
  if (squared_norm == 0) return;
  const double scale = 1 / std::sqrt(squared_norm);
  for (float& value : values) value = static_cast<float>(value * scale);
}

}  // namespace

void orthogonalize_matrix(std::span<float> values, size_t row_count, size_t column_count) {
  normalize_values(values);
  if (row_count == 1 || column_count == 1) return;
  // A wide or square matrix is transposed.
  const auto [short_count, long_count] = std::minmax(row_count, column_count);
  const size_t short_stride = row_count > column_count ? 1 : column_count;
  const size_t long_stride = row_count > column_count ? column_count : 1;
  PaddedMatrix matrix(long_count, short_count);
  for (size_t row = 0; row < long_count; ++row) {
    for (size_t column = 0; column < short_count; ++column) {
      matrix.at(row, column) = values[row * long_stride + column * short_stride];
    }
  }
  // GCC keeps a vector that is wider than the registers in memory, 5 times slower with AVX2.
  base::has_avx512() ? iterate_newton_schulz<16>(matrix) : iterate_newton_schulz<8>(matrix);
  for (size_t row = 0; row < long_count; ++row) {
    for (size_t column = 0; column < short_count; ++column) {
      values[row * long_stride + column * short_stride] = matrix.at(row, column);
    }
  }
}

}  // namespace spotps::table

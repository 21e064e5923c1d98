#include "table/orthogonalization.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <vector>

#include "base/vectorize.h"

namespace spotps::table {
namespace {

constexpr size_t kTileRowCount = 4;
constexpr size_t kTileColumnCount = 16;

// Row-major, and padded with zeros to whole tiles.
struct PaddedMatrix {
  PaddedMatrix(size_t min_row_count, size_t min_column_count)
      : row_count(pad_count(min_row_count)),
        column_count(pad_count(min_column_count)),
        values(row_count * column_count) {}

  static size_t pad_count(size_t count) {
    return (count + kTileColumnCount - 1) / kTileColumnCount * kTileColumnCount;
  }
  float& at(size_t row, size_t column) { return values[row * column_count + column]; }
  const float& at(size_t row, size_t column) const { return values[row * column_count + column]; }

  size_t row_count;
  size_t column_count;
  std::vector<float> values;
};

// Each element is summed in ascending order of the inner index, in a vector lane of its own.
SPOTPS_VECTORIZED [[gnu::flatten]] void multiply_matrices(const PaddedMatrix& left,
                                                          const PaddedMatrix& right,
                                                          PaddedMatrix& product) {
  // GCC keeps a vector that is wider than the registers in memory, 5 times slower with AVX2.
  constexpr size_t kLaneCount = 8;
  using Lanes [[gnu::vector_size(kLaneCount * sizeof(float))]] = float;
  for (size_t column = 0; column < product.column_count; column += kTileColumnCount) {
    for (size_t row = 0; row < product.row_count; row += kTileRowCount) {
      Lanes sums[kTileRowCount][kTileColumnCount / kLaneCount] = {};
      for (size_t inner = 0; inner < left.column_count; ++inner) {
        for (size_t part = 0; part < kTileColumnCount / kLaneCount; ++part) {
          Lanes factors;
          std::memcpy(&factors, &right.at(inner, column + part * kLaneCount), sizeof(factors));
          for (size_t offset = 0; offset < kTileRowCount; ++offset) {
            sums[offset][part] += left.at(row + offset, inner) * factors;
          }
        }
      }
      for (size_t offset = 0; offset < kTileRowCount; ++offset) {
        std::memcpy(&product.at(row + offset, column), sums[offset], sizeof(sums[offset]));
      }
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

// Muon's quintic iteration. Requires singular values of at most 1.
void iterate_newton_schulz(PaddedMatrix& matrix) {
  constexpr int kIterationCount = 5;
  constexpr std::array<float, 3> kCoefficients = {3.4445F, -4.775F, 2.0315F};
  PaddedMatrix transpose(matrix.column_count, matrix.row_count);
  PaddedMatrix gram(matrix.row_count, matrix.row_count);
  PaddedMatrix polynomial = gram;
  PaddedMatrix product = matrix;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    for (size_t row = 0; row < matrix.row_count; ++row) {
      for (size_t column = 0; column < matrix.column_count; ++column) {
        transpose.values[column * matrix.row_count + row] = matrix.at(row, column);
      }
    }
    multiply_matrices(matrix, transpose, gram);
    multiply_matrices(gram, gram, polynomial);
    combine_matrices(kCoefficients[2], polynomial, kCoefficients[1], gram);
    multiply_matrices(polynomial, matrix, product);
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
  // The cost is quadratic in the row count, so a tall matrix is transposed.
  const auto [short_count, long_count] = std::minmax(row_count, column_count);
  const size_t short_stride = row_count > column_count ? 1 : column_count;
  const size_t long_stride = row_count > column_count ? column_count : 1;
  PaddedMatrix matrix(short_count, long_count);
  for (size_t row = 0; row < short_count; ++row) {
    for (size_t column = 0; column < long_count; ++column) {
      matrix.at(row, column) = values[row * short_stride + column * long_stride];
    }
  }
  iterate_newton_schulz(matrix);
  for (size_t row = 0; row < short_count; ++row) {
    for (size_t column = 0; column < long_count; ++column) {
      values[row * short_stride + column * long_stride] = matrix.at(row, column);
    }
  }
}

}  // namespace spotps::table

#include "table/orthogonalization.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/vectorize.h"
#include "table/matrix_products.h"

namespace spotps::table {
namespace {

constexpr uint32_t kFirstGramRuleVersion = 2;

// Muon's iteration is X = X p(G), where G = transpose(X) X and p has these coefficients.
constexpr std::array<float, 3> kCoefficients = {3.4445F, -4.775F, 2.0315F};
constexpr int kIterationCount = 5;
// Each iteration on G multiplies its rounding errors by 12, so it is recomputed after this many.
constexpr int kRestartIterationCount = 3;

// Sets target to target_factor * target + source_factor * source.
void combine_matrices(float target_factor, PaddedMatrix& target, float source_factor,
                      const PaddedMatrix& source) {
  for (size_t row = 0; row < target.get_row_count(); ++row) {
    float* const targets = target.get_row(row);
    const float* const sources = source.get_row(row);
    for (size_t column = 0; column < target.get_column_count(); ++column) {
      targets[column] = target_factor * targets[column] + source_factor * sources[column];
    }
  }
}

// The iteration of rule versions before kFirstGramRuleVersion.
template <typename Products>
void iterate_on_matrix(PaddedMatrix& matrix) {
  const size_t side = matrix.get_column_count();
  PaddedMatrix gram(side, side);
  PaddedMatrix polynomial(side, side);
  PaddedMatrix product(matrix.get_row_count(), side);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    Products::multiply_symmetric(matrix, matrix, gram);
    Products::multiply_symmetric(gram, gram, polynomial);
    combine_matrices(kCoefficients[2], polynomial, kCoefficients[1], gram);
    Products::multiply(matrix, polynomial, product);
    combine_matrices(kCoefficients[0], matrix, 1, product);
  }
}

// The next G is p(G) G p(G), and the result is X times the product of all p(G). So few
// products have X's long side. The others are of polynomials in one G, and thus symmetric.
template <typename Products>
void iterate_on_gram_matrix(PaddedMatrix& matrix) {
  const size_t side = matrix.get_column_count();
  PaddedMatrix gram(side, side);
  PaddedMatrix polynomial(side, side);
  PaddedMatrix transform(side, side);
  PaddedMatrix scratch(side, side);
  PaddedMatrix product(matrix.get_row_count(), side);
  for (const int count : {kRestartIterationCount, kIterationCount - kRestartIterationCount}) {
    Products::multiply_symmetric(matrix, matrix, gram);
    for (int iteration = 0; iteration < count; ++iteration) {
      Products::multiply_symmetric(gram, gram, polynomial);
      combine_matrices(kCoefficients[2], polynomial, kCoefficients[1], gram);
      for (size_t index = 0; index < side; ++index) {
        polynomial.get_row(index)[index] += kCoefficients[0];
      }
      if (iteration + 1 < count) {
        Products::multiply_symmetric(gram, polynomial, scratch);
        Products::multiply_symmetric(polynomial, scratch, gram);
      }
      if (iteration > 0) Products::multiply_symmetric(transform, polynomial, scratch);
      std::swap(transform, iteration > 0 ? scratch : polynomial);
    }
    Products::multiply(matrix, transform, product);
    std::swap(matrix, product);
  }
}

// Value i is added to partial sum i % kSumCount.
template <size_t kSumCount>
void normalize_values(std::span<float> values) {
  std::array<double, kSumCount> sums = {};
  const auto add_squares = [&](size_t first_index, size_t count) {
#pragma GCC unroll 1
    for (size_t offset = 0; offset < count; ++offset) {
      const double value = values[first_index + offset];
      sums[offset] += value * value;
    }
  };
  size_t index = 0;
  for (; index + kSumCount <= values.size(); index += kSumCount) add_squares(index, kSumCount);
  add_squares(index, values.size() - index);
  const double squared_norm = std::accumulate(sums.begin(), sums.end(), 0.0);
  if (squared_norm == 0) return;
  const double scale = 1 / std::sqrt(squared_norm);
  for (float& value : values) value = static_cast<float>(value * scale);
}

template <typename Vectors>
void orthogonalize_with(std::span<float> values, size_t row_count, size_t column_count,
                        uint32_t rule_version) {
  using Products = MatrixProducts<Vectors, /*kFusesProducts=*/true>;
  const bool uses_gram_iteration = rule_version >= kFirstGramRuleVersion;
  uses_gram_iteration ? normalize_values<32>(values) : normalize_values<1>(values);
  if (row_count == 1 || column_count == 1) return;
  // The cost is cubic in the column count, so a wide or square matrix is transposed.
  const bool is_tall = row_count > column_count;
  const auto [short_count, long_count] = std::minmax(row_count, column_count);
  PaddedMatrix matrix(long_count, short_count);
  for (size_t row = 0; row < matrix.get_row_count(); ++row) {
    std::fill(matrix.get_row(row) + (row < long_count ? short_count : 0),
              matrix.get_row(row) + matrix.get_column_count(), 0.0F);
  }
  if (is_tall) {
    for (size_t row = 0; row < row_count; ++row) {
      std::copy_n(&values[row * column_count], column_count, matrix.get_row(row));
    }
  } else {
    Products::copy_transposed(values.data(), column_count, short_count, long_count,
                              matrix.get_row(0), matrix.get_stride());
  }
  uses_gram_iteration
      ? iterate_on_gram_matrix<Products>(matrix)
      : iterate_on_matrix<MatrixProducts<Vectors, /*kFusesProducts=*/false>>(matrix);
  if (is_tall) {
    for (size_t row = 0; row < row_count; ++row) {
      std::copy_n(matrix.get_row(row), column_count, &values[row * column_count]);
    }
  } else {
    Products::copy_transposed(matrix.get_row(0), matrix.get_stride(), long_count, short_count,
                              values.data(), column_count);
  }
}

#if defined(__x86_64__)
[[gnu::target("avx2,fma"), gnu::flatten]] void orthogonalize_with_avx2(auto... arguments) {
  orthogonalize_with<Avx2Vectors>(arguments...);
}

[[gnu::target("avx512f"), gnu::flatten]] void orthogonalize_with_avx512(auto... arguments) {
  orthogonalize_with<Avx512Vectors>(arguments...);
}
#endif

}  // namespace

InstructionSet detect_instruction_set() {
#if defined(__x86_64__)
  if (base::has_avx2() && __builtin_cpu_supports("fma")) {
    return base::has_avx512() ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
  }
#endif
  return InstructionSet::kPortable;
}

void orthogonalize_matrix(std::span<float> values, size_t row_count, size_t column_count,
                          uint32_t rule_version, [[maybe_unused]] InstructionSet instruction_set) {
#if defined(__x86_64__)
  if (instruction_set == InstructionSet::kAvx512) {
    return orthogonalize_with_avx512(values, row_count, column_count, rule_version);
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return orthogonalize_with_avx2(values, row_count, column_count, rule_version);
  }
#endif
  orthogonalize_with<PortableVectors>(values, row_count, column_count, rule_version);
}

}  // namespace spotps::table

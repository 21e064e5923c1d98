#include "models/dcn/integer_product.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <random>

#include "models/dcn/onednn_library.h"

namespace spotps::models::dcn {
namespace {

struct Matrix {
  Matrix(size_t row_count, size_t column_count,
         const std::function<float(size_t row, size_t column)>& get_value)
      : row_count(row_count), column_count(column_count), values(row_count * column_count) {
    for (size_t offset = 0; offset < values.size(); ++offset)
      values[offset] = get_value(offset / column_count, offset % column_count);
  }

  float get_value(size_t row, size_t column) const { return values[row * column_count + column]; }
  MatrixView<float> get_view() const { return {values.data(), row_count, column_count}; }
  Matrix transpose() const {
    return {column_count, row_count,
            [&](size_t row, size_t column) { return get_value(column, row); }};
  }

  size_t row_count;
  size_t column_count;
  std::vector<float> values;
};

template <typename BlockFormat, LeftLayout kLeftLayout>
struct Variant {
  using Format = BlockFormat;
  static constexpr LeftLayout kLayout = kLeftLayout;
};

template <typename Variant>
class IntegerProductTest : public testing::Test {
 protected:
  using Format = typename Variant::Format;
  // Of an element, relative to the product of its two vectors' norms. All values of a constant
  // vector are rounded alike, by up to sqrt(kDepth) / (2 * kMaxNorm).
  static constexpr double kMaxError = std::is_same_v<Format, Avx2Int16Format> ? 4e-4 : 0.05;

  void SetUp() override {
    ASSERT_TRUE(load_onednn().ok());
    if (std::ranges::count(list_integer_kernels(), Format::kKernel) == 0)
      GTEST_SKIP() << "the processor lacks the kernel's instructions";
  }

  void multiply_matrices(const Matrix& left, const Matrix& right, Matrix& product,
                         ProductMode mode) {
    left_blocks_.reset(left.row_count, left.column_count);
    right_blocks_.reset(right.column_count, right.row_count);
    if constexpr (Variant::kLayout == LeftLayout::kRowMajor) {
      append_left_blocks(left.get_view(), left_blocks_);
      append_right_blocks(right.transpose().get_view().transpose(), right_blocks_);
    } else {
      append_left_blocks(left.transpose().get_view().transpose(), random_state_, left_blocks_);
      append_right_blocks(right.get_view(), right_blocks_);
    }
    multiply_blocks(left_blocks_, right_blocks_, product.values.data(), mode);
  }

  // Assigns the product to NaNs, and then adds it.
  void check_product(const Matrix& left, const Matrix& right) {
    Matrix product(left.row_count, right.column_count, [](size_t, size_t) { return NAN; });
    multiply_matrices(left, right, product, ProductMode::kAssign);
    multiply_matrices(left, right, product, ProductMode::kAdd);
    for (size_t offset = 0; offset < product.values.size(); ++offset) {
      double expected = 0;
      double left_square_sum = 0;
      double right_square_sum = 0;
      for (size_t index = 0; index < left.column_count; ++index) {
        const double left_value = left.get_value(offset / right.column_count, index);
        const double right_value = right.get_value(index, offset % right.column_count);
        expected += left_value * right_value;
        left_square_sum += left_value * left_value;
        right_square_sum += right_value * right_value;
      }
      ASSERT_NEAR(product.values[offset] / 2, expected,
                  kMaxError * std::sqrt(left_square_sum * right_square_sum))
          << "offset " << offset;
    }
  }

 private:
  LeftMatrix<Format, Variant::kLayout> left_blocks_;
  RightMatrix<Format> right_blocks_;
  uint64_t random_state_ = 0;
};

using Variants = testing::Types<Variant<Avx2Formats::Outputs, LeftLayout::kRowMajor>,
                                Variant<Avx2Formats::InputGradients, LeftLayout::kRowMajor>,
                                Variant<Avx2Formats::WeightGradients, LeftLayout::kGroupMajor>,
                                Variant<VnniFormats::Outputs, LeftLayout::kRowMajor>,
                                Variant<VnniFormats::InputGradients, LeftLayout::kRowMajor>,
                                Variant<VnniFormats::WeightGradients, LeftLayout::kGroupMajor>>;
TYPED_TEST_SUITE(IntegerProductTest, Variants);

TYPED_TEST(IntegerProductTest, MatchesFloat64ForAnyShapeAndMagnitudes) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  const auto draw_value = [&](size_t index) {
    return normal(random) * std::pow(100.0F, index % 7) / 1e6F;
  };
  for (const auto [row_count, depth, column_count] :
       std::vector<std::array<size_t, 3>>{{16, 64, 32},
                                          {1, 1, 1},
                                          {5, 531, 33},
                                          {131, 17, 15},
                                          {18, 112, 80},
                                          {32, 300, 96},
                                          {16, 130, 112}}) {
    SCOPED_TRACE(fmt::format("{} x {} x {}", row_count, depth, column_count));
    this->check_product(
        {row_count, depth, [&](size_t row, size_t) { return draw_value(row); }},
        {depth, column_count, [&](size_t, size_t column) { return draw_value(column); }});
  }
}

// Parallel vectors have the largest sums, and those with one pair the largest terms.
TYPED_TEST(IntegerProductTest, ParallelVectorsOfAnyLengthDoNotOverflow) {
  constexpr size_t kDepth = TestFixture::Format::kDepth;
  const Matrix left(48, kDepth, [](size_t row, size_t column) {
    const size_t pair_count = row < 40 ? row / 2 : kDepth / 2 - (row - 40) / 2;
    return column % (kDepth / 2) >= pair_count ? 0.0F : row % 2 == 0 ? 3.0F : -3.0F;
  });
  this->check_product(left, left.transpose());
}

TYPED_TEST(IntegerProductTest, KeepsResultsOfInfiniteAndNanValuesNotFinite) {
  for (const float value : {INFINITY, -INFINITY, NAN, -NAN}) {
    const Matrix left(
        3, 70, [&](size_t row, size_t column) { return row == 1 && column == 9 ? value : 1; });
    Matrix product(3, 3, [](size_t, size_t) { return 0; });
    this->multiply_matrices(left, left.transpose(), product, ProductMode::kAssign);
    for (size_t offset = 0; offset < product.values.size(); ++offset)
      EXPECT_EQ(std::isfinite(product.values[offset]), offset / 3 != 1 && offset % 3 != 1) << value;
  }
}

template <typename Variant>
using StochasticRoundingTest = IntegerProductTest<Variant>;
using StochasticVariants =
    testing::Types<Variant<Avx2Formats::WeightGradients, LeftLayout::kGroupMajor>,
                   Variant<VnniFormats::WeightGradients, LeftLayout::kGroupMajor>>;
TYPED_TEST_SUITE(StochasticRoundingTest, StochasticVariants);

// As the gradients of rare clicks, which those of the other rows balance.
TYPED_TEST(StochasticRoundingTest, KeepsTheSumOfValuesFarBelowTheLargest) {
  const Matrix left(256, 64, [](size_t, size_t column) { return column == 7 ? 1 : -1e-3F; });
  const Matrix right(64, 1, [](size_t row, size_t) { return row == 7 ? 0 : 1; });
  Matrix product(256, 1, [](size_t, size_t) { return 0; });
  this->multiply_matrices(left, right, product, ProductMode::kAssign);
  EXPECT_NEAR(std::reduce(product.values.begin(), product.values.end()) / 256, -0.063, 0.006);
}

}  // namespace
}  // namespace spotps::models::dcn

#include "protocol/quantized_rows.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

namespace spotps::protocol {
namespace {

using Values = std::vector<float>;

class QuantizedRowsTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Without a seed, it rounds to nearest.
  static std::vector<std::byte> encode_values(const Values& values,
                                              std::optional<uint64_t> seed = {}) {
    std::vector<std::byte> row(get_quantized_row_bytes(values.size(), GetParam()));
    seed ? quantize_row_stochastically(values, GetParam(), *seed, row.data())
         : quantize_row(values, GetParam(), row.data());
    return row;
  }

  static Values round_values(const Values& values, std::optional<uint64_t> seed = {}) {
    Values decoded(values.size());
    decode_quantized_row(encode_values(values, seed).data(), GetParam(), decoded);
    return decoded;
  }

  Values draw_values(size_t count) {
    Values values(count);
    for (float& value : values) value = std::uniform_real_distribution<float>(-1, 1)(generator_);
    return values;
  }

  const int max_code_ = get_max_quantized_code(GetParam());
  std::mt19937 generator_{1};
};

TEST_P(QuantizedRowsTest, IntegersAreExactInRowsOfEveryLength) {
  for (size_t count = 1; count <= 2 * kQuantizedGroupSize + 1; ++count) {
    Values values(count);
    for (size_t index = 0; index < count; ++index) {
      values[index] = index % kQuantizedGroupSize == 0
                          ? -max_code_
                          : std::uniform_int_distribution(-max_code_, max_code_)(generator_);
    }
    ASSERT_EQ(round_values(values), values);
    ASSERT_EQ(round_values(values, count), values);
    Values sums(count, 1000);
    add_quantized_row(encode_values(values).data(), GetParam(), sums);
    for (float& value : values) value += 1000;
    ASSERT_EQ(sums, values);
  }
}

TEST_P(QuantizedRowsTest, TheErrorDependsOnlyOnAValuesOwnGroup) {
  Values values = draw_values(3 * kQuantizedGroupSize);
  values[0] = 1e30F;
  const Values rounded = round_values(values);
  for (size_t index = kQuantizedGroupSize; index < values.size(); ++index) {
    EXPECT_NEAR(rounded[index], values[index], 0.505 / max_code_);
  }
}

TEST_P(QuantizedRowsTest, StochasticRoundingHasNoBiasAndKeepsZeros) {
  constexpr int kSeedCount = 2500;
  Values values = draw_values(kQuantizedGroupSize + 9);
  values[3] = 0;
  std::vector<double> means(values.size());
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const Values rounded = round_values(values, seed);
    ASSERT_EQ(rounded[3], 0);
    for (size_t index = 0; index < means.size(); ++index)
      means[index] += double{rounded[index]} / kSeedCount;
  }
  // Five standard deviations.
  EXPECT_THAT(means, testing::Pointwise(testing::DoubleNear(0.05 / max_code_), values));
}

TEST_P(QuantizedRowsTest, OnlyNanAndInfinityGiveARowThatIsNotFinite) {
  for (const float value : {0.0F, 1e-44F, 1e-38F, -kMaxQuantizedMagnitude, INFINITY, NAN}) {
    Values values(kQuantizedGroupSize + 2);
    values.back() = value;
    const QuantizedRows format{values.size(), GetParam()};
    EXPECT_EQ(format.are_rows_finite(encode_values(values, 1)), std::isfinite(value)) << value;
    EXPECT_EQ(std::isfinite(round_values(values).back()), std::isfinite(value)) << value;
  }
}

TEST_P(QuantizedRowsTest, BatchesHaveTheBitsOfSingleRows) {
  const std::array<float, 7> factors = {1, 0, 1e-42F, 1e-20F, 1e37F, INFINITY, NAN};
  for (const size_t count : {1, 15, 16, 32, 48, 64, 80, 129}) {
    const QuantizedRows format{count, GetParam(), /*has_count=*/count % 32 == 0};
    std::vector<Values> rows;
    std::vector<float*> pointers;
    for (const float factor : factors) {
      for (float& value : rows.emplace_back(draw_values(count))) value *= factor;
      rows.back().push_back(255);
      pointers.push_back(rows.back().data());
    }
    for (const std::optional<uint64_t> seed : {std::optional<uint64_t>(), {9}}) {
      std::vector<std::byte> wire_rows(rows.size() * format.get_row_bytes());
      format.encode_rows(pointers, seed, wire_rows.data());
      for (size_t index = 0; index < rows.size(); ++index) {
        const Values values(rows[index].begin(), rows[index].end() - 1);
        std::optional row_seed = seed;
        if (row_seed) *row_seed += index;
        const auto wire_row =
            std::span(wire_rows).subspan(index * format.get_row_bytes(), format.get_row_bytes());
        const std::vector<std::byte> expected_row = encode_values(values, row_seed);
        ASSERT_TRUE(std::ranges::equal(wire_row.first(expected_row.size()), expected_row));
        ASSERT_EQ(format.are_rows_finite(wire_row), std::isfinite(factors[index]));
        Values decoded(count + 1, -1);
        format.decode_rows(wire_row.data(), std::array{decoded.data()});
        Values expected_values = round_values(values, row_seed);
        expected_values.push_back(format.has_count ? 255 : -1);
        ASSERT_THAT(decoded, testing::Pointwise(testing::NanSensitiveFloatEq(), expected_values));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(BitCounts, QuantizedRowsTest,
                         testing::Range(kMinQuantizedBitCount, kMaxQuantizedBitCount + 1));

}  // namespace
}  // namespace spotps::protocol

#include "protocol/dithered_rows.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>
#include <vector>

namespace spotps::protocol {
namespace {

using Values = std::vector<float>;
using Bytes = std::vector<std::byte>;

Bytes encode_row(const DitheredRows& format, const Values& values, uint64_t seed) {
  Bytes row(format.get_value_bytes());
  const float* const pointer = values.data();
  format.encode_rows({&pointer, 1}, seed, row.data(), row.size());
  return row;
}

Values decode_row(const DitheredRows& format, const Bytes& row, uint64_t seed) {
  Values values(format.value_count);
  float* const pointer = values.data();
  format.decode_rows(row.data(), row.size(), seed, {&pointer, 1});
  return values;
}

Values draw_values(size_t count, float stddev, std::mt19937& generator) {
  Values values(count);
  std::ranges::generate(values, [&] { return std::normal_distribution(0.0F, stddev)(generator); });
  return values;
}

TEST(DitheredRowsTest, RowHasAScaleForEachGroupAndWholePlanes) {
  EXPECT_EQ((DitheredRows{16, 2}.get_value_bytes()), 5);
  EXPECT_EQ((DitheredRows{16, 5}.get_value_bytes()), 11);
  EXPECT_EQ((DitheredRows{1, 3}.get_value_bytes()), 7);
  EXPECT_EQ((DitheredRows{64 + 17, 2}.get_value_bytes()), 17 + 9);
}

TEST(DitheredRowsTest, ErrorIsWithinHalfAStepAndEqualOnEveryInstructionSet) {
  std::mt19937 generator(1);
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const DitheredRows format{seed % 3 == 0 ? 16 : 1 + generator() % 200,
                              static_cast<uint32_t>(1 + seed % 8)};
    const DitheredRows portable{format.value_count, format.bit_count, true};
    const float stddev = std::ldexp(1.0F, static_cast<int>(generator() % 40) - 15);
    const Values values = draw_values(format.value_count, stddev, generator);
    const Bytes row = encode_row(format, values, seed);
    ASSERT_EQ(row, encode_row(portable, values, seed));
    ASSERT_TRUE(format.are_rows_finite(row, row.size()));
    const Values decoded = decode_row(format, row, seed);
    ASSERT_EQ(decoded, decode_row(portable, row, seed));

    const float max_magnitude =
        std::abs(std::ranges::max(values, {}, [](float value) { return std::abs(value); }));
    // A scale exceeds the largest magnitude by at most a quarter.
    const float half_step = 1.25F * max_magnitude / static_cast<float>((1 << format.bit_count) - 1);
    ASSERT_THAT(decoded, testing::Pointwise(testing::FloatNear(1.01F * half_step), values));

    Values sums = values;
    format.add_row(row.data(), seed, sums.data());
    for (size_t index = 0; index < sums.size(); ++index)
      ASSERT_EQ(sums[index], values[index] + decoded[index]);
  }
}

TEST(DitheredRowsTest, ErrorsAreUnbiasedUniformAndUncorrelated) {
  constexpr int kSeedCount = 20000;
  const DitheredRows format{40, 2};
  Values values(format.value_count, 0.01F);
  values[0] = 1.5F;  // A step is 1.
  values[1] = -1.5F;
  values[2] = 0;
  std::vector<double> sums(values.size());
  std::vector<std::vector<double>> products(values.size(), sums);
  for (int seed = 0; seed < kSeedCount; ++seed) {
    Values errors = decode_row(format, encode_row(format, values, seed), seed);
    for (size_t index = 0; index < values.size(); ++index) {
      sums[index] += errors[index] -= values[index];
      for (size_t other = 0; other <= index; ++other)
        products[index][other] += errors[index] * errors[other];
    }
  }
  for (size_t index = 0; index < values.size(); ++index) {
    EXPECT_NEAR(sums[index] / kSeedCount, 0, 0.01);  // Five standard deviations.
    for (size_t other = 0; other <= index; ++other)
      EXPECT_NEAR(products[index][other] / kSeedCount, other == index ? 1.0 / 12 : 0, 0.005);
  }
}

TEST(DitheredRowsTest, AValueFarBelowTheStepKeepsItsMean) {
  constexpr int kSeedCount = 200000;
  constexpr float kSmallValue = 0.0015F;
  const DitheredRows format{kDitheredGroupSize, 2};
  Values values(format.value_count, kSmallValue);
  values[0] = 1.5F;  // A step is 1.
  double sum = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    const Values decoded = decode_row(format, encode_row(format, values, seed), seed);
    for (const float value : std::span(decoded).subspan(1)) sum += value;
  }
  // Five standard deviations.
  EXPECT_NEAR(sum / kSeedCount / (kDitheredGroupSize - 1), kSmallValue, 0.0004);
}

TEST(DitheredRowsTest, ExtremeValuesAffectOnlyTheirGroup) {
  for (const bool uses_portable_code : {false, true}) {
    const DitheredRows format{kDitheredGroupSize + 3, 8, uses_portable_code};
    const auto round_value = [&](float value, bool is_finite) {
      Values values(format.value_count);
      values.back() = value;
      const Bytes row = encode_row(format, values, 1);
      EXPECT_EQ(format.are_rows_finite(row, row.size()), is_finite);
      const Values decoded = decode_row(format, row, 1);
      EXPECT_THAT(std::span(decoded).first(kDitheredGroupSize), testing::Each(0));
      return decoded.back();
    };
    using Limits = std::numeric_limits<float>;
    EXPECT_EQ(round_value(0, true), 0);
    EXPECT_NEAR(round_value(Limits::denorm_min(), true), 0, 1e-11);
    EXPECT_NEAR(round_value(kMaxDitheredMagnitude, true) / kMaxDitheredMagnitude, 1, 0.01);
    EXPECT_NEAR(round_value(-kMaxDitheredMagnitude, true) / kMaxDitheredMagnitude, -1, 0.01);
    EXPECT_TRUE(std::isnan(round_value(-1.001F * kMaxDitheredMagnitude, false)));
    EXPECT_TRUE(std::isnan(round_value(Limits::infinity(), false)));
    EXPECT_TRUE(std::isnan(round_value(Limits::quiet_NaN(), false)));
  }
}

}  // namespace
}  // namespace spotps::protocol

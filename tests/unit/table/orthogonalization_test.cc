#include "table/orthogonalization.h"

#include <gmock/gmock.h>

#include <cmath>
#include <vector>

#include "base/hash.h"
#include "protocol/spec_version.h"
#include "table/matrix_products.h"

namespace spotps::table {
namespace {

using testing::ElementsAre;
using testing::FloatNear;
using testing::Pointwise;

// Uses only integer arithmetic, so the values are the same with every standard library.
std::vector<float> generate_values(size_t count, uint64_t seed) {
  std::vector<float> values(count);
  for (float& value : values) value = static_cast<int16_t>(seed = base::mix64(seed)) / 1024.0F;
  return values;
}

// Returns a sum of outer products, each of which is decay times as large as the previous one.
std::vector<float> generate_matrix(size_t row_count, size_t column_count, float decay) {
  std::vector<float> values(row_count * column_count);
  float scale = 1;
  for (size_t term = 0; term < std::min(row_count, column_count); ++term, scale *= decay) {
    const std::vector<float> left = generate_values(row_count, 2 * term + 1);
    const std::vector<float> right = generate_values(column_count, 2 * term + 2);
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] += scale * left[index / column_count] * right[index % column_count];
    }
  }
  return values;
}

uint64_t hash_result(size_t row_count, size_t column_count, uint32_t rule_version,
                     InstructionSet instruction_set) {
  std::vector<float> values = generate_values(row_count * column_count, 1);
  orthogonalize_matrix(values, row_count, column_count, rule_version, instruction_set);
  return base::hash_bytes(std::as_bytes(std::span(values)));
}

// Returns the distance between the results of the two iterations, relative to the earlier one.
double measure_relative_difference(std::vector<float> values, size_t row_count) {
  std::vector<float> expected_values = values;
  orthogonalize_matrix(expected_values, row_count, values.size() / row_count, /*rule_version=*/1);
  orthogonalize_matrix(values, row_count, values.size() / row_count, protocol::kRuleVersion);
  double squared_distance = 0;
  double squared_norm = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    squared_distance += std::pow(values[index] - expected_values[index], 2);
    squared_norm += std::pow(expected_values[index], 2);
  }
  return std::sqrt(squared_distance / squared_norm);
}

TEST(OrthogonalizationTest, AppliesThePolynomialToEachSingularValue) {
  const auto iterate = [](double value) {
    for (int count = 0; count < 5; ++count) {
      value = 3.4445 * value - 4.775 * std::pow(value, 3) + 2.0315 * std::pow(value, 5);
    }
    return static_cast<float>(value);
  };
  // The columns are orthogonal, with norms 5 and 12.
  std::vector<float> tall = {3, 0, 4, 0, 0, -12, 0, 0};
  std::vector<float> wide = {3, 4, 0, 0, 0, 0, -12, 0};
  orthogonalize_matrix(tall, 4, 2, protocol::kRuleVersion);
  orthogonalize_matrix(wide, 2, 4, protocol::kRuleVersion);
  const float first = iterate(5.0 / 13);
  const float second = iterate(12.0 / 13);
  EXPECT_THAT(tall, Pointwise(FloatNear(1e-4), std::vector<float>{0.6F * first, 0, 0.8F * first, 0,
                                                                  0, -second, 0, 0}));
  EXPECT_THAT(wide, ElementsAre(tall[0], tall[2], 0, 0, 0, 0, tall[5], 0));
}

// Version 1 has the hash of release 0.4.0.
TEST(OrthogonalizationTest, EachVersionKeepsItsBits) {
  EXPECT_EQ(hash_result(37, 150, 1, detect_instruction_set()), 8933377675884088940U);
  EXPECT_EQ(hash_result(37, 150, 2, detect_instruction_set()), 12534059994023829806U);
}

// The shapes have every tile width, and partial blocks on either side.
TEST(OrthogonalizationTest, HasTheSameBitsOnEveryInstructionSet) {
  const std::vector<std::pair<size_t, size_t>> shapes = {{1, 77},   {2, 3},    {16, 16}, {150, 23},
                                                         {37, 150}, {64, 105}, {70, 65}, {97, 112}};
  for (const auto& [row_count, column_count] : shapes) {
    for (const uint32_t rule_version : {1U, protocol::kRuleVersion}) {
      const uint64_t expected_hash =
          hash_result(row_count, column_count, rule_version, InstructionSet::kPortable);
      for (const InstructionSet set : {InstructionSet::kAvx2, InstructionSet::kAvx512}) {
        if (set > detect_instruction_set()) continue;
        EXPECT_EQ(hash_result(row_count, column_count, rule_version, set), expected_hash)
            << row_count << " x " << column_count << ", version " << rule_version;
      }
    }
  }
}

// Each sum is just below a point halfway between two floats, to which a double would round it.
TEST(OrthogonalizationTest, ThePortableFusedProductRoundsOnce) {
  for (const auto& [scale, addend] :
       {std::pair(0x1p-12F, 1 + 0x1p-23F), std::pair(0x1p-75F, 0x1p-127F + 0x1p-149F)}) {
    const float factor = (1 + 0x1p-23F) * scale;
    PortableVectors::Lanes sums = {1, addend, 0, -1};
    PortableVectors::add_fused_product(
        factor, PortableVectors::Lanes{0, (1 - 0x1p-23F) * scale, 0, 0}, sums);
    EXPECT_EQ(sums[1], addend);
  }
}

// The iteration on the Gram matrix amplifies rounding errors most where the rank is low.
TEST(OrthogonalizationTest, BothIterationsAgreeOnIllConditionedMatrices) {
  for (const size_t row_count : {2, 64, 256, 2048}) {
    for (const float decay : {0.0F, 0.1F, 0.7F, 1.0F}) {
      EXPECT_LT(measure_relative_difference(generate_matrix(row_count, 65536 / row_count, decay),
                                            row_count),
                1e-3)
          << row_count << " rows, decay " << decay;
    }
  }
}

// The rounding errors of a sum of equal terms do not cancel.
TEST(OrthogonalizationTest, BothIterationsAgreeOnLongConstantRows) {
  for (const size_t row_count : {2, 4, 16}) {
    for (uint64_t seed = 1; seed <= 8; ++seed) {
      std::vector<float> values;
      for (const float value : generate_values(row_count, seed)) {
        values.insert(values.end(), 65536 / row_count, value);
      }
      EXPECT_LT(measure_relative_difference(values, row_count), 0.05) << row_count << " rows";
    }
  }
}

}  // namespace
}  // namespace spotps::table

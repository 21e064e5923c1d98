#include <gmock/gmock.h>

#include "models/training/normalization.h"
#include "submit/planning/plan_value_ranges.h"

namespace spotps::submit {
namespace {

using testing::ElementsAre;

constexpr uint64_t kKey = 7;

// Each row has one feature, with the key kKey. Labels alternate.
SampledRows make_sample(std::vector<float> values, std::vector<float> weights = {}) {
  SampledRows sample = {.input_row_count = values.size()};
  models::UnitExamples& examples = sample.examples;
  examples.keys = {kKey, models::kInterceptKey};
  examples.row_offsets = {0};
  for (size_t row = 0; row < values.size(); ++row) {
    examples.labels.push_back(row % 2);
    examples.key_indexes.push_back(0);
    examples.row_offsets.push_back(row + 1);
  }
  examples.values = std::move(values);
  examples.weights = std::move(weights);
  return sample;
}

pb::ValueRanges measure_constant_ranges(float value, size_t row_count) {
  return measure_value_ranges(make_sample(std::vector(row_count, value)));
}

TEST(ValueRangesTest, RowsWithoutWeightAndValidationRowsDoNotWidenARange) {
  std::vector<float> values(100, 2);
  std::vector<float> weights(100, 1);
  values[0] = values[99] = 9;
  weights[0] = 0;
  SampledRows sample = make_sample(values, weights);
  sample.input_row_count = 99;
  const models::ValueRanges ranges(measure_value_ranges(sample));
  EXPECT_EQ(ranges.clamp_value(kKey, 9), 2);
  EXPECT_EQ(ranges.clamp_value(kKey, 1), 2);
  EXPECT_FALSE(ranges.keeps_ones());
}

TEST(ValueRangesTest, TheSharedLimitGrowsAtMostFourfoldAndNeverShrinks) {
  const pb::ValueRanges initial_ranges = measure_constant_ranges(5, 10);
  for (const auto& [value, expected_limit] : {std::pair(1e6F, 20), {8, 8}, {1e-6F, 5}}) {
    pb::ValueRanges ranges = measure_constant_ranges(value, 10);
    EXPECT_THAT(merge_value_ranges(initial_ranges, ranges), ElementsAre());
    EXPECT_EQ(ranges.unlisted_limit(), expected_limit);
  }
}

TEST(ValueRangesTest, AKeyThatBecomesListedIsResetOnlyFarBeyondATinyLimit) {
  for (const auto& [initial_value, value, reset_count] :
       {std::tuple(5e-6F, 1e-12F, 0), {5e-6F, 19e-6F, 0}, {5e-6F, 21e-6F, 1}, {5, 1e6F, 0}}) {
    pb::ValueRanges ranges = measure_constant_ranges(value, 100);
    EXPECT_EQ(merge_value_ranges(measure_constant_ranges(initial_value, 10), ranges).size(),
              reset_count);
    EXPECT_EQ(models::ValueRanges(ranges).clamp_value(kKey, 1e9), value);
  }
}

TEST(WeightLimitsTest, ASingleRowIsLimitedAndAClassOfRowsIsNot) {
  const auto limit_weight = [](size_t heavy_count, uint64_t row_count, bool has_accumulators) {
    std::vector<float> weights(60'000, 1);
    std::fill_n(weights.begin(), heavy_count, 1e6);
    const SampledRows sample = make_sample(std::vector(weights.size(), 1.0F), weights);
    return models::limit_row_weight(plan_weight_limits(sample, row_count, has_accumulators), 0,
                                    1e6);
  };
  EXPECT_NEAR(limit_weight(1, 60'000, true), std::sqrt(60'000 / 15), 1);
  EXPECT_NEAR(limit_weight(0, 16'000'000, true), 1000, 1);
  EXPECT_NEAR(limit_weight(1, 16'000'000, false), 17, 0.5);
  EXPECT_EQ(limit_weight(20, 60'000, true), 1e6);
  EXPECT_EQ(limit_weight(20, 60'000, false), 1e6);
}

TEST(NormalizationTest, AJobOfRelease04KeepsItsScalesAndWeights) {
  for (const float listed_scale : {3e-9F, 1.0F}) {
    pb::TrainingSettings training;
    training.set_label_stddev(1);
    training.set_value_scale(1);
    training.set_weight_scale(4);
    training.add_small_value_keys(kKey);
    training.add_small_value_scales(listed_scale);
    SampledRows sample = make_sample({1e-9, 1e-9}, {4, 4e6});
    std::vector<float> key_scales;
    models::limit_row_weights(training.weight_limits(), sample.examples);
    models::normalize_examples(training, models::ValueRanges(), sample.examples, key_scales);
    EXPECT_FLOAT_EQ(key_scales[0], listed_scale);
    EXPECT_THAT(sample.examples.weights, ElementsAre(1, 1e6));
  }
}

}  // namespace
}  // namespace spotps::submit

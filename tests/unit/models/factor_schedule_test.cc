#include "models/training/factor_schedule.h"

#include <gtest/gtest.h>

#include <numbers>

namespace spotps::models {
namespace {

// size_ratio is the input's size over that of the search's sample.
pb::Workload make_workload(uint64_t size_ratio, pb::ModelKind kind = pb::MODEL_FM) {
  pb::Workload workload;
  workload.mutable_model()->set_kind(kind);
  workload.mutable_manifest()->set_mean_feature_count(32);
  workload.mutable_manifest()->set_estimated_row_count(size_ratio << 18);
  return workload;
}

TEST(FactorScheduleTest, LargeJobHasShorterFirstStepsAndABoundedRate) {
  const struct {
    const char* name;
    pb::Workload workload;
    FactorMultipliers expected;
  } test_cases[] = {
      {"input of the sample's size", make_workload(1), {1, 1, 1}},
      {"4 times the sample", make_workload(4), {1, 1, 1 / std::numbers::sqrt2}},
      {"36 times", make_workload(36), {std::numbers::sqrt2, 4, std::numbers::inv_sqrt3}},
      {"900 times", make_workload(900), {std::numbers::sqrt3, 100, std::numbers::inv_sqrt3}},
      {"mf", make_workload(900, pb::MODEL_MF), {1, 1, 1}},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const FactorMultipliers multipliers = get_factor_multipliers(test_case.workload);
    EXPECT_DOUBLE_EQ(multipliers.learning_rate, test_case.expected.learning_rate);
    EXPECT_DOUBLE_EQ(multipliers.initial_accumulator, test_case.expected.initial_accumulator);
    EXPECT_DOUBLE_EQ(multipliers.initial_stddev, test_case.expected.initial_stddev);
  }
}

TEST(FactorScheduleTest, EarlierRunsShortenAWarmStartsFirstSteps) {
  pb::JobSpec spec;
  spec.set_estimated_example_count(1000);
  EXPECT_FLOAT_EQ(get_initial_factor_rate_ratio(spec, make_workload(900)), 3);
  spec.set_initial_example_count(3000);
  EXPECT_FLOAT_EQ(get_initial_factor_rate_ratio(spec, make_workload(900)), 1.5);
}

}  // namespace
}  // namespace spotps::models

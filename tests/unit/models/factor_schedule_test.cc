#include "models/training/factor_schedule.h"

#include <gtest/gtest.h>

namespace spotps::models {
namespace {

TEST(FactorScheduleTest, EarlierRunsShortenAWarmStartsFirstSteps) {
  pb::Workload workload;
  workload.mutable_model()->set_kind(pb::MODEL_FM);
  workload.mutable_manifest()->set_mean_feature_count(32);
  workload.mutable_manifest()->set_estimated_row_count(100'000'000);
  pb::JobSpec spec;
  spec.set_estimated_example_count(100'000'000);
  EXPECT_FLOAT_EQ(get_job_factor_rate_ratio(spec, workload), 6);
  spec.set_initial_example_count(300'000'000);
  EXPECT_FLOAT_EQ(get_job_factor_rate_ratio(spec, workload), 2.25);
}

}  // namespace
}  // namespace spotps::models

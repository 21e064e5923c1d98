#include "submit/planning/plan_delay.h"

#include <gtest/gtest.h>

#include "protocol/in_flight_limit.h"

namespace spotps::submit {
namespace {

pb::Workload make_workload(double row_count, float damping = 0.125F, uint32_t factor_count = 0) {
  pb::Workload workload;
  workload.mutable_model()->set_kind(factor_count > 0 ? pb::MODEL_FM : pb::MODEL_LR);
  workload.mutable_model()->set_factor_count(factor_count);
  workload.mutable_manifest()->set_estimated_row_count(static_cast<uint64_t>(row_count));
  workload.mutable_manifest()->set_mean_feature_count(31);
  workload.mutable_training()->set_damping_per_feature(damping);
  workload.mutable_training()->set_factor_damping_per_feature(1.0F / 32);
  return workload;
}

TEST(PlanDelayTest, InFlightFractionFollowsTheMeasurements) {
  const struct {
    const char* name;
    pb::Workload workload;
    double second_half_gain;
    double expected_fraction;
  } test_cases[] = {
      {"flat learning curve", make_workload(2e6), 0.005, 0.08},
      {"rising loss", make_workload(2e6), -0.001, 0.08},
      {"steep learning curve", make_workload(2e6), 0.04, 0.02},
      {"unmeasured", make_workload(2e6), 1, 0.01},
      {"small job", make_workload(8e5), 0.005, 0.01},
      {"coupled features", make_workload(2e6, 0.5F), 0.005, 0.04},
      {"factors", make_workload(2e6, 0.5F, 16), 0.005, 0.005},
      {"factors of a small job", make_workload(8e5, 0.5F, 16), 0.005, 0.0025},
  };
  for (const auto& test_case : test_cases) {
    EXPECT_NEAR(choose_in_flight_fraction(test_case.workload, test_case.second_half_gain),
                test_case.expected_fraction, 1e-6)
        << test_case.name;
  }
}

TEST(PlanDelayTest, JobOfAnySizeTakesAtMost35PushLatencies) {
  for (const uint32_t partition_count : {20, 244, 20'000}) {
    pb::Workload workload = make_workload(25.0 * partition_count * 4096);
    workload.mutable_training()->set_in_flight_fraction(choose_in_flight_fraction(workload, 0));
    pb::JobSpec spec;
    spec.set_partition_count(partition_count);
    spec.set_clock_count(25);
    plan_delay({}, workload, spec);
    const uint64_t unit_count = uint64_t{25} * partition_count;
    double round_count = 0;
    for (uint64_t index = 0; index < unit_count; ++index) {
      round_count += 1.0 / protocol::get_in_flight_limit(spec.scheduling(), index, unit_count);
    }
    EXPECT_LE(round_count, 35) << partition_count;
    EXPECT_DOUBLE_EQ(get_clock_fraction(workload), 1.0 / 12);
  }
}

}  // namespace
}  // namespace spotps::submit

#include "coordinator/cluster/speed_meter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(SpeedMeterTest, EstimatesSpeedsOnlyIfASlowServerLimitsTheRate) {
  const struct {
    const char* name;
    base::Duration duration;
    std::vector<ServerLoad> loads_per_second;
    std::vector<double> expected_speeds;
  } test_cases[] = {
      {"half the speed", 3s, {{12, 0.45}, {12, 0.9}, {12, 0.45}}, {1.2, 0.6, 1.2}},
      {"short period", 1s, {{12, 0.45}, {12, 0.9}, {12, 0.45}}, {}},
      {"low utilization", 3s, {{12, 0.2}, {12, 0.4}, {12, 0.2}}, {}},
      {"small difference", 3s, {{12, 0.8}, {12, 0.95}, {12, 0.8}}, {}},
      {"speeds in force", 3s, {{14, 0.9, 1.2}, {7, 0.9, 0.6}, {14, 0.9, 1.2}}, {}},
      {"spare server", 3s, {{12, 0.3}, {12, 0.9}, {0, 0, 0.7}}, {1.5, 0.5, 0.7}},
      {"no measurement", 3s, {{12, 0}, {12, 0.9}, {12, 0.45}}, {}},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    SpeedMeter meter;
    for (base::Duration time = 1min; time <= 1min + test_case.duration; time += 100ms) {
      std::vector<ServerLoad> loads = test_case.loads_per_second;
      for (ServerLoad& load : loads) load.busy_seconds *= base::to_seconds(time);
      meter.add_sample(loads, base::TimePoint(time));
    }
    EXPECT_THAT(meter.estimate_speeds(0.2),
                testing::Pointwise(testing::DoubleNear(1e-6), test_case.expected_speeds));
  }
}

}  // namespace
}  // namespace spotps::coordinator

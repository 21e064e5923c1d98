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
      {"no pulls on the slow server",
       3s,
       {{12, 0.7, 500}, {12, 0.8, 0}, {12, 0.7, 500}},
       {1.2, 0.6, 1.2}},
      {"all pulls on a fast server", 3s, {{12, 0.6, 250}, {12, 0.96, 1000}, {12, 0.6, 250}}, {}},
      {"short period", 1s, {{12, 0.45}, {12, 0.9}, {12, 0.45}}, {}},
      {"low utilization", 3s, {{12, 0.2}, {12, 0.4}, {12, 0.2}}, {}},
      {"small difference", 3s, {{12, 0.8}, {12, 0.95}, {12, 0.8}}, {}},
      {"speeds in force", 3s, {{14, 0.9, 0, 1.2}, {7, 0.9, 0, 0.6}, {14, 0.9, 0, 1.2}}, {}},
      {"small later difference", 20s, {{9, 0.8, 0, 1.2}, {11, 0.8, 0, 0.8}}, {}},
      {"large later difference", 20s, {{7, 0.8, 0, 1.2}, {13, 0.8, 0, 0.8}}, {0.7, 1}},
      {"spare server", 3s, {{12, 0.3}, {12, 0.9}, {0, 0, 0, 0.7}}, {1.25, 0.5, 0.7}},
      {"no measurement", 3s, {{12, 0}, {12, 0.9}, {12, 0.45}}, {}},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    SpeedMeter meter;
    for (base::Duration time = 1min; time <= 1min + test_case.duration; time += 100ms) {
      std::vector<ServerLoad> loads = test_case.loads_per_second;
      for (ServerLoad& load : loads) {
        load.busy_seconds *= base::to_seconds(time);
        load.pull_bytes *= base::to_seconds(time);
      }
      meter.add_loads(loads, base::TimePoint(time));
    }
    EXPECT_THAT(meter.take_speeds(0.2),
                testing::Pointwise(testing::DoubleNear(1e-6), test_case.expected_speeds));
  }
}

TEST(SpeedMeterTest, IgnoresTheBurstsOfCheckpoints) {
  SpeedMeter meter;
  std::vector<ServerLoad> loads(8, {.replica_count = 12});
  for (base::Duration time = 0s; time < 1min; time += 100ms) {
    for (int64_t index = 0; index < std::ssize(loads); ++index) {
      const bool is_checkpointing = time / 1s % 10 == index;
      loads[index].busy_seconds += is_checkpointing ? 0.1 : 0.05;
    }
    meter.add_loads(loads, base::TimePoint(time));
    ASSERT_THAT(meter.take_speeds(0.2), testing::IsEmpty()) << base::to_seconds(time) << " s";
  }
}

}  // namespace
}  // namespace spotps::coordinator

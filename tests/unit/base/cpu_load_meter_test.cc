#include "base/cpu_load_meter.h"

#include <gtest/gtest.h>

#include <ctime>

namespace spotps::base {
namespace {

TEST(CpuLoadMeterTest, OtherProcessesRaiseTheUtilizationByAtMostAFactorOfTwo) {
  EXPECT_DOUBLE_EQ(compute_cpu_utilization(2, 30, 4), 0.5);
  EXPECT_DOUBLE_EQ(compute_cpu_utilization(2, 0.5, 4), 0.8);
  EXPECT_DOUBLE_EQ(compute_cpu_utilization(0.5, 0, 4), 0.25);
}

TEST(CpuLoadMeterTest, OneThreadIsBusyForOneToTwoTimesItsCpuTime) {
  const std::clock_t start_time = std::clock();
  CpuLoadMeter meter(1);
  for (const std::clock_t end_time = std::clock() + CLOCKS_PER_SEC / 10; std::clock() < end_time;) {
  }
  const double busy_seconds = meter.measure_busy_seconds();
  EXPECT_GE(busy_seconds, 0.099);
  EXPECT_LE(busy_seconds, 2 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace spotps::base

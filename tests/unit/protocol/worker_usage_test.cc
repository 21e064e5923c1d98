#include "protocol/worker_usage.h"

#include <gtest/gtest.h>

namespace spotps::protocol {
namespace {

TEST(WorkerUsageTest, FindsQuantilesOfMergedLatenciesWithinFivePercent) {
  pb::WorkerUsage totals;
  EXPECT_EQ(find_latency_seconds(totals, 0.5), std::nullopt);
  for (int milliseconds = 1; milliseconds <= 1000; ++milliseconds) {
    pb::WorkerUsage usage;
    add_latency(std::chrono::milliseconds(milliseconds), usage);
    add_usage(usage, totals);
  }
  for (const double fraction : {0.05, 0.5, 0.99, 1.0}) {
    EXPECT_NEAR(find_latency_seconds(totals, fraction).value_or(0), fraction, 0.05 * fraction);
  }
  add_latency(std::chrono::years(1), totals);
  EXPECT_GT(find_latency_seconds(totals, 1), 8 * 3600);
}

}  // namespace
}  // namespace spotps::protocol

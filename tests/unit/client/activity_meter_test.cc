#include "client/runtime/activity_meter.h"

#include <gtest/gtest.h>

namespace spotps::client {
namespace {

using namespace std::chrono_literals;

TEST(ActivityMeterTest, DividesWallTimeAmongThreads) {
  base::TimePoint now;
  ActivityMeter meter([&] { return now; });
  meter.set_activity(Activity::kWaiting);
  std::thread([&] { meter.set_activity(Activity::kInput, 7); }).join();
  now += 2s;
  meter.set_push_phase(PushPhase::kStaging);
  now += 4s;
  meter.remove_attempt(7);
  meter.set_push_phase(PushPhase::kCommitting);
  now += 5s;
  meter.add_emulated_computations(1);
  now += 6s;
  pb::WorkerUsage usage;
  meter.take_seconds(usage);
  EXPECT_EQ(usage.input_seconds(), 3);
  EXPECT_EQ(usage.waiting_seconds(), 1);
  EXPECT_EQ(usage.push_seconds(), 2);
  EXPECT_EQ(usage.commit_seconds(), 5);
  EXPECT_EQ(usage.compute_seconds(), 6);
  meter.take_seconds(usage);
  EXPECT_EQ(usage.ByteSizeLong(), 0);
}

}  // namespace
}  // namespace spotps::client

#include "etcd/leadership_transfer.h"

#include <gtest/gtest.h>

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;

TEST(SlowWriteMonitorTest, FiveSlowWritesRaiseTheAlarmHoweverLongTheyTake) {
  for (const base::Duration latency : {200ms, 700ms, 3000ms}) {
    SlowWriteMonitor monitor;
    const base::TimePoint start_time(1h);
    for (int index = 0; index < 5; ++index) {
      const base::TimePoint write_time = start_time + index * latency;
      EXPECT_EQ(monitor.record_write(write_time, write_time + latency), index == 4)
          << "write " << index << " of " << base::to_seconds(latency) << " s";
    }
  }
}

}  // namespace
}  // namespace spotps::etcd

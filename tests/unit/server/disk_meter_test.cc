#include "server/storage/disk_meter.h"

#include <gtest/gtest.h>

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

TEST(DiskMeterTest, MeasuresConcurrentWritesTogetherAndIgnoresShortOnesOfTheWal) {
  DiskMeter meter;
  const base::TimePoint start_time;
  meter.record_write(10, /*is_checkpoint=*/false, start_time, start_time + 10ms);
  EXPECT_EQ(meter.get_bytes_per_second(), 0);
  meter.record_write(1000, /*is_checkpoint=*/true, start_time + 1s, start_time + 2s);
  meter.record_write(500, /*is_checkpoint=*/false, start_time + 1s, start_time + 2500ms);
  EXPECT_NEAR(meter.get_bytes_per_second(), 1000, 1);
}

TEST(DiskMeterTest, ForgetsASpeedOnlyIfTheWalHasSinceExceededIt) {
  for (const uint64_t wal_bytes_per_second : {1000, 2000}) {
    DiskMeter meter;
    base::TimePoint now = base::TimePoint() + 1s;
    meter.record_write(1000, /*is_checkpoint=*/false, now - 1s, now);
    for (int write_count = 0; write_count < 50; ++write_count) {
      now += 100ms;
      meter.record_write(wal_bytes_per_second / 10, /*is_checkpoint=*/false, now - 1ms, now);
    }
    EXPECT_NEAR(meter.get_bytes_per_second(), wal_bytes_per_second == 1000 ? 1000 : 0, 1);
  }
}

TEST(DiskMeterTest, ReportsTheLargestBacklogWhileTheWalWaitsBehindACheckpoint) {
  DiskMeter meter;
  base::TimePoint now;
  meter.record_backlog(900, 2s, /*is_checkpointing=*/false, now += 100ms);
  meter.record_backlog(900, 10ms, /*is_checkpointing=*/true, now += 100ms);
  EXPECT_EQ(meter.get_checkpoint_backlog_bytes(), 0);
  meter.record_backlog(500, 200ms, /*is_checkpointing=*/true, now += 100ms);
  meter.record_backlog(100, 0ms, /*is_checkpointing=*/false, now += 500ms);
  EXPECT_EQ(meter.get_checkpoint_backlog_bytes(), 500);
  meter.record_backlog(100, 0ms, /*is_checkpointing=*/false, now += 500ms);
  EXPECT_EQ(meter.get_checkpoint_backlog_bytes(), 0);
}

}  // namespace
}  // namespace spotps::server

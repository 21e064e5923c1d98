#include "server/replication/checkpoint_delay_detector.h"

#include <gtest/gtest.h>

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWalBytesPerSecond = 1'000'000;

TEST(CheckpointDelayDetectorTest, ExcusesOnlyTheWaitsThatThePendingBytesExplain) {
  const struct {
    const char* name;
    uint64_t pending_bytes;
    base::Duration stall;
    bool is_checkpointing;
    bool is_delay_expected;
  } test_cases[] = {
      {"as fast as before", 2 * kWalBytesPerSecond, 2s, true, true},
      {"a quarter as fast", kWalBytesPerSecond / 2, 2s, true, false},
      {"hung", 100 * kWalBytesPerSecond, 5s, true, false},
      {"no checkpoint", 2 * kWalBytesPerSecond, 2s, false, false},
      {"the WAL does not wait", 2 * kWalBytesPerSecond, 10ms, true, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    base::TimePoint now;
    CheckpointDelayDetector detector(now);
    EXPECT_FALSE(detector.update({.wal_bytes = 10 * kWalBytesPerSecond}, now += 10s));
    EXPECT_EQ(detector.update({.wal_bytes = 10 * kWalBytesPerSecond,
                               .pending_bytes = test_case.pending_bytes,
                               .wal_stall = test_case.stall,
                               .is_checkpointing = test_case.is_checkpointing},
                              now += 100ms),
              test_case.is_delay_expected);
    EXPECT_FALSE(detector.update({.wal_bytes = 11 * kWalBytesPerSecond}, now += 1s));
  }
}

}  // namespace
}  // namespace spotps::server

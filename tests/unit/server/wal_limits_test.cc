#include "server/replication/wal_limits.h"

#include <gtest/gtest.h>

namespace spotps::server {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

TEST(WalLimitsTest, LeaveSpaceForCheckpointsAndUndecidedSlices) {
  const struct {
    const char* name;
    uint64_t capacity_mebibytes;
    uint64_t expected_checkpoint_mebibytes;
    uint64_t expected_max_committed_mebibytes;
  } test_cases[] = {
      {"large disk", 100'000, 2000, 4000 + 2048},
      {"limits only catch-up", 11'500, 2000, 5000},
      {"small disk", 3500, 500, 1000},
      {"smaller than the checkpoints", 900, 0, 0},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    const WalLimits limits =
        compute_wal_limits({}, {.row_bytes = 1000 * kMebibyte,
                                .max_shard_bytes = 100 * kMebibyte,
                                .undecided_wal_bytes = 100 * kMebibyte,
                                .capacity_bytes = test_case.capacity_mebibytes * kMebibyte});
    EXPECT_EQ(limits.checkpoint_bytes, test_case.expected_checkpoint_mebibytes * kMebibyte);
    EXPECT_EQ(limits.max_committed_bytes, test_case.expected_max_committed_mebibytes * kMebibyte);
    // Otherwise an overload could last without any checkpoint being due.
    EXPECT_LE(limits.checkpoint_bytes, limits.max_applied_bytes);
  }
}

}  // namespace
}  // namespace spotps::server

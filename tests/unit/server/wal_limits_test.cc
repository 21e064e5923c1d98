#include "server/replication/wal_limits.h"

#include <gtest/gtest.h>

#include <vector>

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
      {"limits only catch-up", 9500, 2000, 6000},
      {"small disk", 3500, 750, 1500},
      {"two checkpoints at once", 2100, 300, 600},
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

TEST(WalLimitsTest, OtherServersOnTheDiskLimitTheWalButNotTheRows) {
  StorageSizes sizes{.row_bytes = 100 * kMebibyte, .capacity_bytes = 1000 * kMebibyte};
  const WalLimits exclusive_limits = compute_wal_limits({}, sizes);
  sizes.other_server_bytes = 600 * kMebibyte;
  const WalLimits limits = compute_wal_limits({}, sizes);
  EXPECT_EQ(limits.max_committed_bytes, 225 * kMebibyte);
  EXPECT_EQ(limits.max_row_bytes, exclusive_limits.max_row_bytes);
}

TEST(WalLimitsTest, RowsThatFitAreRewrittenAtMostEightTimesForEachSizeOfThemInTheWal) {
  for (uint64_t row_bytes = 100 * kMebibyte; row_bytes < 10'000 * kMebibyte;
       row_bytes += 100 * kMebibyte) {
    const WalLimits limits = compute_wal_limits({}, {.row_bytes = row_bytes,
                                                     .max_shard_bytes = row_bytes / 8,
                                                     .capacity_bytes = 10'000 * kMebibyte});
    SCOPED_TRACE(row_bytes);
    EXPECT_TRUE(row_bytes <= limits.max_row_bytes || row_bytes > 5000 * kMebibyte);
    EXPECT_TRUE(row_bytes > limits.max_row_bytes || 8 * limits.checkpoint_bytes >= row_bytes);
  }
}

TEST(WalLimitsTest, SpaceCheckpointsOverTheGrowthOfTheWal) {
  constexpr uint64_t kCheckpointBytes = 1200;
  constexpr size_t kReplicaCount = 12;
  std::vector<uint64_t> retained_bytes(kReplicaCount);
  std::vector<uint64_t> start_offsets;
  for (uint64_t offset = 1; offset <= 3 * kCheckpointBytes; ++offset) {
    for (uint64_t& bytes : retained_bytes) ASSERT_LE(++bytes, kCheckpointBytes * 3 / 2);
    if (count_due_checkpoints(retained_bytes, kReplicaCount, kCheckpointBytes) == 0) continue;
    retained_bytes.erase(retained_bytes.begin());
    retained_bytes.push_back(0);
    start_offsets.push_back(offset);
  }
  ASSERT_EQ(start_offsets.size(), 2 * kReplicaCount);
  EXPECT_GT(start_offsets.front(), kCheckpointBytes);
  for (size_t index = 1; index < start_offsets.size(); ++index) {
    EXPECT_GE(start_offsets[index] - start_offsets[index - 1], 50) << "index " << index;
  }
}

TEST(WalLimitsTest, MakeAllOverdueCheckpointsDue) {
  EXPECT_EQ(count_due_checkpoints(std::vector<uint64_t>{151, 151, 151, 90}, 4, 100), 3);
  EXPECT_EQ(count_due_checkpoints(std::vector<uint64_t>{1, 1, 0}, 3, 0), 2);
}

}  // namespace
}  // namespace spotps::server

#include "server/replication/wal_limits.h"

#include <gtest/gtest.h>

#include <vector>

namespace spotps::server {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

TEST(WalLimitsTest, LeaveSpaceForCheckpointsAndUndecidedSlices) {
  for (const uint64_t capacity_mebibytes : {100'000, 9500, 3500, 2100, 1400, 900}) {
    SCOPED_TRACE(capacity_mebibytes);
    const WalLimits limits =
        compute_wal_limits({}, {.row_bytes = 1000 * kMebibyte,
                                .max_shard_bytes = 100 * kMebibyte,
                                .checkpoint_cost_bytes = 1000 * kMebibyte,
                                .garbage_bytes = 50 * kMebibyte,
                                .undecided_wal_bytes = 100 * kMebibyte,
                                .capacity_bytes = capacity_mebibytes * kMebibyte});
    const uint64_t other_bytes = (1150 + 100 * limits.max_checkpoint_count) * kMebibyte;
    if (other_bytes > capacity_mebibytes * kMebibyte) {
      EXPECT_EQ(limits.max_committed_bytes, 0);
    } else {
      EXPECT_LE(other_bytes + limits.max_committed_bytes + 3 * limits.segment_bytes,
                capacity_mebibytes * kMebibyte);
    }
    // Otherwise an overload could last without any checkpoint being due.
    EXPECT_LE(limits.checkpoint_bytes, limits.cycle_bytes);
    EXPECT_LE(limits.cycle_bytes, limits.max_applied_bytes);
    EXPECT_LE(limits.max_applied_bytes, limits.max_committed_bytes);
  }
}

TEST(WalLimitsTest, TheCycleFollowsTheCostOfCheckpointsAndBoundsTheReplay) {
  const auto compute_cycle_mebibytes = [](uint64_t cost_mebibytes) {
    return compute_wal_limits({}, {.row_bytes = 20 * kGibibyte,
                                   .max_shard_bytes = kGibibyte,
                                   .checkpoint_cost_bytes = cost_mebibytes * kMebibyte})
               .cycle_bytes /
           kMebibyte;
  };
  EXPECT_EQ(compute_cycle_mebibytes(1), 192);
  EXPECT_EQ(compute_cycle_mebibytes(32), 384);
  EXPECT_EQ(compute_cycle_mebibytes(90), 768);
  EXPECT_EQ(compute_cycle_mebibytes(1000), 6000);
  EXPECT_EQ(compute_cycle_mebibytes(5000), 12'288);
  EXPECT_EQ(compute_cycle_mebibytes(20'000), 30'000);
}

TEST(WalLimitsTest, TheCycleIsReplayedInTenSecondsUnlessCheckpointsWouldExceedTheWal) {
  const auto compute_limits = [](double mebibytes_per_second) {
    return compute_wal_limits({}, {.row_bytes = 3000 * kMebibyte,
                                   .max_shard_bytes = 250 * kMebibyte,
                                   .checkpoint_cost_bytes = 3000 * kMebibyte,
                                   .replay_bytes_per_second = mebibytes_per_second * kMebibyte});
  };
  EXPECT_EQ(compute_limits(5000).cycle_bytes / kMebibyte, 12'288);
  EXPECT_EQ(compute_limits(900).cycle_bytes / kMebibyte, 9000);
  EXPECT_EQ(compute_limits(100).cycle_bytes / kMebibyte, 4500);
  EXPECT_EQ(compute_limits(100).max_applied_bytes, compute_limits(5000).max_applied_bytes);
}

TEST(WalLimitsTest, TwiceTheRowsAndTwoGibibytesLetCheckpointsWriteLessThanTheWal) {
  for (uint64_t row_bytes = 100 * kMebibyte; row_bytes <= 8 * kGibibyte; row_bytes *= 3) {
    const WalLimits limits =
        compute_wal_limits({}, {.row_bytes = row_bytes,
                                .max_shard_bytes = row_bytes / 16,
                                .checkpoint_cost_bytes = row_bytes,
                                .capacity_bytes = 2 * row_bytes + 2 * kGibibyte});
    EXPECT_GE(limits.cycle_bytes, row_bytes);
  }
}

TEST(WalLimitsTest, LeaveSpaceForARestartOfEtcd) {
  const auto compute_free_bytes = [](uint64_t row_bytes, uint64_t capacity_bytes) {
    const WalLimits limits = compute_wal_limits({}, {.row_bytes = row_bytes,
                                                     .max_shard_bytes = row_bytes / 16,
                                                     .checkpoint_cost_bytes = row_bytes,
                                                     .capacity_bytes = capacity_bytes});
    return capacity_bytes - row_bytes - limits.max_checkpoint_count * (row_bytes / 16) -
           limits.max_committed_bytes - 4 * limits.segment_bytes;
  };
  EXPECT_GT(compute_free_bytes(87 * kMebibyte, 678 * kMebibyte), 200 * kMebibyte);
  // The documented sizes, of which etcd uses 2 GiB.
  for (uint64_t row_bytes = kGibibyte; row_bytes <= 16 * kGibibyte; row_bytes *= 2) {
    EXPECT_GT(compute_free_bytes(row_bytes, 2 * row_bytes + 10 * kGibibyte), 3 * kGibibyte)
        << "row_bytes " << row_bytes;
  }
}

TEST(WalLimitsTest, OtherServersOnTheDiskLimitTheWalButNotTheRows) {
  StorageSizes sizes{.row_bytes = 100 * kMebibyte, .capacity_bytes = 1000 * kMebibyte};
  const WalLimits exclusive_limits = compute_wal_limits({}, sizes);
  sizes.other_server_bytes = 600 * kMebibyte;
  const WalLimits limits = compute_wal_limits({}, sizes);
  // 300 MiB are available, of which 94 MiB stay free for etcd.
  EXPECT_GT(limits.max_committed_bytes, 186 * kMebibyte);
  EXPECT_LT(limits.max_committed_bytes, 206 * kMebibyte);
  EXPECT_EQ(limits.max_row_bytes, exclusive_limits.max_row_bytes);
}

TEST(WalLimitsTest, RowsThatFitAreRewrittenAtMostFourTimesForEachSizeOfThemInTheWal) {
  for (uint64_t row_bytes = 100 * kMebibyte; row_bytes < 10'000 * kMebibyte;
       row_bytes += 100 * kMebibyte) {
    const WalLimits limits = compute_wal_limits({}, {.row_bytes = row_bytes,
                                                     .max_shard_bytes = row_bytes / 8,
                                                     .checkpoint_cost_bytes = row_bytes,
                                                     .capacity_bytes = 10'000 * kMebibyte});
    SCOPED_TRACE(row_bytes);
    EXPECT_TRUE(row_bytes <= limits.max_row_bytes || row_bytes > 5000 * kMebibyte);
    EXPECT_TRUE(row_bytes > limits.max_row_bytes || 4 * limits.cycle_bytes >= row_bytes);
  }
}

TEST(WalLimitsTest, SpaceCheckpointsOverTheGrowthOfTheWal) {
  constexpr uint64_t kCheckpointBytes = 1200;
  constexpr size_t kReplicaCount = 12;
  std::vector<uint64_t> retained_bytes(kReplicaCount);
  std::vector<uint64_t> start_offsets;
  for (uint64_t offset = 1; offset <= 3 * kCheckpointBytes; ++offset) {
    for (uint64_t& bytes : retained_bytes) ASSERT_LE(++bytes, kCheckpointBytes * 3 / 2);
    if (count_due_checkpoints(retained_bytes, kReplicaCount, kCheckpointBytes,
                              kCheckpointBytes * 3 / 2) == 0)
      continue;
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
  EXPECT_EQ(count_due_checkpoints(std::vector<uint64_t>{151, 151, 151, 90}, 4, 100, 150), 3);
  EXPECT_EQ(count_due_checkpoints(std::vector<uint64_t>{1, 1, 0}, 3, 0, 0), 2);
}

}  // namespace
}  // namespace spotps::server

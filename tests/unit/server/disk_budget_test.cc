#include "server/storage/disk_budget.h"

#include <gtest/gtest.h>

namespace spotps::server {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

class DiskBudgetTest : public testing::Test {
 protected:
  // Leaves 100 MiB, after the margin, to each of four servers.
  void measure_disk() {
    budget.start_measurement();
    budget.finish_measurement(404 * kMebibyte, 4);
  }

  DiskBudget budget{kMebibyte};
};

TEST_F(DiskBudgetTest, AServerWithItsOwnDiskMayUseAllButTheMargin) {
  EXPECT_FALSE(budget.try_start_wal_write(1, 0));
  budget.start_measurement();
  budget.finish_measurement(101 * kMebibyte, 1);
  EXPECT_FALSE(budget.is_exhausted());
  EXPECT_TRUE(budget.try_start_wal_write(100 * kMebibyte, 0));
  EXPECT_FALSE(budget.try_start_wal_write(1, 0));
  EXPECT_FALSE(budget.try_start_base(0, 1));
}

TEST_F(DiskBudgetTest, TheWalLeavesSpaceForTheRowsThatItsEntriesAdd) {
  measure_disk();
  EXPECT_TRUE(budget.try_start_wal_write(kMebibyte, 60 * kMebibyte));
  EXPECT_FALSE(budget.try_start_wal_write(kMebibyte, 60 * kMebibyte));
  budget.set_shard_sizes({}, 0);
  EXPECT_TRUE(budget.try_start_wal_write(kMebibyte, 60 * kMebibyte));
}

TEST_F(DiskBudgetTest, AFirstCheckpointLeavesSpaceToReplaceTheOthers) {
  measure_disk();
  budget.record_base_file(0, 60 * kMebibyte, /*keeps_spare=*/true);
  budget.set_shard_sizes({{0, 60 * kMebibyte}, {1, 50 * kMebibyte}}, 0);
  EXPECT_FALSE(budget.try_start_base(1, 50 * kMebibyte));
  EXPECT_TRUE(budget.try_start_base(0, 60 * kMebibyte));
}

TEST_F(DiskBudgetTest, ADeltaLeavesSpaceForABaseAndItsRefusalIsNoShortage) {
  measure_disk();
  budget.record_base_file(0, 60 * kMebibyte, /*keeps_spare=*/false);
  budget.set_shard_sizes({{0, 60 * kMebibyte}}, 0);
  EXPECT_FALSE(budget.try_start_delta(0, 41 * kMebibyte));
  measure_disk();
  EXPECT_FALSE(budget.is_exhausted());
  EXPECT_TRUE(budget.try_start_delta(0, 40 * kMebibyte));
  EXPECT_FALSE(budget.try_start_wal_write(1, 0));
}

TEST_F(DiskBudgetTest, AWriteCountsUntilAMeasurementStartsAfterItsEnd) {
  measure_disk();
  ASSERT_TRUE(budget.try_start_wal_write(50 * kMebibyte, 0));
  measure_disk();
  budget.finish_wal_write(50 * kMebibyte);
  EXPECT_FALSE(budget.try_start_wal_write(1, 0));
  measure_disk();
  EXPECT_TRUE(budget.try_start_wal_write(50 * kMebibyte, 0));
}

TEST_F(DiskBudgetTest, TheWalLeavesSpaceForCheckpoints) {
  measure_disk();
  budget.record_base_file(0, 30 * kMebibyte, /*keeps_spare=*/true);
  budget.set_shard_sizes({{0, 40 * kMebibyte}, {1, 30 * kMebibyte}}, 0);
  EXPECT_FALSE(budget.try_start_wal_write(11 * kMebibyte, 0));
  EXPECT_TRUE(budget.try_start_wal_write(10 * kMebibyte, 0));
  EXPECT_TRUE(budget.try_start_base(0, 40 * kMebibyte));
  budget.record_checkpoint_progress(0, 40 * kMebibyte);
  budget.record_base_file(0, 40 * kMebibyte, /*keeps_spare=*/true);
  budget.finish_checkpoint(0);
  budget.set_shard_sizes({{0, 40 * kMebibyte}, {1, 30 * kMebibyte}}, 0);
  EXPECT_TRUE(budget.try_start_base(1, 30 * kMebibyte));
}

TEST_F(DiskBudgetTest, AReplacedFileServesOneCheckpoint) {
  measure_disk();
  budget.record_base_file(0, 500 * kMebibyte, /*keeps_spare=*/true);
  EXPECT_FALSE(budget.try_start_base(0, 500 * kMebibyte));
  budget.record_base_file(0, 500 * kMebibyte, /*keeps_spare=*/true);
  EXPECT_TRUE(budget.try_start_base(0, 500 * kMebibyte));
  EXPECT_FALSE(budget.try_start_base(1, 500 * kMebibyte));
}

TEST_F(DiskBudgetTest, IsExhaustedOnlyWhileNoWriteIsInProgress) {
  measure_disk();
  ASSERT_TRUE(budget.try_start_base(0, kMebibyte));
  for (const bool expected_exhaustion : {false, false, true}) {
    ASSERT_FALSE(budget.try_start_wal_write(60 * kMebibyte, 0));
    measure_disk();
    EXPECT_EQ(budget.is_exhausted(), expected_exhaustion);
    budget.finish_checkpoint(0);
  }
  measure_disk();
  EXPECT_FALSE(budget.is_exhausted());
}

}  // namespace
}  // namespace spotps::server

#include "coordinator/cluster/share_controller.h"

#include <gtest/gtest.h>

#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr int kNormalRate = 1000;

class ShareControllerTest : public testing::Test {
 protected:
  ShareControllerTest() { run_for(1s); }

  // Replicas move and are synced at once. Returns the number of reductions.
  size_t run_for(base::Duration duration, int units_per_second = kNormalRate) {
    size_t reduction_count = 0;
    for (const base::TimePoint end_time = now + duration; now < end_time;) {
      unit_count += units_per_second / 10;
      reduction_count += controller.update(test.map, servers, unit_count, now += 100ms).size();
      for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
        test.capacities[server_id] = {
            servers[server_id].is_lost ? Availability::kLost : Availability::kLive,
            controller.get_share(server_id)};
      }
      test.apply(plan_replacements(test.map, test.capacities).change);
      test.apply(plan_rebalancing(test.map, test.capacities, 16));
      test.sync_all_replicas();
    }
    return reduction_count;
  }

  // The first server_count servers finish no WAL write, and no unit commits.
  size_t stall_disks(size_t server_count, base::Duration duration) {
    size_t reduction_count = 0;
    const bool is_outlier = server_count < servers.size();
    std::fill(servers.begin() + server_count, servers.end(), ServerObservation());
    for (base::Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 100ms) {
      for (ServerObservation& server : std::span(servers).first(server_count)) {
        server = {.is_punctual = false,
                  .is_blocking = is_outlier,
                  .is_delaying = is_outlier,
                  .disk_stall = server.disk_stall + 100ms};
      }
      reduction_count += run_for(100ms, 0);
    }
    return reduction_count;
  }

  TestMap test{7, 1, 28};
  std::vector<ServerObservation> servers{7};
  base::TimePoint now;
  uint64_t unit_count = 0;
  ShareController controller{unit_count, kNormalRate, now};
};

TEST_F(ShareControllerTest, AServerThatStopsTheJobIsEvictedAfterASecondAndReturnsGradually) {
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(900ms, 0), 0);
  EXPECT_EQ(run_for(100ms, 0), 1);
  run_for(10min);
  EXPECT_TRUE(controller.is_evicted(2));
  servers[2].is_blocking = false;
  run_for(3s);
  for (const int expected_count : {0, 2, 4, 8}) {
    EXPECT_EQ(test.count_replicas()[2], expected_count);
    run_for(1s);
  }
}

TEST_F(ShareControllerTest, AServerThatLacksCapacityIsNotEvicted) {
  servers[2] = {.is_blocking = true, .is_delaying = true, .lacks_capacity = true};
  EXPECT_EQ(run_for(30s, 0), 1);
  EXPECT_EQ(controller.get_share(2), 0.75);
}

TEST_F(ShareControllerTest, AServerThatIsEvictedAgainDuringItsReturnWaitsForAMinute) {
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(1s, 0), 1);
  servers[2].is_blocking = false;
  run_for(4200ms);
  EXPECT_EQ(test.count_replicas()[2], 2);
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(1s, 0), 1);
  servers[2].is_blocking = false;
  run_for(1min);
  EXPECT_TRUE(controller.is_evicted(2));
  run_for(5s);
  EXPECT_FALSE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, AServerWhoseLoadDelaysAllHeartbeatsWaitsForAMinute) {
  for (ServerObservation& server : servers) server.is_punctual = false;
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(1s, 0), 1);
  std::ranges::fill(servers, ServerObservation());
  run_for(1min);
  EXPECT_TRUE(controller.is_evicted(2));
  run_for(10s);
  EXPECT_FALSE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, AnEvictedServerWithAFewLateHeartbeatsDoesNotReturn) {
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(1s, 0), 1);
  for (int count = 0; count < 20; ++count) {
    servers[2] = {.is_punctual = false};
    run_for(100ms);
    servers[2] = {};
    run_for(3s);
    ASSERT_TRUE(controller.is_evicted(2));
  }
  run_for(6s);
  EXPECT_FALSE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, TwoServersAreEvictedAtOnce) {
  servers[1].is_blocking = servers[2].is_blocking = true;
  EXPECT_EQ(run_for(1200ms, 0), 2);
  EXPECT_EQ(test.count_replicas()[1] + test.count_replicas()[2], 0);
}

TEST_F(ShareControllerTest, NoSecondServerIsEvictedWhileMostHeartbeatsAreIrregular) {
  servers[1].is_blocking = true;
  EXPECT_EQ(run_for(1200ms, 0), 1);
  for (ServerObservation& server : servers) server.is_punctual = false;
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(3s, 0), 0);
  for (ServerObservation& server : servers) server.is_punctual = true;
  EXPECT_EQ(run_for(6s, 0), 1);
}

TEST_F(ShareControllerTest, NoneIsEvictedWhenMostServersBlock) {
  for (size_t index = 0; index < 4; ++index) servers[index].is_blocking = true;
  EXPECT_EQ(run_for(1min, 0), 0);
}

TEST_F(ShareControllerTest, TheLastServersToFinishTheirCheckpointsAreNotEvicted) {
  for (int checkpoint_count = 0; checkpoint_count < 5; ++checkpoint_count) {
    EXPECT_EQ(stall_disks(7, 4s), 0);
    EXPECT_EQ(stall_disks(2, 3500ms), 0);
    std::ranges::fill(servers, ServerObservation());
    EXPECT_EQ(run_for(1min), 0);
  }
}

TEST_F(ShareControllerTest, NoneIsEvictedWhileAllDisksStallEqually) {
  EXPECT_EQ(stall_disks(7, 2s), 0);
  servers[2].is_blocking = true;
  run_for(20s, 0);
  EXPECT_FALSE(controller.is_evicted(2));
  servers[2].disk_stall = 5s;
  run_for(1s, 0);
  EXPECT_TRUE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, AHungDiskIsEvictedWithinFiveSecondsAfterAnyCommonStall) {
  EXPECT_EQ(stall_disks(7, 20s), 0);
  EXPECT_EQ(stall_disks(1, 5s), 1);
  EXPECT_TRUE(controller.is_evicted(0));
}

TEST_F(ShareControllerTest, AShortCommonStallDelaysTheEvictionOfAHungDiskOnlyBriefly) {
  EXPECT_EQ(stall_disks(7, 500ms), 0);
  EXPECT_EQ(stall_disks(1, 1500ms), 1);
}

TEST_F(ShareControllerTest, AnOldCommonStallDoesNotDelayTheEvictionOfAHungDisk) {
  EXPECT_EQ(stall_disks(7, 4s), 0);
  std::ranges::fill(servers, ServerObservation());
  run_for(10s);
  EXPECT_EQ(stall_disks(1, 1s), 1);
}

TEST_F(ShareControllerTest, ARestartDoesNotEndAnEviction) {
  test.start_server(2, "machine-2");
  run_for(2s);
  EXPECT_EQ(test.count_replicas()[2], 8);
  for (int count = 0; count < 30; ++count) {
    test.start_server(2, "machine-2");
    run_for(2s);
    ASSERT_EQ(test.count_replicas()[2], 0);
  }
}

TEST_F(ShareControllerTest, AServerWithAStalledDiskReceivesNoReplicas) {
  servers[4] = {.is_lost = true};
  run_for(1s);
  servers[4] = {.is_punctual = false};
  run_for(10min);
  EXPECT_EQ(test.count_replicas()[4], 0);
}

TEST_F(ShareControllerTest, TheBottleneckOfASaturatedClusterIsReducedOnlyWhileThatHelps) {
  servers[2].is_blocking = true;
  EXPECT_EQ(run_for(5min), 1);
  EXPECT_EQ(test.count_replicas()[2], 6);
  EXPECT_EQ(run_for(5min, kNormalRate * 6 / 5), 1);
  EXPECT_EQ(test.count_replicas()[2], 5);
}

// The controller has never measured the job's rate without the fault.
class ShareControllerAtJobStartTest : public ShareControllerTest {
 protected:
  ShareControllerAtJobStartTest() { controller = ShareController(unit_count, 0, now); }

  // The servers delay a minority of the workers, and one heartbeat per second is overdue.
  size_t run_with_packet_loss(const std::vector<protocol::ServerId>& server_ids,
                              base::Duration duration, int units_per_second = kNormalRate) {
    size_t reduction_count = 0;
    for (base::Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 100ms) {
      for (const protocol::ServerId server_id : server_ids)
        servers[server_id] = {.is_punctual = elapsed_time % 1s != 0s, .is_delaying = true};
      reduction_count += run_for(100ms, units_per_second);
    }
    return reduction_count;
  }
};

TEST_F(ShareControllerAtJobStartTest, AServerWithPacketLossIsEvictedWithoutADropInTheRate) {
  EXPECT_EQ(run_with_packet_loss({2}, 2s), 0);
  EXPECT_EQ(run_with_packet_loss({2}, 1s), 1);
  EXPECT_TRUE(controller.is_evicted(2));
}

TEST_F(ShareControllerAtJobStartTest, ATrialEvictionIsRepeatedOnlyIfItRaisedTheRate) {
  EXPECT_EQ(run_with_packet_loss({2}, 3s), 1);
  servers[2] = {};
  EXPECT_EQ(run_with_packet_loss({3}, 5min), 0);
  EXPECT_EQ(controller.get_share(2), 1);
  EXPECT_EQ(run_with_packet_loss({3}, 3s, 2 * kNormalRate), 1);
  EXPECT_TRUE(controller.is_evicted(3));
}

TEST_F(ShareControllerAtJobStartTest, AFailedTrialDoesNotExcuseALaterDropInTheRate) {
  EXPECT_EQ(run_with_packet_loss({2}, 3s), 1);
  servers[2] = {};
  run_for(1min);
  EXPECT_EQ(run_with_packet_loss({3}, 3s, kNormalRate * 3 / 4), 1);
  EXPECT_TRUE(controller.is_evicted(3));
}

TEST_F(ShareControllerAtJobStartTest, NoneIsEvictedWhenMostServersHavePacketLoss) {
  EXPECT_EQ(run_with_packet_loss({0, 1, 2, 3}, 1min), 0);
}

TEST_F(ShareControllerAtJobStartTest, ASaturatedServerWithRareStallsIsReducedOnceAndNotEvicted) {
  size_t reduction_count = 0;
  for (int stall_count = 0; stall_count < 10; ++stall_count) {
    servers[2] = {.is_blocking = true, .is_delaying = true};
    reduction_count += run_for(30s);
    servers[2].is_punctual = false;
    reduction_count += run_for(100ms);
  }
  EXPECT_EQ(reduction_count, 1);
  EXPECT_EQ(test.count_replicas()[2], 6);
}

}  // namespace
}  // namespace spotps::coordinator

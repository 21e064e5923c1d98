#include "coordinator/cluster/share_controller.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "rpc/timing.h"
#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr int kNormalRate = 1000;
constexpr base::Duration kStall = rpc::kLateHeartbeatDelay;
constexpr base::Duration kReportDelay = rpc::kWorkerHeartbeatInterval;

class ShareControllerTest : public testing::Test {
 protected:
  ShareControllerTest() { run_for(1s); }

  // Replicas move and are synced at once. The servers' bytes follow the commits, unless
  // bytes_per_second is set. Returns the number of reductions.
  size_t run_for(base::Duration duration, int units_per_second = kNormalRate) {
    size_t reduction_count = 0;
    for (const base::TimePoint end_time = now + duration; now < end_time;) {
      unit_count += units_per_second / 10;
      byte_count += bytes_per_second.value_or(units_per_second) / 10;
      for (ServerObservation& server : servers) server.transferred_bytes = byte_count;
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
        server = {
            .delay = kStall, .is_disk_stalled = true, .waiting_fraction = is_outlier ? 1.0 : 0.0};
      }
      reduction_count += run_for(100ms, 0);
    }
    return reduction_count;
  }

  // Commits stop, and after kReportDelay the workers report the servers.
  size_t block_job(const std::vector<protocol::ServerId>& server_ids, base::Duration duration) {
    size_t reduction_count = run_for(kReportDelay, 0);
    for (const protocol::ServerId server_id : server_ids) servers[server_id].waiting_fraction = 1;
    return reduction_count + run_for(duration, 0);
  }

  void fail_over() { controller = ShareController(unit_count, controller.make_checkpoint(), now); }

  static pb::HealthCheckpoint make_initial_checkpoint() {
    pb::HealthCheckpoint checkpoint;
    checkpoint.set_normal_units_per_second(kNormalRate);
    return checkpoint;
  }

  TestMap test{7, 1, 28};
  std::vector<ServerObservation> servers{7};
  base::TimePoint now;
  uint64_t unit_count = 0;
  uint64_t byte_count = 0;
  std::optional<int> bytes_per_second;
  ShareController controller{unit_count, make_initial_checkpoint(), now};
};

TEST_F(ShareControllerTest, AServerThatStopsTheJobIsEvictedAfterASecondAndReturnsGradually) {
  EXPECT_EQ(block_job({2}, 900ms), 0);
  EXPECT_EQ(run_for(100ms, 0), 1);
  run_for(10min);
  EXPECT_TRUE(controller.is_evicted(2));
  servers[2].waiting_fraction = 0;
  run_for(14s);
  for (const int expected_count : {0, 2, 4, 8}) {
    EXPECT_EQ(test.count_replicas()[2], expected_count);
    run_for(4s);
  }
}

TEST_F(ShareControllerTest, AServerThatLacksCapacityIsNotEvicted) {
  servers[2] = {.waiting_fraction = 1, .lacks_capacity = true};
  EXPECT_EQ(run_for(30s, 0), 1);
  EXPECT_EQ(controller.get_share(2), 0.75);
}

TEST_F(ShareControllerTest, AServerThatIsEvictedAgainDuringItsReturnWaitsForAMinute) {
  EXPECT_EQ(block_job({2}, 1s), 1);
  servers[2].waiting_fraction = 0;
  run_for(16200ms);
  EXPECT_EQ(test.count_replicas()[2], 2);
  EXPECT_EQ(block_job({2}, 1s), 1);
  servers[2].waiting_fraction = 0;
  run_for(1min);
  EXPECT_TRUE(controller.is_evicted(2));
  run_for(5s);
  EXPECT_FALSE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, AnEvictedServerWithAFewLateHeartbeatsDoesNotReturn) {
  EXPECT_EQ(block_job({2}, 1s), 1);
  for (int count = 0; count < 20; ++count) {
    servers[2] = {.delay = kStall};
    run_for(100ms);
    servers[2] = {};
    run_for(3s);
    ASSERT_TRUE(controller.is_evicted(2));
  }
  run_for(18s);
  EXPECT_FALSE(controller.is_evicted(2));
}

TEST_F(ShareControllerTest, EachEvictionThatDoesNotRaiseTheRateDoublesTheWaitAcrossFailovers) {
  EXPECT_EQ(block_job({1, 2, 3}, 1700ms), 1);
  fail_over();
  EXPECT_EQ(run_for(1700ms, 0), 1);
  EXPECT_EQ(run_for(500ms, 0), 1);
  EXPECT_EQ(test.count_replicas()[1] + test.count_replicas()[2] + test.count_replicas()[3], 0);
}

TEST_F(ShareControllerTest, AnEvictionThatRaisesTheRateDoesNotDelayTheNext) {
  for (const protocol::ServerId server_id : {1, 2, 3}) {
    EXPECT_EQ(block_job({server_id}, 1s), 1);
    servers[server_id].waiting_fraction = 0;
    run_for(3s);
  }
}

// The queue of a saturated fleet forms at any server that has replicas.
TEST_F(ShareControllerTest, AFaultThatAllServersShareEvictsFew) {
  size_t reduction_count = 0;
  for (int step = 0; step < 3000; ++step) {
    const std::vector<int> replica_counts = test.count_replicas();
    std::ranges::fill(servers, ServerObservation());
    servers[std::ranges::find_if(replica_counts, std::identity()) - replica_counts.begin()]
        .waiting_fraction = 1;
    reduction_count += run_for(100ms, kNormalRate * 3 / 10);
  }
  EXPECT_LE(reduction_count, 2);
}

// Workers then repeat their pulls at whichever server refuses them.
TEST_F(ShareControllerTest, NoneIsEvictedWhileAShardHasNoSyncedReplica) {
  for (auto& replica : *test.map.mutable_shards(0)->mutable_replicas()) replica.set_synced(false);
  servers[2].waiting_fraction = 1;
  for (int step = 0; step < 100; ++step)
    ASSERT_TRUE(controller.update(test.map, servers, unit_count, now += 100ms).empty());
}

TEST_F(ShareControllerTest, StallsThatAllServersHaveInTurnEvictNone) {
  for (size_t step = 0; step < 100; ++step) {
    // The first round sets the expectation.
    const base::Duration duration = step < servers.size() ? 700ms : 1300ms;
    servers[step % servers.size()] = {
        .delay = duration, .is_disk_stalled = true, .waiting_fraction = 1};
    ASSERT_EQ(run_for(duration, 0), 0) << step;
    std::ranges::fill(servers, ServerObservation());
    ASSERT_EQ(run_for(500ms), 0) << step;
  }
}

TEST_F(ShareControllerTest, TheBottleneckIsNotEvictedForShortStopsThatItsPeersHaveToo) {
  const std::array<size_t, 6> peer_indexes = {0, 1, 3, 4, 5, 6};
  for (size_t step = 0; step < 1200; ++step) {
    std::ranges::fill(servers, ServerObservation());
    if (step % 16 == 0) servers[peer_indexes[step / 16 % 6]].delay = kStall;
    if (step >= 100) servers[2] = {.delay = step % 30 == 0 ? kStall : 0s, .waiting_fraction = 1};
    run_for(100ms);
    ASSERT_FALSE(controller.is_evicted(2)) << step;
  }
}

TEST_F(ShareControllerTest, AProbationEndsWhenRoomIsNeededUnlessTheServerStalls) {
  EXPECT_EQ(block_job({1, 2}, 2s), 2);
  servers[1] = {};
  servers[2] = {.delay = kStall};
  run_for(2s);
  controller.end_probations();
  EXPECT_EQ(controller.get_share(1), 1);
  EXPECT_TRUE(controller.is_evicted(2));
}

class ShareControllerWithZonesTest : public ShareControllerTest {
 protected:
  void set_zones(int server_count, int zone_count) {
    test = TestMap(server_count, 1, 36, 2, zone_count);
    servers.resize(server_count);
    controller = ShareController(unit_count, make_initial_checkpoint(), now);
    run_for(1s);
  }

  std::vector<protocol::ServerId> list_evicted_servers() const {
    std::vector<protocol::ServerId> server_ids;
    for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
      if (controller.is_evicted(server_id)) server_ids.push_back(server_id);
    }
    return server_ids;
  }
};

TEST_F(ShareControllerWithZonesTest, AZoneIsEvictedAsAWholeIfMostOfItsMachinesAreSlow) {
  set_zones(9, 3);
  block_job({1, 4}, 1s);
  EXPECT_EQ(list_evicted_servers(), (std::vector<protocol::ServerId>{1, 4, 7}));
}

class SlowZoneVerdictTest : public ShareControllerWithZonesTest {
 protected:
  SlowZoneVerdictTest() { set_zones(9, 3); }

  void wait_for_servers(const std::vector<protocol::ServerId>& server_ids, base::Duration duration,
                        int units_per_second) {
    std::ranges::fill(servers, ServerObservation());
    for (const protocol::ServerId server_id : server_ids) servers[server_id].waiting_fraction = 0.6;
    run_for(duration, units_per_second);
  }

  // The queue starts at all machines of zone 1, and after a second remains at one.
  void slow_down_zone(int units_per_second) {
    wait_for_servers({1, 4, 7}, 1s, units_per_second);
    wait_for_servers({4}, 2s, units_per_second);
  }
};

// An expected failure: journal/bugs/slow-zone-is-missed-after-other-faults.md.
TEST_F(SlowZoneVerdictTest, AZoneWithMostOfItsNormalBytesIsEvictedIfTheJobIsFasterWithoutIt) {
  bytes_per_second = kNormalRate * 6 / 10;
  slow_down_zone(kNormalRate / 5);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(list_evicted_servers(), (std::vector<protocol::ServerId>{1, 4, 7})), "");
}

// An expected failure: journal/bugs/slow-zone-is-missed-after-other-faults.md.
TEST_F(SlowZoneVerdictTest, AZoneThatHalvesTheRateIsEvictedAlthoughFewWorkersWaitForIt) {
  for (const protocol::ServerId server_id : {1, 4, 7}) servers[server_id].waiting_fraction = 0.04;
  run_for(30s, kNormalRate * 45 / 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_evicted_servers().size(), 3), "");
}

TEST_F(SlowZoneVerdictTest, AZoneThatCostsLessThanItsRemovalIsKept) {
  wait_for_servers({1, 4, 7}, 30s, kNormalRate * 7 / 10);
  EXPECT_TRUE(list_evicted_servers().empty());
}

TEST_F(SlowZoneVerdictTest, AZoneWithItsNormalBytesIsKept) {
  bytes_per_second = kNormalRate;
  wait_for_servers({1, 4, 7}, 30s, kNormalRate / 5);
  EXPECT_TRUE(list_evicted_servers().empty());
}

TEST_F(SlowZoneVerdictTest, ZonesThatAreSlowInTurnAreKept) {
  for (protocol::ServerId step = 0; step < 60; ++step) {
    wait_for_servers({step % 3, step % 3 + 3, step % 3 + 6}, 500ms, kNormalRate / 2);
    ASSERT_TRUE(list_evicted_servers().empty()) << step;
  }
}

TEST_F(ShareControllerWithZonesTest, OneSlowMachineEndsTheReturnOfItsEvictedZone) {
  set_zones(9, 3);
  block_job({1, 4, 7}, 1s);
  std::ranges::fill(servers, ServerObservation());
  run_for(17s);
  ASSERT_TRUE(list_evicted_servers().empty());
  block_job({4}, 1s);
  EXPECT_EQ(list_evicted_servers(), (std::vector<protocol::ServerId>{1, 4, 7}));
}

TEST_F(ShareControllerWithZonesTest, OneSlowMachineDoesNotEvictItsZone) {
  set_zones(9, 3);
  block_job({4}, 10s);
  EXPECT_EQ(list_evicted_servers(), std::vector<protocol::ServerId>{4});
}

// Each zone's workers wait for the other zone's servers.
TEST_F(ShareControllerWithZonesTest, LossBetweenTwoZonesEvictsTheOneWhoseHeartbeatsAreLate) {
  set_zones(6, 2);
  for (int step = 0; step < 30 && list_evicted_servers().empty(); ++step) {
    for (size_t index = 0; index < servers.size(); ++index) {
      servers[index] = {.delay = index % 2 == 1 && step % 10 == 0 ? kStall : 0s,
                        .waiting_fraction = 0.5};
    }
    run_for(100ms, kNormalRate / 4);
  }
  EXPECT_EQ(list_evicted_servers(), (std::vector<protocol::ServerId>{1, 3, 5}));
}

TEST_F(ShareControllerTest, NoneIsEvictedWhenMostServersBlock) {
  for (size_t index = 0; index < 4; ++index) servers[index].waiting_fraction = 1;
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
  servers[2].waiting_fraction = 1;
  run_for(20s, 0);
  EXPECT_FALSE(controller.is_evicted(2));
  stall_disks(3, 5s);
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
  run_for(rpc::kLateHeartbeatDelay, 0);  // A write is overdue only after this.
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
  servers[4] = {.delay = kStall};
  run_for(10min);
  EXPECT_EQ(test.count_replicas()[4], 0);
}

TEST_F(ShareControllerTest, TheBottleneckOfASaturatedClusterIsReducedOnlyWhileThatHelps) {
  servers[2].waiting_fraction = 1;
  EXPECT_EQ(run_for(5min), 1);
  EXPECT_EQ(test.count_replicas()[2], 6);
  EXPECT_EQ(run_for(5min, kNormalRate * 6 / 5), 1);
  EXPECT_EQ(test.count_replicas()[2], 5);
}

// After a failover it works through the stages of aborted attempts, and after a change of the map
// through repeated ones.
TEST_F(ShareControllerTest, AServerWhoseBytesProgressIsNotEvictedAlthoughNothingCommits) {
  bytes_per_second = kNormalRate;
  block_job({2}, 30s);
  EXPECT_EQ(controller.get_share(2), 0.75);
}

TEST_F(ShareControllerTest, AServerThatLosesAThirdOfItsSpeedKeepsMostOfItsShare) {
  servers[2].waiting_fraction = 1;
  EXPECT_EQ(run_for(8s, kNormalRate * 2 / 3), 1);
  EXPECT_EQ(controller.get_share(2), 0.75);
}

TEST_F(ShareControllerTest, AFailoverKeepsScoresAndProbations) {
  EXPECT_EQ(block_job({2}, 700ms), 0);
  fail_over();
  EXPECT_EQ(run_for(400ms, 0), 1);
  servers[2].waiting_fraction = 0;
  for (int count = 0; count < 3; ++count) {
    run_for(5s);
    fail_over();
    EXPECT_TRUE(controller.is_evicted(2));
  }
  run_for(2s);
  EXPECT_FALSE(controller.is_evicted(2));
}

// The controller has never measured the job's rate without the fault.
class ShareControllerAtJobStartTest : public ShareControllerTest {
 protected:
  ShareControllerAtJobStartTest() { controller = ShareController(unit_count, {}, now); }

  // The servers delay a minority of the workers, and one heartbeat per second is overdue.
  size_t run_with_packet_loss(const std::vector<protocol::ServerId>& server_ids,
                              base::Duration duration, int units_per_second = kNormalRate) {
    size_t reduction_count = 0;
    for (base::Duration elapsed_time{}; elapsed_time < duration; elapsed_time += 100ms) {
      for (const protocol::ServerId server_id : server_ids)
        servers[server_id] = {.delay = elapsed_time % 1s == 0s ? kStall : 0s,
                              .waiting_fraction = 0.4};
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
    servers[2] = {.waiting_fraction = 1};
    reduction_count += run_for(30s);
    servers[2].delay = kStall;
    reduction_count += run_for(100ms);
  }
  EXPECT_EQ(reduction_count, 1);
  EXPECT_EQ(test.count_replicas()[2], 6);
}

}  // namespace
}  // namespace spotps::coordinator

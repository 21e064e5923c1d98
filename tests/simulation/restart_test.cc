// Servers that restart while a log-only replica takes their stages. Every test ends with the full
// check of the model, the replicas and the history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/shard_map.h"
#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

ClusterShape make_shape(uint32_t shard_count = 6) {
  ClusterShape shape{.server_count = 4,
                     .worker_count = 2,
                     .shard_count = shard_count,
                     .partition_count = 2,
                     .clock_count = 170,
                     .compute_time = 500ms};
  shape.coordinator_options.placement.restart_wait_bytes_per_second = 1;
  return shape;
}

class RestartTest : public testing::Test {
 protected:
  explicit RestartTest(ClusterShape shape = make_shape()) : scenario(std::move(shape)) {
    cluster.on_packet = [this](const Packet& packet) {
      copy_request_count += packet.message.has_shard_copy_request() ? 1 : 0;
      if (!packet.message.has_commit_reply()) return;
      max_commit_gap = std::max(max_commit_gap, simulator.now() - commit_time);
      commit_time = simulator.now();
    };
  }
  ~RestartTest() override { cluster.on_packet = nullptr; }

  pb::JobStatus get_status() {
    return cluster.find_active_coordinator()->coordinator->get_status(false);
  }
  const pb::ShardMap& get_map() const { return cluster.get_job_state().get_shard_map(); }

  void crash_server() {
    cluster.crash_host(server, /*is_power_loss=*/false);
    scenario.wait_until([&] { return get_status().log_only_shard_count() > 0; });
    simulator.run_for(2s);
  }

  base::Duration measure_time_to_redundancy() {
    const base::TimePoint start_time = simulator.now();
    EXPECT_TRUE(simulator.run_until([&] { return cluster.is_redundancy_restored(); }, 70s));
    return simulator.now() - start_time;
  }

  Scenario scenario;
  Simulator& simulator = scenario.simulator;
  SimulatedCluster& cluster = scenario.cluster;
  Host& server = scenario.get_replica(0);
  Host& partner = scenario.get_replica(1);
  int copy_request_count = 0;
  base::TimePoint commit_time = simulator.now();
  base::Duration max_commit_gap{};
};

TEST_F(RestartTest, AServerThatRestartsWithinAMinuteCopiesNoShard) {
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  crash_server();
  simulator.run_for(55s);
  EXPECT_EQ(get_status().under_replicated_shard_count(), 3);
  EXPECT_EQ(get_status().log_only_shard_count(), 3);
  cluster.start_host(server);
  EXPECT_LT(measure_time_to_redundancy(), 3s);
  simulator.run_for(10s);
  EXPECT_EQ(copy_request_count, 0);
  EXPECT_EQ(protocol::count_replicas(get_map()), replica_counts);
  EXPECT_LT(max_commit_gap, 1s);
}

TEST_F(RestartTest, APausedServerCopiesNoShardAcrossAFailover) {
  server.process->set_paused(true);
  simulator.run_for(8s);
  cluster.crash_host(*cluster.find_active_coordinator(), /*is_power_loss=*/false);
  simulator.run_for(8s);
  server.process->set_paused(false);
  EXPECT_LT(measure_time_to_redundancy(), 8s);
  EXPECT_EQ(copy_request_count, 0);
}

TEST_F(RestartTest, TheAbsentDiskAndTheLogSurviveTheLossOfTheOnlyFullCopy) {
  crash_server();
  scenario.restart_with_empty_disk(partner);
  simulator.run_for(8s);
  EXPECT_THAT(get_status().wait_reason(), testing::HasSubstr(server.name));
  cluster.start_host(server);
  EXPECT_LT(measure_time_to_redundancy(), 10s);
}

TEST_F(RestartTest, TheLogSurvivesAPowerLossOfAllServersAndALostDisk) {
  crash_server();
  for (Host& host : cluster.servers) cluster.crash_host(host, /*is_power_loss=*/true);
  cluster.replace_disk(partner, {});
}

TEST_F(RestartTest, TheLossOfTheLogIsSurvived) {
  crash_server();
  Host& log_holder =
      &scenario.get_replica(0) == &partner ? scenario.get_replica(1) : scenario.get_replica(0);
  scenario.restart_with_empty_disk(log_holder);
  simulator.run_for(1s);
  cluster.start_host(server);
  EXPECT_LT(measure_time_to_redundancy(), 10s);
}

TEST_F(RestartTest, ShardsAreCopiedAtOnceIfTheServerReturnsEmpty) {
  crash_server();
  scenario.restart_with_empty_disk(server);
  EXPECT_LT(measure_time_to_redundancy(), 2s);
}

TEST_F(RestartTest, ShardsAreCopiedAfterAMinute) {
  crash_server();
  EXPECT_THAT(measure_time_to_redundancy(), testing::AllOf(testing::Gt(55s), testing::Lt(60s)));
}

TEST_F(RestartTest, ShardsAreCopiedAfterSecondsIfTheMachineIsGone) {
  cluster.crash_host(server, /*is_power_loss=*/true);
  simulator.run_for(6s);
  ASSERT_GT(get_status().log_only_shard_count(), 0);
  EXPECT_LT(measure_time_to_redundancy(), 10s);
}

TEST_F(RestartTest, ShardsAreCopiedIfTheLogHasNoRoom) {
  crash_server();
  for (Host& host : cluster.servers) host.free_memory_bytes = (uint64_t{96} << 20) + 1024;
  EXPECT_LT(measure_time_to_redundancy(), 3s);
  for (Host& host : cluster.servers) host.free_memory_bytes = Host().free_memory_bytes;
}

TEST_F(RestartTest, NobodyWaitsForAServerThatHadARevocationNotice) {
  scenario.drop_shard_copies();
  server.has_revocation_notice = true;
  simulator.run_for(150ms);
  cluster.crash_host(server, /*is_power_loss=*/false);
  cluster.network.set_filter(nullptr);
  simulator.run_for(200ms);
  EXPECT_LT(measure_time_to_redundancy(), 3s);
  EXPECT_EQ(cluster.log_only_replica_count, 0);
  server.has_revocation_notice = false;
}

TEST_F(RestartTest, ANoticeOfAnotherServerEndsTheWaitAndDrainsThatServer) {
  crash_server();
  partner.has_revocation_notice = true;
  EXPECT_LT(measure_time_to_redundancy(), 3s);
  simulator.run_for(3s);
  const pb::JobStatus status = get_status();
  EXPECT_EQ(std::ranges::find(status.servers(), partner.name, &pb::ServerStatus::name)->state(),
            "drained");
}

class ManyShardRestartTest : public RestartTest {
 protected:
  ManyShardRestartTest() : RestartTest(make_shape(/*shard_count=*/24)) {}
};

// The source keeps answering the requests for other shards.
TEST_F(ManyShardRestartTest, ALostSliceRequestIsRepeated) {
  crash_server();
  std::optional<protocol::ShardId> lost_shard;
  bool is_repeated = false;
  scenario.set_action(PacketAction::kDrop, [&](const Packet& packet) {
    if (!packet.message.has_slice_request()) return false;
    const protocol::ShardId shard = packet.message.slice_request().shard();
    is_repeated |= lost_shard == shard;
    if (lost_shard) return false;
    lost_shard = shard;
    return true;
  });
  cluster.start_host(server);
  EXPECT_LT(measure_time_to_redundancy(), 10s);
  EXPECT_TRUE(is_repeated);
  cluster.network.set_filter(nullptr);
}

class SmallShardRestartTest : public RestartTest {
 protected:
  SmallShardRestartTest() : RestartTest({.server_count = 4, .clock_count = 60}) {}
};

TEST_F(SmallShardRestartTest, ShardsAreCopiedWithoutAWait) {
  cluster.crash_host(server, /*is_power_loss=*/false);
  simulator.run_for(1s);
  EXPECT_EQ(get_status().under_replicated_shard_count(), 0);
  EXPECT_EQ(cluster.log_only_replica_count, 0);
}

}  // namespace
}  // namespace spotps::simulation

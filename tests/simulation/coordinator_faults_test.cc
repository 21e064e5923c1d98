// Failure detection, elections and placement in virtual time, with the default timeouts. Every test
// ends with the full check of the model, the replicas and the history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

ClusterShape make_long_job_shape() {
  return {.server_count = 4,
          .worker_count = 4,
          .shard_count = 12,
          .partition_count = 4,
          .clock_count = 60,
          .staleness_bound = 1,
          .compute_time = 200ms};
}

class CoordinatorFaultsTest : public testing::Test {
 protected:
  explicit CoordinatorFaultsTest(ClusterShape shape = make_long_job_shape())
      : scenario(std::move(shape)) {}

  const protocol::JobState& get_state() const { return cluster.get_job_state(); }
  uint64_t get_term() const { return get_state().get_term().term(); }
  uint64_t get_map_version() const { return get_state().get_shard_map().version(); }
  pb::JobStatus get_status() {
    return cluster.find_active_coordinator()->coordinator->get_status(false);
  }
  pb::ServerStatus get_server_status(const Host& server) {
    const pb::JobStatus status = get_status();
    return *std::ranges::find(status.servers(), server.name, &pb::ServerStatus::name);
  }

  // Returns the time until a clock is complete that no worker may have started yet.
  base::Duration measure_recovery() {
    const base::TimePoint start_time = simulator.now();
    const protocol::Clock clock = get_state().get_min_clock() + cluster.shape.staleness_bound + 2;
    scenario.wait_until([&] { return get_state().get_min_clock() >= clock; });
    return simulator.now() - start_time;
  }

  void cut_links(const Host& host, std::deque<Host>& peers) {
    for (const Host& peer : peers) {
      cluster.network.cut_link(host.name, peer.name);
      cluster.network.cut_link(peer.name, host.name);
    }
  }

  Scenario scenario;
  Simulator& simulator = scenario.simulator;
  SimulatedCluster& cluster = scenario.cluster;
  Host& leader = *cluster.find_active_coordinator();
  Host& server = cluster.servers.front();
};

TEST_F(CoordinatorFaultsTest, CommitsResumeSoonAfterAServerIsKilled) {
  cluster.crash_host(server, /*is_power_loss=*/false);
  EXPECT_LT(measure_recovery(), 1s);
}

TEST_F(CoordinatorFaultsTest, CommitsResumeSoonAfterTheLeadersMachineIsKilled) {
  cluster.crash_host(leader, /*is_power_loss=*/false);
  cluster.crash_host(server, /*is_power_loss=*/false);
  EXPECT_LT(measure_recovery(), 2s);
  EXPECT_EQ(get_term(), 2);
}

TEST_F(CoordinatorFaultsTest, CommitsResumeAfterTheLeadersMachineGoesSilent) {
  cluster.crash_host(leader, /*is_power_loss=*/true);
  cluster.crash_host(server, /*is_power_loss=*/true);
  EXPECT_LT(measure_recovery(), 5s);
  EXPECT_EQ(get_term(), 2);
}

TEST_F(CoordinatorFaultsTest, APausedLeaderEvictsNoServer) {
  const uint64_t map_version = get_map_version();
  for (Host& coordinator : cluster.coordinators) coordinator.process->set_paused(true);
  simulator.run_for(10s);
  for (Host& coordinator : cluster.coordinators) coordinator.process->set_paused(false);
  measure_recovery();
  simulator.run_for(5s);
  EXPECT_EQ(get_map_version(), map_version);
  EXPECT_EQ(get_term(), 1);
}

TEST_F(CoordinatorFaultsTest, PausesOfAnyLengthEndNoWorkerSession) {
  for (const base::Duration pause_duration : {1000ms, 3900ms, 4100ms, 4400ms, 9000ms, 120'000ms}) {
    SCOPED_TRACE(base::to_seconds(pause_duration));
    for (Host& coordinator : cluster.coordinators) coordinator.process->set_paused(true);
    simulator.run_for(pause_duration);
    for (Host& coordinator : cluster.coordinators) coordinator.process->set_paused(false);
    EXPECT_LT(measure_recovery(), 2s);
    simulator.run_for(cluster.shape.coordinator_options.counter_interval);
    ASSERT_EQ(get_state().get_phase(), pb::PHASE_RUNNING);
    EXPECT_EQ(get_status().counters().revocation_count(), 0);
    EXPECT_EQ(get_status().counters().rejected_push_count(), 0);
  }
}

TEST_F(CoordinatorFaultsTest, AWorkerThatReceivesNothingFromTheLeaderIsRemoved) {
  cluster.network.cut_link(leader.name, scenario.worker.name);
  simulator.run_for(9s);
  EXPECT_GE(get_status().counters().revocation_count(), 1);
}

TEST_F(CoordinatorFaultsTest, AStallShorterThanTheTakeoverTimeoutLosesNoServer) {
  const uint64_t map_version = get_map_version();
  leader.process->set_paused(true);
  simulator.run_for(rpc::kNodeTimeout - 2 * rpc::kHeartbeatInterval);
  leader.process->set_paused(false);
  EXPECT_LT(measure_recovery(), 1500ms);
  EXPECT_EQ(get_map_version(), map_version);
  EXPECT_EQ(get_term(), 1);
}

TEST_F(CoordinatorFaultsTest, AServerWithAHungDiskIsEvicted) {
  server.process->set_background_blocked(true);
  EXPECT_LT(measure_recovery(), 10s);
  EXPECT_EQ(get_server_status(server).state(), "evicted");
  EXPECT_EQ(get_server_status(server).replica_count(), 0);
  EXPECT_EQ(get_status().worker_count(), cluster.workers.size());
}

TEST_F(CoordinatorFaultsTest, AServerThatOnlyWorkersCannotReachIsEvicted) {
  cut_links(server, cluster.workers);
  EXPECT_LT(measure_recovery(), 10s);
  EXPECT_EQ(get_server_status(server).state(), "evicted");
  cluster.network.heal_all_links();
  for (Host& worker : cluster.workers) cluster.crash_host(worker, /*is_power_loss=*/false);
  scenario.wait_until([&] { return get_server_status(server).synced_replica_count() == 6; });
}

TEST_F(CoordinatorFaultsTest, ALeaderThatCannotReachTheStoreResigns) {
  cluster.store.is_unreachable = [&](const std::string& name) { return name == leader.name; };
  EXPECT_LT(measure_recovery(), 6s);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, AnOutageOfTheWholeStoreKeepsTheTermAndShowsInStatus) {
  simulator.run_for(2s);
  cluster.store.is_unreachable = [](const std::string&) { return true; };
  simulator.run_for(20s);
  EXPECT_NE(get_status().wait_reason().find("etcd has confirmed no write"), std::string::npos);
  cluster.store.is_unreachable = [](const std::string&) { return false; };
  EXPECT_LT(measure_recovery(), 2s);
  EXPECT_EQ(get_term(), 1);
  EXPECT_EQ(get_status().counters().rejected_push_count(), 0);
}

TEST_F(CoordinatorFaultsTest, ALeaderThatCannotReachTheServersResigns) {
  cut_links(leader, cluster.servers);
  EXPECT_LT(measure_recovery(), 10s);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, ALeaderThatCannotReachBothServersOfAShardResigns) {
  for (const int index : {0, 1}) {
    cluster.network.cut_link(leader.name, scenario.get_replica(index).name);
    cluster.network.cut_link(scenario.get_replica(index).name, leader.name);
  }
  EXPECT_LT(measure_recovery(), 15s);
  EXPECT_FALSE(leader.coordinator->is_active());
}

class GrowingFleetTest : public CoordinatorFaultsTest {
 protected:
  GrowingFleetTest()
      : CoordinatorFaultsTest([] {
          ClusterShape shape = make_long_job_shape();
          shape.worker_count = 12;
          return shape;
        }()) {}
};

TEST_F(GrowingFleetTest, ALeaderThatCannotReachBothServersOfAShardResignsWhileWorkersJoin) {
  for (size_t index = 2; index < cluster.workers.size(); ++index) {
    cluster.crash_host(cluster.workers[index], /*is_power_loss=*/false);
    simulator.schedule(index * 2s,
                       [&hosts = cluster, index] { hosts.start_host(hosts.workers[index]); });
  }
  measure_recovery();
  for (const int index : {0, 1}) {
    cluster.network.cut_link(leader.name, scenario.get_replica(index).name);
    cluster.network.cut_link(scenario.get_replica(index).name, leader.name);
  }
  EXPECT_LT(measure_recovery(), 15s);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, ALeaderThatCannotReachTheWorkersResigns) {
  cut_links(leader, cluster.workers);
  EXPECT_LT(measure_recovery(), 4500ms);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, CommitsResumeAfterTheLeadersMachineIsCutOffFromTheWorkers) {
  cut_links(leader, cluster.workers);
  cut_links(server, cluster.workers);
  EXPECT_LT(measure_recovery(), 6500ms);
  EXPECT_EQ(get_term(), 2);
  EXPECT_EQ(get_server_status(server).state(), "evicted");
}

TEST_F(CoordinatorFaultsTest, CommitsResumeAfterTheLeadersMachineIsCutOffFromIdleWorkers) {
  // The workers finish their units, and get no others.
  scenario.set_action(PacketAction::kDrop, [](const Packet& packet) {
    return !packet.message.worker_update().grants().empty();
  });
  simulator.run_for(700ms);
  cluster.network.set_filter(nullptr);
  cut_links(leader, cluster.workers);
  cut_links(server, cluster.workers);
  EXPECT_LT(measure_recovery(), 6500ms);
}

TEST_F(CoordinatorFaultsTest, ALeaderThatReachesOnlyTheStoreResigns) {
  for (auto* peers : {&cluster.coordinators, &cluster.servers, &cluster.workers}) {
    cut_links(leader, *peers);
  }
  EXPECT_LT(measure_recovery(), 10s);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, ALeaderWithoutStandbysResignsIfTheJobWaitsForAServer) {
  for (const size_t index : {2, 3}) {
    cluster.crash_host(cluster.servers[index], /*is_power_loss=*/false);
    measure_recovery();
  }
  cut_links(leader, cluster.coordinators);
  cluster.network.cut_link(leader.name, server.name);
  cluster.network.cut_link(server.name, leader.name);
  // Until the server is lost, workers may pull from the other one and commit.
  const base::TimePoint start_time = simulator.now();
  scenario.wait_until([&] { return !leader.coordinator->is_active(); });
  const base::Duration resignation_time = simulator.now() - start_time;
  EXPECT_LT(base::to_seconds(resignation_time + measure_recovery()), 10);
  EXPECT_FALSE(leader.coordinator->is_active());
}

TEST_F(CoordinatorFaultsTest, CoordinatorsThatCannotReachEachOtherKeepOneLeader) {
  for (const Host& coordinator : cluster.coordinators) cut_links(coordinator, cluster.coordinators);
  simulator.run_for(10s);
  EXPECT_EQ(get_term(), 1);
}

TEST_F(CoordinatorFaultsTest, ALeaderWithoutWorkersStaysAndSaysWhatItWaitsFor) {
  for (Host& worker : cluster.workers) cluster.crash_host(worker, /*is_power_loss=*/true);
  simulator.run_for(60s);
  EXPECT_EQ(get_term(), 1);
  EXPECT_NE(get_status().wait_reason().find("worker"), std::string::npos);
}

TEST_F(CoordinatorFaultsTest, AStaggeredRestartOfAllServersMovesNoReplica) {
  const uint64_t map_version = get_map_version();
  for (Host& host : cluster.servers) cluster.crash_host(host, /*is_power_loss=*/false);
  simulator.run_for(1s);
  EXPECT_NE(get_status().wait_reason().find("lost server"), std::string::npos);
  EXPECT_EQ(get_status().under_replicated_shard_count(), cluster.shape.shard_count);
  for (Host& host : cluster.servers) {
    cluster.start_host(host);
    simulator.run_for(1s);
  }
  measure_recovery();
  EXPECT_EQ(get_map_version(), map_version + cluster.servers.size());
}

TEST_F(CoordinatorFaultsTest, StatusNamesTheDisksThatShardsWithoutACopyNeed) {
  Host& first = scenario.get_replica(0);
  Host& second = scenario.get_replica(1);
  const auto first_disk = first.disk->copy_entries();
  cluster.replace_disk(first, {});
  cluster.replace_disk(second, {});
  cluster.start_host(first);
  cluster.start_host(second);
  simulator.run_for(4s);
  EXPECT_EQ(get_server_status(first).state(), "live");
  EXPECT_THAT(
      get_status().wait_reason(),
      testing::AllOf(testing::HasSubstr("2 of 12 shards that have no intact copy"),
                     testing::EndsWith(fmt::format("are {}, {}", std::min(first.name, second.name),
                                                   std::max(first.name, second.name)))));
  cluster.replace_disk(first, first_disk);
  cluster.start_host(first);
  measure_recovery();
  EXPECT_THAT(get_status().wait_reason(), testing::Not(testing::HasSubstr("no intact copy")));
}

// A large fleet that connects at once can delay a server's hello.
class LargeFleetFaultsTest : public CoordinatorFaultsTest {
 protected:
  LargeFleetFaultsTest() : CoordinatorFaultsTest(make_shape()) {}

  static ClusterShape make_shape() {
    ClusterShape shape = make_long_job_shape();
    shape.partition_count = 2 * shape.worker_count;
    return shape;
  }

  void hold_server_hellos() {
    scenario.set_action(PacketAction::kHold, [&](const Packet& packet) {
      return packet.sender == server.name && packet.message.has_server_hello();
    });
  }

  void release_hellos_late_in_next_term() {
    scenario.wait_until([&] { return get_term() > 1; });
    simulator.run_for(4s);
    cluster.network.set_filter(nullptr);
    measure_recovery();
  }
};

TEST_F(LargeFleetFaultsTest, ASilentMachineGetsNoGraceAfterAFailover) {
  cluster.crash_host(leader, /*is_power_loss=*/true);
  cluster.crash_host(server, /*is_power_loss=*/true);
  for (Host& worker : cluster.workers) {
    cluster.crash_host(worker, /*is_power_loss=*/false);
    cluster.start_host(worker);
  }
  EXPECT_LT(measure_recovery(), 5s);
}

TEST_F(LargeFleetFaultsTest, ANewTermDoesNotDelayTheEvictionOfAServerThatWorkersCannotReach) {
  simulator.run_for(15s);
  cut_links(leader, cluster.workers);
  cut_links(server, cluster.workers);
  EXPECT_LT(measure_recovery(), 6500ms);
  EXPECT_EQ(get_server_status(server).state(), "evicted");
}

TEST_F(LargeFleetFaultsTest, AServerWhoseHelloIsQueuedAfterAPowerLossKeepsItsReplicas) {
  const uint64_t map_version = get_map_version();
  hold_server_hellos();
  for (auto* hosts : {&cluster.servers, &cluster.coordinators}) {
    for (Host& host : *hosts) cluster.crash_host(host, /*is_power_loss=*/true);
    for (Host& host : *hosts) cluster.start_host(host);
  }
  release_hellos_late_in_next_term();
  EXPECT_EQ(get_map_version(), map_version + cluster.servers.size());
}

TEST_F(LargeFleetFaultsTest, AServerWhoseHelloIsQueuedAfterAFailoverKeepsItsReplicas) {
  const uint64_t map_version = get_map_version();
  hold_server_hellos();
  cluster.crash_host(leader, /*is_power_loss=*/true);
  release_hellos_late_in_next_term();
  EXPECT_EQ(get_map_version(), map_version);
}

}  // namespace
}  // namespace spotps::simulation

// The commit rate in virtual time, while one machine is degraded or lost, or the network is
// partitioned. The servers' links are at 80% of their capacity. The random runs check the results
// under the faults of one machine.

#include "simulation/degraded_machine.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/shard_map.h"
#include "simulation/loaded_cluster.h"

namespace spotps::simulation {
namespace {

constexpr size_t kPlainServerIndex = 4;  // Its machine has no coordinator.

struct DegradationCase {
  const char* name;
  Degradation degradation;
};

class DegradedMachineTest : public LoadedClusterTest,
                            public testing::WithParamInterface<std::tuple<DegradationCase, bool>> {
};

TEST_P(DegradedMachineTest, DoesNotHoldTheFleet) {
  auto [test_case, has_active_coordinator] = GetParam();
  const bool is_disk = test_case.degradation.kind == DegradationKind::kSlowDisk;
  // Most of the disk's writes are padding, which larger groups avoid.
  test_case.degradation.bytes_per_second =
      is_disk ? disk_bytes_per_second / 20 : link_bytes_per_second / 4;
  DegradedMachine machine(cluster, has_active_coordinator ? find_active_index() : kPlainServerIndex,
                          test_case.degradation);
  const Throughput throughput = measure_throughput(60s);
  EXPECT_GE(throughput.relative_rate, 0.85);
  EXPECT_LE(throughput.max_gap_seconds, 3);
}

INSTANTIATE_TEST_SUITE_P(
    , DegradedMachineTest,
    testing::Combine(
        testing::Values(DegradationCase{"SlowDisk", {DegradationKind::kSlowDisk}},
                        DegradationCase{"SlowLink", {DegradationKind::kSlowLink}},
                        DegradationCase{"PacketLoss", {DegradationKind::kPacketLoss}},
                        DegradationCase{"LongStops", {DegradationKind::kMostlyStopped}},
                        DegradationCase{"ShortStops", {DegradationKind::kMostlyStopped, 0, 500ms}},
                        DegradationCase{"LongFlaps", {DegradationKind::kFlappingLink}},
                        DegradationCase{"ShortFlaps", {DegradationKind::kFlappingLink, 0, 800ms}},
                        DegradationCase{"SlowCrashLoop", {DegradationKind::kCrashLoop, 0, 8s}},
                        DegradationCase{"CrashLoop", {DegradationKind::kCrashLoop}},
                        DegradationCase{"FastCrashLoop", {DegradationKind::kCrashLoop, 0, 600ms}}),
        testing::Bool()),
    [](const auto& test) {
      return std::get<0>(test.param).name +
             std::string(std::get<1>(test.param) ? "WithCoordinator" : "");
    });

// An expected failure: journal/bugs/moderate-loss-never-evicted.md.
TEST_F(LoadedClusterTest, ALongRecoveryDoesNotExcuseASlowServerWithNewReplicas) {
  Host& server = cluster.servers[kPlainServerIndex];
  cluster.crash_host(server, /*is_power_loss=*/false);
  server.disk->read_latency = 100ms;
  server.disk->write_bytes_per_second = disk_bytes_per_second / 100;
  simulator.run_for(2s);
  cluster.start_host(server);
  const Throughput throughput = measure_throughput(30s);
  EXPECT_GE(throughput.relative_rate, 0.85);
  EXPECT_LE(throughput.max_gap_seconds, 3);
}

TEST_F(LoadedClusterTest, ModeratePacketLossDoesNotHoldTheFleet) {
  const size_t index = find_active_index();
  for (const std::string& name : {cluster.servers[index].name, cluster.coordinators[index].name}) {
    cluster.store.loss_probabilities[name] = cluster.network.links[name].packet_loss = 0.02;
  }
  const double relative_rate = measure_throughput(60s).relative_rate;
  expect_no_running_server_lost();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(relative_rate, 0.88), "");
}

TEST_F(LoadedClusterTest, ACoordinatorWithMorePacketLossThanItsPeersResigns) {
  cluster.network.links[cluster.find_active_coordinator()->name].packet_loss = 0.05;
  EXPECT_GE(measure_throughput(60s).relative_rate, 0.88);
  EXPECT_EQ(get_status().term(), 2);
  expect_no_running_server_lost();
}

TEST_F(LoadedClusterTest, ACoordinatorThatWaitsBrieflyForACpuKeepsItsTerm) {
  Host& coordinator = *cluster.find_active_coordinator();
  for (int pause_count = 0; pause_count < 15; ++pause_count) {
    coordinator.process->set_paused(true);
    simulator.run_for(200ms);
    coordinator.process->set_paused(false);
    simulator.run_for(1100ms);
  }
  EXPECT_EQ(get_status().term(), 1);
}

TEST_F(LoadedClusterTest, AnEvictedServerStaysEvictedAcrossFailovers) {
  DegradedMachine machine(cluster, kPlainServerIndex,
                          {DegradationKind::kSlowLink, link_bytes_per_second / 4});
  // Without replicas it looks healthy, and its second eviction lasts for a minute.
  simulator.run_for(35s);
  ASSERT_EQ(std::ranges::count(get_status().servers(), "evicted", &pb::ServerStatus::state), 1);
  const uint64_t map_version = cluster.get_job_state().get_shard_map().version();
  for (int failover_count = 0; failover_count < 3; ++failover_count) {
    Host& coordinator = *cluster.find_active_coordinator();
    cluster.crash_host(coordinator, /*is_power_loss=*/false);
    simulator.run_for(8s);
    cluster.start_host(coordinator);
  }
  EXPECT_EQ(get_status().term(), 4);
  EXPECT_EQ(cluster.get_job_state().get_shard_map().version(), map_version);
}

TEST_F(LoadedClusterTest, FailoversDoNotRestartTheTimeoutOfServersThatFellSilentTogether) {
  const base::TimePoint start_time = simulator.now();
  for (const size_t index : {3, 4})
    cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  simulator.run_for(4s);
  cluster.crash_host(*cluster.find_active_coordinator(), /*is_power_loss=*/false);
  simulator.run_for(500ms);
  EXPECT_TRUE(simulator.run_until(
      [&] {
        return std::ranges::count(get_status().servers(), "lost", &pb::ServerStatus::state) == 2;
      },
      10s));
  EXPECT_LT(base::to_seconds(simulator.now() - start_time), 6.5);
}

TEST_F(LoadedClusterTest, ASilentServerIsReplacedQuicklyAndItsReturnCostsLittle) {
  Host& server = cluster.servers[kPlainServerIndex];
  cluster.crash_host(server, /*is_power_loss=*/true);
  EXPECT_LE(measure_throughput(20s).max_gap_seconds, 1.5);
  cluster.start_host(server);
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.9);
  EXPECT_GE(measure_throughput(20s).relative_rate, 0.9);
  const pb::JobStatus status = get_status();
  for (const pb::ServerStatus& entry : status.servers()) EXPECT_EQ(entry.synced_replica_count(), 8);
}

TEST_F(LoadedClusterTest, ASilentMachineWithTheActiveCoordinatorIsReplacedQuickly) {
  const size_t index = find_active_index();
  cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  cluster.crash_host(cluster.coordinators[index], /*is_power_loss=*/true);
  EXPECT_LE(measure_throughput(20s).max_gap_seconds, 3);
}

class LoadedZonesTest : public LoadedClusterTest {
 protected:
  LoadedZonesTest() : LoadedClusterTest(make_zoned_shape()) {}

  static ClusterShape make_zoned_shape() {
    ClusterShape shape = make_shape();
    shape.zone_count = 3;
    return shape;
  }
};

// The workers are in no zone, so the remaining four servers get their whole load.
TEST_F(LoadedZonesTest, TheCopiesAfterTheLossOfAZoneDoNotStopTheTraining) {
  for (Host* host : cluster.list_zone_hosts(cluster.find_active_coordinator()->zone))
    cluster.crash_host(*host, /*is_power_loss=*/true);
  const Throughput throughput = measure_throughput(30s);
  EXPECT_LE(throughput.max_gap_seconds, 7);
  EXPECT_GE(throughput.relative_rate, 0.5);
  EXPECT_TRUE(cluster.is_redundancy_restored());
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.7);
}

TEST_F(LoadedZonesTest, AZoneBehindSlowLinksIsEvictedAsAWholeAndStaysAway) {
  const size_t first_index = (find_active_index() + 1) % 3;
  for (const size_t index : {first_index, first_index + 3})
    cluster.network.links[cluster.servers[index].name].bytes_per_second = link_bytes_per_second / 5;
  const auto count_evicted_servers = [this] {
    return std::ranges::count(get_status().servers(), "evicted", &pb::ServerStatus::state);
  };
  ASSERT_TRUE(simulator.run_until([&] { return count_evicted_servers() > 0; }, 3s));
  EXPECT_FALSE(simulator.run_until([&] { return count_evicted_servers() != 2; }, 10s));
  const double rate_without_zone = measure_throughput(5s).relative_rate;
  EXPECT_EQ(count_evicted_servers(), 2);
  EXPECT_GE(measure_throughput(40s).relative_rate, 0.8 * rate_without_zone);
}

class PowerLossTest : public LoadedClusterTest {
 protected:
  void crash_all_hosts() {
    for (Host& host : cluster.servers) cluster.crash_host(host, /*is_power_loss=*/true);
    for (Host& host : cluster.coordinators) cluster.crash_host(host, /*is_power_loss=*/true);
    simulator.run_for(2s);
  }

  void start_all_hosts() {
    for (Host& host : cluster.coordinators) cluster.start_host(host);
    simulator.run_for(400ms);
    for (Host& host : cluster.servers) cluster.start_host(host);
  }

  void expect_even_replicas() {
    const pb::JobStatus status = get_status();
    for (const pb::ServerStatus& server : status.servers()) {
      EXPECT_EQ(server.share(), 1) << server.name();
      EXPECT_EQ(server.synced_replica_count(), 8) << server.name();
      EXPECT_EQ(server.last_error(), "") << server.name();
    }
  }
};

TEST_F(PowerLossTest, RepeatedPowerLossesOfTheClusterEvictNoServer) {
  for (int count = 0; count < 3; ++count) {
    crash_all_hosts();
    start_all_hosts();
    measure_throughput(8s);
    expect_even_replicas();
  }
}

TEST_F(PowerLossTest, ServersThatRecoverOneAfterTheOtherAreNotEvicted) {
  crash_all_hosts();
  cluster.servers[kPlainServerIndex].disk->replace_entries({});
  start_all_hosts();
  for (size_t index = 0; index < cluster.servers.size(); ++index) {
    if (index == kPlainServerIndex) continue;
    // Its recovery advances only for a moment in every period.
    SimulatedProcess& process = *cluster.servers[index].process;
    for (base::Duration delay{}; delay < 6s + index * 1s; delay += 250ms) {
      simulator.schedule(delay, [&process] { process.set_background_blocked(true); });
      simulator.schedule(delay + 250ms - 10us,
                         [&process] { process.set_background_blocked(false); });
    }
  }
  measure_throughput(20s);
  expect_even_replicas();
  EXPECT_GE(measure_throughput(5s).relative_rate, 0.9);
}

// A lost server's replicas are log-only for 20 s.
class RestartWaitTest : public LoadedClusterTest {
 protected:
  explicit RestartWaitTest(const ClusterShape& shape = make_waiting_shape())
      : LoadedClusterTest(shape, {.warm_up_time = 5s}) {
    cluster.crash_host(server, /*is_power_loss=*/false);
    simulator.run_for(2s);
    EXPECT_EQ(get_status().log_only_shard_count(), 8);
  }

  static ClusterShape make_waiting_shape() {
    ClusterShape shape = make_shape();
    shape.coordinator_options.placement.restart_wait_bytes_per_second = 1;
    shape.coordinator_options.placement.max_restart_wait = 20s;
    return shape;
  }

  Host& server = cluster.servers[kPlainServerIndex];
};

TEST_F(RestartWaitTest, AFailoverDoesNotRestartTheWait) {
  simulator.run_for(10s);
  cluster.crash_host(*cluster.find_active_coordinator(), /*is_power_loss=*/false);
  simulator.run_for(7s);
  EXPECT_EQ(get_status().log_only_shard_count(), 8);
  simulator.run_for(4s);
  EXPECT_EQ(get_status().log_only_shard_count(), 0);
}

TEST_F(RestartWaitTest, ASecondFailureBeforeTheReplicasAreTakenBackEndsTheWait) {
  cluster.start_host(server);
  server.process->set_background_blocked(true);
  simulator.run_for(1s);
  EXPECT_EQ(get_status().log_only_shard_count(), 8);
  cluster.crash_host(server, /*is_power_loss=*/false);
  simulator.run_for(2s);
  EXPECT_EQ(get_status().log_only_shard_count(), 0);
}

// No server has written a checkpoint, so no disk's speed is known.
class FirstCheckpointTest : public RestartWaitTest {
 protected:
  FirstCheckpointTest() : RestartWaitTest(make_shape_without_checkpoints()) {}

  static ClusterShape make_shape_without_checkpoints() {
    ClusterShape shape = make_waiting_shape();
    shape.server_options.checkpoint_wal_bytes = 512 << 20;
    return shape;
  }
};

TEST_F(FirstCheckpointTest, DoesNotExcuseASlowDisk) {
  server.checkpoint_interval = 100ms;
  cluster.start_host(server);
  simulator.run_for(5s);
  ASSERT_EQ(get_status().under_replicated_shard_count(), 0);
  server.disk->write_bytes_per_second = disk_bytes_per_second / 20;
  EXPECT_GE(measure_throughput(15s).relative_rate, 0.8);
}

// The workers limit the rate. The coordinators reach every process.
template <size_t kServerCount, uint32_t kZoneCount>
class NetworkPartitionTest : public LoadedClusterTest {
 protected:
  using Names = std::vector<std::string>;

  NetworkPartitionTest()
      : LoadedClusterTest(make_zoned_shape(),
                          {.worker_count = 12, .warm_up_time = 2500ms, .link_utilization = 0.1}) {}

  static ClusterShape make_zoned_shape() {
    ClusterShape shape = make_shape();
    shape.server_count = kServerCount;
    shape.zone_count = kZoneCount;
    return shape;
  }

  static Names list_workers(size_t begin, size_t end) {
    Names names;
    for (size_t index = begin; index < end; ++index) names.push_back(fmt::format("load{}", index));
    return names;
  }

  Names list_servers(const std::vector<size_t>& indexes) const {
    Names names;
    for (const size_t index : indexes) names.push_back(cluster.servers[index].name);
    return names;
  }

  Names list_servers_without_replicas() const {
    const pb::ShardMap& map = cluster.get_job_state().get_shard_map();
    const std::vector<int> replica_counts = protocol::count_replicas(map);
    Names names;
    for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
      if (replica_counts[server_id] == 0) names.push_back(map.servers(server_id).name());
    }
    std::ranges::sort(names);
    return names;
  }

  uint64_t get_map_version() const { return cluster.get_job_state().get_shard_map().version(); }

  void cut_links(const Names& senders, const Names& receivers, bool is_one_way = false) {
    for (const std::string& sender : senders) {
      for (const std::string& receiver : receivers) {
        cluster.network.cut_link(sender, receiver);
        if (!is_one_way) cluster.network.cut_link(receiver, sender);
      }
    }
  }

  // Zone 0 has the first worker_count workers, and zone 1 the others. Requires six servers.
  void cut_two_zones(size_t worker_count, bool is_one_way = false) {
    cut_links(list_workers(0, worker_count), list_servers({1, 4}), is_one_way);
    cut_links(list_servers({0, 3}), list_workers(worker_count, workers.size()), is_one_way);
    cut_links(list_servers({0, 3}), list_servers({1, 4}), is_one_way);
  }

  // Expects min_rate and no change of the map for longer than any probation.
  void expect_steady_rate(double min_rate) {
    const uint64_t map_version = get_map_version();
    EXPECT_GE(measure_throughput(20s).relative_rate, min_rate);
    EXPECT_EQ(get_map_version(), map_version);
    EXPECT_TRUE(cluster.is_redundancy_restored());
  }

  void expect_return_after_healing() {
    cluster.network.heal_all_links();
    measure_throughput(15s);
    EXPECT_EQ(list_servers_without_replicas(), Names());
    EXPECT_GE(measure_throughput(5s).relative_rate, 0.9);
  }
};

using ThreeZonePartitionTest = NetworkPartitionTest<6, 3>;
using TwoZonePartitionTest = NetworkPartitionTest<7, 2>;
using ZonelessPartitionTest = NetworkPartitionTest<7, 0>;

TEST_F(TwoZonePartitionTest, TheLargerZoneIsEvictedIfNoWorkerReachesIt) {
  cut_links(list_workers(0, 12), list_servers({0, 2, 4, 6}));
  EXPECT_LE(measure_throughput(8s).max_gap_seconds, 4);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({0, 2, 4, 6}));
  expect_steady_rate(0.9);
  expect_return_after_healing();
}

TEST_F(TwoZonePartitionTest, InARepeatedCutNoReplicaMovesToAnUnreachableSpareServer) {
  const auto is_any_judged_slow = [this] {
    return std::ranges::any_of(get_status().servers(), [](const pb::ServerStatus& server) {
      return server.last_error().find("too slow") != std::string::npos;
    });
  };
  for (int cut_count = 0; cut_count < 4; ++cut_count) {
    cut_links(list_workers(0, 12), list_servers({0, 2, 4, 6}));
    for (int step = 0; step < 50; ++step) {
      simulator.run_for(100ms);
      ASSERT_FALSE(is_any_judged_slow());
    }
    cluster.network.heal_all_links();
    simulator.run_for(3s);
  }
}

TEST_F(TwoZonePartitionTest, TheOnlyCoordinatorThatWorkersReachTakesOver) {
  for (const size_t offset : {1, 2, 2, 1, 1, 2}) {
    const size_t reachable_index = (find_active_index() + offset) % 3;
    const uint64_t term = get_status().term();
    for (size_t index = 0; index < 3; ++index) {
      if (index != reachable_index)
        cut_links(list_workers(0, 12), {cluster.coordinators[index].name});
    }
    simulator.run_for(6s);
    ASSERT_EQ(find_active_index(), reachable_index);
    ASSERT_EQ(get_status().term(), term + 1);
    cluster.network.heal_all_links();
    EXPECT_GE(measure_throughput(3s).relative_rate, 0.5);
  }
}

// Some shards have both replicas on unreachable servers, and keep one until its copy is synced.
TEST_F(ZonelessPartitionTest, MostServersAreEvictedIfNoWorkerReachesThem) {
  cut_links(list_workers(0, 12), list_servers({0, 1, 2, 3}));
  const auto lacks_synced_replica = [](const pb::ShardMap::Shard& shard) {
    return std::ranges::none_of(shard.replicas(), &pb::ShardMap::Replica::synced);
  };
  EXPECT_FALSE(simulator.run_until(
      [&] {
        return std::ranges::any_of(cluster.get_job_state().get_shard_map().shards(),
                                   lacks_synced_replica);
      },
      8s));
  EXPECT_EQ(list_servers_without_replicas(), list_servers({0, 1, 2, 3}));
  expect_steady_rate(0.9);
}

TEST_F(ThreeZonePartitionTest, ACutBetweenTwoZonesKeepsTheOneWithMoreWorkers) {
  cut_two_zones(/*worker_count=*/5);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 5);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({0, 3}));
  expect_steady_rate(0.8 * 7 / 12);
  expect_return_after_healing();
}

TEST_F(ThreeZonePartitionTest, AOneWayCutBetweenEqualZonesKeepsOneOfThemAcrossAFailover) {
  cut_two_zones(/*worker_count=*/6, /*is_one_way=*/true);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 5);
  const Names evicted_names = list_servers_without_replicas();
  EXPECT_TRUE(evicted_names == list_servers({0, 3}) || evicted_names == list_servers({1, 4}));
  cluster.crash_host(*cluster.find_active_coordinator(), /*is_power_loss=*/false);
  measure_throughput(5s);
  expect_steady_rate(0.8 / 2);
  EXPECT_EQ(list_servers_without_replicas(), evicted_names);
}

TEST_F(ThreeZonePartitionTest, TheOtherZoneTakesOverIfTheRemainingWorkersAreRevoked) {
  cut_two_zones(/*worker_count=*/5);
  measure_throughput(10s);
  for (size_t index = 5; index < workers.size(); ++index)
    workers[index].lose_power(cluster.network);
  EXPECT_LE(measure_throughput(20s).max_gap_seconds, 8);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({1, 4}));
  expect_steady_rate(0.8 * 5 / 12);
}

TEST_F(ThreeZonePartitionTest, AZoneThatOnlyItsOwnWorkersReachIsEvicted) {
  cut_links(list_workers(6, 12), list_servers({1, 4}));
  measure_throughput(4s);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({1, 4}));
  measure_throughput(4s);
  expect_steady_rate(0.9);
}

TEST_F(ThreeZonePartitionTest, AZoneThatAThirdOfTheWorkersReachIsEvicted) {
  cut_links(list_workers(4, 12), list_servers({1, 4}));
  measure_throughput(4s);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({1, 4}));
  measure_throughput(4s);
  expect_steady_rate(0.9);
}

TEST_F(ThreeZonePartitionTest, AZoneThatOnlyAFewWorkersCannotReachKeepsItsReplicas) {
  cut_links(list_workers(0, 3), list_servers({1, 4}));
  measure_throughput(5s);
  expect_steady_rate(0.8 * 9 / 12);
  expect_no_running_server_lost();
}

TEST_F(ThreeZonePartitionTest, NoServerIsEvictedIfTooFewMachinesWouldRemain) {
  cut_links(list_workers(0, 12), list_servers({0, 1, 2, 3, 4}));
  const uint64_t map_version = get_map_version();
  measure_throughput(15s);
  EXPECT_EQ(get_map_version(), map_version);
  expect_no_running_server_lost();
}

// The cluster has one machine more than a shard has replicas.
class DrainWithFaultTest : public NetworkPartitionTest<3, 0> {
 protected:
  void start_drain(size_t index) {
    cluster.submitter.deadline = simulator.now() + 10s;
    ASSERT_TRUE(cluster.submitter.drain_server(cluster.servers[index].name));
  }

  // Returns when the job has lost time to the server, and before that is evicted.
  void hang_disk(size_t index) {
    cluster.servers[index].disk->write_bytes_per_second = 1;
    simulator.run_for(800ms);
  }
};

TEST_F(DrainWithFaultTest, ADrainingServerWithAHungDiskIsEvicted) {
  hang_disk(0);
  start_drain(0);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 2);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({0}));
}

TEST_F(DrainWithFaultTest, ADrainingServerTakesTheReplicasOfAServerThatStopsTheJob) {
  hang_disk(1);
  start_drain(0);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 2);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({1}));
  expect_steady_rate(0.9);
}

TEST_F(DrainWithFaultTest, ADrainEndsAlthoughTheDrainingServerStalls) {
  const DegradedMachine machine(cluster, 2, {DegradationKind::kMostlyStopped, 0, 500ms});
  simulator.run_for(800ms);
  start_drain(2);
  measure_throughput(10s);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({2}));
}

TEST_F(DrainWithFaultTest, ADrainEndsAlthoughAnotherServerStalls) {
  const DegradedMachine machine(cluster, 2, {DegradationKind::kMostlyStopped, 0, 500ms});
  simulator.run_for(800ms);
  start_drain(1);
  measure_throughput(10s);
  EXPECT_EQ(list_servers_without_replicas(), list_servers({1}));
}

TEST_F(LoadedClusterTest, AFailoverNeedsNoNewRoute) {
  cluster.network.first_packet_delay = 3s;
  const size_t index = find_active_index();
  cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  cluster.crash_host(cluster.coordinators[index], /*is_power_loss=*/true);
  EXPECT_LE(measure_throughput(4s).max_gap_seconds, 3);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 1);
  EXPECT_EQ(get_status().term(), 2);
  expect_no_running_server_lost();
}

TEST_F(LoadedClusterTest, ANewCoordinatorDoesNotRestartTheTimeoutOfASilentServer) {
  const size_t index = find_active_index();
  cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  cluster.crash_host(cluster.coordinators[index], /*is_power_loss=*/true);
  EXPECT_LT(measure_throughput(5s).max_gap_seconds, base::to_seconds(2 * rpc::kNodeTimeout));
  expect_no_running_server_lost();
}

// etcd's leader is usually on the active coordinator's machine, and fails with it.
TEST_F(LoadedClusterTest, AWriteThatIsReadAfterAnElectionIsNoFreshHeartbeat) {
  Host& leader = *cluster.find_active_coordinator();
  cluster.store.is_unreachable = [&](const std::string& name) { return name != leader.name; };
  simulator.run_for(100ms);
  cluster.crash_host(leader, /*is_power_loss=*/true);
  simulator.run_for(1s);
  cluster.store.is_unreachable = [](const std::string&) { return false; };
  EXPECT_TRUE(
      simulator.run_until([&] { return cluster.get_job_state().get_term().term() == 2; }, 900ms));
}

// Servers connect to each other only to copy replicas.
TEST_F(LoadedClusterTest, ADelayedFirstPacketMovesNoReplicaASecondTime) {
  cluster.network.first_packet_delay = 3s;
  const uint64_t map_version = cluster.get_job_state().get_shard_map().version();
  cluster.crash_host(cluster.servers[kPlainServerIndex], /*is_power_loss=*/true);
  EXPECT_LE(measure_throughput(20s).max_gap_seconds, 1.5);
  EXPECT_EQ(get_status().under_replicated_shard_count(), 0);
  EXPECT_EQ(cluster.get_job_state().get_shard_map().version(), map_version + 1);
}

TEST_F(LoadedClusterTest, RebalancingIsNoFailureUntilAServerOfAMoveIsLost) {
  Host& server = cluster.servers[kPlainServerIndex];
  cluster.crash_host(server, /*is_power_loss=*/true);
  ASSERT_TRUE(
      simulator.run_until([&] { return get_status().under_replicated_shard_count() > 0; }, 5s));
  EXPECT_EQ(get_status().moving_shard_count(), 0);
  simulator.run_for(20s);
  cluster.start_host(server);
  const auto is_moving = [&] {
    const pb::JobStatus status = get_status();
    EXPECT_EQ(status.under_replicated_shard_count(), 0);
    return status.moving_shard_count() > 0;
  };
  ASSERT_TRUE(simulator.run_until(is_moving, 60s));
  EXPECT_EQ(get_status().moving_shard_count(),
            cluster.get_job_state().count_under_replicated_shards());
  cluster.crash_host(server, /*is_power_loss=*/true);
  EXPECT_TRUE(
      simulator.run_until([&] { return get_status().under_replicated_shard_count() > 0; }, 5s));
}

TEST_F(LoadedClusterTest, ANewCoordinatorKeepsItsTermWhileTheStoreIsSlow) {
  const size_t index = find_active_index();
  cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  cluster.crash_host(cluster.coordinators[index], /*is_power_loss=*/true);
  ASSERT_TRUE(
      simulator.run_until([&] { return cluster.get_job_state().get_term().term() == 2; }, 3s));
  cluster.store.write_delay = 2500ms;
  simulator.run_for(8s);
  cluster.store.write_delay = 0s;
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 1);
  EXPECT_EQ(get_status().term(), 2);
  expect_no_running_server_lost();
}

TEST_F(LoadedClusterTest, ServersThatFallSilentTogetherKeepTheirReplicas) {
  const uint64_t map_version = cluster.get_job_state().get_shard_map().version();
  stall_hosts({cluster.servers[3].name, cluster.servers[4].name}, 3s);
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.9);
  EXPECT_EQ(cluster.get_job_state().get_shard_map().version(), map_version);
  expect_no_running_server_lost();
}

TEST_F(LoadedClusterTest, WorkersThatFallSilentTogetherKeepTheirSessionsButNotTheirWork) {
  const protocol::Clock min_clock = cluster.get_job_state().get_min_clock();
  stall_hosts({"load0", "load1", "load2"}, 5s);
  EXPECT_GT(cluster.get_job_state().get_min_clock(), min_clock + 2 * cluster.shape.staleness_bound);
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.8);
  EXPECT_EQ(get_status().counters().revocation_count(), 0);
}

TEST_F(LoadedClusterTest, StandbysThatWereCutOffDoNotDeposeTheLeader) {
  const size_t index = find_active_index();
  stall_hosts(
      {cluster.coordinators[(index + 1) % 3].name, cluster.coordinators[(index + 2) % 3].name}, 3s);
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.9);
  EXPECT_EQ(get_status().term(), 1);
}

TEST_F(LoadedClusterTest, AStallOfTheWholeNetworkLosesNoPeer) {
  const std::set<std::string> names = cluster.network.list_names();
  stall_hosts({names.begin(), names.end()}, 2400ms);
  EXPECT_LE(measure_throughput(10s).max_gap_seconds, 1);
  EXPECT_EQ(get_status().term(), 1);
  EXPECT_EQ(get_status().counters().revocation_count(), 0);
  expect_no_running_server_lost();
}

// The simulation has no CPUs, so each server reports a utilization in proportion to its replicas.
TEST_F(LoadedClusterTest, AServerOfHalfTheSpeedKeepsHalfTheReplicasAcrossAFailover) {
  const Host& slow_server = cluster.servers[kPlainServerIndex];
  const auto count_replicas = [this](const Host& server) {
    const pb::ShardMap& map = cluster.get_job_state().get_shard_map();
    int replica_count = 0;
    for (const auto& shard : map.shards()) {
      for (const auto& replica : shard.replicas()) {
        if (map.servers(replica.server_id()).name() == server.name) ++replica_count;
      }
    }
    return replica_count;
  };
  for (Host& server : cluster.servers) {
    server.measure_busy_seconds = [&, busy_seconds = 0.0, time = simulator.now()]() mutable {
      const double seconds =
          base::to_seconds(simulator.now() - std::exchange(time, simulator.now()));
      return busy_seconds +=
             seconds * count_replicas(server) * (&server == &slow_server ? 0.12 : 0.06);
    };
  }
  measure_throughput(5s);
  EXPECT_GE(measure_throughput(10s).relative_rate, 0.9);
  EXPECT_EQ(count_replicas(slow_server), 4);
  const uint64_t map_version = cluster.get_job_state().get_shard_map().version();
  cluster.crash_host(*cluster.find_active_coordinator(), /*is_power_loss=*/false);
  EXPECT_GE(measure_throughput(20s).relative_rate, 0.9);
  EXPECT_EQ(count_replicas(slow_server), 4);
  EXPECT_EQ(cluster.get_job_state().get_shard_map().version(), map_version);
  expect_no_running_server_lost();
}

// Each server's periodic checkpoints take about 10 s.
class LargeCheckpointTest : public LoadedClusterTest {
 protected:
  LargeCheckpointTest() : LoadedClusterTest(make_large_shape(), {.key_count = 2'000'000}) {
    set_link_utilization(0.1);
  }

  static ClusterShape make_large_shape() {
    ClusterShape shape = make_shape();
    shape.server_options.checkpoint_wal_bytes = 512 << 20;
    shape.server_options.wal_segment_bytes = shape.server_options.scan_chunk_bytes = 1 << 20;
    return shape;
  }

  // Each disk is speed_ratio times as fast as the previous one.
  void limit_disks(double speed_ratio) {
    double bytes_per_second = disk_bytes_per_second;
    for (Host& server : cluster.servers) {
      server.disk->write_bytes_per_second = bytes_per_second;
      bytes_per_second *= speed_ratio;
    }
  }
};

TEST_F(LargeCheckpointTest, EvictsNoServerOfEqualDisks) {
  limit_disks(/*speed_ratio=*/1);
  measure_throughput(60s);
  expect_no_running_server_lost();
}

TEST_F(LargeCheckpointTest, EvictsNoServerOfSimilarDisks) {
  limit_disks(/*speed_ratio=*/1.05);
  measure_throughput(60s);
  expect_no_running_server_lost();
}

// A WAL write waits several hundred milliseconds.
TEST_F(LargeCheckpointTest, EvictsNoServerOfSaturatedDisks) {
  disk_bytes_per_second *= 0.07;
  limit_disks(/*speed_ratio=*/1.05);
  measure_throughput(60s);
  expect_no_running_server_lost();
}

// A test can be skipped only after its fixture's construction, so this one is created in the test's
// body.
class SaturatedDiskCluster : public LargeCheckpointTest {
 public:
  double measure_restart_gap_on_a_shared_disk(bool loses_files) {
    disk_bytes_per_second *= 0.6;
    limit_disks(/*speed_ratio=*/1);
    for (Host& server : cluster.servers) server.disk->share_device(*cluster.servers.front().disk);
    EXPECT_LE(measure_throughput(10s).max_gap_seconds, 1);
    Host& server = cluster.servers[kPlainServerIndex];
    cluster.crash_host(server, /*is_power_loss=*/false);
    if (loses_files) server.disk->replace_entries({});
    cluster.start_host(server);
    return measure_throughput(30s).max_gap_seconds;
  }

 private:
  void TestBody() override {}
};

class SaturatedDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv("SPOTPS_LONG_TESTS") == nullptr) GTEST_SKIP() << "requires SPOTPS_LONG_TESTS=1";
  }
};

// An expected failure: journal/bugs/shared-disk-stops-commits-after-restart.md.
TEST_F(SaturatedDiskTest, RestartOnASharedDiskStopsCommitsForAtMostTwoSeconds) {
  for (const bool loses_files : {false, true}) {
    const double gap_seconds =
        SaturatedDiskCluster().measure_restart_gap_on_a_shared_disk(loses_files);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(gap_seconds, 2), "");
  }
}

// Keeps up to one coordinator and half of the servers faulty, but never both copies of a shard.
class OverlappingFaultsTest : public LoadedClusterTest {
 protected:
  void inject_faults() {
    simulator.schedule(simulator.draw_duration(100ms, 4s), [this] { inject_faults(); });
    if (simulator.draw_boolean(0.3)) return fail_active_coordinator();
    const size_t index = simulator.draw_integer(0, cluster.servers.size() - 1);
    Host& server = cluster.servers[index];
    if (!can_fail(server)) return;
    if (index < cluster.coordinators.size()) return fail_host(server);
    const Degradation degradation{
        .kind = kDegradationKinds[simulator.draw_integer(0, kDegradationKinds.size() - 1)],
        .bytes_per_second = link_bytes_per_second / 4,
        .period = simulator.draw_duration(500ms, 3s)};
    schedule_repair(server, [&machine = machines.emplace_back(cluster, index, degradation)] {
      machine.repair();
    });
  }

  void fail_active_coordinator() {
    if (std::ranges::none_of(cluster.coordinators,
                             [&](const Host& host) { return faulty_hosts.contains(&host); })) {
      fail_host(*cluster.find_active_coordinator());
    }
  }

  bool can_fail(const Host& server) {
    const pb::ShardMap& map = cluster.get_job_state().get_shard_map();
    const auto is_other_copy = [&](const pb::ShardMap::Replica& replica) {
      const Host& holder = cluster.get_server(replica.server_id());
      return replica.synced() && &holder != &server && !faulty_hosts.contains(&holder) &&
             holder.process_nonce == map.servers(replica.server_id()).process_nonce();
    };
    return !faulty_hosts.contains(&server) && 2 * faulty_hosts.size() < cluster.servers.size() &&
           std::ranges::all_of(map.shards(), [&](const auto& shard) {
             return std::ranges::any_of(shard.replicas(), is_other_copy);
           });
  }

  void fail_host(Host& host) {
    if (simulator.draw_boolean(0.5)) {
      host.process->set_paused(true);
      return schedule_repair(host, [&host] { host.process->set_paused(false); });
    }
    cluster.crash_host(host, /*is_power_loss=*/simulator.draw_boolean(0.5));
    schedule_repair(host, [this, &host] { cluster.start_host(host); });
  }

  void schedule_repair(const Host& host, base::Task repair) {
    faulty_hosts.insert(&host);
    overlap_count += faulty_hosts.size() > 1 ? 1 : 0;
    spdlog::info("fault of {}", host.name);
    simulator.schedule(simulator.draw_duration(1s, 20s),
                       [this, &host, repair = std::move(repair)]() mutable {
                         spdlog::info("repair of {}", host.name);
                         repair();
                         faulty_hosts.erase(&host);
                       });
  }

  std::set<const Host*> faulty_hosts;
  std::deque<DegradedMachine> machines;
  int overlap_count = 0;
};

TEST_F(OverlappingFaultsTest, CommitsNeverStopForTheReassignmentDeadline) {
  inject_faults();
  EXPECT_LT(measure_throughput(90s).max_gap_seconds, base::to_seconds(rpc::kReassignmentDeadline));
  EXPECT_GT(overlap_count, 5);
}

TEST_F(LoadedClusterTest, RestartsOfAServerWithoutReplicasDoNotStarveSlowPushes) {
  set_link_utilization(4);
  const double relative_rate = measure_throughput(10s).relative_rate;
  DegradedMachine machine(cluster, kPlainServerIndex, {DegradationKind::kCrashLoop, 0, 600ms});
  simulator.run_for(20s);
  EXPECT_GE(measure_throughput(20s).relative_rate, 0.7 * relative_rate);
}

TEST_F(LoadedClusterTest, SaturatedLinksLoseNoPeer) {
  set_link_utilization(4);
  for (auto& [name, link] : cluster.network.links) link.packet_loss = 0.02;
  measure_throughput(60s);
  const pb::JobStatus status = get_status();
  EXPECT_EQ(status.term(), 1);
  EXPECT_EQ(status.counters().revocation_count(), 0);
  for (const pb::ServerStatus& server : status.servers()) EXPECT_EQ(server.last_error(), "");
}

}  // namespace
}  // namespace spotps::simulation

// Faults of a fleet in three zones whose servers limit its rate, in virtual time. No healthy server
// may lose its replicas. SPOTPS_SIMULATED_WORKERS=N runs N workers and 24 servers.

#include "protocol/shard_map.h"
#include "simulation/loaded_cluster.h"

namespace spotps::simulation {
namespace {

constexpr uint32_t kZoneCount = 3;

class SaturatedFleetTest : public LoadedClusterTest {
 protected:
  SaturatedFleetTest() : LoadedClusterTest(make_fleet_shape(), make_load()) {
    cluster.store.write_delay = 15ms;
    for (const Host& server : cluster.servers) vary_link(server.name);
    normal_rate = 1;
    normal_rate = measure_throughput(5s).relative_rate;
  }

  static Load make_load() {
    const char* const worker_count = std::getenv("SPOTPS_SIMULATED_WORKERS");
    return {.worker_count = worker_count != nullptr ? std::stoul(worker_count) : 24,
            .keys_per_unit = 100,
            .compute_time = 250ms,
            .warm_up_time = 5s,
            .link_utilization = 2};
  }

  static ClusterShape make_fleet_shape() {
    ClusterShape shape = make_shape();
    shape.zone_count = kZoneCount;
    shape.server_count = std::getenv("SPOTPS_SIMULATED_WORKERS") != nullptr ? 24 : 12;
    shape.shard_count = 2 * shape.server_count;
    // A lost server's small replicas are then log-only until its machine is found unreachable.
    shape.coordinator_options.placement.restart_wait_bytes_per_second = 1;
    shape.partition_count = 4 * make_load().worker_count;
    return shape;
  }

  // Round trips of 2 to 36 ms, and up to 34% of the capacity lost to other tenants, as measured in
  // journal/deep-fleet.md.
  void vary_link(const std::string& name) {
    Link& link = cluster.network.links[name];
    link.delay = simulator.draw_duration(1ms, simulator.draw_boolean(0.2) ? 18ms : 5ms);
    const double lost_percent = simulator.draw_integer(0, simulator.draw_boolean(0.2) ? 34 : 10);
    link.bytes_per_second =
        link_bytes_per_second / make_load().link_utilization * (1 - lost_percent / 100);
    simulator.schedule(simulator.draw_duration(500ms, 8s), [this, name] { vary_link(name); });
  }

  uint64_t get_map_version() const { return cluster.get_job_state().get_shard_map().version(); }

  // Returns the time until an attempt of the next term commits. That term first reveals the last
  // commits of its predecessor.
  double measure_failover_seconds() {
    const base::TimePoint start_time = simulator.now();
    const protocol::JobState& state = cluster.get_job_state();
    EXPECT_TRUE(simulator.run_until([&] { return state.get_term().term() == 2; }, 10s));
    const uint64_t unit_count = state.get_committed_unit_count();
    EXPECT_TRUE(
        simulator.run_until([&] { return state.get_committed_unit_count() > unit_count; }, 10s));
    const double seconds = base::to_seconds(simulator.now() - start_time);
    fmt::print("commits resume after {:.2f} s\n", seconds);
    return seconds;
  }

  void revoke_workers(size_t step) {
    for (size_t index = 0; index < workers.size(); index += step)
      workers[index].lose_power(cluster.network);
  }
};

TEST_F(SaturatedFleetTest, ABottleneckThatMovesEvictsNoServer) {
  EXPECT_GE(measure_throughput(20s).relative_rate, 0.8);
  expect_no_running_server_lost();
}

TEST_F(SaturatedFleetTest, TheLossOfTheActiveCoordinatorsMachineStopsCommitsForUnder3Seconds) {
  const size_t index = find_active_index();
  cluster.crash_host(cluster.servers[index], /*is_power_loss=*/true);
  cluster.crash_host(cluster.coordinators[index], /*is_power_loss=*/true);
  EXPECT_LE(measure_failover_seconds(), 3);
  EXPECT_GE(measure_throughput(15s).relative_rate, 0.7);
  EXPECT_EQ(get_status().term(), 2);
  expect_no_running_server_lost();
}

// Two thirds of the servers and workers remain, and the copies share the saturated links.
TEST_F(SaturatedFleetTest, TheLossOfAZoneCostsAFailoverAndItsShareOfTheRate) {
  const uint64_t map_version = get_map_version();
  for (Host* host : cluster.list_zone_hosts(cluster.find_active_coordinator()->zone))
    cluster.crash_host(*host, /*is_power_loss=*/true);
  revoke_workers(kZoneCount);
  EXPECT_LE(measure_failover_seconds(), 3);
  EXPECT_EQ(get_map_version(), map_version + 1);
  EXPECT_GE(measure_throughput(20s).relative_rate, 0.55);
  EXPECT_TRUE(cluster.is_redundancy_restored());
  EXPECT_GT(cluster.log_only_replica_count, 0);
  EXPECT_EQ(get_map_version(), map_version + 2);
  EXPECT_EQ(get_status().term(), 2);
  expect_no_running_server_lost();
}

TEST_F(SaturatedFleetTest, TheRevocationOfAThirdOfTheWorkersEvictsNoServer) {
  revoke_workers(3);
  EXPECT_LE(measure_throughput(20s).max_gap_seconds, 1);
  EXPECT_LT(get_status().counters().max_reassignment_seconds(), 10);
  expect_no_running_server_lost();
}

}  // namespace
}  // namespace spotps::simulation

// Zones and three replicas in virtual time, with the default timeouts. Every test ends with the
// full check of the model, the replicas and the history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/shard_map.h"
#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

ClusterShape make_shape(uint32_t replica_count, uint32_t zone_count) {
  return {.server_count = 6,
          .worker_count = 6,
          .shard_count = 12,
          .replica_count = replica_count,
          .zone_count = zone_count,
          .partition_count = 6,
          .clock_count = 120,
          .compute_time = 300ms};
}

pb::JobStatus get_status(Scenario& scenario) {
  return scenario.cluster.find_active_coordinator()->coordinator->get_status(false);
}

// Returns the time until a clock is complete that no worker may have started yet.
base::Duration measure_recovery(Scenario& scenario) {
  const base::TimePoint start_time = scenario.simulator.now();
  const protocol::JobState& state = scenario.cluster.get_job_state();
  const protocol::Clock clock = state.get_min_clock() + scenario.cluster.shape.staleness_bound + 2;
  scenario.wait_until([&] { return state.get_min_clock() >= clock; });
  return scenario.simulator.now() - start_time;
}

TEST(ZonesTest, AJobSurvivesTheLossOfTheActiveCoordinatorsZoneAndTakesItBack) {
  for (const uint32_t replica_count : {2, 3}) {
    for (const bool is_isolated : {false, true}) {
      SCOPED_TRACE(fmt::format("{} replicas, is_isolated {}", replica_count, is_isolated));
      Scenario scenario(make_shape(replica_count, 3));
      SimulatedCluster& cluster = scenario.cluster;
      const std::string zone = cluster.find_active_coordinator()->zone;
      if (is_isolated) cluster.set_zone_isolated(zone, true);
      for (Host* host : is_isolated ? std::vector<Host*>() : cluster.list_zone_hosts(zone)) {
        cluster.crash_host(*host, /*is_power_loss=*/true);
        if (host->disk) cluster.replace_disk(*host, {});
      }
      EXPECT_LT(measure_recovery(scenario), 8s);
      scenario.wait_until([&] { return get_status(scenario).under_replicated_shard_count() == 0; });

      cluster.heal_all_faults();
      scenario.wait_until([&] {
        return cluster.is_redundancy_restored() &&
               protocol::count_replicas(cluster.get_job_state().get_shard_map()) ==
                   std::vector<int>(6, static_cast<int>(2 * replica_count));
      });
      for (const Host& server : cluster.servers)
        EXPECT_TRUE(cluster.has_replicas_outside(server.zone));
    }
  }
}

TEST(ZonesTest, ASealedJobTakesBackAZoneThatHasRestarted) {
  ClusterShape shape = make_shape(2, 2);
  shape.clock_count = 10;
  Scenario scenario(shape);
  SimulatedCluster& cluster = scenario.cluster;
  scenario.wait_until([&] { return cluster.get_job_state().get_phase() == pb::PHASE_SEALED; });
  for (Host& server : cluster.servers) {
    if (server.zone == "zone1") cluster.crash_host(server, /*is_power_loss=*/false);
  }
  scenario.wait_until(
      [&] { return !cluster.has_replicas_outside("zone0") && cluster.is_redundancy_restored(); });
  for (Host& server : cluster.servers) cluster.start_host(server);
  scenario.wait_until(
      [&] { return cluster.has_replicas_outside("zone0") && cluster.is_redundancy_restored(); });
  EXPECT_TRUE(cluster.has_replicas_outside("zone1"));
}

TEST(ZonesTest, WorkersPullFromTheirZoneIfItHasAReplica) {
  Scenario scenario(make_shape(3, 3));
  SimulatedCluster& cluster = scenario.cluster;
  int pull_count = 0;
  cluster.on_packet = [&](const Packet& packet) {
    if (!packet.message.has_pull_request()) return;
    ++pull_count;
    EXPECT_EQ(std::ranges::find(cluster.workers, packet.sender, &Host::name)->zone,
              std::ranges::find(cluster.servers, packet.receiver, &Host::name)->zone);
  };
  scenario.simulator.run_for(3s);
  cluster.on_packet = nullptr;
  EXPECT_GT(pull_count, 50);
}

TEST(ZonesTest, StatusWarnsIfTheOtherZonesLackMemoryOrMachines) {
  Scenario scenario(make_shape(2, 3));
  EXPECT_EQ(get_status(scenario).zone_warning(), "");
  for (Host& server : scenario.cluster.servers) {
    if (server.zone != "zone1") server.free_memory_bytes = 0;
  }
  scenario.simulator.run_for(500ms);
  EXPECT_THAT(get_status(scenario).zone_warning(),
              testing::ContainsRegex("loss of zone zone1 would stop the job.* MiB of memory"));
  for (Host& server : scenario.cluster.servers) server.free_memory_bytes = Host().free_memory_bytes;

  ClusterShape shape = make_shape(3, 3);
  shape.server_count = 3;
  Scenario small_scenario(shape);
  EXPECT_THAT(get_status(small_scenario).zone_warning(), testing::HasSubstr("on 3 machines"));
}

TEST(ThreeReplicasTest, AnyTwoDisksCanBeLostAtOnce) {
  ClusterShape shape = make_shape(3, 0);
  shape.server_count = 5;
  shape.clock_count = 15;
  for (size_t second = 1; second < shape.server_count; ++second) {
    for (size_t first = 0; first < second; ++first) {
      SCOPED_TRACE(fmt::format("servers {} and {}", first, second));
      Scenario scenario(shape);
      for (const size_t index : {first, second})
        scenario.cluster.replace_disk(scenario.cluster.servers[index], {});
      EXPECT_LT(measure_recovery(scenario), 8s);
    }
  }
}

TEST(LostShardsTest, StatusNamesOnlyTheServersThatTheJobNeeds) {
  Scenario scenario(make_shape(2, 0));
  SimulatedCluster& cluster = scenario.cluster;
  Host& first = scenario.get_replica(0);
  Host& second = scenario.get_replica(1);
  // The first server is replaced before the second is lost, so live servers are holders too.
  scenario.drop_shard_copies();
  scenario.pause_until_replaced(first);
  cluster.crash_host(first, /*is_power_loss=*/true);
  scenario.simulator.run_for(1s);
  cluster.crash_host(second, /*is_power_loss=*/true);
  cluster.network.set_filter(nullptr);
  scenario.simulator.run_for(15s);
  EXPECT_THAT(get_status(scenario).wait_reason(),
              testing::EndsWith(fmt::format("are {}, {}", std::min(first.name, second.name),
                                            std::max(first.name, second.name))));
  cluster.start_host(first);
  EXPECT_LT(measure_recovery(scenario), 8s);
}

}  // namespace
}  // namespace spotps::simulation

// Fleets in three zones, in virtual time, whose links carry only a part of their normal traffic.

#include <gtest/gtest-spi.h>

#include "simulation/loaded_cluster.h"

namespace spotps::simulation {
namespace {

constexpr uint32_t kZoneCount = 3;
constexpr uint32_t kServerCount = 24;
constexpr uint32_t kWorkerCount = 48;
// The workers limit the rate, and two thirds of them are in the other zones.
constexpr double kRateWithoutZone = 2.0 / 3;

class SlowZoneTest : public LoadedClusterTest {
 protected:
  SlowZoneTest()
      : LoadedClusterTest(make_fleet_shape(), {.worker_count = kWorkerCount,
                                               .compute_time = 200ms,
                                               .warm_up_time = 5s,
                                               .link_utilization = 0.3,
                                               .has_worker_zones = true}) {}

  static ClusterShape make_fleet_shape() {
    ClusterShape shape = make_shape();
    shape.zone_count = kZoneCount;
    shape.server_count = kServerCount;
    shape.shard_count = 3 * kServerCount;
    shape.partition_count = kWorkerCount;
    return shape;
  }

  // Each link then carries traffic_fraction of its normal traffic.
  void limit_zone_links(size_t zone_index, double traffic_fraction) {
    const double bytes_per_second = traffic_fraction * link_bytes_per_second;
    for (size_t index = zone_index; index < kServerCount; index += kZoneCount)
      cluster.network.links[cluster.servers[index].name].bytes_per_second = bytes_per_second;
    for (size_t index = zone_index; index < kWorkerCount; index += kZoneCount) {
      cluster.network.links[fmt::format("load{}", index)].bytes_per_second =
          bytes_per_second * kServerCount / kWorkerCount;
    }
  }

  void limit_disks(double bytes_per_second) {
    for (Host& server : cluster.servers) server.disk->write_bytes_per_second = bytes_per_second;
  }

  ptrdiff_t count_evicted_servers(size_t zone_index) {
    return std::ranges::count_if(get_status().servers(), [&](const pb::ServerStatus& server) {
      return server.state() == "evicted" && server.zone() == cluster.servers[zone_index].zone;
    });
  }
};

// An expected failure: journal/bugs/slow-zone-is-missed-after-other-faults.md.
TEST_F(SlowZoneTest, IsEvictedAfterOtherFaults) {
  const size_t zone_index = find_active_index();
  limit_disks(disk_bytes_per_second / 20);
  EXPECT_LT(measure_throughput(8s).relative_rate, kRateWithoutZone);
  expect_no_running_server_lost();
  limit_disks(INFINITY);
  measure_throughput(8s);
  const Host& slow_server = cluster.servers[(zone_index + 1) % kZoneCount];
  cluster.network.links[slow_server.name].bytes_per_second = 0.7 * link_bytes_per_second;
  measure_throughput(6s);

  limit_zone_links(zone_index, /*traffic_fraction=*/0.35);
  measure_throughput(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_evicted_servers(zone_index), kServerCount / kZoneCount),
                          "");
  EXPECT_EQ(count_evicted_servers((zone_index + 2) % kZoneCount), 0);
}

TEST_F(SlowZoneTest, NoZoneIsEvictedIfAllAreEquallySlow) {
  for (size_t zone_index = 0; zone_index < kZoneCount; ++zone_index)
    limit_zone_links(zone_index, /*traffic_fraction=*/0.35);
  EXPECT_LT(measure_throughput(20s).relative_rate, kRateWithoutZone);
  expect_no_running_server_lost();
}

// The servers' links limit the rate, so the other zones have no capacity for one zone's load.
class SaturatedZonesTest : public LoadedClusterTest {
 protected:
  SaturatedZonesTest()
      : LoadedClusterTest(make_zoned_shape(),
                          {.worker_count = 18, .warm_up_time = 10s, .has_worker_zones = true}) {}

  static ClusterShape make_zoned_shape() {
    ClusterShape shape = make_shape();
    shape.zone_count = kZoneCount;
    shape.partition_count = 36;
    return shape;
  }

  // Divides the bandwidth of all servers by fleet_factor, and that of one zone by another 1.3.
  void slow_down_links(double fleet_factor) {
    const size_t zone_index = (find_active_index() + 1) % kZoneCount;
    for (size_t index = 0; index < cluster.servers.size(); ++index) {
      cluster.network.links[cluster.servers[index].name].bytes_per_second /=
          index % kZoneCount == zone_index ? 1.3 * fleet_factor : fleet_factor;
    }
  }

  ptrdiff_t count_evicted_servers() {
    return std::ranges::count(get_status().servers(), "evicted", &pb::ServerStatus::state);
  }
};

TEST_F(SaturatedZonesTest, ASlightlySlowerZoneIsKeptWhenAllLinksSlowDown) {
  slow_down_links(/*fleet_factor=*/3);
  EXPECT_GE(measure_throughput(30s).relative_rate, 0.36);
  EXPECT_EQ(count_evicted_servers(), 0);
}

// An expected failure: journal/bugs/slightly-slower-zone-is-evicted-in-a-slow-fleet.md.
TEST_F(SaturatedZonesTest, ASlightlySlowerZoneIsKeptWhenAllLinksSlowDownSeverely) {
  slow_down_links(/*fleet_factor=*/6);
  const bool has_evicted = simulator.run_until([this] { return count_evicted_servers() > 0; }, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_evicted), "");
}

}  // namespace
}  // namespace spotps::simulation

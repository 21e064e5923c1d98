// A fleet of 24 servers in three zones, in virtual time. The links of one zone's servers and
// workers carry only a part of their normal traffic.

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

TEST_F(SlowZoneTest, IsEvictedAfterOtherFaultsAndAgainAtItsReturn) {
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
  ASSERT_EQ(count_evicted_servers(zone_index), kServerCount / kZoneCount);
  EXPECT_GE(measure_throughput(40s).relative_rate, 0.8 * kRateWithoutZone);
  EXPECT_EQ(count_evicted_servers(zone_index), kServerCount / kZoneCount);
  EXPECT_EQ(count_evicted_servers((zone_index + 2) % kZoneCount), 0);
}

TEST_F(SlowZoneTest, NoZoneIsEvictedIfAllAreEquallySlow) {
  for (size_t zone_index = 0; zone_index < kZoneCount; ++zone_index)
    limit_zone_links(zone_index, /*traffic_fraction=*/0.35);
  EXPECT_LT(measure_throughput(20s).relative_rate, kRateWithoutZone);
  expect_no_running_server_lost();
}

}  // namespace
}  // namespace spotps::simulation

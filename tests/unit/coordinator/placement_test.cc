#include "coordinator/cluster/placement.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

int compute_spread(std::span<const int> counts) {
  const auto [minimum, maximum] = std::ranges::minmax(counts);
  return maximum - minimum;
}

// Returns the number of replicas that change has placed, without swaps of read preferences.
int apply_and_count_copies(TestMap& test, const pb::ShardMapChanged& change) {
  test.apply(change);
  int copy_count = 0;
  for (const auto& shard : test.map.shards()) {
    EXPECT_TRUE(shard.replicas(0).synced() || shard.replicas(1).synced());
    if (!protocol::is_fully_synced(test.map, shard)) ++copy_count;
  }
  return copy_count;
}

// Runs rounds of rebalancing to the end, and checks that each keeps one synced replica in place.
void rebalance(TestMap& test) {
  for (int round = 0; round < 100; ++round) {
    if (test.apply(plan_rebalancing(test.map, test.capacities, 4)) == 0) return;
    for (const auto& shard : test.map.shards()) {
      ASSERT_GE(std::ranges::count_if(shard.replicas(), &pb::ShardMap::Replica::synced),
                shard.replicas_size() - 1);
    }
    test.sync_all_replicas();
  }
  FAIL() << "rebalancing does not converge";
}

TEST(PlacementTest, FirstMapIsBalancedAndSeparatesMachines) {
  const struct {
    int server_count;
    int servers_per_machine;
    uint32_t shard_count;
  } test_cases[] = {{2, 1, 1},    {2, 1, 16},   {3, 1, 16}, {7, 1, 100},
                    {24, 1, 384}, {24, 4, 384}, {24, 1, 5}, {24, 1, 4096}};
  for (const auto& [server_count, servers_per_machine, shard_count] : test_cases) {
    SCOPED_TRACE(fmt::format("{} servers, {} shards", server_count, shard_count));
    TestMap test(server_count, servers_per_machine, shard_count);
    ASSERT_EQ(test.map.shards_size(), shard_count);
    EXPECT_FALSE(has_colocated_replicas(test.map));
    EXPECT_LE(compute_spread(test.count_replicas()), 1);
    EXPECT_LE(compute_spread(test.count_replicas(1)), 1);
    EXPECT_EQ(test.apply(plan_rebalancing(test.map, test.capacities, 4)), 0);
  }
}

TEST(PlacementTest, FirstMapSpreadsEachServersPartners) {
  const TestMap test(24, 1, 384);
  std::vector<std::set<protocol::ServerId>> partners(24);
  for (const auto& shard : test.map.shards()) {
    partners[shard.replicas(0).server_id()].insert(shard.replicas(1).server_id());
    partners[shard.replicas(1).server_id()].insert(shard.replicas(0).server_id());
  }
  for (const auto& server_partners : partners) EXPECT_GE(server_partners.size(), 22);
}

TEST(PlacementTest, AServerOfHalfTheSpeedGetsHalfTheReplicasAndReads) {
  for (const bool is_first_map : {false, true}) {
    SCOPED_TRACE(is_first_map);
    TestMap test(24, 1, 144);
    test.capacities[5].speed = 0.5;
    if (is_first_map) {
      test.map.clear_shards();
      test.apply(plan_first_map(test.map, test.shard_count, test.capacities, 2));
      EXPECT_EQ(test.apply(plan_rebalancing(test.map, test.capacities, 4)), 0);
    } else {
      EXPECT_EQ(apply_and_count_copies(test, plan_rebalancing(test.map, test.capacities, 4)), 6);
      test.sync_all_replicas();
      rebalance(test);
    }
    EXPECT_EQ(test.count_replicas()[5], 6);
    EXPECT_EQ(std::ranges::max(test.count_replicas()), 13);
    EXPECT_LE(test.count_replicas(1)[5], 4);
  }
}

TEST(PlacementTest, OneMachineGetsNoMap) { EXPECT_EQ(TestMap(3, 3, 8).map.shards_size(), 0); }

TEST(PlacementTest, AStalledReplicaReturnsToItsRetiredHolderIfNoServerHasRoom) {
  TestMap test(3, 1, 1);
  const protocol::ServerId retired_holder = test.map.shards(0).replicas(1).server_id();
  test.capacities[retired_holder].share = 0;
  ASSERT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 1);
  for (ServerCapacity& capacity : test.capacities) capacity = {.max_replica_count = 0};
  EXPECT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 0);

  const protocol::ShardId shards[] = {0};
  test.capacities[test.map.shards(0).replicas(1).server_id()].stalled_shards = shards;
  ASSERT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 1);
  EXPECT_EQ(test.map.shards(0).replicas(1).server_id(), retired_holder);
  test.capacities[retired_holder].stalled_shards = shards;
  EXPECT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 0);
}

TEST(PlacementTest, ALostReplicaReturnsToItsRetiredHolderIfNoServerHasRoom) {
  TestMap test(3, 1, 1);
  const protocol::ServerId retired_holder = test.map.shards(0).replicas(1).server_id();
  test.capacities[retired_holder].share = 0;
  ASSERT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 1);
  for (ServerCapacity& capacity : test.capacities) capacity = {.max_replica_count = 1.5};

  test.capacities[test.map.shards(0).replicas(1).server_id()].availability = Availability::kLost;
  const Replacements replacements = plan_replacements(test.map, test.capacities);
  EXPECT_FALSE(replacements.lacks_capacity);
  ASSERT_EQ(test.apply(replacements.change), 1);
  EXPECT_EQ(test.map.shards(0).replicas(1).server_id(), retired_holder);
}

TEST(PlacementTest, ServersThatHeldAllReplicasTakeThemBackFromALostNewServer) {
  for (int server_count = 3; server_count <= 8; ++server_count) {
    SCOPED_TRACE(server_count);
    TestMap test(server_count, 1, 24);
    ServerCapacity& new_server = test.capacities.back();
    new_server.availability = Availability::kLost;
    test.map.clear_shards();
    test.apply(plan_first_map(test.map, test.shard_count, test.capacities, 2));
    const int replica_count = std::ranges::max(test.count_replicas());
    for (ServerCapacity& capacity : test.capacities) {
      capacity = {.max_replica_count = replica_count + 1.0};
    }
    ASSERT_GT(test.apply(plan_rebalancing(test.map, test.capacities, 24)), 0);

    new_server.availability = Availability::kLost;
    test.apply(plan_replacements(test.map, test.capacities).change);
    EXPECT_EQ(test.count_replicas().back(), 0);
    EXPECT_LE(std::ranges::max(test.count_replicas()), replica_count + 1);
  }
}

TEST(PlacementTest, AnEvictionUsesTheRoomToGrowOnlyIfTheJobHasStopped) {
  TestMap test(3, 1, 12);
  for (ServerCapacity& capacity : test.capacities) {
    capacity = {.max_replica_count = 12, .max_balanced_replica_count = 10};
  }
  test.capacities[2].share = 0;
  test.apply(plan_replacements(test.map, test.capacities).change);
  test.sync_all_replicas();
  EXPECT_EQ(test.count_replicas()[2], 4);

  test.capacities[2].stops_job = true;
  test.apply(plan_replacements(test.map, test.capacities).change);
  EXPECT_EQ(test.count_replicas()[2], 0);
}

TEST(PlacementTest, ALostServersReplicasSpreadOverTheOthers) {
  TestMap test(24, 1, 384);
  test.capacities[23].availability = Availability::kLost;
  EXPECT_EQ(apply_and_count_copies(test, plan_replacements(test.map, test.capacities).change), 32);
  const std::vector<int> counts = test.count_replicas();
  EXPECT_EQ(counts[23], 0);
  EXPECT_LE(compute_spread(std::span(counts).first(23)), 1);
  test.sync_all_replicas();
  EXPECT_EQ(test.apply(plan_rebalancing(test.map, test.capacities, 4)), 0);
}

TEST(PlacementTest, WithoutAThirdMachineALostServerKeepsItsReplicas) {
  TestMap test(4, 2, 16);
  test.capacities[2].availability = test.capacities[3].availability = Availability::kLost;
  EXPECT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 0);
}

TEST(PlacementTest, AShardWithTwoLostReplicasWaits) {
  TestMap test(4, 1, 1);
  for (const auto& replica : test.map.shards(0).replicas()) {
    test.capacities[replica.server_id()].availability = Availability::kLost;
  }
  EXPECT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 0);
}

TEST(PlacementTest, ARetiredReplicaReturnsIfBothSuccessorsAreLostBeforeTheirSync) {
  TestMap test(4, 1, 1);
  const auto set_availability = [&](const pb::ShardMap::Shard& shard, Availability availability) {
    for (const auto& replica : shard.replicas()) {
      test.capacities[replica.server_id()].availability = availability;
    }
  };
  const pb::ShardMap::Shard first_shard = test.map.shards(0);
  for (const auto& replica : first_shard.replicas()) {
    test.capacities[replica.server_id()].availability = Availability::kLost;
    ASSERT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 1);
  }
  set_availability(test.map.shards(0), Availability::kLost);
  set_availability(first_shard, Availability::kLive);
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(test.apply(plan_replacements(test.map, test.capacities).change), 1);
  }
  for (const auto& replica : first_shard.replicas()) {
    EXPECT_NE(protocol::find_replica(test.map.shards(0), replica.server_id()), nullptr);
  }
}

TEST(PlacementTest, AServerThatRestartsOnItsPartnersMachineIsReplaced) {
  TestMap test(3, 1, 12);
  test.start_server(0, "machine-1");
  ASSERT_TRUE(has_colocated_replicas(test.map));
  test.apply(plan_replacements(test.map, test.capacities).change);
  EXPECT_FALSE(has_colocated_replicas(test.map));
  for (const auto& shard : test.map.shards()) {
    EXPECT_TRUE(shard.replicas(0).synced() || shard.replicas(1).synced());
  }
}

TEST(PlacementTest, ANewServerGetsReplicasInProportionToItsShare) {
  TestMap test(3, 1, 48);
  test.start_server(3, "machine-3");
  test.capacities[3].share = 0;
  EXPECT_EQ(test.apply(plan_rebalancing(test.map, test.capacities, 4)), 0);
  test.capacities[3].share = 0.25;
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), (std::vector{30, 30, 30, 6}));
  test.capacities[3].share = 1;
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), std::vector(4, 24));
  EXPECT_LE(compute_spread(test.count_replicas(1)), 1);
}

TEST(PlacementTest, LostReplicasMoveOnlyIfAllOfThemFit) {
  TestMap test(5, 1, 20);
  test.capacities.assign(5, {.max_replica_count = 9, .max_balanced_replica_count = 8});
  test.capacities[0].availability = Availability::kLost;
  const Replacements replacements = plan_replacements(test.map, test.capacities);
  EXPECT_TRUE(replacements.lacks_capacity);
  EXPECT_EQ(test.apply(replacements.change), 0);
  test.start_server(5, "machine-5");
  test.capacities[5].share = 0;
  EXPECT_EQ(apply_and_count_copies(test, plan_replacements(test.map, test.capacities).change), 8);
  EXPECT_EQ(test.count_replicas(), (std::vector{0, 9, 9, 9, 9, 4}));
}

TEST(PlacementTest, ALargeShardGoesOnlyToAServerWithRoomForIt) {
  TestMap test(4, 1, 4);
  const std::vector<double> shard_weights = {10, 0.1, 0.1, 0.1};
  const protocol::ServerId holder = test.map.shards(0).replicas(0).server_id();
  test.capacities.assign(4, {.max_replica_count = 9, .max_balanced_replica_count = 9});
  EXPECT_FALSE(can_drain_server(test.map, test.capacities, holder, shard_weights));
  test.capacities[holder].availability = Availability::kLost;
  EXPECT_TRUE(plan_replacements(test.map, test.capacities, shard_weights).lacks_capacity);
  test.start_server(4, "machine-4");
  test.capacities[4] = {.max_replica_count = 10.5, .max_balanced_replica_count = 10.5};
  test.apply(plan_replacements(test.map, test.capacities, shard_weights).change);
  EXPECT_NE(protocol::find_replica(test.map.shards(0), 4), nullptr);
}

TEST(PlacementTest, AFullServerShedsReplicasOnlyToServersWithRoom) {
  TestMap test(4, 1, 20);
  test.capacities[0] = {.max_replica_count = 7, .max_balanced_replica_count = 6};
  test.capacities[1] =
      test.capacities[2] = {.max_replica_count = 11, .max_balanced_replica_count = 10};
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), (std::vector{7, 10, 10, 13}));
}

TEST(PlacementTest, AServerWithoutAShareKeepsOnlyTheLastSyncedReplicas) {
  TestMap test(4, 1, 20);
  const protocol::ServerId server_id = test.map.shards(0).replicas(0).server_id();
  test.map.mutable_shards(0)->mutable_replicas(1)->set_synced(false);
  test.capacities[server_id].share = 0;
  test.apply(plan_replacements(test.map, test.capacities).change);
  EXPECT_EQ(test.count_replicas()[server_id], 1);
  EXPECT_EQ(test.map.shards(0).replicas(0).server_id(), server_id);
}

TEST(PlacementTest, TwoDrainingServersAreEmptied) {
  TestMap test(5, 1, 40);
  test.map.mutable_servers(0)->set_draining(true);
  test.map.mutable_servers(1)->set_draining(true);
  rebalance(test);
  const std::vector<int> counts = test.count_replicas();
  EXPECT_EQ(counts[0] + counts[1], 0);
  EXPECT_LE(compute_spread(std::span(counts).subspan(2)), 1);
}

TEST(PlacementTest, DrainedServersNeverReceiveBothReplicas) {
  TestMap test(4, 1, 24);
  test.map.mutable_servers(2)->set_draining(true);
  test.map.mutable_servers(3)->set_draining(true);
  rebalance(test);
  for (const int server_id : {0, 1}) {
    test.capacities[server_id].availability = Availability::kLost;
    const Replacements replacements = plan_replacements(test.map, test.capacities);
    EXPECT_FALSE(replacements.lacks_capacity);
    test.apply(replacements.change);
    test.sync_all_replicas();
  }
  EXPECT_EQ(test.count_replicas()[0], 0);
  EXPECT_EQ(test.count_replicas()[1], 24);
}

TEST(PlacementTest, RandomLossesAndRestartsKeepReplicasSeparateAndEndBalanced) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    const int machine_count = 3 + generator() % 4;
    const int servers_per_machine = 1 + generator() % 2;
    TestMap test(machine_count * servers_per_machine, servers_per_machine, 1 + generator() % 60);
    for (int step = 0; step < 6; ++step) {
      const protocol::ServerId server_id = generator() % test.capacities.size();
      test.capacities[server_id].availability = Availability::kLost;
      test.apply(plan_replacements(test.map, test.capacities).change);
      ASSERT_EQ(test.count_replicas()[server_id], 0);
      test.sync_all_replicas();
      test.start_server(server_id, std::string(test.map.servers(server_id).machine()));
      rebalance(test);
      ASSERT_FALSE(has_colocated_replicas(test.map));
      ASSERT_LE(compute_spread(test.count_replicas()), 2);
    }
  }
}

// Returns the lowest number of zones among the shards' replicas.
size_t count_zones_per_shard(const pb::ShardMap& map) {
  size_t min_count = SIZE_MAX;
  for (const auto& shard : map.shards()) {
    std::set<std::string> zones;
    for (const auto& replica : shard.replicas())
      zones.insert(map.servers(replica.server_id()).zone());
    min_count = std::min(min_count, zones.size());
  }
  return min_count;
}

void set_zone_availability(TestMap& test, const std::string& zone, Availability availability) {
  for (int server_id = 0; server_id < test.map.servers_size(); ++server_id) {
    if (test.map.servers(server_id).zone() == zone)
      test.capacities[server_id].availability = availability;
  }
}

TEST(PlacementTest, ReplicasUseAllZonesThroughTheLossAndReturnOfOne) {
  for (const uint32_t replica_count : {2, 3}) {
    for (const uint32_t zone_count : {2, 3, 4}) {
      SCOPED_TRACE(fmt::format("{} replicas, {} zones", replica_count, zone_count));
      TestMap test(24, 1, 144, replica_count, static_cast<int>(zone_count));
      EXPECT_EQ(count_zones_per_shard(test.map), std::min(replica_count, zone_count));
      EXPECT_LE(compute_spread(test.count_replicas()), 1);
      EXPECT_LE(compute_spread(test.count_replicas(1)), 1);
      EXPECT_EQ(test.apply(plan_rebalancing(test.map, test.capacities, 4)), 0);

      set_zone_availability(test, "zone-0", Availability::kLost);
      while (test.apply(plan_replacements(test.map, test.capacities).change) > 0) {
      }
      EXPECT_EQ(test.count_replicas()[0], 0);
      EXPECT_LE(std::ranges::max(test.count_replicas()),
                144 * replica_count * zone_count / (zone_count - 1) / 24 + 1);
      EXPECT_FALSE(has_colocated_replicas(test.map));
      EXPECT_EQ(count_zones_per_shard(test.map), std::min(replica_count, zone_count - 1));

      test.sync_all_replicas();
      set_zone_availability(test, "zone-0", Availability::kLive);
      rebalance(test);
      EXPECT_EQ(count_zones_per_shard(test.map), std::min(replica_count, zone_count));
      EXPECT_LE(compute_spread(test.count_replicas()), 1);
    }
  }
}

TEST(PlacementTest, ASmallZoneHoldsAReplicaOfEveryShardUntilItIsDrained) {
  TestMap test(3, 1, 12, 2, 2);
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), (std::vector{6, 12, 6}));
  test.map.mutable_servers(1)->set_draining(true);
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), (std::vector{12, 0, 12}));
}

TEST(PlacementTest, ADrainKeepsReplicasInDifferentZones) {
  TestMap test(4, 1, 24, 2, 2);
  test.map.mutable_servers(0)->set_draining(true);
  rebalance(test);
  EXPECT_EQ(test.count_replicas(), (std::vector{0, 12, 24, 12}));
}

TEST(PlacementTest, ALostReplicaJoinsItsPartnersZoneIfTheOthersAreFull) {
  TestMap test(4, 1, 24, 2, 2);
  test.capacities[0].availability = Availability::kLost;
  test.capacities[2].max_replica_count = 18;
  test.apply(plan_replacements(test.map, test.capacities).change);
  EXPECT_EQ(test.count_replicas()[0], 0);
  EXPECT_EQ(test.count_replicas()[2], 18);
}

}  // namespace
}  // namespace spotps::coordinator

#include "coordinator/cluster/dense_placement.h"

#include <gmock/gmock.h>

#include "coordinator/cluster/placement.h"
#include "protocol/window_state.h"
#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kServerCount = 24;
constexpr uint32_t kShardCount = 6 * kServerCount;

pb::ShardMapChanged make_first_map() {
  pb::ShardMap map;
  for (uint32_t server = 0; server < kServerCount; ++server)
    map.add_servers()->set_machine(std::to_string(server));
  return plan_first_map(map, kShardCount, std::vector<ServerCapacity>(kServerCount), 2);
}

std::multiset<std::vector<protocol::ServerId>> list_placements(const pb::ShardMapChanged& map) {
  std::multiset<std::vector<protocol::ServerId>> placements;
  for (const auto& placement : map.placements())
    placements.emplace(placement.server_ids().begin(), placement.server_ids().end());
  return placements;
}

int count_busiest_replicas(const pb::ShardMapChanged& map, uint64_t first_key, int row_count) {
  std::vector<int> counts(kServerCount);
  for (uint64_t key = first_key; key < first_key + row_count; ++key) {
    const auto shard = static_cast<int>(protocol::get_shard(key, kShardCount));
    for (const protocol::ServerId server : map.placements(shard).server_ids()) ++counts[server];
  }
  return std::ranges::max(counts);
}

TEST(DensePlacementTest, SpreadsAFewDozenRowsAndKeepsThePlacements) {
  for (const auto& [model, first_key] :
       {std::pair("dcn", uint64_t{0}), std::pair("custom", protocol::kFirstCustomDenseKey)}) {
    pb::JobSpec spec;
    spec.set_model(model);
    spec.add_tables()->set_optimizer(pb::OPTIMIZER_MUON);
    pb::ShardMapChanged map = make_first_map();
    spread_dense_rows(spec, map);
    EXPECT_EQ(list_placements(map), list_placements(make_first_map()));
    for (int row_count = 1; row_count <= 48; ++row_count) {
      const int even_count = (2 * row_count + kServerCount - 1) / kServerCount;
      EXPECT_LE(count_busiest_replicas(map, first_key, row_count), even_count + 1)
          << model << row_count;
    }
  }
}

TEST(DensePlacementTest, SpreadsTheRowsOfALostZone) {
  pb::JobSpec spec;
  spec.set_model("dcn");
  spec.set_shard_count(kShardCount);
  spec.add_tables()->set_optimizer(pb::OPTIMIZER_MUON);
  for (uint32_t lost_zone = 0; lost_zone < 3; ++lost_zone) {
    TestMap test(kServerCount, 1, kShardCount, 2, /*zone_count=*/3);
    test.map.clear_shards();
    pb::ShardMapChanged first_map = plan_first_map(test.map, kShardCount, test.capacities, 2);
    spread_dense_rows(spec, first_map);
    test.apply(first_map);
    for (uint32_t server = lost_zone; server < kServerCount; server += 3)
      test.capacities[server].availability = Availability::kLost;
    const pb::ShardMapChanged change =
        plan_replacements(test.map, test.capacities, {}, sort_shards_by_dense_keys(spec)).change;
    for (const auto& placement : change.placements())
      *first_map.mutable_placements(static_cast<int>(placement.shard())) = placement;
    test.apply(change);
    EXPECT_EQ(std::ranges::max(test.count_replicas()), 18);
    // In the ascending order of shards, the busiest server has up to 3, 5 and 10.
    for (const auto& [row_count, max_count] : {std::pair(12, 2), {24, 3}, {44, 8}})
      EXPECT_LE(count_busiest_replicas(first_map, 0, row_count), max_count) << row_count;
  }
}

TEST(DensePlacementTest, LeavesAJobWithoutAWindowedTable) {
  pb::JobSpec spec;
  spec.add_tables()->set_optimizer(pb::OPTIMIZER_ADAGRAD);
  pb::ShardMapChanged map = make_first_map();
  spread_dense_rows(spec, map);
  EXPECT_EQ(map.SerializeAsString(), make_first_map().SerializeAsString());
}

}  // namespace
}  // namespace spotps::coordinator

#include "coordinator/cluster/replica_status.h"

#include <gtest/gtest.h>

#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

// Servers 0 and 2 are in one zone, and 1 and 3 in the other. All are live.
pb::JobStatus get_status_during_move(const std::vector<protocol::ServerId>& source_ids,
                                     const std::vector<protocol::ServerId>& target_ids) {
  TestMap test(4, 1, /*shard_count=*/1, /*replica_count=*/2, /*zone_count=*/2);
  for (const auto* server_ids : {&source_ids, &target_ids}) {
    test.sync_all_replicas();
    pb::ShardMapChanged change;
    change.add_placements()->mutable_server_ids()->Assign(server_ids->begin(), server_ids->end());
    test.apply(change);
  }
  ServerHealth health{.liveness = Liveness::kLive};
  health.report.set_incarnation(1);
  pb::JobStatus status;
  fill_shard_counts(test.map, std::vector(4, health), /*is_rebalancing=*/true, status);
  return status;
}

TEST(ReplicaStatusTest, AMoveWithinAZoneKeepsTheRedundancy) {
  const pb::JobStatus status = get_status_during_move({0, 1}, {0, 3});
  EXPECT_EQ(status.under_replicated_shard_count(), 0);
  EXPECT_EQ(status.moving_shard_count(), 1);
}

TEST(ReplicaStatusTest, AMoveOutOfThePartnersZoneLeavesTheEarlierCommitsInOneZone) {
  EXPECT_EQ(get_status_during_move({0, 2}, {0, 1}).under_replicated_shard_count(), 1);
}

TEST(ReplicaStatusTest, AMoveIntoThePartnersZoneLeavesTheLaterCommitsInOneZone) {
  EXPECT_EQ(get_status_during_move({0, 1}, {0, 2}).under_replicated_shard_count(), 1);
}

}  // namespace
}  // namespace spotps::coordinator

#include "coordinator/cluster/eviction_policy.h"

#include <gtest/gtest.h>

#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

class EvictionPolicyTest : public testing::Test {
 protected:
  // Returns the servers that are evicted within duration.
  std::vector<protocol::ServerId> run_for(base::Duration duration) {
    std::vector<protocol::ServerId> evicted_ids;
    for (const base::TimePoint end_time = now + duration; now < end_time; now += 200ms) {
      const auto server_id =
          policy.update(test.map, servers, test.availability, failure_reports, now);
      if (!server_id) continue;
      evicted_ids.push_back(*server_id);
      test.availability[*server_id] = Availability::kEvicted;
      test.apply(plan_replacements(test.map, test.availability));
      test.sync_all_replicas();
    }
    return evicted_ids;
  }

  PlacementOptions options;
  EvictionPolicy policy{options};
  TestMap test{7, 1, 28};
  std::vector<ServerHealth> servers{7};
  ServerFailureReports failure_reports{.busy_worker_count = 100};
  base::TimePoint now;
};

TEST_F(EvictionPolicyTest, EvictsAfterMostWorkersHaveReportedForTheTimeout) {
  failure_reports.worker_counts_by_server[2] = 51;
  EXPECT_TRUE(run_for(options.eviction_timeout).empty());
  EXPECT_EQ(run_for(200ms), std::vector<protocol::ServerId>{2});
  EXPECT_TRUE(policy.is_evicted(2, test.map, now));
  EXPECT_FALSE(policy.is_evicted(2, test.map, now + options.eviction_duration));
  test.start_server(2, "machine-2");
  EXPECT_FALSE(policy.is_evicted(2, test.map, now));
}

TEST_F(EvictionPolicyTest, IgnoresAMinorityOfWorkers) {
  failure_reports.worker_counts_by_server[2] = 50;
  EXPECT_TRUE(run_for(60s).empty());
}

TEST_F(EvictionPolicyTest, AStalledDiskIsEvictedForAsLongAsItStalls) {
  servers[4].report.set_sync_stall_ms(5000);
  EXPECT_EQ(run_for(10 * options.eviction_duration), std::vector<protocol::ServerId>{4});
  EXPECT_TRUE(policy.is_evicted(4, test.map, now));
}

TEST_F(EvictionPolicyTest, LimitsTheRate) {
  failure_reports.worker_counts_by_server = {{1, 100}, {2, 100}};
  EXPECT_EQ(run_for(options.eviction_timeout + options.eviction_interval).size(), 1);
  EXPECT_EQ(run_for(200ms).size(), 1);
}

TEST_F(EvictionPolicyTest, EvictsNoneWhenMostServersFail) {
  for (protocol::ServerId server_id = 0; server_id < 4; ++server_id) {
    servers[server_id].report.set_sync_stall_ms(5000);
  }
  EXPECT_TRUE(run_for(60s).empty());
}

TEST_F(EvictionPolicyTest, KeepsTheOnlySyncedReplica) {
  const protocol::ServerId failing_id = test.map.shards(0).replicas(0).server_id();
  test.map.mutable_shards(0)->mutable_replicas(1)->set_synced(false);
  failure_reports.worker_counts_by_server[failing_id] = 100;
  EXPECT_TRUE(run_for(60s).empty());
}

}  // namespace
}  // namespace spotps::coordinator

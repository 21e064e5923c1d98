#include "coordinator/cluster/reachability_policy.h"

#include <gtest/gtest.h>

#include "unit/coordinator/test_maps.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

struct WorkerGroup {
  size_t worker_count = 0;
  ServerSet unreachable_ids;
};

class ReachabilityPolicyTest : public testing::Test {
 protected:
  // Returns the excluded servers.
  ServerSet run_for(base::Duration duration, const std::vector<WorkerGroup>& groups) {
    std::vector<ServerSet> unreachable_sets;
    for (const WorkerGroup& group : groups)
      unreachable_sets.insert(unreachable_sets.end(), group.worker_count, group.unreachable_ids);
    for (const base::TimePoint end_time = now + duration; now < end_time; now += 100ms)
      policy.update(test.map, is_lost, unreachable_sets, now);
    ServerSet excluded_ids;
    for (protocol::ServerId server_id = 0; server_id < is_lost.size(); ++server_id) {
      if (policy.is_excluded(server_id)) excluded_ids.insert(server_id);
    }
    return excluded_ids;
  }

  // Server i is in zone i % 3.
  TestMap test{6, 1, 24, 2, 3};
  std::vector<bool> is_lost = std::vector<bool>(6);
  ReachabilityPolicy policy;
  base::TimePoint now;
};

TEST_F(ReachabilityPolicyTest, KeepsTheLargestSetThatCanCommit) {
  const struct {
    const char* name;
    std::vector<WorkerGroup> groups;
    ServerSet expected_ids;
  } test_cases[] = {
      {"no worker", {}, {}},
      {"one worker is isolated", {{1, {0, 1, 2, 3, 4, 5}}, {2, {}}}, {}},
      {"few workers lack a zone", {{3, {0, 3}}, {9, {}}}, {}},
      {"most workers lack a zone", {{8, {0, 3}}, {4, {}}}, {0, 3}},
      {"two zones are cut", {{5, {0, 3}}, {7, {1, 4}}}, {1, 4}},
      {"two zones are evicted", {{12, {0, 1, 3, 4}}}, {0, 1, 3, 4}},
      {"one machine would remain", {{12, {0, 1, 2, 3, 4}}}, {}},
      {"no worker reports the whole set", {{6, {0}}, {6, {3}}}, {0, 3}},
      {"the larger side lacks shards", {{5, {0, 3}}, {7, {1, 2}}}, {0, 3}},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    policy = {};
    EXPECT_EQ(run_for(1100ms, test_case.groups), test_case.expected_ids);
  }
}

TEST_F(ReachabilityPolicyTest, WaitsForTheReportsOfBothSides) {
  EXPECT_EQ(run_for(500ms, {{5, {0, 3}}, {1, {}}}), ServerSet());
  EXPECT_TRUE(policy.has_unresolved_partition());
  EXPECT_EQ(run_for(700ms, {{5, {0, 3}}, {7, {1, 4}}}), ServerSet({1, 4}));
  EXPECT_FALSE(policy.has_unresolved_partition());
}

TEST_F(ReachabilityPolicyTest, ChangesSidesOnlyForALargeGain) {
  EXPECT_EQ(run_for(2s, {{20, {0, 3}}, {21, {1, 4}}}), ServerSet({1, 4}));
  EXPECT_EQ(run_for(1min, {{21, {0, 3}}, {20, {1, 4}}}), ServerSet({1, 4}));
  EXPECT_EQ(run_for(2s, {{21, {0, 3}}, {17, {1, 4}}}), ServerSet({0, 3}));
  EXPECT_EQ(run_for(100ms, {{38, {}}}), ServerSet());
}

TEST_F(ReachabilityPolicyTest, AnOutageOfAllLinksEvictsNoServer) {
  const ServerSet all_ids = {0, 1, 2, 3, 4, 5};
  EXPECT_EQ(run_for(4s, {{11, all_ids}, {1, {0, 1, 3, 4}}}), ServerSet());
  EXPECT_EQ(run_for(2s, {{12, all_ids}}), ServerSet());
  EXPECT_EQ(run_for(4s, {{8, {0}}, {4, {}}}), ServerSet());
  EXPECT_EQ(run_for(5s, {{12, {}}}), ServerSet());
  EXPECT_EQ(run_for(1100ms, {{12, {0}}}), ServerSet({0}));
}

TEST_F(ReachabilityPolicyTest, IsolatedWorkersOnlyDelayAnEviction) {
  EXPECT_EQ(run_for(5100ms, {{8, {0, 1, 2, 3, 4, 5}}, {4, {0, 3}}}), ServerSet({0, 3}));
}

TEST_F(ReachabilityPolicyTest, LostServersDoNotRemain) {
  is_lost = {false, false, false, true, true, true};
  EXPECT_EQ(run_for(2s, {{12, {0, 1}}}), ServerSet());
  EXPECT_TRUE(policy.has_unresolved_partition());
  EXPECT_EQ(run_for(2s, {{12, {0}}}), ServerSet({0}));
}

}  // namespace
}  // namespace spotps::coordinator

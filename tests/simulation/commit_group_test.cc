// Commits that wait for others to share a transaction.

#include <gtest/gtest.h>

#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

ClusterShape make_shape(uint32_t worker_count, base::Duration max_group_interval) {
  return {.worker_count = worker_count,
          .partition_count = 2 * worker_count,
          .clock_count = 10,
          .staleness_bound = 3,
          .coordinator_options = {.log = {.max_group_interval = max_group_interval}}};
}

struct JobCost {
  protocol::LogIndex batch_count;
  base::Duration duration;
};

JobCost measure_job(const ClusterShape& shape) {
  Scenario scenario(shape);
  const base::TimePoint start_time = scenario.simulator.now();
  const protocol::JobState& state = scenario.cluster.get_job_state();
  scenario.wait_until([&] { return state.get_phase() == pb::PHASE_SEALED; });
  return {state.get_log_index(), scenario.simulator.now() - start_time};
}

TEST(CommitGroupTest, ManyUnitsInFlightShareTransactions) {
  EXPECT_LT(2 * measure_job(make_shape(32, 30ms)).batch_count,
            measure_job(make_shape(32, 0ms)).batch_count);
}

TEST(CommitGroupTest, CommitsThatArriveDuringEveryTransactionStillFormGroups) {
  ClusterShape shape = make_shape(32, 30ms);
  shape.compute_time = 20ms;
  shape.clock_count = 20;
  const JobCost cost = measure_job(shape);
  // A complete group has a quarter of the units in flight, and each worker has at least one.
  EXPECT_LT(cost.batch_count, shape.partition_count * shape.clock_count / (shape.worker_count / 4));
}

TEST(CommitGroupTest, FewUnitsInFlightNeverWait) {
  EXPECT_EQ(measure_job(make_shape(2, 30ms)).duration, measure_job(make_shape(2, 0ms)).duration);
}

TEST(CommitGroupTest, AnIncompleteGroupIsWrittenAfterTheInterval) {
  Scenario scenario(make_shape(32, 30ms));
  const client::Grant grant = scenario.wait_for_push();
  scenario.set_action(PacketAction::kDrop, [grant](const Packet& packet) {
    return packet.message.has_commit_request() &&
           packet.message.commit_request().attempt_id() != grant.attempt_id;
  });
  const base::TimePoint start_time = scenario.simulator.now();
  scenario.wait_for_commit(grant.unit);
  EXPECT_LT(scenario.simulator.now() - start_time, rpc::kPollInterval / 2);
}

}  // namespace
}  // namespace spotps::simulation

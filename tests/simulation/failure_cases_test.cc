// Scripted interleavings that each broke, or could break, a safety rule. Every test ends with the
// full check of the model, the replicas and the history.

#include <gtest/gtest.h>

#include "simulation/random_run.h"
#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

// With one shard, its replicas are the only servers that matter. The wide bound and the long job
// keep other workers busy while a test holds one attempt back.
ClusterShape make_single_shard_shape(uint32_t server_count) {
  return {
      .server_count = server_count, .shard_count = 1, .clock_count = 150, .staleness_bound = 40};
}

TEST(FailureCaseTest, NoShardAppliesAPartlyStagedAttempt) {
  Scenario scenario;
  const client::Grant grant = scenario.wait_for_push();
  scenario.set_action(PacketAction::kDrop, [&](const Packet& packet) {
    return packet.message.stage_request().attempt_id() == grant.attempt_id &&
           packet.receiver != scenario.cluster.servers.front().name;
  });
  scenario.simulator.run_for(20ms);
  scenario.cluster.crash_host(scenario.worker, /*is_power_loss=*/false);
  scenario.wait_for_commit(grant.unit);
  EXPECT_EQ(scenario.get_logged_outcome(grant), protocol::AttemptOutcome::kAborted);
}

TEST(FailureCaseTest, ALateCommitOfAPausedWorkerIsRejected) {
  Scenario scenario;
  const client::Grant grant = scenario.hold_commit_request();
  scenario.worker.process->set_paused(true);
  scenario.wait_for_commit(grant.unit);
  scenario.cluster.heal_all_faults();
  EXPECT_EQ(scenario.wait_for_outcome(grant), PushOutcome::kRejected);
}

TEST(FailureCaseTest, ACommitDeliveredAfterItsWorkerExitedHasNoEffect) {
  Scenario scenario;
  const client::Grant grant = scenario.hold_commit_request();
  scenario.cluster.crash_host(scenario.worker, /*is_power_loss=*/false);
  scenario.wait_for_commit(grant.unit);
  scenario.cluster.network.set_filter(nullptr);
  scenario.simulator.run_for(1s);
  EXPECT_EQ(scenario.get_logged_outcome(grant), protocol::AttemptOutcome::kAborted);
}

TEST(FailureCaseTest, ARetryAfterALostReplyIsCommitted) {
  for (const bool has_failover : {false, true}) {
    SCOPED_TRACE(has_failover ? "with failover" : "without failover");
    Scenario scenario({.clock_count = 60});
    const client::Grant grant = scenario.wait_for_push();
    const auto is_reply = [&](const Packet& packet) {
      return packet.message.commit_reply().attempt_id() == grant.attempt_id;
    };
    scenario.set_action(PacketAction::kDrop, is_reply);
    scenario.wait_for_packet(is_reply);
    scenario.simulator.run_for(20ms);
    EXPECT_FALSE(scenario.cluster.get_checker().get_outcome(grant.attempt_id));
    if (has_failover)
      scenario.cluster.crash_host(*scenario.cluster.find_active_coordinator(), true);
    scenario.cluster.network.set_filter(nullptr);
    EXPECT_EQ(scenario.wait_for_outcome(grant), PushOutcome::kSaved);
  }
}

TEST(FailureCaseTest, AStageAcknowledgementDoesNotOutliveItsDisk) {
  Scenario scenario(make_single_shard_shape(2));
  Host& first = scenario.get_replica(0);
  Host& second = scenario.get_replica(1);
  const client::Grant grant = scenario.hold_commit_request();
  // The worker does not learn the new map, so it commits on the strength of the lost stage.
  scenario.cluster.network.cut_link(scenario.cluster.find_active_coordinator()->name,
                                    scenario.worker.name);
  scenario.restart_with_empty_disk(first);
  scenario.wait_until([&] { return scenario.cluster.is_redundancy_restored(); });
  scenario.drop_shard_copies();
  scenario.simulator.run_for(50ms);
  scenario.cluster.network.heal_all_links();
  EXPECT_EQ(scenario.wait_for_outcome(grant), PushOutcome::kSaved);
  scenario.restart_with_empty_disk(second);
}

TEST(FailureCaseTest, OnlyARetiredReplicaHasTheData) {
  Scenario scenario(make_single_shard_shape(3));
  Host& retired = scenario.get_replica(0);
  Host& partner = scenario.get_replica(1);
  scenario.drop_shard_copies();
  scenario.pause_until_replaced(retired);
  scenario.simulator.run_for(500ms);
  scenario.restart_with_empty_disk(partner);
  scenario.simulator.run_for(5s);
  EXPECT_FALSE(scenario.cluster.is_redundancy_restored());
}

TEST(FailureCaseTest, AShardMovesAwayAndBackWithOneDiskLoss) {
  constexpr int kStepCount = 5;
  for (int lost_index = 0; lost_index < 3; ++lost_index) {
    for (int loss_step = 0; loss_step < kStepCount; ++loss_step) {
      SCOPED_TRACE(fmt::format("server {} loses its disk before step {}", lost_index, loss_step));
      Scenario scenario(make_single_shard_shape(3));
      Host& origin = scenario.get_replica(0);
      Host& partner = scenario.get_replica(1);
      Host& spare = *std::ranges::find_if(scenario.cluster.servers, [&](const Host& server) {
        return &server != &origin && &server != &partner;
      });
      scenario.drop_shard_copies();
      const std::array<std::function<void()>, kStepCount> steps = {
          [&] { scenario.pause_until_replaced(origin); },
          [&] { origin.process->set_paused(false); }, [&] { scenario.pause_until_replaced(spare); },
          [&] { spare.process->set_paused(false); },
          [&] { EXPECT_FALSE(scenario.cluster.is_redundancy_restored()); }};
      for (int step = 0; step < kStepCount; ++step) {
        if (step == loss_step)
          scenario.restart_with_empty_disk(scenario.cluster.servers[lost_index]);
        scenario.simulator.run_for(300ms);
        steps[step]();
        scenario.simulator.run_for(300ms);
      }
    }
  }
}

TEST(FailureCaseTest, AnUndecidedSliceSurvivesCheckpointsAndARestart) {
  ClusterShape shape = make_single_shard_shape(2);
  shape.server_options.checkpoint_batch_count = 1;
  shape.server_options.checkpoint_wal_bytes = 16384;
  shape.server_options.wal_segment_bytes = 8192;
  Scenario scenario(shape);
  const client::Grant grant = scenario.hold_commit_request();
  scenario.simulator.run_for(900ms);
  scenario.set_action(PacketAction::kHold,
                      [](const Packet& packet) { return packet.message.has_log_update(); });
  EXPECT_EQ(scenario.wait_for_outcome(grant), PushOutcome::kSaved);
  for (Host& server : scenario.cluster.servers) scenario.cluster.crash_host(server, true);
}

TEST(FailureCaseTest, OrphansBeyondTheStagingBudgetAreFreed) {
  for (const bool is_failover : {false, true}) {
    SCOPED_TRACE(is_failover ? "failover" : "mass revocation");
    ClusterShape shape{.worker_count = 8, .partition_count = 8, .clock_count = 30};
    shape.server_options.staged_bytes_budget = 1024;
    Scenario scenario(shape);
    scenario.set_action(PacketAction::kDrop,
                        [](const Packet& packet) { return packet.message.has_commit_request(); });
    scenario.wait_for_packet(
        [](const Packet& packet) { return packet.message.server_report().overloaded(); });
    if (is_failover) scenario.cluster.crash_host(*scenario.cluster.find_active_coordinator(), true);
    for (Host& worker : scenario.cluster.workers) scenario.cluster.crash_host(worker, true);
  }
}

TEST(FailureCaseTest, AReplicaThatItsNewServerCannotInstallMovesAgain) {
  Scenario scenario(make_single_shard_shape(3));
  Host& replaced_server = scenario.get_replica(0);
  scenario.set_action(PacketAction::kDrop,
                      [](const Packet& packet) { return packet.message.has_replica_query(); });
  scenario.pause_until_replaced(replaced_server);
  // Placement has acted on the report from before the shortage.
  Host& new_server = scenario.get_replica(1);
  const uint64_t free_memory_bytes = std::exchange(new_server.free_memory_bytes, 0);
  scenario.simulator.run_for(500ms);
  scenario.cluster.network.set_filter(nullptr);
  replaced_server.process->set_paused(false);
  scenario.wait_until(
      [&] { return scenario.cluster.get_job_state().count_under_replicated_shards() == 0; });
  EXPECT_NE(&scenario.get_replica(0), &new_server);
  EXPECT_NE(&scenario.get_replica(1), &new_server);
  new_server.free_memory_bytes = free_memory_bytes;
}

TEST(FailureCaseTest, ServersOnEachOthersDisksKeepTheFiles) {
  Scenario scenario({.server_count = 4, .shard_count = 12, .clock_count = 30});
  std::deque<Host>& servers = scenario.cluster.servers;
  const uint64_t unit_count = scenario.cluster.get_job_state().get_committed_unit_count();
  for (int swap_count = 0; swap_count < 2; ++swap_count) {
    for (Host& server : servers) scenario.cluster.crash_host(server, /*is_power_loss=*/false);
    scenario.simulator.run_for(1s);
    // Only commits that were in flight may have been added.
    EXPECT_LE(scenario.cluster.get_job_state().get_committed_unit_count(), unit_count + 3);
    std::swap(servers[0].disk, servers[2].disk);
    std::swap(servers[1].disk, servers[3].disk);
    for (Host& server : servers) scenario.cluster.start_host(server);
    scenario.simulator.run_for(20s);
  }
}

TEST(FailureCaseTest, ATransactionAppliesAfterItsTimeout) {
  for (const base::Duration delay : {700ms, 2000ms, 6000ms}) {
    SCOPED_TRACE(base::to_seconds(delay));
    Scenario scenario({.clock_count = 150});
    const client::Grant grant = scenario.hold_commit_request();
    const base::TimePoint apply_time = scenario.simulator.now() + delay;
    scenario.cluster.store.get_forced_delay = [&](const etcd::Transaction&) {
      return std::max(apply_time - scenario.simulator.now(), base::Duration::zero());
    };
    scenario.cluster.network.set_filter(nullptr);
    const PushOutcome outcome = scenario.wait_for_outcome(grant);
    EXPECT_GE(scenario.simulator.now(), apply_time);
    scenario.wait_for_commit(grant.unit);
    EXPECT_EQ(outcome == PushOutcome::kSaved,
              scenario.get_logged_outcome(grant) == protocol::AttemptOutcome::kCommitted);
    scenario.cluster.store.get_forced_delay = nullptr;
  }
}

TEST(FailureCaseTest, APausedCoordinatorYieldsToTheNewerTerm) {
  Scenario scenario({.clock_count = 150});
  Host& previous = *scenario.cluster.find_active_coordinator();
  previous.process->set_paused(true);
  scenario.wait_until([&] { return scenario.cluster.find_active_coordinator() != &previous; });
  scenario.simulator.run_for(2s);
  previous.process->set_paused(false);
  scenario.simulator.run_for(1s);
  EXPECT_FALSE(previous.coordinator->is_active());
  EXPECT_EQ(scenario.cluster.get_job_state().get_term().term(), 2);
}

// In this seed, a job ends with a lost server, and a worker joins before the next job has a map.
TEST(SimulationTest, LostServersOfAnEndedJobCrashNoCoordinator) {
  EXPECT_EXIT((run_random_job(2746), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

TEST(SimulationTest, ASeedReplaysTheSameEvents) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(run_random_job(seed).event_hash, run_random_job(seed).event_hash) << "seed " << seed;
  }
}

}  // namespace
}  // namespace spotps::simulation

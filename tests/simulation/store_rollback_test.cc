// The store is restored from an older backup. The job ends with a right model or a clear failure.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/scenario.h"

namespace spotps::simulation {
namespace {

using testing::HasSubstr;

// The parameter is the number of terms that start after the backup.
class StoreRollbackTest : public testing::TestWithParam<int> {
 protected:
  // Takes a backup, runs on, and restores the store. The coordinators are then stopped.
  StoreRollbackTest() {
    const SimulatedStore::Values backup = cluster.store.get_values();
    for (const Host& server : cluster.servers) disk_backups.push_back(server.disk->copy_entries());
    wait_for_commits(10);
    for (int count = 0; count < GetParam(); ++count) {
      Host& leader = *cluster.find_active_coordinator();
      cluster.crash_host(leader, /*is_power_loss=*/false);
      wait_for_commits(20);
      cluster.start_host(leader);
    }
    cluster.roll_back_store(backup);
  }

  const protocol::JobState& get_state() const { return cluster.get_job_state(); }

  void wait_for_commits(uint64_t unit_count) {
    const uint64_t end_count = get_state().get_committed_unit_count() + unit_count;
    scenario.wait_until([&] { return get_state().get_committed_unit_count() >= end_count; });
  }

  void crash_hosts(std::deque<Host>& hosts) {
    for (Host& host : hosts) cluster.crash_host(host, /*is_power_loss=*/false);
  }

  void restore_disk(size_t index) {
    cluster.replace_disk(cluster.servers[index], disk_backups[index]);
  }

  void record_errors() {
    cluster.on_failure = [this](Host& host, const Status& error) {
      errors_by_host[host.name] = error.message();
    };
  }

  void expect_job_failure() {
    scenario.is_failure_expected = true;
    crash_hosts(cluster.workers);
    record_errors();
    for (auto* hosts : {&cluster.coordinators, &cluster.servers}) {
      for (Host& host : *hosts) cluster.start_host(host);
    }
    const auto has_failed = [this] {
      return std::ranges::any_of(cluster.coordinators, [](const Host& host) {
        return host.coordinator && host.coordinator->get_status(false).failure_reason().ends_with(
                                       "etcd was rolled back or replaced");
      });
    };
    scenario.wait_until(has_failed);
  }

  std::map<std::string, std::string> errors_by_host;
  std::vector<SimulatedDisk::Entries> disk_backups;
  Scenario scenario{{.clock_count = 40, .server_options = {.checkpoint_interval = 1h}}};
  SimulatedCluster& cluster = scenario.cluster;
};

TEST_P(StoreRollbackTest, RunningServersFailTheJob) { expect_job_failure(); }

TEST_P(StoreRollbackTest, OneNewerWriteAheadLogFailsTheJob) {
  crash_hosts(cluster.servers);
  restore_disk(0);
  restore_disk(1);
  expect_job_failure();
}

// A resume repeats a pause only if a lost server's last error is the reason of that pause.
TEST_P(StoreRollbackTest, ServerIsLostWithItsConflictWhenTheJobPauses) {
  scenario.is_failure_expected = true;
  crash_hosts(cluster.workers);
  crash_hosts(cluster.servers);
  record_errors();
  for (Host& host : cluster.coordinators) cluster.start_host(host);
  scenario.simulator.run_for(10s);  // All servers are lost, for another reason.
  cluster.start_host(cluster.servers[0]);
  pb::JobStatus status;
  scenario.wait_until([&] {
    return std::ranges::any_of(cluster.coordinators, [&](const Host& host) {
      if (host.coordinator) status = host.coordinator->get_status(false);
      // A standby does not monitor the servers, and reports none as lost.
      return !status.failure_reason().empty() &&
             std::ranges::count(status.servers(), "lost", &pb::ServerStatus::state) > 0;
    });
  });
  const auto server =
      std::ranges::find(status.servers(), cluster.servers[0].name, &pb::ServerStatus::name);
  ASSERT_NE(server, status.servers().end());
  EXPECT_EQ(server->state(), "lost");
  EXPECT_EQ(server->last_error(), status.failure_reason());
}

TEST_P(StoreRollbackTest, RunningWorkersAreRefusedAndTheirReplacementsFinish) {
  for (size_t index = 0; index < cluster.servers.size(); ++index) restore_disk(index);
  record_errors();
  cluster.heal_all_faults();
  scenario.wait_until([&] { return errors_by_host.size() == cluster.workers.size(); });
  for (const Host& worker : cluster.workers) {
    EXPECT_THAT(errors_by_host[worker.name], HasSubstr("etcd was rolled back"));
  }
}

TEST_P(StoreRollbackTest, NoCopyOfARunningServerThatReachesOnlyItsPeersIsInstalled) {
  crash_hosts(cluster.workers);
  scenario.set_action(PacketAction::kDrop, [this](const Packet& packet) {
    return packet.sender == cluster.servers[0].name && !packet.message.has_shard_copy_reply() &&
           !packet.message.has_replica_query_reply();
  });
  cluster.replace_disk(cluster.servers[1], {});
  restore_disk(2);
  for (Host* host : cluster.list_hosts()) cluster.start_host(*host);
  scenario.simulator.run_for(100s);  // The new log grows past the length of the lost one.
  restore_disk(0);
}

TEST_P(StoreRollbackTest, RunningServerThatReachesNoCoordinatorAnswersNoPull) {
  crash_hosts(cluster.workers);
  std::map<pb::PullReply::Outcome, int> reply_counts;
  scenario.set_action(PacketAction::kDrop, [&](const Packet& packet) {
    if (packet.sender != cluster.servers[0].name) return false;
    if (packet.message.has_pull_reply()) ++reply_counts[packet.message.pull_reply().outcome()];
    return true;
  });
  restore_disk(1);
  restore_disk(2);
  for (Host* host : cluster.list_hosts()) cluster.start_host(*host);
  scenario.simulator.run_for(10s);
  EXPECT_EQ(reply_counts[pb::PullReply::OK], 0);
  EXPECT_GT(reply_counts[pb::PullReply::NOT_READY], 0);
  restore_disk(0);
  scenario.set_action(PacketAction::kDrop, [](const Packet&) { return false; });
}

INSTANTIATE_TEST_SUITE_P(LostTermCounts, StoreRollbackTest, testing::Values(0, 1, 2));

// The parameter is whether the coordinators lose power too.
class StoreRecoveryTest : public testing::TestWithParam<bool> {};

TEST_P(StoreRecoveryTest, UndoingTheLastBatchLosesNoAcknowledgedCommit) {
  Scenario scenario({.clock_count = 100});
  SimulatedCluster& cluster = scenario.cluster;
  for (int round = 0; round < 5; ++round) {
    bool has_applied_batch = false;
    cluster.store.on_transaction_applied = [&](const etcd::Transaction& transaction) {
      has_applied_batch = transaction.puts.size() > 1;
    };
    scenario.wait_until([&] { return has_applied_batch; });
    cluster.store.on_transaction_applied = nullptr;
    EXPECT_TRUE(cluster.store.undo_provisional_transaction());
    cluster.store.is_unreachable = [](const std::string&) { return true; };
    scenario.simulator.run_for(300ms);  // The coordinator receives the transaction's result.
    for (Host& coordinator : cluster.coordinators) {
      if (GetParam()) cluster.crash_host(coordinator, /*is_power_loss=*/true);
    }
    cluster.heal_all_faults();
    const uint64_t unit_count = cluster.get_job_state().get_committed_unit_count();
    scenario.wait_until(
        [&] { return cluster.get_job_state().get_committed_unit_count() > unit_count + 5; });
  }
  EXPECT_EQ(cluster.get_job_state().get_term().term(), GetParam() ? 6 : 1);
}

INSTANTIATE_TEST_SUITE_P(PowerLoss, StoreRecoveryTest, testing::Bool());

}  // namespace
}  // namespace spotps::simulation

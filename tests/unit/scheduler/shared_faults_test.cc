// Faults that many workers have at once: slow links, lost packets and mass revocations.

#include <gmock/gmock.h>

#include "fleet_scenarios.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using Worker = FleetSimulation::Worker;

enum class Input { kNone, kLocal, kSplits };

constexpr size_t kWorkerCount = 36;

FleetOptions make_options(Input input, uint32_t partition_count, base::Duration unit_time) {
  FleetOptions options{.worker_count = kWorkerCount,
                       .partition_count = partition_count,
                       .clock_count = 400'000 / partition_count,
                       .get_unit_time = [unit_time](protocol::UnitId) { return unit_time; },
                       .uses_cpu = false};
  options.scheduling.set_prepares_runs(input != Input::kNone);
  if (input == Input::kSplits) {
    options.store_latency = 100ms;
    draw_splits(/*sigma=*/0, options);
  }
  return options;
}

// Returns the units that commit in each second.
double measure_rate(FleetSimulation& fleet, base::Duration duration) {
  const uint64_t unit_count = fleet.get_status().committed_unit_count();
  fleet.run_for(duration);
  return static_cast<double>(fleet.get_status().committed_unit_count() - unit_count) /
         base::to_seconds(duration);
}

// Each four of the first worker_count workers share a link.
void slow_down_links(FleetSimulation& fleet, size_t worker_count, base::Duration unit_transfer_time,
                     base::Duration latency) {
  std::shared_ptr<SimulatedLink> link;
  for (size_t index = 0; index < worker_count; ++index) {
    if (index % 4 == 0) link = std::make_shared<SimulatedLink>(SimulatedLink{unit_transfer_time});
    Worker& worker = fleet.get_worker(index);
    worker.link = link;
    worker.pull_delay = worker.push_delay = latency;
  }
}

TEST(SharedFaultsTest, SlowLinksLeaveTheRateOfTheOtherWorkersAndRecover) {
  constexpr size_t kSlowCount = 12;
  constexpr double kWorkerRate = 5;
  for (const auto& [input, partition_count, in_flight_limit] : {std::tuple(Input::kNone, 36, 0),
                                                                {Input::kNone, 720, 30},
                                                                {Input::kLocal, 36, 0},
                                                                {Input::kLocal, 720, 40},
                                                                {Input::kSplits, 720, 0}}) {
    for (const auto& [unit_transfer_time, latency] : {std::pair(500ms, 0ms), {0ms, 1500ms}}) {
      SCOPED_TRACE(fmt::format("input {}, {} partitions, {} ms for a unit, {} ms of latency",
                               static_cast<int>(input), partition_count, unit_transfer_time / 1ms,
                               latency / 1ms));
      FleetOptions options = make_options(input, partition_count, 200ms);
      options.scheduling.set_max_units_in_flight(in_flight_limit);
      FleetSimulation fleet(options);
      fleet.run_for(5s);
      const double full_rate = measure_rate(fleet, 5s);
      slow_down_links(fleet, kSlowCount, unit_transfer_time, latency);
      fleet.run_for(10s);
      EXPECT_GT(measure_rate(fleet, input == Input::kSplits ? 80s : 20s),
                0.9 * kWorkerRate * (kWorkerCount - kSlowCount));
      EXPECT_THAT(fleet.get_status().workers(0).state(), testing::AnyOf("slow", "stalled"));

      slow_down_links(fleet, kSlowCount, 0s, 0s);
      fleet.run_for(10s);
      EXPECT_GT(measure_rate(fleet, 5s), 0.95 * full_rate);
    }
  }
}

TEST(SharedFaultsTest, SlowLinksAddTheirRateWhileTheWindowHasRoom) {
  FleetSimulation fleet(make_options(Input::kNone, 720, 200ms));
  // Six links of 6.7 units/s, and 12 other workers of 5 units/s.
  slow_down_links(fleet, 24, 150ms, 0s);
  fleet.run_for(10s);
  EXPECT_GT(measure_rate(fleet, 20s), 95);
}

TEST(SharedFaultsTest, NoWorkerIsSlowIfAllLinksAre) {
  FleetSimulation fleet(make_options(Input::kNone, 36, 200ms));
  fleet.run_for(5s);
  slow_down_links(fleet, kWorkerCount, 0s, 500ms);
  fleet.run_for(10s);
  fleet.take_measurements();
  fleet.run_for(20s);
  EXPECT_EQ(fleet.take_measurements().counters.backup_attempt_count(), 0);
  const pb::JobStatus status = fleet.get_status();
  for (const pb::WorkerStatus& worker : status.workers()) EXPECT_NE(worker.state(), "slow");
}

// All but 3 of 60 workers, most of them idle, pass their probes of the servers but finish no pull.
void drop_large_packets(FleetSimulation& fleet) {
  fleet.run_for(20s);
  for (size_t index = 3; index < 60; ++index) {
    fleet.get_worker(index).reaches_servers = false;
    fleet.get_worker(index).answers_probes = true;
  }
}

FleetOptions make_idle_fleet_options(Input input, uint32_t partition_count, uint64_t seed) {
  FleetOptions options = make_options(input, partition_count, 200ms);
  options.worker_count = 60;
  options.staleness_bound = 0;
  options.reports_unresponsive_servers = true;
  options.seed = seed;
  return options;
}

TEST(SharedFaultsTest, BackupsFindTheFewWorkersWhoseLargePacketsArrive) {
  for (const Input input : {Input::kNone, Input::kLocal}) {
    for (const uint32_t partition_count : {1, 4}) {
      for (uint64_t seed = 1; seed <= 4; ++seed) {
        SCOPED_TRACE(fmt::format("input {}, {} partitions, seed {}", static_cast<int>(input),
                                 partition_count, seed));
        FleetSimulation fleet(make_idle_fleet_options(input, partition_count, seed));
        drop_large_packets(fleet);
        fleet.run_for(60s);
        EXPECT_LT(fleet.take_measurements().counters.max_clock_stall_seconds(), 10);
      }
    }
  }
}

TEST(SharedFaultsTest, GrantsPreferWorkersThatHaveCommittedSinceOthersWereCutOff) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    FleetSimulation fleet(make_idle_fleet_options(Input::kNone, 1, seed));
    drop_large_packets(fleet);
    fleet.run_for(15s);
    EXPECT_GT(measure_rate(fleet, 20s), 4);
  }
}

TEST(SharedFaultsTest, BackupsStopMultiplyingIfNoWorkerReachesTheServers) {
  FleetSimulation fleet(make_idle_fleet_options(Input::kNone, 4, /*seed=*/1));
  fleet.run_for(5s);
  for (size_t index = 0; index < 60; ++index) {
    Worker& worker = fleet.get_worker(index);
    worker.reaches_servers = false;
    if (!worker.attempts.empty()) worker.unanswered_since = worker.reported_at;
  }
  fleet.run_for(20s);
  // One every 2 s, and 8 before the idle workers' probes have failed.
  EXPECT_LE(fleet.take_measurements().counters.backup_attempt_count(), 10 + 8);
}

// The connections of the revoked workers close close_interval apart.
void revoke_workers(FleetSimulation& fleet, int worker_count, base::Duration close_interval) {
  for (int index = 0; index < worker_count; ++index) {
    Worker& worker = fleet.choose_live_worker();
    worker.is_silent = true;
    fleet.schedule(index * close_interval, [&] { fleet.kill_worker(worker); });
  }
}

TEST(SharedFaultsTest, LostRunsSpreadOverTheSurvivors) {
  for (const base::Duration close_interval : {0ms, 20ms}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      SCOPED_TRACE(fmt::format("close_interval {} ms, seed {}", close_interval / 1ms, seed));
      FleetOptions options = make_options(Input::kSplits, 200, 2500ms);
      options.seed = seed;
      FleetSimulation fleet(options);
      fleet.run_for(20s + seed * 550ms);
      revoke_workers(fleet, 24, close_interval);
      fleet.run_for(30s);
      // Each of the 12 others finishes its own unit and a lost one, and then starts a second.
      EXPECT_LT(fleet.take_measurements().counters.max_reassignment_seconds(), 7.5);
    }
  }
}

TEST(SharedFaultsTest, JobThatCommitsAfterAMassRevocationIsNotWaiting) {
  for (const Input input : {Input::kNone, Input::kLocal}) {
    SCOPED_TRACE(static_cast<int>(input));
    FleetSimulation fleet(make_options(input, 200, 3s));
    fleet.run_for(20s);
    revoke_workers(fleet, 34, 20ms);
    for (int count = 0; count < 10; ++count) {
      ASSERT_GT(measure_rate(fleet, 4s), 0);
      EXPECT_EQ(fleet.get_status().wait_reason(), "");
    }
  }
}

TEST(SharedFaultsTest, WorkersThatReconnectLeaveNoSuspect) {
  FailurePolicy policy(protocol::UnitNumbering(pb::JobSpec()), 2min, {});
  const UnitTask task{.units = {0, 1}};
  std::array<WorkerState, 3> workers;
  for (WorkerState& worker : workers) {
    worker.process_nonce = &worker - workers.data();
    worker.committed_unit_count = 1;
    policy.add_worker(worker, {});
    policy.remove_worker(worker, {&task, 1}, /*has_healthier_worker=*/false, {});
  }
  ASSERT_TRUE(policy.has_suspect(task.units));
  for (const WorkerState& worker : workers) policy.withdraw_losses(worker);
  EXPECT_FALSE(policy.has_suspect(task.units));
}

}  // namespace
}  // namespace spotps::coordinator

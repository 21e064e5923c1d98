#include <gmock/gmock.h>

#include "fleet_scenarios.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr uint64_t kMaxUnitsInFlight = 4000;
constexpr base::Duration kRunTime = 100ms;

FleetOptions make_submitter_options(uint32_t worker_count) {
  FleetOptions options{.worker_count = worker_count,
                       .partition_count = kMaxUnitsInFlight,
                       .get_unit_time = [](protocol::UnitId) { return 20ms; }};
  options.scheduler.run_time = kRunTime;
  options.scheduling.set_max_run_length(128);
  options.scheduling.set_max_units_in_flight(kMaxUnitsInFlight);
  return options;
}

double measure_efficiency(FleetSimulation& fleet, base::Duration duration) {
  fleet.run_for(2s);
  fleet.take_measurements();
  fleet.run_for(duration);
  const FleetSimulation::Measurements result = fleet.take_measurements();
  return result.efficiency;
}

TEST(RunsTest, RunsFollowTheSpeedOfEachWorker) {
  FleetSimulation fleet(make_submitter_options(24));
  constexpr std::array kSpeeds = {1, 4, 16};
  for (size_t index = 0; index < 24; ++index) fleet.get_worker(index).speed = kSpeeds[index % 3];
  EXPECT_GT(measure_efficiency(fleet, 10s), 0.95);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_NEAR(fleet.get_worker(index).max_granted_run_length, kSpeeds[index] * (kRunTime / 20ms),
                1);
  }
}

TEST(RunsTest, RunsShrinkSoThatAGrowingFleetStaysBusy) {
  FleetSimulation fleet(make_submitter_options(8));
  EXPECT_GT(measure_efficiency(fleet, 5s), 0.95);
  for (int count = 8; count < 800; ++count) fleet.add_worker();
  EXPECT_GT(measure_efficiency(fleet, 1s), 0.9);
}

TEST(RunsTest, RunsStayWithinTheLimitOnUnitsInFlight) {
  FleetOptions options = make_submitter_options(2);
  options.scheduling.set_max_units_in_flight(22);
  options.server_delay = 500ms;
  options.scheduler.enable_backups = options.scheduler.enable_recalls = false;
  FleetSimulation fleet(options);
  for (int step = 0; step < 2000; ++step) {
    fleet.run_for(50ms);
    uint32_t leased_count = 0;
    const pb::JobStatus status = fleet.get_status();
    for (const auto& clock : status.open_clocks()) leased_count += clock.leased_unit_count();
    ASSERT_LE(leased_count, 22);
  }
  EXPECT_GT(fleet.get_worker(0).max_granted_run_length, 1);
}

// The limit on units in flight is ten for each worker.
double measure_prefetched_run_length(uint32_t worker_count) {
  FleetOptions options = make_submitter_options(worker_count);
  options.scheduling.set_max_pipeline_depth(1);
  options.scheduling.set_max_run_length(16);
  options.scheduling.set_max_units_in_flight(uint64_t{10} * worker_count);
  options.server_delay = 100ms;
  FleetSimulation fleet(options);
  fleet.run_for(5s);
  fleet.take_measurements();
  const uint64_t unit_count = fleet.get_status().committed_unit_count();
  fleet.run_for(20s);
  return static_cast<double>(fleet.get_status().committed_unit_count() - unit_count) /
         static_cast<double>(fleet.take_measurements().committed_run_count);
}

TEST(RunsTest, PrefetchedRunsAreAShareOfTheLimitAlthoughExchangesAreLonger) {
  EXPECT_NEAR(measure_prefetched_run_length(12), 5, 1);
}

TEST(RunsTest, OnlyALargeFleetHasFewerThanTwoPrefetchedRunsForEachWorker) {
  EXPECT_NEAR(measure_prefetched_run_length(4), 5, 0.5);
  EXPECT_NEAR(measure_prefetched_run_length(200), 7, 0.5);
}

TEST(RunsTest, PrefetchingWorkerGetsItsNextRunAtOnceUnlessItIsLate) {
  const SchedulerOptions options;
  const TimingModel timing(options, /*emulated_time=*/10ms, /*prefetches_pulls=*/true);
  const WorkerState worker{};
  AttemptState attempt{};
  attempt.units = {0, 8};
  attempt.phase = pb::ATTEMPT_PULLING;
  EXPECT_EQ(timing.get_time_to_next_grant(worker, attempt, attempt.started_at), 0ms);
  attempt.phase = pb::ATTEMPT_COMPUTING;
  EXPECT_EQ(timing.get_time_to_next_grant(worker, attempt, attempt.listed_at + 1s), std::nullopt);
}

TEST(RunsTest, BadUnitInARunIsNamed) {
  for (const bool kills_worker : {false, true}) {
    FleetSimulation fleet(make_submitter_options(4));
    fleet.on_computation = [&](FleetSimulation::Worker& worker, protocol::UnitId unit) {
      if (unit != protocol::UnitId{0, 503}) return;
      if (kills_worker) {
        fleet.schedule(1ms, [&] { fleet.kill_worker(worker); });
        fleet.add_worker();
      } else {
        worker.fails_unit = [unit](protocol::UnitId other) { return other == unit; };
      }
    };
    fleet.run_for(60s);
    EXPECT_THAT(fleet.get_failure_reason().value_or(""), HasSubstr("(partition 503, clock 0)"));
  }
}

TEST(RunsTest, EveryUnitCommitsOnceUnderRevocationsAndSlowWorkers) {
  FleetOptions options = make_submitter_options(32);
  options.clock_count = 8;
  options.loss_probability = 0.01;
  FleetSimulation fleet(options);
  schedule_revocations(fleet, 700ms, 0.5, 1s);
  schedule_slow_sets(fleet, 32, 0.2, 0.1, 2s);
  fleet.run_for(60s);
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_EQ(fleet.get_status().committed_unit_count(), 8 * kMaxUnitsInFlight);
  EXPECT_EQ(fleet.count_undecided_attempts(), 0);
}

}  // namespace
}  // namespace spotps::coordinator

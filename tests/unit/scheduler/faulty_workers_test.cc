// Workers that stay connected or come back, but complete no unit in time.

#include <gmock/gmock.h>

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using Worker = FleetSimulation::Worker;

constexpr uint32_t kHealthyWorkerCount = 8;

// Adds workers that die when they start a unit or a read, and restart after 1 s.
void add_crashing_workers(FleetSimulation& fleet, int worker_count, bool has_stable_names) {
  for (int index = 0; index < worker_count; ++index) fleet.add_worker();
  const auto crash_worker = [&fleet, has_stable_names](Worker& worker, auto /*units*/) {
    if (worker.id <= kHealthyWorkerCount) return;
    fleet.schedule(1ms, [&fleet, &worker, has_stable_names] {
      if (!worker.is_alive) return;
      fleet.kill_worker(worker);
      fleet.schedule(1s, [&fleet, &worker, has_stable_names] {
        Worker& replacement = fleet.add_worker();
        if (has_stable_names) replacement.host_name = worker.host_name;
      });
    });
  };
  fleet.on_computation = crash_worker;
  fleet.on_read = crash_worker;
}

TEST(FaultyWorkersTest, CrashingWorkersGetNoUnitBlamed) {
  const struct {
    base::Duration unit_time;
    int crashing_count;
    base::Duration join_time;
    bool prepares_runs = false;
  } test_cases[] = {{9s, 4, 3s},     {40s, 1, 3s},  {2s, 16, 5s},
                    {100ms, 24, 0s}, {10s, 2, 15s}, {2s, 8, 5s, true}};
  for (const auto& test_case : test_cases) {
    for (const bool has_stable_names : {true, false}) {
      SCOPED_TRACE(fmt::format("{} ms units, {} crashing workers, has_stable_names {}",
                               test_case.unit_time / 1ms, test_case.crashing_count,
                               has_stable_names));
      FleetOptions options{.worker_count = kHealthyWorkerCount,
                           .partition_count = 8,
                           .get_unit_time = [&](protocol::UnitId) { return test_case.unit_time; }};
      options.scheduling.set_prepares_runs(test_case.prepares_runs);
      FleetSimulation fleet(options);
      fleet.run_for(test_case.join_time);
      add_crashing_workers(fleet, test_case.crashing_count, has_stable_names);
      fleet.run_for(130s);
      EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
      const pb::JobStatus status = fleet.get_status();
      EXPECT_GT(status.committed_unit_count(),
                kHealthyWorkerCount * (130s / test_case.unit_time) * 3 / 4);
      if (!has_stable_names) continue;
      ASSERT_EQ(status.excluded_worker_count(), test_case.crashing_count);
      EXPECT_THAT(status.excluded_workers(0).reason(), HasSubstr("ended"));
    }
  }
}

FleetOptions make_options_with_pulls(uint32_t staleness_bound, base::Duration unit_time) {
  return {.worker_count = 6,
          .partition_count = 6,
          .staleness_bound = staleness_bound,
          .get_unit_time = [unit_time](protocol::UnitId) { return unit_time; },
          .pull_count = 40};
}

TEST(FaultyWorkersTest, UnitWithManySlowPullsGetsABackupInTime) {
  for (const base::Duration pull_delay : {400ms, 800ms, 2000ms}) {
    for (const uint32_t staleness_bound : {0, 3, 100'000}) {
      SCOPED_TRACE(fmt::format("{} ms for each pull, bound {}", pull_delay / 1ms, staleness_bound));
      FleetSimulation fleet(make_options_with_pulls(staleness_bound, 1s));
      fleet.run_for(6s);
      fleet.take_measurements();
      fleet.get_worker(0).pull_delay = pull_delay;
      fleet.run_for(90s);
      const pb::JobCounters counters = fleet.take_measurements().counters;
      EXPECT_GT(counters.backup_attempt_count(), 0);
      EXPECT_LT(counters.max_clock_stall_seconds(), 10);
    }
  }
}

TEST(FaultyWorkersTest, SlowOrPausedServersCauseFewBackupsOfUnitsWithManyPulls) {
  for (const base::Duration unit_time : {1s, 20s}) {
    SCOPED_TRACE(unit_time / 1s);
    FleetSimulation fleet(make_options_with_pulls(3, unit_time));
    fleet.run_for(50s);
    fleet.take_measurements();
    fleet.pause_servers(8s);
    fleet.run_for(50s);
    for (size_t index = 0; index < 6; ++index) fleet.get_worker(index).pull_delay = 300ms;
    fleet.run_for(200s);
    const pb::JobCounters counters = fleet.take_measurements().counters;
    EXPECT_LE(counters.backup_attempt_count(), 3);
    EXPECT_EQ(counters.reassignment_count(), 0);
  }
}

}  // namespace
}  // namespace spotps::coordinator

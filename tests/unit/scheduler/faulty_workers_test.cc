// Workers that stay connected or come back, but complete no unit in time.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <utility>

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

TEST(FaultyWorkersTest, RetryGoesToAnIdleNewWorkerWhileProvenOnesAreBusy) {
  FleetSimulation fleet({.worker_count = 2,
                         .partition_count = 2,
                         .staleness_bound = 0,
                         .get_unit_time = [](protocol::UnitId) { return 30s; }});
  fleet.run_for(100s);
  for (int count = 0; count < 3; ++count) fleet.add_worker();
  fleet.run_for(1s);
  std::vector<double> start_seconds;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    if (start_seconds.empty()) fleet.schedule(10ms, [&] { fleet.kill_worker(worker); });
    start_seconds.push_back(fleet.get_elapsed_seconds());
  };
  fleet.kill_worker(fleet.get_worker(0));
  fleet.run_for(10s);
  EXPECT_EQ(start_seconds.size(), 2);
}

TEST(FaultyWorkersTest, HungBackupOfASilentWorkersUnitIsReplacedInTime) {
  FleetSimulation fleet({.worker_count = 7,
                         .partition_count = 8,
                         .get_unit_time = [](protocol::UnitId) { return 2s; }});
  fleet.get_worker(6).speed = 0.3;
  fleet.run_for(30s);
  std::optional<protocol::UnitId> lost_unit;
  std::vector<double> start_seconds;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (!lost_unit) lost_unit = unit;
    if (unit != lost_unit) return;
    start_seconds.push_back(fleet.get_elapsed_seconds());
    if (start_seconds.size() == 1) fleet.schedule(500ms, [&] { worker.is_silent = true; });
    if (start_seconds.size() == 2) worker.speed = 0;
  };
  fleet.run_for(60s);
  ASSERT_GE(start_seconds.size(), 3);
  EXPECT_LT(start_seconds[2] - start_seconds[1], 10);
}

TEST(FaultyWorkersTest, UnitsOfAWorkerThatStallsBetweenUnitsMoveInTime) {
  for (const base::Duration unit_time : {1s, 4s}) {
    for (const bool prepares_runs : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s units, prepares_runs {}", unit_time / 1s, prepares_runs));
      FleetOptions options{.worker_count = kHealthyWorkerCount,
                           .partition_count = 8,
                           .get_unit_time = [&](protocol::UnitId) { return unit_time; },
                           .uses_cpu = false};
      options.scheduling.set_prepares_runs(prepares_runs);
      FleetSimulation fleet(options);
      fleet.get_worker(7).speed = 0.3;
      fleet.run_for(10 * unit_time);
      fleet.take_measurements();
      fleet.get_worker(0).starts_attempts = false;
      std::map<protocol::UnitId, double> grant_seconds;  // Of its units that have not started.
      fleet.on_computation = [&](Worker&, protocol::UnitId unit) { grant_seconds.erase(unit); };
      double max_wait_seconds = 0;
      for (int step = 0; step < 1000; ++step) {
        for (const Worker::Attempt& attempt : fleet.get_worker(0).attempts) {
          if (attempt.phase == pb::ATTEMPT_QUEUED)
            grant_seconds.try_emplace(attempt.unit, fleet.get_elapsed_seconds());
        }
        fleet.run_for(100ms);
        for (const auto& [unit, seconds] : grant_seconds)
          max_wait_seconds = std::max(max_wait_seconds, fleet.get_elapsed_seconds() - seconds);
      }
      EXPECT_GT(max_wait_seconds, 0);
      EXPECT_LT(max_wait_seconds, 9.8);
      EXPECT_EQ(fleet.take_measurements().counters.reassignment_count(), 1);

      const uint64_t unit_count = fleet.get_worker(0).committed_unit_count;
      fleet.get_worker(0).starts_attempts = true;
      fleet.run_for(100s);
      EXPECT_GT(fleet.get_worker(0).committed_unit_count, unit_count);
    }
  }
}

TEST(FaultyWorkersTest, UnitMovesInTimeAfterASecondStallBetweenUnits) {
  FleetSimulation fleet({.worker_count = kHealthyWorkerCount,
                         .partition_count = 8,
                         .get_unit_time = [](protocol::UnitId) { return 4s; },
                         .uses_cpu = false});
  fleet.get_worker(7).speed = 0.3;
  fleet.run_for(40s);
  Worker& stalled_worker = fleet.get_worker(0);
  stalled_worker.starts_attempts = false;
  fleet.run_for(20s);
  stalled_worker.starts_attempts = true;
  std::map<protocol::UnitId, double> grant_seconds;  // Of its units that have not started.
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (&worker == &stalled_worker) worker.starts_attempts = false;
    grant_seconds.erase(unit);
  };
  double max_wait_seconds = 0;
  for (int step = 0; step < 1000; ++step) {
    for (const Worker::Attempt& attempt : stalled_worker.attempts) {
      if (attempt.phase == pb::ATTEMPT_QUEUED)
        grant_seconds.try_emplace(attempt.unit, fleet.get_elapsed_seconds());
    }
    fleet.run_for(100ms);
    for (const auto& [unit, seconds] : grant_seconds)
      max_wait_seconds = std::max(max_wait_seconds, fleet.get_elapsed_seconds() - seconds);
  }
  EXPECT_LT(max_wait_seconds, 10);
}

TEST(FaultyWorkersTest, WorkerThatStallsBetweenUnitsGetsNoFurtherWork) {
  for (const bool prepares_runs : {false, true}) {
    SCOPED_TRACE(prepares_runs);
    FleetOptions options{.worker_count = 4, .partition_count = 4};
    options.scheduling.set_prepares_runs(prepares_runs);
    FleetSimulation fleet(options);
    fleet.run_for(10s);
    fleet.get_worker(0).starts_attempts = false;
    fleet.run_for(10s);
    EXPECT_EQ(fleet.take_measurements().counters.reassignment_count(), 1);
    fleet.run_for(60s);
    EXPECT_LT(fleet.take_measurements().counters.max_clock_stall_seconds(), 2);
  }
}

TEST(FaultyWorkersTest, BackupThatReachesNoServerPreventsNoPauseForAHungUnit) {
  FleetSimulation fleet(
      {.worker_count = 2, .partition_count = 4, .reports_unresponsive_servers = true});
  for (const size_t index : {0, 1}) fleet.get_worker(index).hung_unit = {5, 0};
  fleet.run_for(30s);
  fleet.add_worker().reaches_servers = false;
  fleet.run_for(700s);
  EXPECT_THAT(fleet.get_failure_reason().value_or(""), HasSubstr("hangs"));
}

TEST(FaultyWorkersTest, CutOffBackupDelaysThePauseOnlyIfNoWorkerReachesTheServers) {
  for (const bool are_all_cut_off : {false, true}) {
    SCOPED_TRACE(are_all_cut_off);
    FleetSimulation fleet(
        {.worker_count = 3, .partition_count = 4, .reports_unresponsive_servers = true});
    int start_count = 0;
    fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
      if (unit != protocol::UnitId{5, 0}) return;
      if (++start_count <= 2) worker.hung_unit = unit;
      worker.reaches_servers = start_count <= 2 && !are_all_cut_off;
      if (start_count == 3) worker.unanswered_since = worker.reported_at;
    };
    fleet.run_for(900s);
    EXPECT_EQ(start_count, 3);
    EXPECT_EQ(fleet.get_failure_reason().has_value(), !are_all_cut_off);
  }
}

TEST(FaultyWorkersTest, ServerOutagePausesNoJobWhoseHungUnitHasAHealthyBackup) {
  FleetSimulation fleet(
      {.worker_count = 3, .partition_count = 4, .reports_unresponsive_servers = true});
  int start_count = 0;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (unit != protocol::UnitId{5, 0}) return;
    if (++start_count <= 2) worker.hung_unit = unit;
    if (start_count == 3) fleet.pause_servers(700s);
  };
  fleet.run_for(900s);
  EXPECT_EQ(start_count, 3);
  EXPECT_EQ(fleet.get_failure_reason().value_or(""), "");
}

// Three workers compute units of 8 s, and spend 6 s between them.
FleetSimulation::Measurements measure_fleet_with_gaps(bool prepares_runs,
                                                      base::Duration warmup_time,
                                                      base::Duration measured_time = 300s) {
  FleetOptions options{.worker_count = 3,
                       .partition_count = 8,
                       .get_unit_time = [](protocol::UnitId) { return 8s; }};
  options.scheduling.set_prepares_runs(prepares_runs);
  FleetSimulation fleet(options);
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    worker.starts_attempts = false;
    fleet.schedule(14s, [&] {
      worker.starts_attempts = true;
      fleet.start_next_attempt(worker);
    });
  };
  fleet.run_for(warmup_time);
  fleet.take_measurements();
  fleet.run_for(measured_time);
  return fleet.take_measurements();
}

TEST(FaultyWorkersTest, UsualGapBetweenUnitsIsNoStall) {
  for (const bool prepares_runs : {false, true}) {
    SCOPED_TRACE(prepares_runs);
    const auto measurements = measure_fleet_with_gaps(prepares_runs, /*warmup_time=*/60s);
    EXPECT_EQ(measurements.counters.reassignment_count(), 0);
    EXPECT_GT(measurements.committed_run_count, 45);
  }
}

TEST(FaultyWorkersTest, FirstGapBetweenUnitsIsNoStall) {
  const auto measurements = measure_fleet_with_gaps(/*prepares_runs=*/true, /*warmup_time=*/0s,
                                                    /*measured_time=*/307s);
  EXPECT_EQ(measurements.counters.reassignment_count(), 0);
}

// An expected failure: journal/bugs/backup-queued-behind-gaps.md.
TEST(FaultyWorkersTest, BackupStartsInTimeAmongShortUnitsWithLongGaps) {
  FleetSimulation fleet({.worker_count = 3,
                         .partition_count = 8,
                         .get_unit_time = [](protocol::UnitId) { return 20ms; }});
  Worker& stalled_worker = fleet.get_worker(0);
  double stall_seconds = 0;
  std::map<protocol::UnitId, double> start_seconds;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    const double now = start_seconds[unit] = fleet.get_elapsed_seconds();
    worker.starts_attempts = false;
    if (&worker == &stalled_worker && now > 15) {
      stall_seconds = now;
      return;
    }
    fleet.schedule(6s, [&] {
      worker.starts_attempts = true;
      fleet.start_next_attempt(worker);
    });
  };
  fleet.run_for(21s);
  const std::vector<Worker::Attempt> attempts = stalled_worker.attempts;
  ASSERT_GT(stall_seconds, 0);
  fleet.run_for(60s);
  double max_wait_seconds = 0;
  for (const Worker::Attempt& attempt : attempts)
    max_wait_seconds = std::max(max_wait_seconds, start_seconds.at(attempt.unit) - stall_seconds);
  EXPECT_LT(max_wait_seconds, 10);
}

TEST(FaultyWorkersTest, GrantedUnitWaitsForAtMostOneGapBetweenUnits) {
  for (const auto& [unit_time, gap] :
       {std::pair(1s, 6s), {8s, 6s}, {1s, 20s}, {8s, 12s}, {30s, 20s}}) {
    for (const bool prepares_runs : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s units, {} s gaps, prepares_runs {}", unit_time / 1s, gap / 1s,
                               prepares_runs));
      FleetOptions options{.worker_count = 1,
                           .partition_count = 8,
                           .get_unit_time = [time = unit_time](protocol::UnitId) { return time; },
                           .uses_cpu = false};
      options.scheduling.set_prepares_runs(prepares_runs);
      FleetSimulation fleet(options);
      std::map<protocol::UnitId, double> grant_seconds;
      double max_wait_seconds = 0;
      const base::Duration period = unit_time + gap;
      fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
        const double now = fleet.get_elapsed_seconds();
        double& granted_at = grant_seconds.try_emplace(unit, now).first->second;
        max_wait_seconds = std::max(max_wait_seconds, now - std::exchange(granted_at, INFINITY));
        worker.starts_attempts = false;
        fleet.schedule(period, [&] {
          worker.starts_attempts = true;
          fleet.start_next_attempt(worker);
        });
      };
      std::vector<Worker*> workers = {&fleet.get_worker(0)};
      for (const int index : {1, 2})
        fleet.schedule(index * period / 3, [&] { workers.push_back(&fleet.add_worker()); });
      for (int step = 0; step < 30 * period / 100ms; ++step) {
        fleet.run_for(100ms);
        for (const Worker* worker : workers) {
          for (const Worker::Attempt& attempt : worker->attempts)
            grant_seconds.try_emplace(attempt.unit, fleet.get_elapsed_seconds());
        }
      }
      EXPECT_LT(max_wait_seconds, base::to_seconds(gap + 1s));
      const auto measurements = fleet.take_measurements();
      EXPECT_GE(measurements.committed_run_count, 85);
      // Otherwise another worker's gap ends first, and its backup wins.
      if (gap - 5s < period / 3) {
        EXPECT_EQ(measurements.counters.reassignment_count(), 0);
      }
      EXPECT_LT(measurements.counters.max_clock_stall_seconds(), base::to_seconds(5 * period));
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

bool is_running_elsewhere(FleetSimulation& fleet, const Worker& worker, protocol::UnitId unit) {
  return std::ranges::any_of(fleet.get_status().workers(), [&](const pb::WorkerStatus& other) {
    return other.worker_id() != worker.id &&
           std::ranges::count(fleet.get_worker(other.worker_id() - 1).attempts, unit,
                              &Worker::Attempt::unit) > 0;
  });
}

// Hangs the next attempt of the worker at index 0 in a busy loop. Returns the seconds until another
// worker starts its unit.
double measure_replacement_seconds(FleetSimulation& fleet) {
  std::optional<protocol::UnitId> hung_unit;
  double hang_seconds = 0;
  double start_seconds = INFINITY;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (unit == hung_unit) start_seconds = std::min(start_seconds, fleet.get_elapsed_seconds());
    if (hung_unit || worker.id != 1 || is_running_elsewhere(fleet, worker, unit)) return;
    worker.speed = 0;
    hung_unit = unit;
    hang_seconds = fleet.get_elapsed_seconds();
  };
  fleet.run_for(90s);
  fleet.on_computation = nullptr;
  return start_seconds - hang_seconds;
}

TEST(FaultyWorkersTest, HungUnitMovesInTimeBesideSlowWorkers) {
  for (const base::Duration unit_time : {1s, 2s, 3s}) {
    SCOPED_TRACE(unit_time / 1s);
    FleetSimulation fleet(
        {.worker_count = 8, .get_unit_time = [&](protocol::UnitId) { return unit_time; }});
    fleet.run_for(10s);
    fleet.get_worker(1).speed = 0.3;
    fleet.get_worker(2).speed = 0.1;
    fleet.run_for(40s);
    EXPECT_LT(measure_replacement_seconds(fleet), 10);
  }
}

TEST(FaultyWorkersTest, BusyLoopMovesInTimeIfUnitsTakeUnderTenSeconds) {
  for (const base::Duration unit_time : {5000ms, 7000ms, 9000ms, 9500ms}) {
    SCOPED_TRACE(unit_time / 1ms);
    FleetSimulation fleet({.worker_count = 4,
                           .partition_count = 2,
                           .staleness_bound = 0,
                           .get_unit_time = [&](protocol::UnitId) { return unit_time; }});
    fleet.run_for(60s);
    fleet.take_measurements();
    fleet.run_for(60s);
    EXPECT_EQ(fleet.take_measurements().counters.backup_attempt_count(), 0);
    EXPECT_LT(measure_replacement_seconds(fleet), 10);
  }
}

TEST(FaultyWorkersTest, BusyLoopMovesInTimeIfUnitsTakeLonger) {
  FleetSimulation fleet({.worker_count = 4,
                         .partition_count = 2,
                         .staleness_bound = 0,
                         .get_unit_time = [](protocol::UnitId) { return 15s; }});
  fleet.run_for(60s);
  const double seconds = measure_replacement_seconds(fleet);
  EXPECT_LT(seconds, 30);
  // Known issue: journal/bugs/known-hung-thread-long-units.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(seconds, 10), "");
}

TEST(FaultyWorkersTest, KilledUnitMovesInTimeWhileAllWorkersComputeLongUnits) {
  FleetSimulation fleet({.worker_count = 5,
                         .partition_count = 8,
                         .get_unit_time = [](protocol::UnitId) { return 25s; }});
  fleet.run_for(2s);
  fleet.kill_worker(fleet.get_worker(0));
  fleet.run_for(60s);
  const double seconds = fleet.take_measurements().counters.max_reassignment_seconds();
  EXPECT_LT(seconds, 10);
}

TEST(FaultyWorkersTest, SpareStartsALostUnitInTimeWhileTheOthersComputeLongUnits) {
  for (const auto& [thread_count, prepares_runs] :
       {std::pair(1U, false), {4U, false}, {1U, true}}) {
    for (const base::Duration fault_time : {2s, 12s, 77s, 110s}) {
      for (const std::string_view fault : {"kill", "silence", "block", "kill_twice"}) {
        // Until a unit has finished, a blocked thread cannot be told from a unit that sleeps.
        if (fault == "block" && fault_time < 25s) continue;
        if (prepares_runs && fault_time < 50s) continue;  // The spare follows the first units.
        SCOPED_TRACE(fmt::format("{} after {} s, {} threads, prepares_runs {}", fault,
                                 fault_time / 1s, thread_count, prepares_runs));
        FleetOptions options{.worker_count = 5,
                             .thread_count = thread_count,
                             .partition_count = 8 * thread_count,
                             .get_unit_time = [](protocol::UnitId) { return 25s; }};
        options.scheduling.set_prepares_runs(prepares_runs);
        FleetSimulation fleet(options);
        fleet.run_for(fault_time);
        std::set<protocol::UnitId> lost_units;
        fleet.on_computation = [&](Worker&, protocol::UnitId unit) { lost_units.erase(unit); };
        for (int count = fault == "kill_twice" ? 2 : 1; count > 0; --count) {
          size_t index = 0;
          while (fleet.get_worker(index).attempts.empty()) ++index;
          Worker& victim = fleet.get_worker(index);
          for (const Worker::Attempt& attempt : victim.attempts) lost_units.insert(attempt.unit);
          victim.is_silent = fault == "silence";
          if (fault == "block") fleet.block_worker(victim);
          if (fault.starts_with("kill")) fleet.kill_worker(victim);
          fleet.run_for(5s);
          EXPECT_THAT(lost_units, ::testing::IsEmpty());
          fleet.add_worker();  // It becomes the spare.
          fleet.run_for(2s);
        }
      }
    }
  }
}

TEST(FaultyWorkersTest, SpareGivesUpTheRestOfItsSplit) {
  for (const uint32_t thread_count : {1, 2}) {
    for (const uint64_t split_length : {6, 40}) {
      SCOPED_TRACE(fmt::format("{} threads, splits of {} units", thread_count, split_length));
      FleetOptions options{.worker_count = 5,
                           .thread_count = thread_count,
                           .partition_count = 120,
                           .clock_count = 10,
                           .get_unit_time = [](protocol::UnitId) { return 25s; }};
      options.scheduling.set_prepares_runs(true);
      for (uint64_t unit_count = 0; unit_count < 1200; unit_count += split_length)
        options.scheduling.add_split_unit_counts(split_length);
      FleetSimulation fleet(options);
      fleet.run_for(55s);
      size_t index = 0;
      while (fleet.get_worker(index).attempts.empty()) ++index;
      Worker& victim = fleet.get_worker(index);
      std::set<protocol::UnitId> lost_units;
      for (const Worker::Attempt& attempt : victim.attempts) lost_units.insert(attempt.unit);
      fleet.on_computation = [&](Worker&, protocol::UnitId unit) { lost_units.erase(unit); };
      fleet.kill_worker(victim);
      fleet.run_for(5s);
      EXPECT_THAT(lost_units, ::testing::IsEmpty());
    }
  }
}

// A program may hold a unit of each worker at once, so it would wait for the spare for ever.
TEST(FaultyWorkersTest, NoSpareDelaysTheFirstClock) {
  for (const auto& [partition_count, thread_count] :
       {std::pair(2U, 1U), {4U, 1U}, {7U, 1U}, {8U, 1U}, {8U, 2U}}) {
    SCOPED_TRACE(fmt::format("{} partitions, {} threads", partition_count, thread_count));
    FleetSimulation fleet({.worker_count = 4,
                           .thread_count = thread_count,
                           .partition_count = partition_count,
                           .get_unit_time = [](protocol::UnitId) { return 5s; }});
    fleet.run_for(1s);
    for (size_t index = 0; index < 4; ++index)
      EXPECT_EQ(fleet.get_worker(index).attempts.size(), thread_count);
  }
}

TEST(FaultyWorkersTest, OnlyLongUnitsOnAtLeastFourWorkersLeaveOneIdle) {
  for (const auto& [unit_time, worker_count, busy_count] :
       {std::tuple(7s, 5U, 5), {9s, 3U, 3}, {9s, 4U, 3}, {9s, 12U, 11}}) {
    for (const bool prepares_runs : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s units, {} workers, prepares_runs {}", unit_time / 1s,
                               worker_count, prepares_runs));
      FleetOptions options{.worker_count = worker_count,
                           .get_unit_time = [time = unit_time](protocol::UnitId) { return time; }};
      options.scheduling.set_prepares_runs(prepares_runs);
      FleetSimulation fleet(options);
      fleet.run_for(10 * unit_time);
      fleet.take_measurements();
      fleet.run_for(20 * unit_time);
      const auto measurements = fleet.take_measurements();
      EXPECT_NEAR(measurements.efficiency * worker_count, busy_count, 0.01 * worker_count);
      EXPECT_EQ(measurements.repeated_fraction, 0);
    }
  }
}

TEST(FaultyWorkersTest, KilledLongUnitIsTheNextToStartAndASpareStartsItAtOnce) {
  for (const bool has_spare : {false, true}) {
    SCOPED_TRACE(has_spare);
    FleetSimulation fleet({.worker_count = 5,
                           .partition_count = has_spare ? 4U : 8U,
                           .staleness_bound = has_spare ? 0U : 3U,
                           .get_unit_time = [](protocol::UnitId) { return 25s; }});
    fleet.run_for(2s);
    size_t index = 0;
    while (fleet.get_worker(index).attempts.empty()) ++index;
    const protocol::UnitId lost_unit = fleet.get_worker(index).attempts.front().unit;
    std::optional<double> start_seconds;
    fleet.on_computation = [&](FleetSimulation::Worker&, protocol::UnitId unit) {
      if (unit == lost_unit && !start_seconds) start_seconds = fleet.get_elapsed_seconds();
    };
    fleet.kill_worker(fleet.get_worker(index));
    fleet.run_for(60s);
    EXPECT_THAT(start_seconds, ::testing::Optional(::testing::Lt(has_spare ? 2.5 : 25.5)));
  }
}

TEST(FaultyWorkersTest, UnitsOfSecondsThatVaryWidelyAreSeldomRepeated) {
  for (const double sigma : {0.2, 1.0}) {
    for (const int scale : {12, 32}) {
      SCOPED_TRACE(fmt::format("sigma {}, {} s", sigma, scale / 4));
      const auto get_time = make_log_normal_times(sigma);
      FleetSimulation fleet({.worker_count = 8, .get_unit_time = [&](protocol::UnitId unit) {
                               return scale * get_time(unit);
                             }});
      fleet.run_for(200s);
      fleet.take_measurements();
      fleet.run_for(1500s);
      EXPECT_LT(fleet.take_measurements().repeated_fraction, 0.05);
    }
  }
}

TEST(FaultyWorkersTest, HungThreadMovesInTimeWhileOtherThreadsPull) {
  FleetSimulation fleet({.worker_count = 2,
                         .thread_count = 8,
                         .partition_count = 3000,
                         .get_unit_time = [](protocol::UnitId) { return 1ms; },
                         .pull_count = 40});
  for (size_t index = 0; index < 2; ++index) fleet.get_worker(index).pull_delay = 40ms;
  fleet.run_for(5s);
  std::optional<protocol::UnitId> hung_unit;
  int start_count = 0;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (!hung_unit) worker.hung_unit = hung_unit = unit;
    start_count += static_cast<int>(unit == hung_unit);
  };
  fleet.run_for(10s);
  EXPECT_EQ(start_count, 2);
}

TEST(FaultyWorkersTest, RetriesAvoidIdleWorkersThatCannotReachTheServers) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    FleetOptions options{.worker_count = 40,
                         .partition_count = 2,
                         .reports_unresponsive_servers = true,
                         .seed = seed};
    options.scheduling.set_prepares_runs(seed % 2 == 0);
    FleetSimulation fleet(options);
    fleet.run_for(5s);
    fleet.take_measurements();
    for (size_t index = 0; index < 40; ++index)
      fleet.get_worker(index).reaches_servers = index % 4 == 0;
    fleet.run_for(45s);
    EXPECT_LT(fleet.take_measurements().counters.max_clock_stall_seconds(), 10);
  }
}

TEST(FaultyWorkersTest, AbortedRunGetsAnotherReaderEarlyIfItsNextOneIsSlow) {
  FleetOptions options{.worker_count = 4,
                       .partition_count = 1,
                       .clock_count = 1,
                       .store_latency = 2s,
                       .connection_units_per_second = 100};
  options.scheduling.set_prepares_runs(true);
  options.scheduling.add_split_unit_counts(1);
  FleetSimulation fleet(options);
  int fault_count = 0;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    if (fault_count > 0) return;
    ++fault_count;
    fleet.schedule(1ms, [&] { fleet.kill_worker(worker); });
  };
  fleet.on_read = [&](Worker& worker, protocol::UnitRange) {
    if (fault_count != 1) return;
    ++fault_count;
    worker.fetch_speed = 1e-4;
  };
  fleet.run_for(120s);
  ASSERT_EQ(fault_count, 2);
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_LT(fleet.take_measurements().counters.max_reassignment_seconds(), 5);
}

TEST(FaultyWorkersTest, ReassignmentTimeIncludesTheNewRead) {
  FleetOptions options{
      .worker_count = 4, .partition_count = 1, .clock_count = 1, .store_latency = 3s};
  options.scheduling.set_prepares_runs(true);
  FleetSimulation fleet(options);
  bool has_killed = false;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    if (!std::exchange(has_killed, true)) fleet.schedule(1ms, [&] { fleet.kill_worker(worker); });
  };
  fleet.run_for(60s);
  const double seconds = fleet.take_measurements().counters.max_reassignment_seconds();
  EXPECT_NEAR(seconds, 3, 0.2);
}

}  // namespace
}  // namespace spotps::coordinator

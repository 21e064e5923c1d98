#include <gmock/gmock.h>

#include "fleet_scenarios.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::UnitRange;
using ::testing::AllOf;
using ::testing::HasSubstr;
using Worker = FleetSimulation::Worker;

constexpr int kSplitLength = 40;
constexpr UnitRange kBadSplit{1000, 1000 + kSplitLength};
constexpr const char* kBadSplitName = "unit (partition 200, clock 2)";

// A split takes 0.4 s to fetch, 0.4 s to prepare and 0.2 s to compute.
FleetOptions make_split_options(uint32_t worker_count, int split_count) {
  FleetOptions options{.worker_count = worker_count,
                       .partition_count = 10 * kSplitLength,
                       .clock_count = split_count / 10,
                       .get_unit_time = [](protocol::UnitId) { return 5ms; },
                       .connection_units_per_second = 100,
                       .prepare_time = 10ms};
  options.scheduling.set_prepares_runs(true);
  options.scheduling.set_max_run_length(8);
  options.scheduling.mutable_split_unit_counts()->Resize(split_count, kSplitLength);
  return options;
}

// Runs the job to its end, and returns the units fetched for each that it has.
double measure_read_ratio(FleetSimulation& fleet, base::Duration timeout) {
  fleet.run_for(timeout);
  EXPECT_TRUE(fleet.is_complete()) << fleet.get_status().wait_reason();
  return static_cast<double>(fleet.take_measurements().fetched_unit_count) /
         static_cast<double>(fleet.get_status().committed_unit_count());
}

TEST(SplitsTest, EachSplitIsReadOnceByAFleetOfAnySize) {
  for (const uint32_t worker_count : {1, 4, 100}) {
    FleetSimulation fleet(make_split_options(worker_count, 100));
    EXPECT_EQ(measure_read_ratio(fleet, 100s), 1) << worker_count;
  }
}

TEST(SplitsTest, MoreWorkersDoNotSlowAJobThatTheStoreLimits) {
  std::vector<double> seconds;
  for (const auto& [worker_count, thread_count] : {std::pair(8, 8), {64, 1}, {400, 1}}) {
    FleetOptions options = make_night_options(worker_count, thread_count, 1, 0.25);
    options.store_units_per_second /= 4;
    FleetSimulation fleet(options);
    fleet.run_for(25s);
    EXPECT_EQ(fleet.get_constraint(), Constraint::kInput);
    EXPECT_LT(measure_read_ratio(fleet, 100s), 1.2);
    seconds.push_back(fleet.get_elapsed_seconds());
  }
  EXPECT_LT(seconds[0], 36 / 0.8);
  EXPECT_THAT(seconds, testing::Each(testing::Lt(1.15 * seconds[0])));
}

TEST(SplitsTest, SplitsOfAFaultyWorkerMoveInTime) {
  const struct {
    const char* name;
    std::function<void(FleetSimulation&, Worker&)> inject_fault;
  } test_cases[] = {
      {"kill", [](auto& fleet, Worker& worker) { fleet.kill_worker(worker); }},
      {"warning", [](auto& fleet, Worker& worker) { fleet.warn_worker(worker); }},
      {"silence", [](auto&, Worker& worker) { worker.is_silent = true; }},
      {"hung reader",
       [](auto&, Worker& worker) { worker.hangs_read = [](UnitRange) { return true; }; }},
      {"slow reader", [](auto&, Worker& worker) { worker.fetch_speed = 0.001; }},
      {"hung compute", [](auto&, Worker& worker) { worker.speed = 0; }},
      {"cut from servers", [](auto&, Worker& worker) { worker.reaches_servers = false; }},
  };
  for (const auto& test_case : test_cases) {
    for (const uint32_t staleness_bound : {0, 3, 100'000}) {
      SCOPED_TRACE(fmt::format("{}, bound {}", test_case.name, staleness_bound));
      FleetOptions options = make_split_options(8, 400);
      options.staleness_bound = staleness_bound;
      FleetSimulation fleet(options);
      fleet.run_for(5s);
      test_case.inject_fault(fleet, fleet.get_worker(5));
      fleet.run_for(90s);
      EXPECT_TRUE(fleet.is_complete());
      const pb::JobCounters counters = fleet.take_measurements().counters;
      EXPECT_LT(counters.max_reassignment_seconds(), 5);
      EXPECT_LT(counters.max_clock_stall_seconds(), 7);
    }
  }
}

// Each of two workers holds half of the splits, which take 20 s, and whose reads are too long to
// subdivide them.
void check_aborted_run_restarts(uint32_t split_count, bool uses_cpu, base::Duration time_limit) {
  FleetOptions options{.worker_count = 2,
                       .partition_count = 100 * split_count,
                       .clock_count = 1,
                       .get_unit_time = [](protocol::UnitId) { return 200ms; },
                       .uses_cpu = uses_cpu,
                       .store_latency = 5s};
  options.scheduling.set_prepares_runs(true);
  options.scheduling.mutable_split_unit_counts()->Resize(static_cast<int>(split_count), 100);
  FleetSimulation fleet(options);
  const protocol::UnitId aborted_unit{0, 50 * split_count + 2};
  std::vector<double> start_seconds;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
    if (unit != aborted_unit) return;
    if (start_seconds.empty()) fleet.schedule(10ms, [&] { fleet.kill_worker(worker); });
    start_seconds.push_back(fleet.get_elapsed_seconds());
  };
  fleet.run_for(time_limit);
  EXPECT_TRUE(fleet.is_complete());
  ASSERT_EQ(start_seconds.size(), 2);
  EXPECT_LT(start_seconds[1] - start_seconds[0], 7);
}

TEST(SplitsTest, AbortedRunPrecedesOlderUnitsThatNeverStarted) {
  check_aborted_run_restarts(4, /*uses_cpu=*/false, 120s);
}

TEST(SplitsTest, AbortedRunPrecedesOlderUnitsOnAWorkerWhoseCpuIsBusy) {
  check_aborted_run_restarts(2, /*uses_cpu=*/true, 60s);
  check_aborted_run_restarts(4, /*uses_cpu=*/true, 120s);
}

TEST(SplitsTest, LateReadMovesWithoutMoveCredit) {
  // Ten splits give less credit than one move needs, and the late one is far from the oldest.
  FleetOptions options = make_split_options(3, 10);
  options.uses_cpu = false;
  options.get_unit_time = [](protocol::UnitId) { return 200ms; };
  FleetSimulation fleet(options);
  std::vector<double> read_seconds;
  fleet.on_read = [&](Worker& worker, UnitRange units) {
    if (!units.contains(protocol::UnitIndex{5} * kSplitLength)) return;
    if (read_seconds.empty()) worker.fetch_speed = 0.001;
    read_seconds.push_back(fleet.get_elapsed_seconds());
  };
  fleet.run_for(60s);
  ASSERT_GE(read_seconds.size(), 2);
  EXPECT_LT(read_seconds[1] - read_seconds[0], 7);
}

TEST(SplitsTest, SlowReadsMoveAlthoughAllReadsAreSlowAndNoneHasFinished) {
  // A split computes for 20 s, which a move neither adds nor saves.
  FleetOptions options = make_split_options(5, 10);
  options.uses_cpu = false;
  options.compute_time_ms = 500;
  options.get_unit_time = [](protocol::UnitId) { return 500ms; };
  FleetSimulation fleet(options);
  for (size_t index = 0; index < 5; ++index) fleet.get_worker(index).fetch_speed = 0.001;
  std::set<int64_t> slow_splits;
  std::set<int64_t> healthy_splits;
  fleet.on_read = [&](Worker& worker, UnitRange units) {
    (worker.fetch_speed < 1 ? slow_splits : healthy_splits).insert(units.begin / kSplitLength);
  };
  fleet.run_for(1s);
  for (int count = 0; count < 5; ++count) fleet.add_worker();
  fleet.run_for(6s);
  EXPECT_GT(slow_splits.size(), 2);
  EXPECT_THAT(slow_splits, testing::IsSubsetOf(healthy_splits));
}

TEST(SplitsTest, LongFirstReadsThatUseTheCpuAreNotRepeated) {
  FleetOptions options = make_split_options(20, 10);
  options.prepare_time = 2s;
  FleetSimulation fleet(options);
  EXPECT_EQ(measure_read_ratio(fleet, 300s), 1);
}

TEST(SplitsTest, DecodingDoesNotCountAgainstTheLimitOnReads) {
  FleetOptions options = make_split_options(400, 4000);
  options.staleness_bound = 100;
  options.prepare_time = 200ms;
  FleetSimulation fleet(options);
  fleet.run_for(4s);
  EXPECT_GE(fleet.take_measurements().fetched_unit_count, 400 * kSplitLength);
}

TEST(SplitsTest, ReadsFromASaturatedHostAreSeldomRepeated) {
  // The first host needs 80 s for its 40 splits, and the other nine are fast.
  FleetOptions options = make_split_options(50, 400);
  options.staleness_bound = 20;
  options.store_units_per_second = 10'000;
  options.store_host_shares.assign(10, 0.11);
  options.store_host_shares[0] = 0.002;
  FleetSimulation fleet(options);
  EXPECT_LT(measure_read_ratio(fleet, 300s), 1.05);
}

TEST(SplitsTest, SlowHostServesItsOldestSplitsFirst) {
  // The first host needs 0.5 s for each clock's split, and the other nine are fast.
  FleetOptions options = make_split_options(200, 1000);
  options.staleness_bound = 50;
  options.store_units_per_second = 10'000;
  options.store_host_shares.assign(10, 0.11);
  options.store_host_shares[0] = 0.008;
  FleetSimulation fleet(options);
  fleet.run_for(30s);
  EXPECT_GE(fleet.get_status().min_clock(), 40);
  EXPECT_LT(measure_read_ratio(fleet, 30s), 1.02);
}

TEST(SplitsTest, SurplusWorkersStayIdleWhileALimitSetsTheRate) {
  FleetOptions options = make_split_options(800, 4000);
  options.staleness_bound = 100;
  options.scheduling.set_max_units_in_flight(64);
  FleetSimulation fleet(options);
  std::set<WorkerId> reader_ids;
  fleet.on_read = [&](const Worker& worker, UnitRange) { reader_ids.insert(worker.id); };
  fleet.run_for(20s);
  EXPECT_LT(reader_ids.size(), 400);
}

TEST(SplitsTest, UsefulWorkerCountIsRightWithinAFactorOfOneAndAHalf) {
  const std::pair<const char*, std::function<void(FleetOptions&)>> bottlenecks[] = {
      {"store", [](FleetOptions& options) { options.store_units_per_second = 1500; }},
      {"servers",
       [](FleetOptions& options) {
         options.get_server_time = [](uint32_t unit_count) { return unit_count * 300us; };
       }},
      {"limit, while workers read ahead", [](FleetOptions& options) {
         options.scheduling.set_max_units_in_flight(96);
         options.store_units_per_second = 3000;
       }}};
  for (const auto& [name, configure] : bottlenecks) {
    SCOPED_TRACE(name);
    // Returns the units that commit in 4 s, and the estimate.
    const auto run_fleet = [&configure = configure](uint32_t worker_count) {
      FleetOptions options = make_split_options(worker_count, 4000);
      options.staleness_bound = 100;
      configure(options);
      FleetSimulation fleet(options);
      fleet.run_for(8s);
      const pb::JobStatus status = fleet.get_status();
      fleet.run_for(4s);
      return std::pair(fleet.get_status().committed_unit_count() - status.committed_unit_count(),
                       status.useful_worker_count());
    };
    const auto [unit_count, useful_count] = run_fleet(60);
    EXPECT_GT(run_fleet(useful_count * 3 / 2).first, 0.95 * unit_count);
    EXPECT_LT(run_fleet(useful_count * 2 / 3).first, 0.95 * unit_count);
  }
}

TEST(SplitsTest, UsefulWorkerCountIsTheSameForAnyFleet) {
  const std::pair<const char*, std::function<void(FleetOptions&)>> limits[] = {
      {"units in flight",
       [](FleetOptions& options) { options.scheduling.set_max_units_in_flight(96); }},
      {"window", [](FleetOptions& options) { options.staleness_bound = 0; }}};
  for (const auto& [name, configure] : limits) {
    SCOPED_TRACE(name);
    FleetOptions options{.partition_count = 96,
                         .clock_count = 1000,
                         .staleness_bound = 3,
                         .get_unit_time = [](protocol::UnitId) { return 1s; }};
    configure(options);
    std::map<uint32_t, uint64_t> unit_counts;  // By the number of workers.
    for (const uint32_t worker_count : {0, 8, 64, 96, 200}) {
      options.worker_count = worker_count;
      FleetSimulation fleet(options);
      fleet.run_for(30s);
      EXPECT_NEAR(fleet.get_status().useful_worker_count(), 96, 5) << worker_count;
      unit_counts[worker_count] = fleet.get_status().committed_unit_count();
    }
    EXPECT_LT(unit_counts[64], 0.8 * unit_counts[96]);
    EXPECT_LT(unit_counts[200], 1.05 * unit_counts[96]);
  }
}

TEST(SplitsTest, SlowWorkersGetNoSplitWhileFasterOnesAreIdle) {
  FleetSimulation fleet(make_split_options(400, 4000));
  constexpr uint64_t kMeasuredUnitCount = 3 * 8;  // Three runs.
  Worker& slow_worker = fleet.get_worker(0);
  slow_worker.speed = 0.3;
  fleet.on_read = [&](Worker& worker, UnitRange) {
    EXPECT_TRUE(&worker != &slow_worker || worker.committed_unit_count < kMeasuredUnitCount);
  };
  fleet.run_for(30s);
  EXPECT_GE(slow_worker.committed_unit_count, kMeasuredUnitCount);
}

FleetOptions make_heavy_model_options(uint32_t partition_count) {
  FleetOptions options{.worker_count = 64,
                       .partition_count = partition_count,
                       .clock_count = 24'000 / partition_count,
                       .get_unit_time = [](protocol::UnitId) { return 100ms; },
                       .uses_cpu = false,
                       .connection_units_per_second = 20'000,
                       .prepare_time = 100us};
  options.scheduling.set_prepares_runs(true);
  options.scheduling.mutable_split_unit_counts()->Resize(4, 6000);
  return options;
}

TEST(SplitsTest, PartsAreShortEnoughForAllWorkersToFitIntoTheWindow) {
  FleetSimulation fleet(make_heavy_model_options(120));
  fleet.run_for(10s);
  fleet.take_measurements();
  fleet.run_for(20s);
  EXPECT_GT(fleet.take_measurements().efficiency, 0.9);
}

TEST(SplitsTest, RetryOfALostPartDoesNotTakeTheRestOfItsSplit) {
  FleetOptions options = make_heavy_model_options(1000);
  options.worker_count = 8;
  options.compute_time_ms = 100;
  FleetSimulation fleet(options);
  fleet.run_for(60s);
  int remaining_fault_count = 0;
  fleet.on_read = [&](Worker& worker, UnitRange units) {
    EXPECT_LT(units.size(), 1000);
    if (std::exchange(remaining_fault_count, 0) > 0) worker.is_silent = true;
  };
  for (int round = 0; round < 10; ++round) {
    remaining_fault_count = 1;
    fleet.add_worker();
    fleet.run_for(13s);
  }
  fleet.run_for(300s);
  EXPECT_TRUE(fleet.is_complete());
}

TEST(SplitsTest, ReadsStayShortWhileHalfOfTheFleetHangsOrIsSilent) {
  FleetOptions options = make_heavy_model_options(1000);
  options.compute_time_ms = 100;
  FleetSimulation fleet(options);
  fleet.run_for(5s);
  fleet.on_read = [](Worker&, UnitRange units) { EXPECT_LT(units.size(), 200); };
  for (size_t index = 0; index < 16; ++index) {
    fleet.get_worker(index).hangs_read = [](UnitRange) { return true; };
    fleet.get_worker(16 + index).is_silent = true;
    fleet.run_for(1s);
  }
  fleet.run_for(120s);
  EXPECT_TRUE(fleet.is_complete());
}

TEST(SplitsTest, SlowWorkerKeepsAPartThatIsCutToItsSpeed) {
  FleetOptions options = make_heavy_model_options(1000);
  options.worker_count = 16;
  FleetSimulation fleet(options);
  fleet.get_worker(0).speed = 0.3;
  fleet.run_for(40s);
  protocol::RangeSet read_units;
  fleet.on_read = [&](Worker&, UnitRange units) {
    ASSERT_FALSE(read_units.overlaps(units));
    read_units.insert(units);
  };
  fleet.take_measurements();
  fleet.run_for(60s);
  EXPECT_GT(fleet.take_measurements().efficiency, 0.97);
}

TEST(SplitsTest, HeavyModelKeepsManyWorkersBusyOnFewSplits) {
  FleetSimulation fleet(make_heavy_model_options(1000));
  fleet.run_for(3s);
  fleet.take_measurements();
  fleet.run_for(60s);
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_GT(fleet.take_measurements().efficiency, 0.9);
}

TEST(SplitsTest, IdleWorkersShareTheLastPartsOfAHeavyModel) {
  double efficiency_sum = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    FleetOptions options{.worker_count = 20,
                         .partition_count = 5000,
                         .clock_count = 16,
                         .get_unit_time = [](protocol::UnitId) { return 9ms; },
                         .store_latency = 2s,
                         .seed = seed};
    options.scheduling.set_prepares_runs(true);
    options.scheduling.set_max_run_length(11);
    options.scheduling.mutable_split_unit_counts()->Resize(80, 1000);
    FleetSimulation fleet(options);
    vary_speeds(fleet, options.worker_count);
    fleet.get_worker(0).speed = 0.3;
    fleet.run_for(90s);
    ASSERT_TRUE(fleet.is_complete());
    efficiency_sum += fleet.take_measurements().efficiency;
  }
  EXPECT_GT(efficiency_sum / 3, 0.825);
}

TEST(SplitsTest, PreparedRunsLeaveHungAndSlowWorkersBeforeTheyBlockTheWindow) {
  for (const double speed : {0.0, 0.05}) {
    FleetOptions options{.compute_time_ms = 250, .uses_cpu = false};
    options.scheduling.set_prepares_runs(true);
    FleetSimulation fleet(options);
    fleet.run_for(5s);
    fleet.take_measurements();
    for (size_t index = 0; index < 8; ++index) {
      fleet.get_worker(index).speed = speed;
      fleet.run_for(5s);
    }
    EXPECT_GT(fleet.take_measurements().efficiency, 0.97) << speed;
  }
}

TEST(SplitsTest, NoSplitMovesWhileTheLimitOnUnitsInFlightSetsTheRate) {
  FleetOptions options = make_split_options(1, 20);
  options.thread_count = 8;
  options.connection_units_per_second = 1e6;
  options.prepare_time = 100us;
  options.get_unit_time = [](protocol::UnitId) { return 20ms; };
  options.scheduling.set_max_units_in_flight(8);
  FleetSimulation fleet(options);
  fleet.run_for(1s);
  for (int count = 0; count < 3; ++count) fleet.add_worker();
  EXPECT_EQ(measure_read_ratio(fleet, 60s), 1);
}

TEST(SplitsTest, SplitThatFailsEverywherePausesTheJob) {
  for (const pb::FailureKind kind : {pb::FAILURE_REPRODUCIBLE, pb::FAILURE_RETRYABLE}) {
    for (const uint32_t worker_count : {1, 2, 16}) {
      SCOPED_TRACE(fmt::format("kind {}, {} workers", kind, worker_count));
      FleetOptions options = make_split_options(worker_count, 400);
      options.failure_kind = kind;
      FleetSimulation fleet(options);
      for (size_t index = 0; index < worker_count; ++index) {
        fleet.get_worker(index).fails_read = [](UnitRange run) { return run.overlaps(kBadSplit); };
      }
      fleet.run_for(60s);
      EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                  AllOf(HasSubstr(kBadSplitName), HasSubstr("clicks.tsv:7")));
    }
  }
}

TEST(SplitsTest, SplitThatKillsItsReadersPausesTheJob) {
  for (const uint32_t worker_count : {1, 4, 100}) {
    SCOPED_TRACE(worker_count);
    FleetSimulation fleet(make_split_options(worker_count, 400));
    fleet.on_read = [&](Worker& worker, UnitRange units) {
      if (!units.overlaps(kBadSplit)) return;
      fleet.schedule(100ms, [&] { fleet.kill_worker(worker); });
      fleet.schedule(3s, [&] { fleet.add_worker(); });
    };
    fleet.run_for(300s);
    EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                AllOf(HasSubstr(kBadSplitName), HasSubstr("lost its worker")));
  }
}

TEST(SplitsTest, SplitThatHangsItsReadersPausesTheJob) {
  for (const uint32_t worker_count : {1, 2, 32}) {
    SCOPED_TRACE(worker_count);
    FleetSimulation fleet(make_split_options(worker_count, 100));
    for (size_t index = 0; index < worker_count; ++index) {
      fleet.get_worker(index).hangs_read = [](UnitRange units) {
        return units.overlaps(kBadSplit);
      };
    }
    fleet.run_for(110s);
    EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
    fleet.run_for(110s);
    EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                AllOf(HasSubstr(kBadSplitName), HasSubstr("hangs")));
  }
}

TEST(SplitsTest, UnitThatFailsInAPreparedRunIsNamed) {
  FleetSimulation fleet(make_split_options(4, 400));
  for (size_t index = 0; index < 4; ++index) {
    fleet.get_worker(index).fails_unit = [](protocol::UnitId unit) {
      return unit == protocol::UnitId{2, 203};
    };
  }
  fleet.run_for(60s);
  EXPECT_THAT(fleet.get_failure_reason().value_or(""),
              HasSubstr("(partition 203, clock 2) failed"));
}

TEST(SplitsTest, SuspectBeyondTheWindowDoesNotBlockAnEarlierOne) {
  FleetOptions options = make_split_options(1, 20);
  options.staleness_bound = 0;
  FleetSimulation fleet(options);
  std::map<protocol::UnitIndex, int> failure_counts = {{360, 6}, {400, 3}};
  fleet.get_worker(0).fails_read = [&](UnitRange run) { return failure_counts[run.begin]-- > 0; };
  fleet.run_for(120s);
  EXPECT_TRUE(fleet.is_complete());
}

// Each worker reads a split of one unit. The units take 15 s, and run one after another.
class StoreOutagesTest : public ::testing::Test {
 protected:
  static constexpr int kWorkerCount = 8;

  static FleetOptions make_options() {
    FleetOptions options{.worker_count = kWorkerCount,
                         .partition_count = 1,
                         .clock_count = kWorkerCount,
                         .staleness_bound = 0,
                         .get_unit_time = [](protocol::UnitId) { return 15s; },
                         .uses_cpu = false};
    options.scheduling.set_prepares_runs(true);
    options.scheduling.mutable_split_unit_counts()->Resize(kWorkerCount, 1);
    return options;
  }

  // Replaces the workers, so that none has prefetched input, and then fails all reads for duration.
  void run_outage(base::Duration duration) {
    for (int count = 0; count < kWorkerCount; ++count)
      fleet_.kill_worker(fleet_.choose_live_worker());
    for (int count = 0; count < kWorkerCount; ++count)
      fleet_.add_worker().fails_read = [this](UnitRange) { return is_store_down_; };
    is_store_down_ = true;
    fleet_.run_for(duration);
    is_store_down_ = false;
  }

  FleetSimulation fleet_{make_options()};
  bool is_store_down_ = false;
};

TEST_F(StoreOutagesTest, SuccessfulReadEndsTheReportOfRetries) {
  run_outage(80s);
  EXPECT_THAT(fleet_.get_status().wait_reason(), HasSubstr("retrying"));
  fleet_.run_for(20s);
  EXPECT_GT(fleet_.get_status().committed_unit_count(), 0);
  EXPECT_THAT(fleet_.get_status().wait_reason(), testing::Not(HasSubstr("retrying")));
}

TEST_F(StoreOutagesTest, OutageAlsoEndsForSplitsThatAreNotYetReadAgain) {
  run_outage(80s);
  for (int count = 1; count < kWorkerCount; ++count)
    fleet_.kill_worker(fleet_.choose_live_worker());
  fleet_.run_for(20s);
  EXPECT_THAT(fleet_.get_status().wait_reason(), testing::Not(HasSubstr("retrying")));
  for (int count = 1; count < kWorkerCount; ++count) fleet_.add_worker();
  run_outage(80s);
  EXPECT_EQ(fleet_.get_failure_reason(), std::nullopt);
}

TEST_F(StoreOutagesTest, SuccessfulReadRestartsTheOutageTimeout) {
  for (int count = 0; count < 3; ++count) {
    run_outage(80s);
    fleet_.run_for(20s);
    ASSERT_EQ(fleet_.get_failure_reason(), std::nullopt) << count;
  }
  run_outage(140s);
  EXPECT_THAT(fleet_.get_failure_reason().value_or(""), HasSubstr("still fails after"));
}

TEST(SplitsTest, WorkersThatCannotReadAreExcluded) {
  FleetSimulation fleet(make_split_options(8, 100));
  for (size_t index = 2; index < 8; ++index) {
    fleet.get_worker(index).fails_read = [](UnitRange) { return true; };
  }
  fleet.run_for(25s);
  EXPECT_EQ(fleet.get_status().excluded_worker_count(), 6);
  fleet.run_for(25s);
  EXPECT_TRUE(fleet.is_complete());
}

TEST(SplitsTest, WorkersThatCannotReadAreExcludedIfEverySplitHasFailed) {
  FleetOptions options = make_split_options(12, 10);
  options.get_unit_time = [](protocol::UnitId) { return 200ms; };
  FleetSimulation fleet(options);
  for (size_t index = 0; index < 12; ++index) {
    fleet.get_worker(index).fails_read = [](UnitRange) { return true; };
  }
  fleet.run_for(10s);
  fleet.add_worker();
  fleet.run_for(76s);
  EXPECT_EQ(fleet.get_status().excluded_worker_count(), 12);
  fleet.run_for(60s);
  EXPECT_TRUE(fleet.is_complete());
}

TEST(SplitsTest, ThrottledStoreRepeatsFewReads) {
  FleetSimulation fleet(make_split_options(32, 400));
  fleet.run_for(3s);
  for (size_t index = 0; index < 32; ++index) fleet.get_worker(index).fetch_speed = 0.02;
  EXPECT_LT(measure_read_ratio(fleet, 300s), 1.2);
}

// Each seed is a test, so that the shards of a sanitized run share them.
using SeededSplitsTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, SeededSplitsTest, testing::Range<uint64_t>(1, 201),
                         testing::PrintToStringParamName());

TEST_P(SeededSplitsTest, FinishesUnderRandomFaultsAndMessageLoss) {
  const uint64_t seed = GetParam();
  std::mt19937 generator(seed);
  const auto draw = [&](uint32_t bound) -> uint32_t { return generator() % bound; };
  FleetOptions options = make_split_options(1 + draw(12), 10 * static_cast<int>(1 + draw(5)));
  options.thread_count = 1 + draw(3);
  options.staleness_bound = draw(4);
  options.loss_probability = 0.05 * draw(3);
  options.seed = seed;
  options.scheduling.mutable_split_unit_counts()->Truncate(
      static_cast<int>(draw(options.scheduling.split_unit_counts_size())));
  options.scheduling.set_max_units_in_flight(draw(100));
  options.scheduling.set_taper_fraction(0.5 * draw(2));
  FleetSimulation fleet(options);
  for (int step = 0; step < 20 && !fleet.is_complete(); ++step) {
    fleet.add_worker();
    Worker& worker = fleet.choose_live_worker();
    const std::function<void()> faults[] = {
        [&] { fleet.kill_worker(worker); },
        [&] { fleet.warn_worker(worker); },
        [&] { worker.is_silent = true; },
        [&] { worker.speed = 0.05 * draw(3); },
        [&] { worker.fetch_speed = 0.01; },
        [&] { worker.hangs_read = [](UnitRange) { return true; }; },
        [&] { worker.reaches_servers = false; },
        [&] { fleet.pause_coordinator(4s); },
        [&] { fleet.pause_servers(3s); }};
    faults[draw(std::size(faults))]();
    fleet.run_for(draw(2000) * 1ms);
  }
  for (int minute = 0; minute < 20 && !fleet.is_complete(); ++minute) {
    fleet.add_worker();
    fleet.run_for(60s);
  }
  ASSERT_TRUE(fleet.is_complete())
      << fleet.get_status().wait_reason() << fleet.get_failure_reason().value_or("");
  EXPECT_EQ(fleet.count_undecided_attempts(), 0);
}

}  // namespace
}  // namespace spotps::coordinator

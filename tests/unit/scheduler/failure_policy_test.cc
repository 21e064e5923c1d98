#include <gmock/gmock.h>

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::HasSubstr;
using Worker = FleetSimulation::Worker;

constexpr protocol::UnitId kBadUnit{2, 5};
constexpr const char* kBadUnitName = "unit (partition 5, clock 2)";

bool fail_every_unit(protocol::UnitId /*unit*/) { return true; }

// Like a supervisor, which gives the new process another process ID.
void restart_worker(FleetSimulation& fleet, Worker& worker, base::Duration restart_delay) {
  if (!worker.is_alive) return;
  fleet.kill_worker(worker);
  fleet.schedule(restart_delay, [&] {
    Worker& replacement = fleet.add_worker();
    replacement.host_name = worker.host_name;
    replacement.fails_unit = worker.fails_unit;
  });
}

TEST(FailurePolicyTest, UnitThatFailsEverywherePausesTheJob) {
  const struct {
    pb::FailureKind kind;
    uint64_t max_attempt_count;
  } test_cases[] = {{pb::FAILURE_REPRODUCIBLE, 3}, {pb::FAILURE_RETRYABLE, 8}};
  for (const auto& [kind, max_attempt_count] : test_cases) {
    for (const uint32_t worker_count : {1, 2, 16}) {
      SCOPED_TRACE(fmt::format("kind {}, {} workers", kind, worker_count));
      FleetSimulation fleet(
          {.worker_count = worker_count, .partition_count = 8, .failure_kind = kind});
      for (size_t index = 0; index < worker_count; ++index) {
        fleet.get_worker(index).fails_unit = [](protocol::UnitId unit) { return unit == kBadUnit; };
      }
      fleet.run_for(30s);
      EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                  AllOf(HasSubstr(kBadUnitName), HasSubstr("clicks.tsv:7")));
      EXPECT_LE(fleet.take_measurements().counters.repeated_attempt_count(), max_attempt_count);
      EXPECT_EQ(fleet.get_status().excluded_worker_count(), 0);
    }
  }
}

TEST(FailurePolicyTest, OutageIsRetriedWithBackoffUntilItsTimeout) {
  for (const base::Duration outage_duration : {1s, 20s, 110s, 140s}) {
    for (const uint32_t worker_count : {1, 32}) {
      SCOPED_TRACE(fmt::format("{} s, {} workers", outage_duration / 1s, worker_count));
      FleetSimulation fleet({.worker_count = worker_count, .partition_count = worker_count});
      fleet.run_for(5s);
      bool has_outage = true;
      for (size_t index = 0; index < worker_count; ++index) {
        fleet.get_worker(index).fails_unit = [&](protocol::UnitId) { return has_outage; };
      }
      fleet.run_for(outage_duration);
      has_outage = false;
      fleet.run_for(6s);
      const pb::JobCounters counters = fleet.take_measurements().counters;
      EXPECT_LT(counters.repeated_attempt_count(), worker_count * (15 + outage_duration / 2s));
      EXPECT_EQ(fleet.get_status().excluded_worker_count(), 0);
      if (outage_duration > SchedulerOptions().outage_timeout) {
        EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                    AllOf(HasSubstr("s of retries"), HasSubstr("clicks.tsv:7")));
      } else {
        fleet.run_for(20s);
        EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
        EXPECT_GT(fleet.take_measurements().efficiency, 0.95);
      }
    }
  }
}

TEST(FailurePolicyTest, BadWorkersThatJoinFirstAreExcludedUntilTheyRecover) {
  constexpr uint32_t kBadWorkerCount = 20;
  FleetOptions options{.worker_count = kBadWorkerCount};
  options.scheduling.set_ramp_fraction(0.1);
  FleetSimulation fleet(options);
  for (size_t index = 0; index < kBadWorkerCount; ++index) {
    fleet.get_worker(index).fails_unit = fail_every_unit;
  }
  fleet.run_for(60s);
  EXPECT_THAT(fleet.get_status().wait_reason(), AllOf(HasSubstr("retrying"), HasSubstr("tsv:7")));

  const Worker& healthy_worker = fleet.add_worker();
  fleet.run_for(300s);
  EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
  EXPECT_GT(healthy_worker.committed_unit_count, 1100);
  const pb::JobStatus status = fleet.get_status();
  ASSERT_EQ(status.excluded_worker_count(), kBadWorkerCount);
  EXPECT_THAT(status.excluded_workers(0).reason(), HasSubstr("clicks.tsv:7"));
  EXPECT_EQ(status.workers(0).state(), "excluded");

  fleet.get_worker(0).fails_unit = nullptr;
  fleet.run_for(10s);
  EXPECT_EQ(fleet.get_status().excluded_worker_count(), kBadWorkerCount - 1);
}

TEST(FailurePolicyTest, ExcludedWorkerRecoversInTimeAlthoughTheWindowHasOnlyRetries) {
  // One healthy worker takes 16 s for a clock.
  for (base::Duration recovery_time = 100s; recovery_time < 116s; recovery_time += 4s) {
    SCOPED_TRACE(recovery_time / 1s);
    FleetSimulation fleet({.worker_count = 21});
    for (size_t index = 1; index < 21; ++index)
      fleet.get_worker(index).fails_unit = fail_every_unit;
    fleet.run_for(recovery_time);
    ASSERT_EQ(fleet.get_status().excluded_worker_count(), 20);
    fleet.get_worker(1).fails_unit = nullptr;
    fleet.run_for(6s);
    EXPECT_EQ(fleet.get_status().excluded_worker_count(), 19);
  }
}

TEST(FailurePolicyTest, RestartedBadWorkersStayExcludedAfterTheHealthyOneIsRevoked) {
  FleetSimulation fleet({.worker_count = 5, .partition_count = 8});
  for (size_t index = 1; index < 5; ++index) fleet.get_worker(index).fails_unit = fail_every_unit;
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    if (worker.fails_unit) fleet.schedule(251ms, [&] { restart_worker(fleet, worker, 1s); });
  };
  fleet.run_for(60s);
  fleet.kill_worker(fleet.get_worker(0));
  fleet.run_for(600s);
  EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
  EXPECT_EQ(fleet.get_status().excluded_worker_count(), 4);
}

TEST(FailurePolicyTest, UnitThatKillsItsWorkersPausesTheJob) {
  for (const uint32_t worker_count : {1, 4, 100}) {
    for (const bool is_silent : {false, true}) {
      SCOPED_TRACE(fmt::format("{} workers, is_silent {}", worker_count, is_silent));
      FleetSimulation fleet({.worker_count = worker_count, .partition_count = 8});
      int kill_count = 0;
      fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
        if (unit != kBadUnit) return;
        ++kill_count;
        worker.is_silent = is_silent;
        if (!is_silent) fleet.schedule(100ms, [&] { fleet.kill_worker(worker); });
        fleet.schedule(3s, [&] { fleet.add_worker(); });
      };
      fleet.run_for(is_silent ? 300s : 90s);
      EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                  AllOf(HasSubstr(kBadUnitName), HasSubstr("lost its worker")));
      EXPECT_LE(kill_count, worker_count == 1 ? 40 : 20);
    }
  }
}

TEST(FailurePolicyTest, UnitThatFailsOnceAndThenKillsItsWorkersPausesTheJob) {
  for (const uint32_t worker_count : {2, 4, 8}) {
    SCOPED_TRACE(fmt::format("{} workers", worker_count));
    FleetSimulation fleet({.worker_count = worker_count, .partition_count = 16});
    int attempt_count = 0;
    fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
      if (unit != kBadUnit) return;
      if (++attempt_count == 1) {
        worker.fails_unit = [](protocol::UnitId other_unit) { return other_unit == kBadUnit; };
        return;
      }
      fleet.schedule(100ms, [&] { fleet.kill_worker(worker); });
      fleet.schedule(50ms, [&] { fleet.add_worker(); });
    };
    fleet.run_for(90s);
    EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                AllOf(HasSubstr(kBadUnitName), HasSubstr("lost its worker")));
    EXPECT_LE(attempt_count, 20);
  }
}

TEST(FailurePolicyTest, UnitReturnsToTheOnlyHealthyWorkerAfterFailingThereOnce) {
  FleetSimulation fleet({.worker_count = 5, .partition_count = 8});
  Worker& healthy_worker = fleet.get_worker(0);
  int attempt_count = 0;
  healthy_worker.fails_unit = [&](protocol::UnitId unit) {
    return unit == kBadUnit && ++attempt_count == 1;
  };
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    if (&worker == &healthy_worker) return;
    fleet.schedule(100ms, [&] { fleet.kill_worker(worker); });
    fleet.schedule(50ms, [&] { fleet.add_worker(); });
  };
  fleet.run_for(90s);
  EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
  EXPECT_EQ(attempt_count, 2);
  EXPECT_GT(healthy_worker.committed_unit_count, 200);
}

TEST(FailurePolicyTest, JobPausesIfEveryUnitKillsItsWorker) {
  FleetSimulation fleet({.worker_count = 4, .partition_count = 8});
  fleet.on_computation = [&](Worker& worker, protocol::UnitId) {
    fleet.schedule(20ms, [&] { restart_worker(fleet, worker, 1s); });
  };
  fleet.run_for(180s);
  EXPECT_THAT(fleet.get_failure_reason().value_or(""), HasSubstr("lost its worker"));
}

TEST(FailurePolicyTest, RevocationsAtAnyRateNeverPauseTheJob) {
  for (uint64_t seed = 1; seed <= 48; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t worker_count = std::array{1, 4, 40}[seed % 3];
    const base::Duration lifetime = std::array{200ms, 1000ms, 4000ms, 30'000ms}[seed % 4];
    const bool revokes_oldest = seed > 24;
    FleetSimulation fleet(
        {.worker_count = worker_count,
         .partition_count = 8,
         .clock_count = 4,
         .get_unit_time = [](protocol::UnitId unit) { return unit == kBadUnit ? 60s : 250ms; },
         .seed = seed});
    std::deque<Worker*> workers;
    for (size_t index = 0; index < worker_count; ++index) {
      workers.push_back(&fleet.get_worker(index));
    }
    for (base::Duration time{0}; time < 150s && !fleet.is_complete();) {
      const double factor = std::exponential_distribution()(fleet.get_generator());
      const base::Duration gap = base::scale_duration(lifetime / worker_count, factor);
      time += std::max<base::Duration>(gap, 50ms);
      fleet.run_for(gap);
      const auto victim =
          workers.begin() + (revokes_oldest ? 0 : fleet.get_generator()() % worker_count);
      fleet.kill_worker(**victim);
      workers.erase(victim);
      workers.push_back(&fleet.add_worker());
    }
    fleet.run_for(90s);
    EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
    EXPECT_TRUE(fleet.is_complete());
  }
}

TEST(FailurePolicyTest, UnitThatHangsEveryWorkerPausesTheJob) {
  for (const uint32_t worker_count : {1, 2, 32}) {
    for (const bool uses_cpu : {false, true}) {
      SCOPED_TRACE(fmt::format("{} workers, uses_cpu {}", worker_count, uses_cpu));
      FleetSimulation fleet({.worker_count = worker_count, .partition_count = 8});
      fleet.on_computation = [&](Worker& worker, protocol::UnitId unit) {
        if (unit != kBadUnit) return;
        worker.speed = 0;
        if (!uses_cpu) fleet.block_worker(worker);
      };
      fleet.run_for(uses_cpu ? 590s : 110s);
      EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
      fleet.run_for(40s);
      EXPECT_THAT(fleet.get_failure_reason().value_or(""),
                  AllOf(HasSubstr(kBadUnitName), HasSubstr("hangs")));
    }
  }
}

TEST(FailurePolicyTest, EndlessLoopBeforeTheFirstCommitPausesTheJob) {
  FleetSimulation fleet({.worker_count = 4, .partition_count = 8});
  fleet.on_computation = [](Worker& worker, protocol::UnitId) { worker.speed = 0; };
  fleet.run_for(590s);
  EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
  fleet.run_for(40s);
  EXPECT_THAT(fleet.get_failure_reason().value_or(""), HasSubstr("hangs"));
}

TEST(FailurePolicyTest, UnitsLongerThanTheOutageTimeoutFinish) {
  for (const bool uses_cpu : {false, true}) {
    FleetSimulation fleet({.worker_count = 4,
                           .partition_count = 2,
                           .clock_count = 4,
                           .get_unit_time = [](protocol::UnitId) { return 5min; },
                           .uses_cpu = uses_cpu});
    fleet.run_for(30min);
    EXPECT_TRUE(fleet.is_complete()) << fleet.get_failure_reason().value_or("");
  }
}

}  // namespace
}  // namespace spotps::coordinator

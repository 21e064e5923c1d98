#include <gmock/gmock.h>

#include "fleet_scenarios.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

FleetSimulation::Measurements measure_after_warm_up(FleetSimulation& fleet, base::Duration duration,
                                                    const std::function<void()>& inject_faults) {
  fleet.run_for(5s);
  fleet.take_measurements();
  inject_faults();
  fleet.run_for(duration);
  return fleet.take_measurements();
}

FleetOptions make_options_with_policy(pb::SchedulingPolicy policy) {
  FleetOptions options;
  options.scheduling.set_policy(policy);
  return options;
}

TEST(FleetTest, RepeatsAndMovesNothingWithoutFaults) {
  FleetSimulation fleet({});
  const auto result = measure_after_warm_up(fleet, 30s, [] {});
  EXPECT_GT(result.efficiency, 0.98);
  EXPECT_EQ(result.counters.repeated_attempt_count(), 0);
  EXPECT_EQ(result.counters.reassignment_count(), 0);
  EXPECT_EQ(result.counters.backup_attempt_count(), 0);
  EXPECT_EQ(fleet.get_status().wait_reason(), "");
}

TEST(FleetTest, RepeatsUnderOnePercentOfHeavyTailedWork) {
  for (const double sigma : {0.5, 1.0}) {
    SCOPED_TRACE(sigma);
    FleetSimulation fleet({.get_unit_time = make_log_normal_times(sigma)});
    EXPECT_LT(measure_after_warm_up(fleet, 600s, [] {}).repeated_fraction, 0.01);
  }
}

TEST(FleetTest, ReassignmentOutrunsFixedPartitionsAndBarrier) {
  std::vector<double> efficiencies;
  for (const auto policy : {pb::POLICY_REASSIGN, pb::POLICY_FIXED_PARTITIONS, pb::POLICY_BARRIER}) {
    FleetSimulation fleet(make_options_with_policy(policy));
    efficiencies.push_back(measure_after_warm_up(fleet, 120s, [&] {
                             fleet.get_worker(0).speed = 0.3;
                             schedule_revocations(fleet, 25s, 0.5, 10s);
                           }).efficiency);
  }
  EXPECT_GT(efficiencies[0], 0.97);
  EXPECT_LT(efficiencies[1], 0.4);
  EXPECT_LT(efficiencies[2], efficiencies[1]);
  EXPECT_GT(efficiencies[2], 0.1);
}

TEST(FleetTest, ReplacementInheritsFixedPartitionsWheneverItJoins) {
  for (const base::Duration boot_time : {1s, 10s}) {
    FleetOptions options = make_options_with_policy(pb::POLICY_FIXED_PARTITIONS);
    options.clock_count = 60;
    FleetSimulation fleet(options);
    fleet.run_for(5s);
    fleet.get_worker(3).is_silent = true;
    fleet.schedule(boot_time, [&] { fleet.add_worker(); });
    fleet.run_for(60s);
    EXPECT_TRUE(fleet.is_complete());
  }
}

TEST(FleetTest, SlowWorkersKeepContributing) {
  FleetSimulation fleet({});
  const auto result = measure_after_warm_up(fleet, 60s, [&] {
    for (size_t index = 0; index < 12; ++index) fleet.get_worker(index).speed = 0.55;
    fleet.get_worker(12).speed = 0.3;
  });
  EXPECT_GT(result.efficiency, 0.97);
  EXPECT_GT(fleet.get_worker(0).committed_unit_count, 140);
  EXPECT_GT(fleet.get_worker(12).committed_unit_count, 80);
  EXPECT_EQ(fleet.get_status().workers_size(), 32);
}

TEST(FleetTest, ReassignsEachKindOfFaultInTime) {
  using Worker = FleetSimulation::Worker;
  const struct {
    const char* name;
    std::function<void(FleetSimulation&, Worker&)> inject_fault;
    double max_seconds;
  } test_cases[] = {
      {"kill", [](auto& fleet, Worker& worker) { fleet.kill_worker(worker); }, 0.3},
      {"silence", [](auto&, Worker& worker) { worker.is_silent = true; }, 1.5},
      {"hung compute", [](auto&, Worker& worker) { worker.speed = 0; }, 5},
      {"cut from servers", [](auto&, Worker& worker) { worker.reaches_servers = false; }, 4},
  };
  for (const auto& test_case : test_cases) {
    for (const uint32_t staleness_bound : {0, 3, 100'000}) {
      SCOPED_TRACE(fmt::format("{}, bound {}", test_case.name, staleness_bound));
      FleetSimulation fleet({.staleness_bound = staleness_bound});
      const auto result = measure_after_warm_up(
          fleet, 60s, [&] { test_case.inject_fault(fleet, fleet.get_worker(5)); });
      EXPECT_GE(result.counters.reassignment_count(), 1);
      EXPECT_LT(result.counters.max_reassignment_seconds(), test_case.max_seconds);
      EXPECT_LT(result.counters.max_clock_stall_seconds(), test_case.max_seconds + 1);
      if (staleness_bound > 0) {
        EXPECT_GT(result.efficiency, 0.95);
      }
    }
  }
}

TEST(FleetTest, KillIsReassignedInTimeWhicheverOtherWorkerHasJustGoneSilent) {
  const uint32_t worker_count = FleetOptions().worker_count;
  for (size_t silent_index = 1; silent_index < worker_count; ++silent_index) {
    FleetSimulation fleet({});
    fleet.run_for(2s);
    const protocol::UnitId unit = fleet.get_worker(0).attempts.back().unit;
    const auto is_unit_running = [&] {
      for (size_t index = 0; index < worker_count; ++index) {
        for (const auto& attempt : fleet.get_worker(index).attempts) {
          if (attempt.unit == unit && attempt.phase == pb::ATTEMPT_COMPUTING) return true;
        }
      }
      return false;
    };
    fleet.get_worker(silent_index).is_silent = true;
    fleet.kill_worker(fleet.get_worker(0));
    base::Duration latency{0};
    for (; latency < 2s && !is_unit_running(); latency += 10ms) fleet.run_for(10ms);
    EXPECT_LT(base::to_seconds(latency), 0.5) << "silent_index " << silent_index;
  }
}

TEST(FleetTest, HungWorkerGetsNoWorkUntilItRecovers) {
  FleetSimulation fleet({.staleness_bound = 100'000});
  FleetSimulation::Worker& worker = fleet.get_worker(0);
  const auto result = measure_after_warm_up(fleet, 60s, [&] { worker.speed = 0; });
  EXPECT_EQ(result.counters.repeated_attempt_count(), 1);
  EXPECT_EQ(worker.attempts.size(), 1);
  EXPECT_EQ(fleet.get_status().workers(0).state(), "stalled");

  const uint64_t committed_unit_count = worker.committed_unit_count;
  worker.speed = 1;
  fleet.run_for(5s);
  EXPECT_GT(worker.committed_unit_count, committed_unit_count + 10);
}

TEST(FleetTest, WarnedRevocationsWasteNoWork) {
  FleetSimulation fleet({});
  const auto result =
      measure_after_warm_up(fleet, 60s, [&] { schedule_revocations(fleet, 1130ms, 0, 3s); });
  EXPECT_GT(result.counters.revocation_count(), 50);
  EXPECT_EQ(result.counters.repeated_attempt_count(), 0);
  EXPECT_EQ(result.repeated_fraction, 0);
}

TEST(FleetTest, ClockAdvancesWhenHalfTheFleetGoesSilent) {
  FleetSimulation fleet({});
  const auto result = measure_after_warm_up(fleet, 30s, [&] {
    for (size_t index = 0; index < 16; ++index) fleet.get_worker(index).is_silent = true;
  });
  EXPECT_LT(result.counters.max_clock_stall_seconds(), 2.5);
  EXPECT_GT(result.efficiency, 0.97);
}

TEST(FleetTest, OneLateWorkerFinishesAfterAllAreRevoked) {
  FleetSimulation fleet({.clock_count = 8});
  fleet.run_for(2s);
  for (size_t index = 0; index < 32; ++index) fleet.get_worker(index).is_silent = true;
  fleet.run_for(300s);
  EXPECT_THAT(fleet.get_status().wait_reason(), HasSubstr("waiting for workers: 0 connected"));
  fleet.add_worker();
  fleet.run_for(300s);
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_EQ(fleet.count_undecided_attempts(), 0);
}

TEST(FleetTest, CoordinatorPauseEvictsNoWorker) {
  FleetSimulation fleet({});
  const auto result = measure_after_warm_up(fleet, 30s, [&] { fleet.pause_coordinator(10s); });
  EXPECT_EQ(result.counters.revocation_count(), 0);
  EXPECT_EQ(result.counters.repeated_attempt_count(), 0);
}

TEST(FleetTest, ServerOutageMakesNoWorkerAStraggler) {
  FleetSimulation fleet({.worker_count = 100, .partition_count = 50});
  const auto result = measure_after_warm_up(fleet, 19s, [&] { fleet.pause_servers(20s); });
  EXPECT_THAT(fleet.get_status().wait_reason(), HasSubstr("workers are waiting for servers"));
  EXPECT_LE(result.counters.backup_attempt_count(), 10);
  fleet.run_for(20s);
  EXPECT_EQ(fleet.take_measurements().counters.backup_attempt_count(), 0);
}

TEST(FleetTest, OverloadedServersCauseFewBackupsAndShortQueues) {
  FleetSimulation fleet({.worker_count = 200,
                         .partition_count = 400,
                         .get_unit_time = [](protocol::UnitId) { return 20ms; },
                         .server_delay = 1s});
  const auto result = measure_after_warm_up(fleet, 300s, [] {});
  EXPECT_LT(result.counters.reassignment_count() + result.counters.backup_attempt_count(),
            0.01 * fleet.get_status().committed_unit_count());
  fleet.run_for(10s);
  EXPECT_LE(fleet.take_measurements().max_leased_count, 2 * 200);
}

TEST(FleetTest, FleetWideSlowdownCausesFewBackups) {
  FleetSimulation fleet({.worker_count = 200, .partition_count = 400});
  const auto result = measure_after_warm_up(fleet, 60s, [&] {
    for (size_t index = 0; index < 200; ++index) fleet.get_worker(index).speed = 0.1;
  });
  EXPECT_LT(result.repeated_fraction, 0.01);
  EXPECT_EQ(result.counters.revocation_count(), 0);
}

TEST(FleetTest, UnitThatIsSlowEverywhereFinishesWithFewAttempts) {
  FleetSimulation fleet(
      {.clock_count = 20, .get_unit_time = [](protocol::UnitId unit) -> base::Duration {
         return unit == protocol::UnitId{10, 3} ? 100s : 250ms;
       }});
  fleet.run_for(115s);
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_LE(fleet.take_measurements().counters.backup_attempt_count(), 5);
}

TEST(FleetTest, LongUnitsGetNoBackupsOnceTheirDurationIsKnown) {
  for (const bool uses_cpu : {true, false}) {
    FleetSimulation fleet(
        {.get_unit_time = [](protocol::UnitId) { return 30s; }, .uses_cpu = uses_cpu});
    fleet.run_for(100s);
    EXPECT_LT(fleet.take_measurements().repeated_fraction, 0.01);
    fleet.run_for(600s);
    EXPECT_EQ(fleet.take_measurements().counters.backup_attempt_count(), 0);
  }
}

TEST(FleetTest, BlockedThreadGetsABackupSoonAlthoughUnitsAreLong) {
  FleetSimulation fleet({.partition_count = 16,
                         .staleness_bound = 0,
                         .get_unit_time = [](protocol::UnitId) { return 30s; }});
  fleet.run_for(100s);
  fleet.take_measurements();
  for (size_t index = 0; index < FleetOptions().worker_count; ++index) {
    if (fleet.get_worker(index).attempts.empty()) continue;
    fleet.block_worker(fleet.get_worker(index));
    break;
  }
  fleet.run_for(5s);
  EXPECT_EQ(fleet.take_measurements().counters.backup_attempt_count(), 1);
}

TEST(FleetTest, FewOfTheFirstLongUnitsRunTwice) {
  for (const bool uses_cpu : {true, false}) {
    FleetSimulation fleet({.partition_count = 4,
                           .get_unit_time = [](protocol::UnitId) { return 30s; },
                           .uses_cpu = uses_cpu});
    fleet.run_for(100s);
    EXPECT_LE(fleet.take_measurements().counters.backup_attempt_count(), 3);
  }
}

TEST(FleetTest, CountsAboutOneReassignmentPerRevocationAndNoneForSlowWorkers) {
  FleetSimulation fleet({.partition_count = 640, .staleness_bound = 0});
  const auto result = measure_after_warm_up(fleet, 120s, [&] {
    schedule_slow_sets(fleet, 32, 0.2, 0.2, 10s);
    schedule_revocations(fleet, 12500ms, 0.5, 3s);
  });
  EXPECT_GT(result.counters.backup_attempt_count(), 20);
  EXPECT_EQ(result.counters.revocation_count(), 9);
  EXPECT_GE(result.counters.reassignment_count(), 9);
  EXPECT_LE(result.counters.reassignment_count(), 18);
}

TEST(FleetTest, LargeFleetFinishesWithoutRevokingAHealthyOrSlowWorker) {
  constexpr size_t kSlowCount = 20;
  constexpr size_t kSilentCount = 10;
  FleetSimulation fleet({.worker_count = 800, .partition_count = 1600, .clock_count = 50});
  const auto result = measure_after_warm_up(fleet, 30s, [&] {
    for (size_t index = 0; index < kSlowCount; ++index) fleet.get_worker(index).speed = 0.3;
    for (size_t index = 0; index < kSilentCount; ++index) {
      FleetSimulation::Worker& worker = fleet.get_worker(kSlowCount + index);
      fleet.schedule(index * 1s, [&worker] { worker.is_silent = true; });
    }
  });
  EXPECT_TRUE(fleet.is_complete());
  EXPECT_EQ(result.counters.revocation_count(), kSilentCount);
  EXPECT_EQ(result.counters.reassignment_count(), kSilentCount);
}

TEST(FleetTest, BrokenWorkersDoNotFailTheJob) {
  FleetSimulation fleet({.worker_count = 8, .partition_count = 16, .clock_count = 20});
  for (size_t index = 1; index < 8; ++index) {
    fleet.get_worker(index).fails_unit = [](protocol::UnitId) { return true; };
  }
  fleet.run_for(200s);
  EXPECT_EQ(fleet.get_failure_reason(), std::nullopt);
  EXPECT_TRUE(fleet.is_complete());
}

TEST(FleetTest, UnitsInFlightFollowTheRamp) {
  FleetOptions options;
  options.scheduling.set_min_units_in_flight(4);
  options.scheduling.set_ramp_fraction(0.125);
  FleetSimulation fleet(options);
  for (int step = 0; step < 100; ++step) {
    fleet.run_for(100ms);
    EXPECT_LE(fleet.take_measurements().max_leased_count,
              std::max<uint64_t>(4, fleet.get_status().committed_unit_count() / 8));
  }
  EXPECT_GT(measure_after_warm_up(fleet, 60s, [] {}).efficiency, 0.98);
}

TEST(FleetTest, FinishesUnderRandomFaultsAndMessageLoss) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    const auto draw = [&](uint32_t bound) -> uint32_t { return generator() % bound; };
    FleetSimulation fleet({.worker_count = 1 + draw(12),
                           .partition_count = 1 + draw(20),
                           .clock_count = 1 + draw(20),
                           .staleness_bound = draw(4),
                           .get_unit_time = make_log_normal_times(0.5 * draw(3)),
                           .loss_probability = 0.05 * draw(3),
                           .seed = seed});
    for (int step = 0; step < 20 && !fleet.is_complete(); ++step) {
      fleet.add_worker();
      FleetSimulation::Worker& worker = fleet.choose_live_worker();
      const std::function<void()> faults[] = {
          [&] { fleet.kill_worker(worker); },      [&] { fleet.warn_worker(worker); },
          [&] { worker.is_silent = true; },        [&] { worker.speed = 0.05 * draw(3); },
          [&] { worker.reaches_servers = false; }, [&] { fleet.pause_coordinator(4s); },
          [&] { fleet.pause_servers(3s); }};
      faults[draw(std::size(faults))]();
      fleet.run_for(draw(2000) * 1ms);
    }
    for (int minute = 0; minute < 20 && !fleet.is_complete(); ++minute) {
      fleet.add_worker();
      fleet.run_for(60s);
    }
    ASSERT_TRUE(fleet.is_complete()) << fleet.get_status().wait_reason();
    EXPECT_EQ(fleet.count_undecided_attempts(), 0);
  }
}

}  // namespace
}  // namespace spotps::coordinator

#include <gmock/gmock.h>

#include "coordinator/job/bottleneck.h"
#include "coordinator/job/event_log.h"
#include "coordinator/job/job_status.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(RateMeterTest, IsSteadyBetweenBurstsAndZeroAfterAStall) {
  constexpr uint32_t kWorkerCount = 4;
  protocol::JobState state;
  pb::LogRecord record;
  pb::JobSpec& spec = *record.mutable_job_created();
  spec.set_job_id(1);
  spec.set_partition_count(kWorkerCount);
  spec.set_clock_count(100);
  state.apply_record(record);
  RateMeter meter;
  base::TimePoint now;
  pb::JobStatus status;
  status.set_worker_count(kWorkerCount);
  for (int clock = 0; clock < 20; ++clock) {
    for (int tick = 0; tick < 100; ++tick, now += 100ms) {
      meter.add_sample(state, now);
      meter.fill_status(now, status);
      if (clock < 3) continue;
      ASSERT_NEAR(status.examples_per_second(), 400, 1);
      ASSERT_NEAR(status.sustained_examples_per_second(), 400, 1);
    }
    for (uint32_t partition = 0; partition < kWorkerCount; ++partition) {
      pb::UnitCommitted& unit = *record.mutable_unit_committed();
      unit.set_attempt_id(unit.attempt_id() + 1);
      unit.set_clock(clock);
      unit.set_partition(partition);
      unit.mutable_metrics()->set_example_count(1000);
      state.apply_record(record);
    }
  }
  meter.fill_status(now + 30s, status);
  EXPECT_EQ(status.examples_per_second(), 0);
}

TEST(BottleneckTest, NamesSlowCommitsAndHungInputAmongWaitingWorkers) {
  pb::JobStatus status;
  status.set_worker_count(10);
  pb::WorkerUsage& usage = *status.mutable_recent_usage();
  usage.set_waiting_seconds(9);
  usage.set_input_seconds(1);
  diagnose_bottleneck(Constraint::kInput, "", status);
  EXPECT_EQ(status.bottleneck(), "input");
  diagnose_bottleneck(Constraint::kWindow, "", status);
  EXPECT_EQ(status.bottleneck(), "staleness");
  usage.set_commit_seconds(5);
  diagnose_bottleneck(Constraint::kWindow, "", status);
  EXPECT_EQ(status.bottleneck(), "commit");
}

TEST(BottleneckTest, BlamesNoServerWhileTheJobWaitsForReads) {
  pb::JobStatus status;
  status.set_worker_count(10);
  status.mutable_recent_usage()->set_push_seconds(6);
  status.mutable_recent_usage()->set_input_seconds(4);
  for (const double seconds : {0.04, 0.05, 0.2})
    status.add_servers()->set_push_latency_seconds(seconds);
  diagnose_bottleneck(Constraint::kInput, "", status);
  EXPECT_EQ(status.bottleneck(), "input");
  diagnose_bottleneck(Constraint::kWorkers, "", status);
  EXPECT_THAT(status.advice(), testing::HasSubstr("Repair or drain"));
}

TEST(BottleneckTest, AsksForNoWorkersBeyondTheLimitOnUnitsInFlight) {
  pb::JobStatus status;
  status.set_worker_count(100);
  status.set_useful_worker_count(90);
  status.mutable_recent_usage()->set_compute_seconds(72);
  status.mutable_recent_usage()->set_waiting_seconds(28);
  diagnose_bottleneck(Constraint::kInFlightLimit, "", status);
  EXPECT_THAT(status.advice(), testing::HasSubstr("Fewer workers would do"));
  EXPECT_EQ(status.useful_worker_count(), 90);
  diagnose_bottleneck(Constraint::kWorkers, "", status);
  EXPECT_THAT(status.advice(), testing::HasSubstr("More workers would help"));
  EXPECT_EQ(status.useful_worker_count(), 125);
}

TEST(UtilizationMeterTest, CountsTheWorkersThatTheBusyTimeNeeds) {
  UtilizationMeter meter;
  EXPECT_EQ(meter.estimate_useful_worker_count(100), 0);
  pb::WorkerUsage usage;
  usage.set_pull_seconds(1);
  usage.set_cpu_seconds(2);
  meter.add_usage(usage, /*core_count=*/8);
  EXPECT_EQ(meter.estimate_useful_worker_count(160), 50);
  // The kernel's network code takes half of each core.
  usage.set_busy_seconds(0.5);
  meter = {};
  meter.add_usage(usage, /*core_count=*/8);
  EXPECT_EQ(meter.estimate_useful_worker_count(160), 100);
}

TEST(EventLogTest, KeepsTheLatestRestartsBetweenUpdates) {
  EventLog events;
  pb::JobStatus status;
  status.add_servers()->set_name("a");
  pb::ShardMap map;
  map.add_servers();
  base::TimePoint now;
  for (int incarnation = 0; incarnation < 100; ++incarnation, now += 1s) {
    map.mutable_servers(0)->set_incarnation(incarnation);
    events.update(status, map, now);
  }
  events.fill_status(now, status);
  ASSERT_EQ(status.events_size(), 32);
  EXPECT_EQ(status.events(31).description(), "server a restarted");
  EXPECT_EQ(status.events(31).sequence(), 100);
  EXPECT_EQ(status.events(31).age_seconds(), 1);
}

}  // namespace
}  // namespace spotps::coordinator

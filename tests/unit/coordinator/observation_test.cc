#include <gmock/gmock.h>

#include "coordinator/job/bottleneck.h"
#include "coordinator/job/event_log.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(BottleneckTest, NamesSlowCommitsAndHungInputAmongWaitingWorkers) {
  pb::JobStatus status;
  status.set_worker_count(10);
  pb::WorkerUsage& usage = *status.mutable_recent_usage();
  usage.set_waiting_seconds(9);
  usage.set_input_seconds(1);
  diagnose_bottleneck({.constraint = Constraint::kInput}, "", status);
  EXPECT_EQ(status.bottleneck(), "input");
  diagnose_bottleneck({.constraint = Constraint::kClockWindow}, "", status);
  EXPECT_EQ(status.bottleneck(), "staleness");
  usage.set_commit_seconds(5);
  diagnose_bottleneck({.constraint = Constraint::kClockWindow}, "", status);
  EXPECT_EQ(status.bottleneck(), "commit");
}

TEST(BottleneckTest, BlamesNoServerWhileTheJobWaitsForReads) {
  pb::JobStatus status;
  status.set_worker_count(10);
  status.mutable_recent_usage()->set_push_seconds(6);
  status.mutable_recent_usage()->set_input_seconds(4);
  for (const double seconds : {0.04, 0.05, 0.2})
    status.add_servers()->set_push_latency_seconds(seconds);
  diagnose_bottleneck({.constraint = Constraint::kInput}, "", status);
  EXPECT_EQ(status.bottleneck(), "input");
  diagnose_bottleneck({.constraint = Constraint::kWorkers}, "", status);
  EXPECT_THAT(status.advice(), testing::HasSubstr("Repair or drain"));
}

TEST(BottleneckTest, AdvisesOnWorkersAsTheUsefulCountSays) {
  pb::JobStatus status;
  status.set_worker_count(100);
  status.mutable_recent_usage()->set_compute_seconds(72);
  status.mutable_recent_usage()->set_waiting_seconds(28);
  const std::pair<uint32_t, const char*> cases[] = {{90, "Fewer workers would do"},
                                                    {100, "More workers would not help"},
                                                    {400, "More workers would help"}};
  for (const Constraint constraint : {Constraint::kInFlightLimit, Constraint::kWorkers}) {
    for (const auto& [useful_count, advice] : cases) {
      status.set_useful_worker_count(useful_count);
      diagnose_bottleneck({.constraint = constraint, .needed_worker_count = 90}, "", status);
      EXPECT_EQ(status.bottleneck(), constraint == Constraint::kWorkers ? "compute" : "staleness");
      EXPECT_THAT(status.advice(), testing::HasSubstr(advice));
      EXPECT_EQ(status.useful_worker_count(), useful_count);
    }
  }
}

TEST(UtilizationMeterTest, CountsTheWorkersThatTheBusyTimeNeeds) {
  UtilizationMeter meter;
  EXPECT_EQ(meter.get_load(100).needed_worker_count, 0);
  pb::WorkerUsage usage;
  usage.set_pull_seconds(1);
  usage.set_cpu_seconds(2);
  meter.add_usage(usage, /*core_count=*/8);
  EXPECT_EQ(meter.get_load(160).needed_worker_count, 50);
  // The kernel's network code takes half of each core.
  usage.set_busy_seconds(0.5);
  meter = {};
  meter.add_usage(usage, /*core_count=*/8);
  EXPECT_EQ(meter.get_load(160).needed_worker_count, 100);
}

TEST(UtilizationMeterTest, FixedLoadOfAnIdleServerDoesNotLimitTheWorkers) {
  UtilizationMeter meter;
  pb::WorkerUsage usage;
  usage.set_compute_seconds(0.1);
  for (int tick = 0; tick < 200; ++tick) {
    meter.add_server_load(0, tick * 0.0012);
    meter.add_commit(1, meter.add_usage(usage, /*core_count=*/1));
    meter.add_interval({.worker_count = 1}, 100ms);
  }
  EXPECT_EQ(meter.get_supported_worker_count(), INFINITY);
}

TEST(UtilizationMeterTest, BusyWorkersCanGrowUntilTheBusiestServerIsSaturated) {
  constexpr uint32_t kWorkerCount = 10;
  UtilizationMeter meter;
  pb::WorkerUsage usage;
  usage.set_compute_seconds(0.1);
  for (int tick = 0; tick < 200; ++tick) {
    meter.add_server_load(0, 1000 + tick * 0.005);
    meter.add_server_load(1, (tick < 20 ? 1000 : 0) + tick * 0.02);  // It restarts.
    meter.add_commit(1, meter.add_usage(usage, /*core_count=*/1));
    meter.add_interval({.worker_count = kWorkerCount, .server_wait = 5ms}, 100ms);
  }
  EXPECT_NEAR(meter.get_supported_worker_count(), kWorkerCount / 0.2, 2);
  // A stall changes nothing, even when it ends.
  usage.Clear();
  usage.set_push_seconds(0.1);
  for (int tick = 0; tick < 200; ++tick) {
    meter.add_usage(usage, /*core_count=*/1);
    if (tick == 199) meter.add_commit(1, 0);
    meter.add_interval({Constraint::kServers, kWorkerCount, 20s, /*are_servers_queueing=*/true},
                       100ms);
  }
  EXPECT_EQ(meter.get_server_wait(), 5ms);
  EXPECT_NEAR(meter.get_supported_worker_count(), kWorkerCount / 0.2, 2);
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

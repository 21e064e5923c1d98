#include <gmock/gmock.h>

#include "coordinator/job/event_log.h"
#include "coordinator/job/rate_meter.h"
#include "coordinator/job/usage_meter.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

class RateMeterTest : public testing::Test {
 protected:
  static constexpr base::Duration kTickInterval = 20ms;
  static constexpr int kUnitSize = 1000;

  RateMeterTest() {
    pb::LogRecord record;
    pb::JobSpec& spec = *record.mutable_job_created();
    spec.set_job_id(1);
    spec.set_partition_count(1);
    spec.set_clock_count(1'000'000);
    state.apply_record(record);
  }

  void commit_unit() {
    pb::LogRecord record;
    pb::UnitCommitted& unit = *record.mutable_unit_committed();
    unit.set_clock(static_cast<protocol::Clock>(state.get_committed_unit_count()));
    unit.set_attempt_id(unit.clock() + 1);
    unit.mutable_metrics()->set_example_count(kUnitSize);
    unit.mutable_metrics()->set_loss_sum(0.25 * kUnitSize);
    state.apply_record(record);
  }

  pb::JobStatus run_tick(base::Duration attempt_time) {
    now += kTickInterval;
    meter.add_sample(state, attempt_time, now);
    pb::JobStatus status;
    meter.fill_status(now, status);
    return status;
  }

  protocol::JobState state;
  RateMeter meter;
  base::TimePoint now;
};

TEST_F(RateMeterTest, IsSteadyHoweverCommitsAreSpreadAndZeroAfterAStall) {
  constexpr int kWorkerCount = 24;
  for (const base::Duration unit_time : {300ms, 700ms, 1000ms, 1300ms, 10'000ms}) {
    for (const double spread : {0.0, 0.1, 0.3, 1.0}) {
      SCOPED_TRACE(fmt::format("{} ms, spread {}", unit_time / 1ms, spread));
      meter = {};
      run_tick(unit_time);
      const int64_t period = unit_time / kTickInterval;
      const double expected_rate = kWorkerCount * kUnitSize / base::to_seconds(unit_time);
      for (int64_t tick = 0; tick < 40 * period; ++tick) {
        for (int worker = 0; worker < kWorkerCount; ++worker) {
          const double phase = spread * worker / kWorkerCount;
          if (tick % period == static_cast<int64_t>(phase * period)) commit_unit();
        }
        const pb::JobStatus status = run_tick(unit_time);
        ASSERT_LT(status.examples_per_second(), 1.1 * expected_rate) << tick;
        if (tick < std::max(4 * period, 4s / kTickInterval)) continue;
        const double tolerance = (spread == 0 && unit_time == 10s ? 0.007 : 0.025) * expected_rate;
        ASSERT_NEAR(status.examples_per_second(), expected_rate, tolerance) << tick;
        ASSERT_NEAR(status.sustained_examples_per_second(), expected_rate, tolerance);
        ASSERT_NEAR(status.recent_loss(), 0.25, 1e-9);
      }
      now += std::max<base::Duration>(4 * unit_time, 4s);
      EXPECT_EQ(run_tick(unit_time).examples_per_second(), 0);
      EXPECT_EQ(run_tick(unit_time).sustained_examples_per_second(), 0);
    }
  }
}

TEST_F(RateMeterTest, TheSustainedRateExcludesAStallThatHasEnded) {
  constexpr int kStallClock = 1500;
  for (int clock = 0; clock < 2000; ++clock) {
    now += (clock == kStallClock ? 30'000ms : 100ms) - kTickInterval;
    commit_unit();
    const pb::JobStatus status = run_tick(100ms);
    if (clock < kStallClock) continue;
    ASSERT_NEAR(status.sustained_units_per_second(), 10, 0.2) << clock;
  }
}

TEST(UsageMeterTest, AnUnansweredPushCountsWithItsAge) {
  constexpr WorkerId kWorkerCount = 24;
  UsageMeter meter;
  base::TimePoint now;
  const auto get_latency = [&](int server_id) {
    pb::JobStatus status;
    status.add_servers();
    status.add_servers();
    meter.fill_status(now, status);
    return status.servers(server_id).push_latency_seconds();
  };
  // Server 0 answers in 5 ms, and server 1 not at all.
  for (int step = 1; step <= 120; ++step) {
    now += 100ms;
    pb::WorkerReport report;
    report.mutable_usage()->set_push_seconds(0.1);
    report.add_stage_wait_seconds(0.01F);
    report.add_stage_reply_counts(2);
    for (const uint32_t count : {0, 3}) {
      report.add_pending_stage_seconds(0.1F * static_cast<float>(step * count));
      report.add_pending_stage_counts(count);
    }
    for (WorkerId id = 1; id <= kWorkerCount; ++id) meter.add_report(id, report, 2, now);
    ASSERT_NEAR(get_latency(0), 0.005, 1e-6);
    ASSERT_NEAR(get_latency(1), 0.1 * step, 1e-3);
  }
  now += 5s;  // The workers have left.
  EXPECT_EQ(get_latency(1), 0);
}

TEST(EventLogTest, NamesTheFirstWorkersThatLeft) {
  EventLog events;
  base::TimePoint now;
  const auto report_workers = [&](std::string_view names) {
    now += 10s;
    pb::JobStatus status;
    status.set_phase(pb::PHASE_RUNNING);
    status.set_worker_count(names.size());
    if (events.is_worker_event_due(status, now)) {
      for (const char name : names) status.add_workers()->set_name(std::string(1, name));
    }
    events.update(status, {}, now);
    events.fill_status(now, status);
    return status.events().rbegin()->description();
  };
  report_workers("");
  EXPECT_EQ(report_workers("abcdefg"), "workers: 7 (was 0), 0 revoked");
  EXPECT_EQ(report_workers("abcdefg"), "workers: 7 (was 0), 0 revoked");
  EXPECT_EQ(report_workers("acdefg"), "workers: 6 (was 7), 0 revoked; b left");
  EXPECT_EQ(report_workers("g"), "workers: 1 (was 6), 0 revoked; a, c, d and 2 more left");
}

}  // namespace
}  // namespace spotps::coordinator

#include <gmock/gmock.h>

#include "coordinator/job/event_log.h"
#include "coordinator/job/job_status.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

TEST(RateMeterTest, TheSustainedRateExcludesAStallThatHasEnded) {
  protocol::JobState state;
  pb::LogRecord record;
  pb::JobSpec& spec = *record.mutable_job_created();
  spec.set_job_id(1);
  spec.set_partition_count(1);
  spec.set_clock_count(10'000);
  state.apply_record(record);
  RateMeter meter;
  base::TimePoint now;
  pb::JobStatus status;
  status.set_worker_count(1);
  constexpr int kStallClock = 1500;
  for (int clock = 0; clock < 2000; ++clock) {
    now += clock == kStallClock ? 30'000ms : 100ms;
    pb::UnitCommitted& unit = *record.mutable_unit_committed();
    unit.set_attempt_id(clock + 1);
    unit.set_clock(clock);
    state.apply_record(record);
    meter.add_sample(state, now);
    meter.fill_status(now, status);
    if (clock < kStallClock) continue;
    ASSERT_NEAR(status.sustained_units_per_second(), 10, 0.2) << clock;
  }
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

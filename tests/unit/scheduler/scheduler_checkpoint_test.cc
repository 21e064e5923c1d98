// What a scheduler takes over from the previous coordinator's.

#include <gmock/gmock.h>

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

class SchedulerCheckpointTest : public ::testing::Test {
 protected:
  void SetUp() override {
    pb::JobSpec spec;
    spec.set_job_id(1);
    spec.set_partition_count(8);
    spec.set_clock_count(10);
    state_ = make_running_job(spec);
    start_term(/*worker_count=*/3, /*known_term=*/0);
  }

  void start_term(WorkerId worker_count, uint64_t known_term = 1,
                  base::Duration coordinator_silence = 0s) {
    scheduler_.emplace(state_, SchedulerOptions{.outage_timeout = 20s}, now_);
    pb::WorkerHello hello;
    hello.set_term(known_term);
    hello.set_coordinator_silence_ms(coordinator_silence / 1ms);
    for (WorkerId id = 1; id <= worker_count; ++id) scheduler_->add_worker(id, hello, now_);
    effects_ = scheduler_->take_effects(now_);
  }

  void log_counters_after(base::Duration delay) {
    pb::LogRecord record;
    *record.mutable_counters_added() = scheduler_->take_counters(now_ += delay);
    state_.apply_record(record);
  }

  // Fails worker 1's attempts for duration. Returns whether the job has paused.
  bool fail_attempts_for(base::Duration duration, pb::FailureKind kind = pb::FAILURE_RETRYABLE) {
    for (const base::TimePoint end_time = now_ + duration; now_ < end_time;) {
      pb::WorkerReport report;
      for (const auto& grant : effects_.updates[1].grants()) {
        pb::WorkerReport::Failure& failure = *report.add_failures();
        failure.set_attempt_id(grant.attempt_id());
        failure.set_kind(kind);
      }
      if (send_report_after(100ms, report)) return true;
    }
    return false;
  }

  // Reports worker 1's latest grants as inactive for duration. Returns whether the job has paused.
  bool hang_attempts_for(base::Duration duration) {
    const pb::WorkerUpdate update = effects_.updates[1];
    for (base::Duration elapsed_time = 500ms; elapsed_time <= duration; elapsed_time += 500ms) {
      pb::WorkerReport report;
      for (const auto& grant : update.grants()) {
        pb::WorkerReport::Attempt& attempt = *report.add_attempts();
        attempt.set_attempt_id(grant.attempt_id());
        attempt.set_phase(pb::ATTEMPT_COMPUTING);
        attempt.set_compute_us(static_cast<uint32_t>(elapsed_time / 1us));
        attempt.set_inactive_us(attempt.compute_us());
      }
      if (send_report_after(500ms, report)) return true;
    }
    return false;
  }

  // Reports that worker 1 still hangs in an attempt of unit 0 from the previous term, from
  // elapsed_time until end_time. Returns whether the job has paused.
  bool continue_hang(base::Duration elapsed_time, base::Duration end_time) {
    for (; elapsed_time <= end_time; elapsed_time += 500ms) {
      pb::WorkerReport report;
      pb::WorkerReport::Attempt& attempt = *report.add_attempts();
      attempt.set_attempt_id(1);
      attempt.set_phase(pb::ATTEMPT_COMPUTING);
      attempt.set_compute_us(static_cast<uint32_t>(elapsed_time / 1us));
      attempt.set_inactive_us(attempt.compute_us());
      attempt.add_revoked_unit_bounds(0);
      attempt.add_revoked_unit_bounds(1);
      if (send_report_after(500ms, report)) return true;
    }
    return false;
  }

  // Sends worker 1's report. Returns whether the job has paused.
  bool send_report_after(base::Duration delay, const pb::WorkerReport& report) {
    log_counters_after(delay);
    scheduler_->handle_report(1, report, now_);
    if (second_report_) scheduler_->handle_report(2, *second_report_, now_);
    scheduler_->tick(now_);
    effects_ = scheduler_->take_effects(now_);
    return effects_.job_pause.has_value();
  }

  void pause_and_resume_job() {
    pb::LogRecord record;
    record.mutable_job_paused();
    state_.apply_record(record);
    record.mutable_job_resumed();
    state_.apply_record(record);
  }

  base::TimePoint now_;
  protocol::JobState state_;
  std::optional<Scheduler> scheduler_;
  SchedulerEffects effects_;
  std::optional<pb::WorkerReport> second_report_;  // Worker 2 sends it with each of worker 1's.
};

TEST_F(SchedulerCheckpointTest, CountsOnceAWorkerThatMissesTwoFailovers) {
  for (const base::Duration delay : {1s, 1s, 10s}) {
    EXPECT_EQ(state_.get_counters().revocation_count(), 0);
    log_counters_after(delay);
    start_term(/*worker_count=*/2);
  }
  log_counters_after(10s);
  EXPECT_EQ(state_.get_counters().revocation_count(), 1);
  EXPECT_EQ(state_.get_counters().reassignment_count(), 1);
  EXPECT_FALSE(state_.get_counters().has_scheduler_checkpoint());
}

TEST_F(SchedulerCheckpointTest, CountsNoWorkerThatRejoins) {
  log_counters_after(1s);
  start_term(/*worker_count=*/3);
  log_counters_after(10s);
  EXPECT_EQ(state_.get_counters().revocation_count(), 0);
}

TEST_F(SchedulerCheckpointTest, NewWorkerIsAssignedNothingBeforeTheOthersCanRejoin) {
  pb::JobSpec spec = state_.get_spec();
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(80);
  state_ = make_running_job(spec);
  log_counters_after(1s);
  start_term(/*worker_count=*/1, /*known_term=*/0);
  pb::WorkerReport report;
  report.mutable_input()->set_read_depth(1);
  send_report_after(100ms, report);
  EXPECT_EQ(effects_.updates[1].assignments_size(), 0);
  send_report_after(400ms, report);
  EXPECT_EQ(effects_.updates[1].assignments_size(), 1);
}

TEST_F(SchedulerCheckpointTest, ReadAheadThatIsLostWithTheCoordinatorIsAssignedAgain) {
  pb::JobSpec spec = state_.get_spec();
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->mutable_split_unit_counts()->Resize(10, 8);
  const auto make_report = [](protocol::UnitRange units) {
    pb::WorkerReport report;
    report.mutable_input()->set_read_depth(1);
    pb::HeldUnits::UnpreparedRange& range = *report.mutable_input()->add_unprepared_ranges();
    range.set_begin(units.begin);
    range.set_end(units.end);
    return report;
  };
  for (const int failover_count : {1, 2}) {
    SCOPED_TRACE(failover_count);
    state_ = make_running_job(spec);
    start_term(/*worker_count=*/2);
    second_report_ = make_report({48, 56});
    send_report_after(100ms, make_report({0, 8}));
    second_report_.reset();
    for (int index = 0; index < failover_count; ++index) {
      log_counters_after(100ms);
      start_term(/*worker_count=*/1);
    }
    for (int step = 0; step < 20 && effects_.updates[1].assignments().empty(); ++step)
      send_report_after(100ms, make_report({0, 8}));
    ASSERT_EQ(effects_.updates[1].assignments_size(), 1);
    EXPECT_EQ(effects_.updates[1].assignments(0).begin(), 48);
    EXPECT_EQ(effects_.updates[1].assignments(0).end(), 56);
  }
}

TEST_F(SchedulerCheckpointTest, OldestReadGetsASecondReaderEarlyOnlyAfterAFailover) {
  pb::JobSpec spec = state_.get_spec();
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(80);
  state_ = make_running_job(spec);
  pb::WorkerReport report;
  report.mutable_input()->set_read_depth(1);
  second_report_ = report;
  pb::HeldUnits::UnpreparedRange& range = *report.mutable_input()->add_unprepared_ranges();
  range.set_end(80);
  range.set_waiting_ms(2600);
  for (const bool is_successor : {false, true}) {
    start_term(/*worker_count=*/2);
    for (int step = 0; step < 20 && effects_.updates[2].assignments().empty(); ++step)
      send_report_after(100ms, report);
    EXPECT_EQ(effects_.updates[2].assignments_size(), is_successor ? 1 : 0);
    log_counters_after(100ms);
  }
}

TEST_F(SchedulerCheckpointTest, OutageTimeoutContinuesAfterAFailover) {
  start_term(/*worker_count=*/1);
  ASSERT_FALSE(fail_attempts_for(15s));
  start_term(/*worker_count=*/1);
  EXPECT_TRUE(fail_attempts_for(15s));
}

TEST_F(SchedulerCheckpointTest, OutageTimeoutRestartsAfterAResume) {
  start_term(/*worker_count=*/1);
  ASSERT_TRUE(fail_attempts_for(30s));
  pause_and_resume_job();
  start_term(/*worker_count=*/1);
  EXPECT_FALSE(fail_attempts_for(15s));
}

TEST_F(SchedulerCheckpointTest, HangTimeoutContinuesAfterAFailover) {
  start_term(/*worker_count=*/1);
  ASSERT_TRUE(hang_attempts_for(110s));
  pause_and_resume_job();
  start_term(/*worker_count=*/1);
  ASSERT_FALSE(hang_attempts_for(70s));
  start_term(/*worker_count=*/1);
  EXPECT_FALSE(continue_hang(70s, 95s));
  EXPECT_TRUE(continue_hang(95s, 110s));
}

TEST_F(SchedulerCheckpointTest, HungWorkerThatRejoinsFirstLeavesOthersTimeToRejoin) {
  start_term(/*worker_count=*/1, /*known_term=*/1, /*coordinator_silence=*/200s);
  EXPECT_FALSE(continue_hang(200s, 208s));
  EXPECT_TRUE(continue_hang(208s, 212s));
}

TEST_F(SchedulerCheckpointTest, HungWorkerPausesNoJobWhileGrantsWaitForServers) {
  start_term(/*worker_count=*/2);
  second_report_.emplace();
  scheduler_->set_pause_reason("waiting for servers");
  ASSERT_FALSE(continue_hang(0s, 200s));
  scheduler_->set_pause_reason("");
  ASSERT_FALSE(continue_hang(200s, 200s));
  ASSERT_FALSE(effects_.updates[2].grants().empty());
  EXPECT_EQ(effects_.updates[2].grants(0).partition(), 0);
}

TEST_F(SchedulerCheckpointTest, HungWorkerPausesNoJobWhileAnotherWaitsInAPush) {
  start_term(/*worker_count=*/2, /*known_term=*/0);
  scheduler_->accept_commit(effects_.updates[2].grants(0).attempt_id(), now_);
  pb::WorkerReport::Attempt& attempt = *second_report_.emplace().add_attempts();
  attempt.set_attempt_id(scheduler_->take_effects(now_).updates[2].grants(0).attempt_id());
  attempt.set_phase(pb::ATTEMPT_PUSHING);
  attempt.set_blocked_us(5s / 1us);
  EXPECT_FALSE(hang_attempts_for(200s));
}

TEST_F(SchedulerCheckpointTest, WorkerThatHasNeverReachedAServerPreventsNoPause) {
  start_term(/*worker_count=*/2, /*known_term=*/0);
  pb::WorkerReport::Attempt& attempt = *second_report_.emplace().add_attempts();
  attempt.set_attempt_id(effects_.updates[2].grants(0).attempt_id());
  attempt.set_phase(pb::ATTEMPT_PULLING);
  second_report_->add_unresponsive_server_ids(0);
  EXPECT_TRUE(hang_attempts_for(110s));
}

TEST_F(SchedulerCheckpointTest, HungWorkerPausesNoJobAfterAFailoverDuringAPartition) {
  start_term(/*worker_count=*/2);
  second_report_.emplace().add_unresponsive_server_ids(0);
  // Its pull of the previous term has not returned.
  pb::WorkerReport::Attempt& attempt = *second_report_->add_attempts();
  attempt.set_attempt_id(2);
  attempt.set_phase(pb::ATTEMPT_PULLING);
  EXPECT_FALSE(continue_hang(0s, 200s));
}

TEST_F(SchedulerCheckpointTest, RepeatedFailoversDoNotPostponeThePauseForTheOnlyWorker) {
  start_term(/*worker_count=*/1, /*known_term=*/0);
  for (base::Duration elapsed_time = 80s; elapsed_time < 101s; elapsed_time += 7s) {
    EXPECT_EQ(continue_hang(elapsed_time, elapsed_time + 7s), elapsed_time == 94s);
    start_term(/*worker_count=*/1, /*known_term=*/1, /*coordinator_silence=*/1s);
  }
}

TEST_F(SchedulerCheckpointTest, OnlyWorkerThatHangsPausesTheJobWhileGrantsWaitForServers) {
  start_term(/*worker_count=*/1);
  scheduler_->set_pause_reason("waiting for servers");
  EXPECT_TRUE(hang_attempts_for(110s));
}

TEST_F(SchedulerCheckpointTest, FailureCountContinuesAfterAFailover) {
  for (const bool is_third_failure : {false, false, true}) {
    start_term(/*worker_count=*/1);
    EXPECT_EQ(fail_attempts_for(100ms, pb::FAILURE_REPRODUCIBLE), is_third_failure);
    log_counters_after(1s);
  }
}

TEST_F(SchedulerCheckpointTest, ReassignmentTimeIncludesACoordinatorOutage) {
  log_counters_after(1s);
  now_ += 30s;  // No coordinator is active, and workers 2 and 3 are lost.
  start_term(/*worker_count=*/1, /*known_term=*/1, /*coordinator_silence=*/30s);
  ASSERT_FALSE(effects_.updates[1].grants().empty());
  log_counters_after(10s);
  ASSERT_EQ(state_.get_counters().reassignment_count(), 2);
  EXPECT_EQ(state_.get_counters().max_reassignment_seconds(), 30);
}

TEST_F(SchedulerCheckpointTest, ReassignmentTimeSurvivesASecondFailover) {
  log_counters_after(1s);
  start_term(/*worker_count=*/1, /*known_term=*/1, /*coordinator_silence=*/30s);
  log_counters_after(1s);
  start_term(/*worker_count=*/1, /*known_term=*/1, /*coordinator_silence=*/2s);
  log_counters_after(10s);
  EXPECT_EQ(state_.get_counters().max_reassignment_seconds(), 30);
}

TEST_F(SchedulerCheckpointTest, OutageWithoutALostWorkerIsNoReassignment) {
  log_counters_after(1s);
  start_term(/*worker_count=*/3, /*known_term=*/1, /*coordinator_silence=*/30s);
  log_counters_after(10s);
  EXPECT_EQ(state_.get_counters().max_reassignment_seconds(), 0);
}

}  // namespace
}  // namespace spotps::coordinator

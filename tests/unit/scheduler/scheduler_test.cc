#include <gmock/gmock.h>

#include "fleet_simulation.h"
#include "net/transport.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

pb::JobSpec make_spec(uint32_t partition_count, uint32_t staleness_bound) {
  pb::JobSpec spec;
  spec.set_job_id(1);
  spec.set_partition_count(partition_count);
  spec.set_clock_count(10);
  spec.set_staleness_bound(staleness_bound);
  return spec;
}

class SchedulerTest : public ::testing::Test {
 protected:
  void start_term() { scheduler_ = std::make_unique<Scheduler>(state_, SchedulerOptions(), now_); }

  void start_job(const pb::JobSpec& spec) {
    state_ = make_running_job(spec);
    start_term();
  }

  void add_worker(WorkerId worker_id, uint32_t pipeline_depth, bool is_loader = false) {
    pb::WorkerHello hello;
    hello.set_pipeline_depth(pipeline_depth);
    hello.set_is_loader(is_loader);
    scheduler_->add_worker(worker_id, hello, now_);
  }

  // Worker 2 reports an idle reader, and worker 1 a pending read of units 0 to 9.
  void report_pending_read(uint32_t waiting_ms, uint32_t inactive_ms) {
    pb::WorkerReport report;
    report.mutable_input()->set_read_depth(1);
    scheduler_->handle_report(2, report, now_);
    report.mutable_input()->add_unprepared_ranges()->set_end(10);
    report.mutable_input()->mutable_unprepared_ranges(0)->set_waiting_ms(waiting_ms);
    report.mutable_input()->set_inactive_ms(inactive_ms);
    scheduler_->handle_report(1, report, now_);
  }

  std::vector<protocol::UnitId> take_grants(WorkerId worker_id) {
    SchedulerEffects effects = scheduler_->take_effects(now_);
    std::vector<protocol::UnitId> units;
    for (const auto& grant : effects.updates[worker_id].grants()) {
      units.push_back({grant.clock(), grant.partition()});
      attempt_ids_[units.back()] = grant.attempt_id();
    }
    return units;
  }

  void log_commit(protocol::UnitId unit, protocol::AttemptId attempt_id) {
    pb::LogRecord record;
    record.mutable_unit_committed()->set_attempt_id(attempt_id);
    record.mutable_unit_committed()->set_partition(unit.partition);
    record.mutable_unit_committed()->set_clock(unit.clock);
    state_.apply_record(record);
  }

  void accept_commit(protocol::UnitId unit) {
    scheduler_->accept_commit(attempt_ids_.at(unit), now_);
    log_commit(unit, attempt_ids_.at(unit));
  }

  void report_push(WorkerId worker_id, protocol::UnitId unit, base::Duration compute_time,
                   base::Duration blocked_time) {
    pb::WorkerReport report;
    pb::WorkerReport::Attempt& attempt = *report.add_attempts();
    attempt.set_attempt_id(attempt_ids_.at(unit));
    attempt.set_phase(pb::ATTEMPT_PUSHING);
    attempt.set_compute_us(compute_time / 1us);
    attempt.set_blocked_us(blocked_time / 1us);
    scheduler_->handle_report(worker_id, report, now_);
  }

  // Keeps worker 1's push of unit blocked for up to 3 s, and returns worker 2's first grants.
  std::vector<protocol::UnitId> wait_for_backup(protocol::UnitId unit) {
    std::vector<protocol::UnitId> backup_units;
    for (const base::TimePoint start_time = now_; backup_units.empty() && now_ - start_time < 3s;) {
      now_ += SchedulerOptions().tick_interval;
      report_push(1, unit, {}, now_ - start_time);
      scheduler_->handle_report(2, {}, now_);
      scheduler_->tick(now_);
      backup_units = take_grants(2);
    }
    return backup_units;
  }

  base::TimePoint now_;
  protocol::JobState state_;
  std::unique_ptr<Scheduler> scheduler_;
  std::map<protocol::UnitId, protocol::AttemptId> attempt_ids_;
};

TEST_F(SchedulerTest, TaperEndsInInputOrderAndWaitsForAnOldUnit) {
  pb::JobSpec spec = make_spec(8, 3);
  spec.set_clock_count(2);
  spec.mutable_scheduling()->set_taper_fraction(1);
  start_job(spec);
  const auto run_worker = [&](WorkerId worker_id) {
    std::vector<int64_t> indexes;
    for (auto units = take_grants(worker_id); !units.empty(); units = take_grants(worker_id)) {
      for (const protocol::UnitId unit : units) {
        indexes.push_back(8 * unit.clock + unit.partition);
        accept_commit(unit);
      }
      scheduler_->handle_durable_state(state_, now_);
    }
    return indexes;
  };
  add_worker(1, 1);
  ASSERT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 0}));
  add_worker(2, 1);
  EXPECT_THAT(run_worker(2), ElementsAre(1, 2, 3, 4, 5, 6, 7));
  accept_commit({0, 0});
  scheduler_->remove_worker(1, now_);
  EXPECT_THAT(run_worker(2), ElementsAre(8, 9, 10, 11, 12, 13, 14, 15));
}

TEST_F(SchedulerTest, GrantCountsTheUnitsInFlightOfItsWholeRound) {
  start_job(make_spec(8, 0));
  add_worker(1, 2);
  ASSERT_EQ(take_grants(1).size(), 2);
  accept_commit({0, 0});
  scheduler_->handle_durable_state(state_, now_);
  add_worker(2, 3);
  const pb::WorkerUpdate::Grant grant = scheduler_->take_effects(now_).updates.at(2).grants(0);
  EXPECT_EQ(grant.in_flight_unit_count(), 5);
  EXPECT_EQ(grant.committed_unit_count(), 1);
}

TEST_F(SchedulerTest, OnlyDurableCommitsOpenAClock) {
  start_job(make_spec(1, 1));
  add_worker(1, 8);
  EXPECT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 0}, protocol::UnitId{1, 0}));
  accept_commit({0, 0});
  EXPECT_THAT(take_grants(1), IsEmpty());
  scheduler_->handle_durable_state(state_, now_);
  EXPECT_THAT(take_grants(1), ElementsAre(protocol::UnitId{2, 0}));
}

TEST_F(SchedulerTest, RunThatMustBeAloneWaitsForDurableCommits) {
  pb::JobSpec spec = make_spec(8, 3);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->set_max_run_length(4);
  spec.mutable_scheduling()->set_max_units_in_flight(1);
  start_job(spec);
  add_worker(1, 2);
  pb::WorkerReport report;
  for (const int64_t bound : {0, 1, 1, 2}) report.mutable_input()->add_ready_run_bounds(bound);
  *report.mutable_input()->mutable_prepared_bounds() = report.input().ready_run_bounds();
  report.mutable_input()->set_read_depth(2);
  scheduler_->handle_report(1, report, now_);
  ASSERT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 0}));
  accept_commit({0, 0});
  EXPECT_THAT(take_grants(1), IsEmpty());
  scheduler_->handle_durable_state(state_, now_);
  EXPECT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 1}));
}

TEST_F(SchedulerTest, RunsThatAreAssignedDuringAWarmStartFollowTheEmulatedTime) {
  pb::JobSpec spec = make_spec(1000, 3);
  spec.set_load_unit_count(1);
  spec.set_compute_time_ms(30);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->set_max_run_length(500);
  start_job(spec);
  pb::WorkerHello hello;
  hello.set_max_run_length(500);
  scheduler_->add_worker(1, hello, now_);
  pb::WorkerReport report;
  report.mutable_input()->set_read_depth(1);
  scheduler_->handle_report(1, report, now_);
  const pb::WorkerUpdate update = scheduler_->take_effects(now_).updates[1];
  ASSERT_EQ(update.assignments_size(), 1);
  EXPECT_EQ(update.assignments(0).run_length(), SchedulerOptions().run_time / 30ms);
}

TEST_F(SchedulerTest, FailoverDoesNotRestartTheTimeoutOfAHungOrSlowRead) {
  pb::JobSpec spec = make_spec(1, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(10);
  for (const auto& [waiting_ms, inactive_ms, expected_count] :
       {std::tuple(1000, 1000, 0), {7000, 7000, 1}, {7000, 0, 1}}) {
    start_job(spec);
    add_worker(1, 1);
    add_worker(2, 1);
    report_pending_read(waiting_ms, inactive_ms);
    now_ += SchedulerOptions().tick_interval;
    scheduler_->tick(now_);
    EXPECT_EQ(scheduler_->take_effects(now_).updates[2].assignments_size(), expected_count);
  }
}

TEST_F(SchedulerTest, SlowReadMovesAfterAFailoverAlthoughNoOtherReadFinishes) {
  pb::JobSpec spec = make_spec(1, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(10);
  start_job(spec);
  add_worker(1, 1);
  add_worker(2, 1);
  pb::WorkerReport idle_report;
  idle_report.mutable_input()->set_read_depth(1);
  pb::WorkerReport reading_report = idle_report;
  reading_report.mutable_input()->add_unprepared_ranges()->set_end(10);
  const base::TimePoint start_time = now_;
  do {
    now_ += SchedulerOptions().tick_interval;
    reading_report.mutable_input()->mutable_unprepared_ranges(0)->set_waiting_ms(
        (now_ - start_time) / 1ms);
    scheduler_->handle_report(1, reading_report, now_);
    scheduler_->handle_report(2, idle_report, now_);
    scheduler_->tick(now_);
    ASSERT_LT(now_ - start_time, 5s);
  } while (scheduler_->take_effects(now_).updates[2].assignments().empty());
  EXPECT_GT(now_ - start_time, 3s);
}

TEST_F(SchedulerTest, OvertakenReadEndsOnlyIfItsFetchIsLate) {
  pb::JobSpec spec = make_spec(1, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(10);
  const struct {
    const char* name;
    uint32_t waiting_ms;
    bool is_fetched;
    bool has_other_reader;
    int64_t expected_revoked_end;
  } test_cases[] = {
      {"late fetch", 7000, false, true, 10},
      {"recent fetch", 1000, false, true, 1},
      {"late decoding", 7000, true, true, 1},
      {"only reader", 7000, false, false, 1},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    start_job(spec);
    log_commit({0, 0}, protocol::make_first_attempt_id(1, 0));
    start_term();
    for (const WorkerId worker_id : {1, 2}) add_worker(worker_id, 1);
    pb::WorkerReport report;
    report.mutable_input()->set_read_depth(1);
    pb::HeldUnits::UnpreparedRange& range = *report.mutable_input()->add_unprepared_ranges();
    range.set_begin(1);
    range.set_end(10);
    if (test_case.has_other_reader) scheduler_->handle_report(1, report, now_);
    range.set_begin(0);
    range.set_waiting_ms(test_case.waiting_ms);
    range.set_is_fetched(test_case.is_fetched);
    scheduler_->handle_report(2, report, now_);
    const pb::WorkerUpdate update = scheduler_->take_effects(now_).updates[2];
    ASSERT_EQ(update.revoked_ranges_size(), 1);
    EXPECT_EQ(update.revoked_ranges(0).end(), test_case.expected_revoked_end);
  }
}

TEST(SeekHintsTest, KeepsOnlyTheNearestHintsOfUncommittedUnits) {
  protocol::RangeSet uncommitted_units;
  uncommitted_units.insert({12, 14});
  uncommitted_units.insert({35, 50});
  pb::HeldUnits input;
  for (const int64_t index : {0, 10, 20, 30, 40, 50}) {
    pb::HeldUnits::SeekHint& hint = *input.add_seek_hints();
    hint.set_unit_index(index);
    hint.add_words(index);
  }
  SeekHints hints;
  hints.add_hints(input, uncommitted_units);
  for (const auto& [index, expected_word] : {std::pair(12, 10), {25, 10}, {35, 30}, {55, 40}}) {
    pb::WorkerUpdate update;
    update.add_assignments()->set_begin(index);
    hints.attach_nearest_hint(update);
    EXPECT_THAT(update.assignments(0).seek_hint(), testing::ElementsAre(expected_word));
  }
}

TEST(SeekHintsTest, KeepsAnUpdateWithLargeHintsWithinAFrame) {
  protocol::RangeSet uncommitted_units;
  uncommitted_units.insert({0, 3});
  pb::HeldUnits input;
  for (const int64_t index : {0, 1, 2}) {
    pb::HeldUnits::SeekHint& hint = *input.add_seek_hints();
    hint.set_unit_index(index);
    hint.mutable_words()->Resize((index < 2 ? 2 : 3) << 17, UINT64_MAX);
  }
  SeekHints hints;
  hints.add_hints(input, uncommitted_units);
  pb::WorkerUpdate update;
  for (const int64_t index : {0, 1, 2}) {
    update.add_assignments()->set_begin(index);
    hints.attach_nearest_hint(update);
  }
  EXPECT_EQ(update.assignments(1).seek_hint_size(), 2 << 17);
  EXPECT_LE(update.ByteSizeLong(), net::kMaxFrameHeaderBytes);
}

TEST_F(SchedulerTest, SuccessorAssignsTheRestOfAPartlyCommittedSplitFirst) {
  pb::JobSpec spec = make_spec(40, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->mutable_split_unit_counts()->Resize(40, 10);
  for (const bool is_held : {false, true}) {
    start_job(spec);
    log_commit({0, 30}, protocol::make_first_attempt_id(1, 0));
    start_term();
    add_worker(1, 1);
    // The worker has no capacity for another read.
    pb::WorkerReport report;
    pb::HeldUnits& input = *report.mutable_input();
    input.set_read_depth(1);
    input.add_unprepared_ranges()->set_end(10);
    for (const int64_t bound : {31, is_held ? 40 : 31}) input.add_prepared_bounds(bound);
    scheduler_->handle_report(1, report, now_);
    scheduler_->tick(now_);
    const pb::WorkerUpdate update = scheduler_->take_effects(now_).updates[1];
    ASSERT_EQ(update.assignments_size(), is_held ? 0 : 1);
    if (is_held) continue;
    EXPECT_EQ(update.assignments(0).begin(), 31);
    EXPECT_EQ(update.assignments(0).end(), 40);
  }
}

TEST_F(SchedulerTest, InterruptedReadDoesNotWaitForTheMemoryOfItsNextWorker) {
  pb::JobSpec spec = make_spec(2, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->mutable_split_unit_counts()->Resize(2, 10);
  for (const bool is_waiting_for_memory : {false, true}) {
    start_job(spec);
    for (const int64_t index : {0, 1}) {
      add_worker(index + 1, 1);
      pb::WorkerReport report;
      pb::HeldUnits& input = *report.mutable_input();
      input.set_read_depth(1);
      input.set_is_waiting_for_memory(is_waiting_for_memory);
      input.add_unprepared_ranges()->set_begin(10 * index);
      input.mutable_unprepared_ranges(0)->set_end(10 * index + 10);
      scheduler_->handle_report(index + 1, report, now_);
    }
    scheduler_->remove_worker(2, now_);
    scheduler_->tick(now_);
    const pb::WorkerUpdate update = scheduler_->take_effects(now_).updates[1];
    ASSERT_EQ(update.assignments_size(), 1);
    EXPECT_EQ(update.assignments(0).urgent_unit_count(), is_waiting_for_memory ? 1 : 0);
  }
}

TEST_F(SchedulerTest, SuccessorWaitsForMostWorkersButNotForStragglers) {
  pb::JobSpec spec = make_spec(1, 0);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(10);
  pb::WorkerHello hello;
  hello.set_term(1);
  pb::WorkerReport report;
  report.mutable_input()->set_read_depth(1);
  for (const auto& [first_late_id, expected_count] : {std::pair(10U, 0), {100U, 1}}) {
    start_job(spec);
    for (WorkerId worker_id = 1; worker_id <= 100; ++worker_id) {
      if (worker_id == first_late_id) now_ += 1s;
      scheduler_->add_worker(worker_id, hello, now_);
    }
    scheduler_->handle_report(1, report, now_);
    EXPECT_EQ(scheduler_->take_effects(now_).updates[1].assignments_size(), expected_count);
  }
}

TEST_F(SchedulerTest, HungReadMovesDuringAWarmStart) {
  pb::JobSpec spec = make_spec(1, 0);
  spec.set_load_unit_count(1);
  spec.mutable_scheduling()->set_prepares_runs(true);
  spec.mutable_scheduling()->add_split_unit_counts(10);
  start_job(spec);
  add_worker(1, 1);
  add_worker(2, 1);
  report_pending_read(4000, 4000);
  scheduler_->tick(now_);
  EXPECT_EQ(scheduler_->take_effects(now_).updates[2].assignments_size(), 1);
}

TEST_F(SchedulerTest, BlockedPushGetsABackupAlthoughItsWorkerIsFirstInTheReadySet) {
  start_job(make_spec(1, 0));
  add_worker(1, 1);
  ASSERT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 0}));
  report_push(1, {0, 0}, {}, {});
  add_worker(2, 1);
  EXPECT_THAT(wait_for_backup({0, 0}), ElementsAre(protocol::UnitId{0, 0}));
}

TEST_F(SchedulerTest, BlockedPushGetsABackupAlthoughTheOnlyIdleWorkerIsSlow) {
  start_job(make_spec(16, 0));
  add_worker(2, 3);
  const std::vector<protocol::UnitId> slow_units = take_grants(2);
  add_worker(1, 1);
  for (int count = 0; count < 12; ++count) {
    const protocol::UnitId unit = take_grants(1).at(0);
    report_push(1, unit, 200ms, {});
    accept_commit(unit);
  }
  const protocol::UnitId blocked_unit = take_grants(1).at(0);
  report_push(1, blocked_unit, 200ms, {});
  for (const protocol::UnitId unit : slow_units) {
    report_push(2, unit, 1s, {});
    accept_commit(unit);
  }
  EXPECT_THAT(wait_for_backup(blocked_unit), ElementsAre(blocked_unit));
}

TEST_F(SchedulerTest, NewTermGrantsExactlyTheUncommittedUnits) {
  state_ = make_running_job(make_spec(2, 2));
  log_commit({0, 0}, protocol::make_attempt_id(1, 1));
  log_commit({2, 0}, protocol::make_attempt_id(1, 2));
  log_commit({1, 1}, protocol::make_attempt_id(1, 3));
  pb::LogRecord record;
  record.mutable_term_started()->set_term(2);
  state_.apply_record(record);
  start_term();
  add_worker(1, 8);
  EXPECT_THAT(take_grants(1),
              ElementsAre(protocol::UnitId{0, 1}, protocol::UnitId{1, 0}, protocol::UnitId{2, 1}));
  EXPECT_EQ(attempt_ids_.at({0, 1}), protocol::make_attempt_id(2, 1));
}

TEST_F(SchedulerTest, ClosedConnectionAbortsAllButAcceptedAttempts) {
  start_job(make_spec(2, 0));
  add_worker(1, 2);
  ASSERT_EQ(take_grants(1).size(), 2);
  accept_commit({0, 0});
  scheduler_->remove_worker(1, now_);
  EXPECT_THAT(scheduler_->take_effects(now_).aborted_attempt_ids,
              ElementsAre(attempt_ids_.at({0, 1})));
  EXPECT_FALSE(scheduler_->find_lease(attempt_ids_.at({0, 1})));
  add_worker(2, 2);
  EXPECT_THAT(take_grants(2), ElementsAre(protocol::UnitId{0, 1}));
}

TEST_F(SchedulerTest, DeepJobReadsOneSplitForEachWorkerDuringTheLoad) {
  const auto count_assignments = [&](base::Duration duration) {
    int assignment_count = 0;
    for (const base::TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += SchedulerOptions().tick_interval;
      pb::WorkerReport report;
      report.mutable_input()->set_read_depth(4);
      scheduler_->handle_report(1, report, now_);
      scheduler_->tick(now_);
      assignment_count += scheduler_->take_effects(now_).updates[1].assignments_size();
    }
    return assignment_count;
  };
  for (const uint32_t window_unit_count : {0, 4}) {
    pb::JobSpec spec = make_spec(8, 3);
    spec.set_load_unit_count(1);
    spec.set_window_unit_count(window_unit_count);
    spec.mutable_scheduling()->set_prepares_runs(true);
    spec.mutable_scheduling()->mutable_split_unit_counts()->Resize(10, 8);
    start_job(spec);
    add_worker(1, 1);
    add_worker(2, 1, /*is_loader=*/true);
    ASSERT_THAT(take_grants(2), ElementsAre(protocol::UnitId{protocol::kLoadClock, 0}));
    if (window_unit_count == 0) {
      EXPECT_GT(count_assignments(500ms), 1);
      continue;
    }
    EXPECT_EQ(count_assignments(500ms), 1);
    accept_commit({protocol::kLoadClock, 0});
    scheduler_->handle_durable_state(state_, now_);
    EXPECT_GT(count_assignments(500ms), 0);
  }
}

TEST_F(SchedulerTest, LoadersTakeTheLoadUnitsAndNoOthers) {
  pb::JobSpec spec = make_spec(1, 3);
  spec.set_load_unit_count(2);
  start_job(spec);
  add_worker(1, 1);
  EXPECT_THAT(take_grants(1), IsEmpty());
  add_worker(2, 8, true);
  EXPECT_THAT(take_grants(2), ElementsAre(protocol::UnitId{protocol::kLoadClock, 0},
                                          protocol::UnitId{protocol::kLoadClock, 1}));
  accept_commit({protocol::kLoadClock, 0});
  accept_commit({protocol::kLoadClock, 1});
  scheduler_->handle_durable_state(state_, now_);
  const SchedulerEffects effects = scheduler_->take_effects(now_);
  EXPECT_THAT(effects.updates, ElementsAre(testing::Key(1)));
}

TEST_F(SchedulerTest, PauseStopsGrantsButNotAborts) {
  start_job(make_spec(2, 0));
  add_worker(1, 1);
  ASSERT_EQ(take_grants(1).size(), 1);
  scheduler_->set_pause_reason("server-1 is overloaded");
  add_worker(2, 1);
  scheduler_->remove_worker(1, now_);
  const SchedulerEffects effects = scheduler_->take_effects(now_);
  EXPECT_THAT(effects.updates, IsEmpty());
  EXPECT_EQ(effects.aborted_attempt_ids.size(), 1);
  pb::JobStatus status;
  scheduler_->fill_status(false, status);
  EXPECT_EQ(status.wait_reason(), "server-1 is overloaded");
  scheduler_->set_pause_reason("");
  EXPECT_THAT(take_grants(2), ElementsAre(protocol::UnitId{0, 0}));
}

TEST_F(SchedulerTest, RevokesAllButTheOldestOfThePushesThatAreBeingSent) {
  start_job(make_spec(5, 0));
  add_worker(1, 4);
  ASSERT_EQ(take_grants(1).size(), 4);
  pb::WorkerReport report;
  for (uint32_t partition = 0; partition < 4; ++partition) {
    pb::WorkerReport::Attempt& attempt = *report.add_attempts();
    attempt.set_attempt_id(attempt_ids_.at({0, partition}));
    attempt.set_phase(partition == 0 ? pb::ATTEMPT_COMPUTING : pb::ATTEMPT_PUSHING);
    if (partition == 3) attempt.add_announced_stage_sizes();
  }
  scheduler_->handle_report(1, report, now_);
  scheduler_->revoke_newer_pushes(now_);
  EXPECT_THAT(scheduler_->take_effects(now_).aborted_attempt_ids,
              ElementsAre(attempt_ids_.at({0, 2})));
}

TEST_F(SchedulerTest, OnlyProcessesThatNeverReconnectCountAgainstAUnit) {
  for (const bool reconnects : {false, true}) {
    start_job(make_spec(1, 0));
    bool has_paused = false;
    for (WorkerId worker_id = 1; worker_id <= 30 && !has_paused; ++worker_id) {
      pb::WorkerHello hello;
      hello.set_name(fmt::format("worker{}", worker_id));
      hello.set_term(reconnects && worker_id > 1 ? 1 : 0);
      hello.set_process_nonce(reconnects ? 7 : worker_id);
      scheduler_->add_worker(worker_id, hello, now_);
      scheduler_->set_pause_reason("idle time");
      now_ += 10s;
      scheduler_->handle_report(worker_id, {}, now_);
      scheduler_->tick(now_);
      scheduler_->set_pause_reason("");
      ASSERT_EQ(take_grants(worker_id).size(), 1);
      scheduler_->remove_worker(worker_id, now_);
      has_paused = scheduler_->take_effects(now_).job_pause.has_value();
    }
    EXPECT_EQ(has_paused, !reconnects);
  }
}

TEST_F(SchedulerTest, PauseSparesTheBackupOfAStuckAttempt) {
  start_job(make_spec(2, 0));
  add_worker(1, 1);
  ASSERT_EQ(take_grants(1).size(), 1);
  scheduler_->set_pause_reason("server-1 is overloaded");
  add_worker(2, 2);
  pb::WorkerReport stuck_report;
  stuck_report.add_attempts()->set_attempt_id(attempt_ids_.at({0, 0}));
  stuck_report.mutable_attempts(0)->set_phase(pb::ATTEMPT_COMPUTING);
  stuck_report.mutable_attempts(0)->set_compute_us(5'000'000);
  scheduler_->handle_report(1, stuck_report, now_);
  scheduler_->tick(now_);
  EXPECT_THAT(take_grants(2), ElementsAre(protocol::UnitId{0, 0}));
}

TEST_F(SchedulerTest, RegrantsAnAttemptThatIsNeverReported) {
  start_job(make_spec(1, 0));
  add_worker(1, 1);
  ASSERT_EQ(take_grants(1).size(), 1);
  const protocol::AttemptId lost_attempt_id = attempt_ids_.at({0, 0});
  for (int step = 0; step < 16; ++step) {
    now_ += 100ms;
    scheduler_->handle_report(1, {}, now_);
    scheduler_->tick(now_);
  }
  scheduler_->tick(now_);
  EXPECT_FALSE(scheduler_->find_lease(lost_attempt_id));
  EXPECT_THAT(take_grants(1), ElementsAre(protocol::UnitId{0, 0}));
}

TEST_F(SchedulerTest, PermanentFailureStopsTheJobAtOnce) {
  start_job(make_spec(2, 0));
  add_worker(1, 1);
  ASSERT_EQ(take_grants(1).size(), 1);
  pb::WorkerReport report;
  pb::WorkerReport::Failure& failure = *report.add_failures();
  failure.set_attempt_id(attempt_ids_.at({0, 0}));
  failure.set_reason("clicks.tsv:3: label is \"1-2\"");
  failure.set_kind(pb::FAILURE_PERMANENT);
  scheduler_->handle_report(1, report, now_);
  add_worker(2, 1);
  const SchedulerEffects effects = scheduler_->take_effects(now_);
  EXPECT_THAT(effects.job_pause.value_or(JobPause()).reason, HasSubstr("clicks.tsv:3"));
  EXPECT_THAT(effects.updates, IsEmpty());
}

}  // namespace
}  // namespace spotps::coordinator

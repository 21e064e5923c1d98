#include "coordinator/scheduler/scheduler.h"

#include <numeric>
#include <utility>

#include "protocol/training_clocks.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxPipelineDepth = 1024;
// An attempt that its worker's reports omit for this long is aborted.
constexpr base::Duration kUnlistedTimeout = 3 * rpc::kWorkerHeartbeatInterval;
// The time within which the workers of a failed coordinator reach its successor.
constexpr base::Duration kMaxFailoverDuration =
    rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval);
// journal/splits.md measures these.
constexpr double kMinFetchCount = 96;
constexpr double kMaxFetchLatencyRatio = 1.3;
constexpr double kMinWaitingRunCount = 64;
constexpr double kMaxServerLatencyRatio = 1.5;
constexpr base::Duration kToleratedLatency = std::chrono::milliseconds(250);

protocol::RangeSet list_uncommitted_units(const protocol::JobState& state) {
  const protocol::UnitNumbering numbering(state.get_spec());
  protocol::RangeSet units;
  const protocol::UnitIndex begin = numbering.get_clock_begin(state.get_min_clock());
  units.insert({begin, 0});
  units.insert({std::max<protocol::UnitIndex>(begin, 0),
                numbering.get_clock_begin(state.get_spec().clock_count())});
  const pb::JobSnapshot snapshot = state.make_snapshot();
  for (const auto& open_clock : snapshot.open_clocks()) {
    for (const uint32_t partition : open_clock.partitions()) {
      const protocol::UnitIndex index = numbering.get_index({open_clock.clock(), partition});
      units.erase({index, index + 1});
    }
  }
  return units;
}

std::optional<base::Duration> get_logged_unit_time(const protocol::JobState& state) {
  if (state.get_committed_unit_count() == 0) return std::nullopt;
  return base::scale_duration(std::chrono::seconds(1),
                              state.get_counters().worker_seconds() /
                                  static_cast<double>(state.get_committed_unit_count()));
}

}  // namespace

Scheduler::Scheduler(const protocol::JobState& state, const SchedulerOptions& options,
                     base::TimePoint now)
    : options_(options),
      spec_(state.get_spec().scheduling()),
      numbering_(state.get_spec()),
      clock_count_(state.get_spec().clock_count()),
      training_clock_count_(protocol::get_training_clock_count(state.get_spec())),
      staleness_bound_(spec_.policy() == pb::POLICY_BARRIER ? 0
                                                            : state.get_spec().staleness_bound()),
      emulated_time_(std::chrono::milliseconds(state.get_spec().compute_time_ms())),
      logged_unit_time_(get_logged_unit_time(state)),
      next_attempt_id_(
          protocol::make_first_attempt_id(state.get_term().term(), state.get_term().nonce())),
      min_clock_(state.get_min_clock()),
      committed_unit_count_(state.get_committed_unit_count()),
      now_(now),
      started_at_(now),
      uncommitted_units_(list_uncommitted_units(state)),
      partition_owners_(state.get_spec().partition_count(), kNoWorker),
      assignments_start_at_(now),
      timing_(options, is_loading() ? base::Duration{0} : emulated_time_),
      backup_budget_(options.backup_fraction, now),
      move_credit_(std::min(kMoveFraction * spec_.split_unit_counts_size(), kMaxMoveCredit)),
      read_limit_(kMinFetchCount, kMaxFetchLatencyRatio, kToleratedLatency),
      server_limit_(kMinWaitingRunCount, kMaxServerLatencyRatio, kToleratedLatency),
      failure_policy_(numbering_, options.outage_timeout, now),
      servers_verified_at_(now) {
  for (const auto& [end, entry] : uncommitted_units_) {
    open_units_.insert_units(entry.units, kNoWorker, {});
  }
  std::partial_sum(spec_.split_unit_counts().begin(), spec_.split_unit_counts().end(),
                   std::back_inserter(split_ends_));
  // The rest of a partly committed split was interrupted, unless a worker reports that it holds it.
  for (const auto& [end, entry] : uncommitted_units_) {
    const UnitIndex begin = entry.units.begin;
    const std::optional<UnitIndex> split_end = find_split_end(begin);
    if (begin <= 0 || !split_end || find_split_end(begin - 1) != split_end) continue;
    if (begin < get_window_end(get_oldest_index())) {
      open_units_.move_units(entry.units, kNoWorker, kNoWorker, {.aborted_end = begin + 1});
    }
  }
  if (spec_.policy() != pb::POLICY_REASSIGN) fixed_assignment_.emplace(partition_owners_.size());
  const pb::SchedulerCheckpoint& checkpoint = state.get_scheduler_checkpoint();
  missing_worker_count_ = checkpoint.worker_count();
  previous_busy_worker_count_ = checkpoint.busy_worker_count();
  // A new worker that joins first would otherwise be assigned what the others hold.
  if (missing_worker_count_ > 0 && !split_ends_.empty())
    assignments_start_at_ = now + rpc::kWorkerHeartbeatInterval;
  inherit_assignments(checkpoint);
  earlier_failover_seconds_ = checkpoint.failover_seconds();
  first_oldest_index_ = get_oldest_index();
  for (const auto& unit : checkpoint.failing_units()) {
    if (uncommitted_units_.find(unit.unit_index()) != nullptr)
      failure_policy_.restore_unit(unit, now);
  }
}

void Scheduler::add_worker(WorkerId worker_id, const pb::WorkerHello& hello, base::TimePoint now) {
  advance_time(now);
  const auto [entry, is_new] = workers_.try_emplace(worker_id, WorkerState{.reported_at = now_});
  if (!is_new) return;
  WorkerState& worker = entry->second;
  worker.id = worker_id;
  worker.check_index = worker_checks_.size();
  worker_checks_.push_back({now_, &worker});
  worker.name = hello.name();
  worker.process_nonce = hello.process_nonce();
  worker.is_loader = worker.can_load = hello.is_loader();
  worker.core_count = std::max(hello.core_count(), 1U);
  worker.pipeline_depth = std::clamp(hello.pipeline_depth(), 1U, kMaxPipelineDepth);
  worker.clock = min_clock_;
  worker.progressed_at = worker.suspended_until = now_;
  if (!worker.is_loader) {
    // Emulated compute takes one run at a time, whatever a worker says before it knows the job.
    if (emulated_time_ > base::Duration{0}) worker.pipeline_depth = 1;
    if (spec_.max_pipeline_depth() > 0) {
      worker.pipeline_depth = std::min(worker.pipeline_depth, spec_.max_pipeline_depth());
    }
    ++trainer_count_;
    if (hello.term() != 0) {
      record_rejoin(hello);
      failure_policy_.withdraw_losses(worker);
    }
    slot_count_ += worker.pipeline_depth;
    if (fixed_assignment_) {
      fixed_assignment_->add_worker(worker.id, now_);
    } else {
      worker.max_run_length =
          std::max(std::min(hello.max_run_length(), spec_.max_run_length()), 1U);
    }
  }
  // More workers of the previous coordinator may follow this one. The last tenth of a fleet holds
  // too few units to leave the store idle for.
  if (hello.term() != 0 && !split_ends_.empty() && now_ - started_at_ < kMaxFailoverDuration &&
      trainer_count_ > rejoined_count_ + rejoined_count_ / 10) {
    rejoined_count_ = trainer_count_;
    assignments_start_at_ = now_ + rpc::kWorkerHeartbeatInterval;
  }
  timing_.set_worker_count(workers_.size());
  failure_policy_.add_worker(worker, now_);
  update_queues(worker);
}

void Scheduler::remove_worker(WorkerId worker_id, base::TimePoint now) {
  advance_time(now);
  if (WorkerState* worker = find_worker(worker_id)) erase_worker(*worker);
}

void Scheduler::handle_report(WorkerId worker_id, const pb::WorkerReport& report,
                              base::TimePoint now) {
  advance_time(now);
  WorkerState* worker = find_worker(worker_id);
  if (worker == nullptr) return;
  worker->reported_at = now_;
  worker->failure_detector.record_heartbeat(now_);
  worker->is_silent = false;
  // Releases and failures are reported once, so they count even in a report that arrives late.
  for (const auto& failure : report.failures()) handle_failure(*worker, failure);
  for (const protocol::AttemptId attempt_id : report.released_attempt_ids()) {
    if (worker->find_attempt(attempt_id) != nullptr) abort_attempt(*worker, attempt_id, now_);
  }
  if (report.draining() && !std::exchange(worker->is_draining, true)) {
    unassign_units(*worker, protocol::kAllUnits, {.interrupted_at = now_});
  }
  if (report.sequence() >= worker->report_sequence) {
    worker->report_sequence = report.sequence();
    worker->has_unresponsive_server = !report.unresponsive_server_ids().empty();
    worker->has_missed_grant = report.has_missed_grant();
    worker->can_load = worker->is_loader || report.can_load();
    update_attempts(*worker, report);
    if (!worker->is_loader) {
      if (spec_.prepares_runs()) update_held_units(*worker, report);
      worker->occupied_seconds += utilization_.add_usage(report.usage(), worker->core_count);
    }
  }
  update_queues(*worker);
}

std::optional<Lease> Scheduler::find_lease(protocol::AttemptId attempt_id) const {
  const auto entry = leases_.find(attempt_id);
  return entry == leases_.end() ? std::nullopt : std::optional(entry->second);
}

void Scheduler::accept_commit(protocol::AttemptId attempt_id, base::TimePoint now) {
  advance_time(now);
  WorkerState& winner = workers_.at(leases_.at(attempt_id).worker_id);
  const AttemptState attempt = *winner.find_attempt(attempt_id);
  if (attempt.is_backup()) {
    backup_budget_.refund_backup(std::exchange(runs_.at(attempt.units.begin).backup_cost, 0));
  }
  servers_verified_at_ = std::max(servers_verified_at_, attempt.granted_at);
  backup_budget_.record_commit(workers_.size(), now_);
  server_limit_.add_sample(timing_.record_commit(attempt, now_), runs_.size());
  failure_policy_.record_commit(winner, attempt, now_);
  erase_attempt(winner, attempt_id);
  revoke_run(attempt.units.begin);
  open_units_.erase_units(attempt.units);
  uncommitted_units_.erase(attempt.units);

  utilization_.add_commit(attempt.units.size(), std::exchange(winner.occupied_seconds, 0));
  winner.committed_unit_count += attempt.units.size();
  winner.fault_count = 0;
  winner.has_lost_units = winner.is_reassignment_counted = false;
  winner.suspended_until = winner.progressed_at = now_;
  update_queues(winner);
}

void Scheduler::handle_durable_state(const protocol::JobState& state, base::TimePoint now) {
  advance_time(now);
  committed_unit_count_ = state.get_committed_unit_count();
  if (state.get_min_clock() == min_clock_) return;
  const bool was_loading = is_loading();
  min_clock_ = state.get_min_clock();
  clock_advanced_at_ = now_;
  if (!was_loading) return;
  // The times of load units say nothing about the others.
  clock_advanced_at_.reset();
  timing_.reset_attempt_times(emulated_time_);
  utilization_ = {};
  for (auto& [worker_id, worker] : workers_) {
    worker.occupied_seconds = 0;
    worker.recent_compute_times = {};
    update_queues(worker);
  }
}

void Scheduler::set_pause_reason(std::string reason) { pause_reason_ = std::move(reason); }

void Scheduler::revoke_newer_pushes(base::TimePoint now) {
  advance_time(now);
  std::map<protocol::AttemptId, WorkerState*> pushes;
  for (auto& [worker_id, worker] : workers_) {
    for (const AttemptState& attempt : worker.attempts) {
      if (attempt.is_sending()) pushes[attempt.id] = &worker;
    }
  }
  if (!pushes.empty()) pushes.erase(pushes.begin());
  for (const auto& [attempt_id, worker] : pushes) {
    revoke_attempt(*worker, attempt_id, now_);
    update_queues(*worker);
  }
}

SchedulerEffects Scheduler::take_effects(base::TimePoint now) {
  advance_time(now);
  const std::optional<JobPause>& pause = failure_policy_.get_pause();
  // A read can fail far beyond the window. The job then goes on for as long as units commit.
  const bool is_pause_early =
      pause && now_ - servers_verified_at_ < rpc::kReassignmentDeadline &&
      numbering_.get_index(pause->unit) >= get_window_end(get_oldest_index());
  if (pause && !is_pause_early && !std::exchange(has_failed_, true)) effects_.job_pause = pause;
  if (!has_failed_) {
    move_reserved_runs();
    grant_backups();
    grant_constraint_ = requires_preparation() ? grant_ready_runs() : grant_unassigned_units();
    assign_units();
  }
  for (auto& [worker_id, update] : effects_.updates) {
    for (pb::WorkerUpdate::Grant& grant : *update.mutable_grants()) {
      grant.set_in_flight_unit_count(in_flight_unit_count_);
      grant.set_committed_unit_count(committed_unit_count_);
    }
  }
  return std::exchange(effects_, {});
}

pb::JobCounters Scheduler::take_counters(base::TimePoint now) {
  advance_time(now);
  count_missing_workers();
  *counters_.mutable_scheduler_checkpoint() = make_checkpoint();
  has_unlogged_assignments_ = false;
  return std::exchange(counters_, {});
}

// Coordinators share no clock, so the workers tell when the previous one was last heard.
void Scheduler::record_rejoin(const pb::WorkerHello& hello) {
  const base::Duration silence = convert_milliseconds(hello.coordinator_silence_ms());
  // After a short failover, no other worker follows the only one.
  if (trainer_count_ > 1 || missing_worker_count_ != 1 || silence > rpc::kReassignmentDeadline)
    outage_seen_at_ = now_;
  if (missing_worker_count_ > 0) --missing_worker_count_;
  rejoin_deadline_ = std::min(now_, started_at_ + kMaxFailoverDuration) + kSuspicionTimeout;
  const base::Duration outage_time = silence - (now_ - started_at_);
  if (outage_time > base::Duration{0})
    outage_time_ = std::min(outage_time, outage_time_.value_or(outage_time));
}

// Returns the time from the previous coordinator's end to the next grant of the oldest unit, or 0
// if no busy worker is missing. The log has no leases, so that unit stands for those workers'.
double Scheduler::get_failover_seconds() const {
  if (std::min(missing_worker_count_, previous_busy_worker_count_) == 0) return 0;
  return std::max(earlier_failover_seconds_,
                  base::to_seconds(outage_time_.value_or(base::Duration{0}) +
                                   (first_oldest_granted_at_.value_or(now_) - started_at_)));
}

// A worker that was lost while no coordinator was active never has a session with this one.
void Scheduler::count_missing_workers() {
  if (now_ - started_at_ < rpc::kReassignmentDeadline || min_clock_ >= clock_count_) return;
  counters_.set_max_reassignment_seconds(
      std::max(counters_.max_reassignment_seconds(), get_failover_seconds()));
  const uint32_t lost_count = std::exchange(missing_worker_count_, 0);
  counters_.set_revocation_count(counters_.revocation_count() + lost_count);
  counters_.set_reassignment_count(counters_.reassignment_count() +
                                   std::min(lost_count, previous_busy_worker_count_));
}

pb::SchedulerCheckpoint Scheduler::make_checkpoint() const {
  const auto busy_count =
      static_cast<uint32_t>(std::ranges::count_if(workers_, [this](const auto& entry) {
        const WorkerState& worker = entry.second;
        return !worker.is_loader &&
               (!worker.attempts.empty() || !open_units_.get_ranges(worker.id).empty());
      }));
  pb::SchedulerCheckpoint checkpoint;
  checkpoint.set_worker_count(trainer_count_ + missing_worker_count_);
  checkpoint.set_busy_worker_count(busy_count +
                                   std::min(missing_worker_count_, previous_busy_worker_count_));
  checkpoint.set_failover_seconds(get_failover_seconds());
  add_assigned_bounds(checkpoint);
  failure_policy_.fill_checkpoint(checkpoint);
  return checkpoint;
}

void Scheduler::count_skipped_time(base::Duration duration) {
  if (clock_advanced_at_) *clock_advanced_at_ -= duration;
  count_elapsed_time(duration);
}

void Scheduler::advance_time(base::TimePoint now) {
  if (now > now_) count_elapsed_time(now - std::exchange(now_, now));
}

void Scheduler::count_elapsed_time(base::Duration duration) {
  if (min_clock_ >= clock_count_) return;
  const double seconds = base::to_seconds(duration);
  counters_.set_worker_seconds(counters_.worker_seconds() + trainer_count_ * seconds);
  if (!clock_advanced_at_ || min_clock_ == protocol::kLoadClock) return;
  counters_.set_training_seconds(counters_.training_seconds() + seconds);
  counters_.set_max_clock_stall_seconds(
      std::max(counters_.max_clock_stall_seconds(), base::to_seconds(now_ - *clock_advanced_at_)));
}

// Counts one for each fault of a worker, however many units it held.
void Scheduler::count_reassignment(WorkerState& worker) {
  if (!worker.has_lost_units || worker.is_loader || min_clock_ >= clock_count_ ||
      std::exchange(worker.is_reassignment_counted, true)) {
    return;
  }
  counters_.set_reassignment_count(counters_.reassignment_count() + 1);
}

// Resets interrupted_at.
void Scheduler::record_reassignment_time(std::optional<base::TimePoint>& interrupted_at) {
  if (const auto start_time = std::exchange(interrupted_at, std::nullopt)) {
    counters_.set_max_reassignment_seconds(
        std::max(counters_.max_reassignment_seconds(), base::to_seconds(now_ - *start_time)));
  }
}

WorkerState* Scheduler::find_worker(WorkerId worker_id) {
  const auto entry = workers_.find(worker_id);
  return entry == workers_.end() ? nullptr : &entry->second;
}

void Scheduler::erase_worker(WorkerState& worker) {
  std::vector<UnitTask> lost_tasks;
  lost_tasks.reserve(worker.attempts.size() + worker.reads.size());
  for (const AttemptState& attempt : worker.attempts) {
    if (!attempt.is_reserved) lost_tasks.push_back({attempt.units, attempt.granted_at});
  }
  for (const ReadState& read : worker.reads) {
    const std::vector<UnitRange> parts = open_units_.get_assignees().list_overlaps(read.units);
    if (!parts.empty()) lost_tasks.push_back({{parts[0].begin, read.units.end}, read.assigned_at});
  }
  failure_policy_.remove_worker(worker, lost_tasks, has_healthier_worker(worker, lost_tasks), now_);

  const base::TimePoint interrupted_at = worker.is_silent ? worker.reported_at : now_;
  while (!worker.attempts.empty()) abort_attempt(worker, worker.attempts.back().id, interrupted_at);
  unassign_units(worker, protocol::kAllUnits, {.interrupted_at = interrupted_at});
  read_count_ -= worker.reads.size();
  for (ReadState& read : worker.reads) {
    read.is_timed = false;
    finish_fetch(worker, read);
  }
  grant_queue_.remove_worker(worker);
  read_queue_.remove_worker(worker);
  if (fixed_assignment_) fixed_assignment_->remove_worker(worker);
  // A worker that leaves between two runs loses its next one.
  worker.has_lost_units |=
      worker.committed_unit_count > 0 && interrupted_at - worker.progressed_at < kSuspicionTimeout;
  count_reassignment(worker);
  if (!worker.is_loader) {
    --trainer_count_;
    slot_count_ -= worker.pipeline_depth;
    if (min_clock_ < clock_count_) counters_.set_revocation_count(counters_.revocation_count() + 1);
  }
  worker_checks_.back().worker->check_index = worker.check_index;
  worker_checks_[worker.check_index] = worker_checks_.back();
  worker_checks_.pop_back();
  const WorkerId worker_id = worker.id;
  effects_.updates.erase(worker_id);
  workers_.erase(worker_id);
  timing_.set_worker_count(workers_.size());
}

void Scheduler::update_attempts(WorkerState& worker, const pb::WorkerReport& report) {
  worker.has_aborted_attempt = false;
  const bool had_aborted_computation = !std::exchange(worker.aborted_computations, {}).empty();
  for (const auto& reported_attempt : report.attempts()) {
    if (AttemptState* attempt = worker.find_attempt(reported_attempt.attempt_id())) {
      update_attempt(worker, *attempt, reported_attempt);
    } else if (reported_attempt.phase() != pb::ATTEMPT_PUSHING) {
      worker.has_aborted_attempt = true;
      const auto& bounds = reported_attempt.revoked_unit_bounds();
      if (bounds.size() != 2 || reported_attempt.phase() != pb::ATTEMPT_COMPUTING) continue;
      const base::Duration compute_time = std::chrono::microseconds(reported_attempt.compute_us());
      worker.aborted_computations.push_back(
          {.units = {bounds[0], bounds[1]},
           .started_at = now_ - compute_time,
           .compute_time = compute_time,
           .inactive_time = std::chrono::microseconds(reported_attempt.inactive_us())});
    }
  }
  if (had_aborted_computation && !worker.has_aborted_attempt) worker.progressed_at = now_;
  // The grant was lost, or the report of its release was.
  for (size_t index = worker.attempts.size(); index-- > 0;) {
    const AttemptState& attempt = worker.attempts[index];
    if (now_ - attempt.listed_at > kUnlistedTimeout) {
      revoke_attempt(worker, attempt.id, attempt.listed_at);
    }
  }
}

void Scheduler::update_attempt(WorkerState& worker, AttemptState& attempt,
                               const pb::WorkerReport::Attempt& reported_attempt) {
  const pb::AttemptPhase previous_phase = std::exchange(attempt.phase, reported_attempt.phase());
  const base::Duration blocked_time = std::chrono::microseconds(reported_attempt.blocked_us());
  attempt.listed_at = now_;
  attempt.awaits_permit = !reported_attempt.announced_stage_sizes().empty();
  attempt.reported_compute_time = std::chrono::microseconds(reported_attempt.compute_us());
  attempt.pull_time = std::chrono::microseconds(reported_attempt.pulled_us());
  attempt.inactive_time = std::chrono::microseconds(reported_attempt.inactive_us());
  attempt.max_inactive_time = std::max(attempt.max_inactive_time, attempt.inactive_time);
  attempt.blocked_since = now_ - blocked_time;
  if (attempt.phase == previous_phase) return;
  if (attempt.is_reserved) activate_attempt(attempt);
  worker.progressed_at = now_;
  if (previous_phase == pb::ATTEMPT_QUEUED) {
    attempt.started_at = now_;
    revoke_queued_duplicates(worker, attempt);
  }
  if (attempt.phase == pb::ATTEMPT_PUSHING) timing_.record_computation(worker, attempt);
}

// Call when the attempt has started. Revokes the queued attempts that were to replace it, or that
// it replaces.
void Scheduler::revoke_queued_duplicates(const WorkerState& worker, AttemptState& attempt) {
  const bool was_overdue = std::exchange(attempt.is_start_overdue, false);
  const auto attempt_ids = runs_.at(attempt.units.begin).attempt_ids;
  for (const protocol::AttemptId attempt_id : attempt_ids) {
    WorkerState& owner = workers_.at(leases_.at(attempt_id).worker_id);
    const AttemptState& other = *owner.find_attempt(attempt_id);
    if (owner.id == worker.id || other.phase != pb::ATTEMPT_QUEUED ||
        !(was_overdue || other.is_start_overdue)) {
      continue;
    }
    withdraw_backup_request(attempt.units.begin);
    revoke_attempt(owner, attempt_id, now_);
    update_queues(owner);
  }
}

void Scheduler::handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure) {
  const RetryState cause{.is_retry = true, .avoided_worker_ids = {worker.id}};
  const UnitIndex index = failure.unit_index();
  const AttemptState* attempt = worker.find_attempt(failure.attempt_id());
  const ReadState* read = failure.attempt_id() == 0 && uncommitted_units_.find(index) != nullptr
                              ? worker.find_read({index, index + 1})
                              : nullptr;
  std::optional<UnitTask> task;
  if (attempt != nullptr) {
    task = {attempt->units, attempt->granted_at};
    RetryState& retry = runs_.at(attempt->units.begin).retry;
    retry.merge(cause);
    retry.is_retried_singly = true;
    abort_attempt(worker, attempt->id, /*interrupted_at=*/std::nullopt);
  } else if (read != nullptr) {
    task = {{index, index + 1}, read->assigned_at};
    open_units_.move_units({index, read->units.end}, worker.id, kNoWorker, cause);
  }
  failure_policy_.record_failure(worker, failure, task, now_);
  if (worker.failures->is_excluded) {
    effects_.updates[worker.id].set_exclusion_reason(failure.reason());
  }
  if (now_ >= worker.suspended_until) suspend_worker(worker);
}

void Scheduler::suspend_worker(WorkerState& worker) {
  worker.suspended_until = now_ + compute_backoff(++worker.fault_count);
}

void Scheduler::revoke_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                               base::TimePoint interrupted_at) {
  const AttemptState& attempt = *worker.find_attempt(attempt_id);
  if (attempt.phase == pb::ATTEMPT_COMPUTING) {
    worker.has_aborted_attempt = true;
    // A worker that loses every race gives no other sample; assume that it was halfway.
    const base::Duration compute_time = attempt.get_compute_time(now_) / attempt.units.size();
    if (compute_time > timing_.get_expected_time(worker) && !worker.is_silent) {
      worker.add_compute_time(2 * compute_time);
    }
  }
  // Only a backup that starts first tells a stall from a gap between units that all workers have.
  if (attempt.is_start_overdue && runs_.at(attempt.units.begin).attempt_ids.front() == attempt_id)
    suspend_worker(worker);
  // Other workers got through to the servers while this one waited for them.
  if (attempt.is_late && attempt.is_blocked() && servers_verified_at_ > attempt.blocked_since &&
      attempt.listed_at - attempt.blocked_since > rpc::kHeartbeatInterval &&
      now_ - attempt.blocked_since > rpc::kWorkerHeartbeatInterval &&
      now_ >= worker.suspended_until) {
    suspend_worker(worker);
    unassign_units(worker, protocol::kAllUnits, {.avoided_worker_ids = {worker.id}});
  }
  effects_.updates[worker.id].add_revoked_attempt_ids(attempt_id);
  abort_attempt(worker, attempt_id, interrupted_at);
}

void Scheduler::revoke_run(UnitIndex index) {
  while (const auto* run = runs_.find(index)) {
    const protocol::AttemptId attempt_id = run->value.attempt_ids.front();
    WorkerState& worker = workers_.at(leases_.at(attempt_id).worker_id);
    revoke_attempt(worker, attempt_id, now_);
    update_queues(worker);
  }
}

void Scheduler::abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                              std::optional<base::TimePoint> interrupted_at) {
  const AttemptState& attempt = *worker.find_attempt(attempt_id);
  worker.has_lost_units |= interrupted_at.has_value();
  if (attempt.phase != pb::ATTEMPT_QUEUED) {
    counters_.set_repeated_attempt_count(counters_.repeated_attempt_count() + 1);
  }
  RunState& run = runs_.at(attempt.units.begin);
  run.retry.needs_proven_worker |=
      attempt.is_retry && interrupted_at && worker.committed_unit_count == 0;
  if (run.attempt_ids.size() == 1) {
    run.retry.merge(
        {.is_retry = true,
         .interrupted_at = interrupted_at,
         .aborted_at = run.retry.interrupted_at ? run.retry.interrupted_at : interrupted_at,
         .is_retried_singly = failure_policy_.has_suspect(attempt.units),
         .aborted_end = attempt.units.end});
  }
  effects_.aborted_attempt_ids.push_back(attempt_id);
  erase_attempt(worker, attempt_id);
}

// The units of a run are open again once it has no attempt.
void Scheduler::erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id) {
  const auto attempt = std::ranges::find(worker.attempts, attempt_id, &AttemptState::id);
  const UnitRange units = attempt->units;
  worker.attempts.erase(attempt);
  leases_.erase(attempt_id);
  reserved_attempt_ids_.erase(attempt_id);
  RunState& run = runs_.at(units.begin);
  run.attempt_ids.erase(std::ranges::find(run.attempt_ids, attempt_id));
  if (!run.attempt_ids.empty()) return;
  const WorkerId assignee =
      workers_.contains(run.backup_reader_id) ? run.backup_reader_id : kNoWorker;
  if (assignee != kNoWorker) run.retry.interrupted_at.reset();
  open_units_.insert_units(units, assignee, run.retry);
  withdraw_backup_request(units.begin);
  runs_.erase(units);
  in_flight_unit_count_ -= units.size();
}

}  // namespace spotps::coordinator

#include "coordinator/scheduler/scheduler.h"

#include <utility>

#include "protocol/training_clocks.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxPipelineDepth = 1024;
// An attempt that its worker's reports omit for this long is aborted.
constexpr base::Duration kUnlistedTimeout = 3 * rpc::kWorkerHeartbeatInterval;

std::set<protocol::UnitId> list_committed_units(const protocol::JobState& state) {
  std::set<protocol::UnitId> units;
  const pb::JobSnapshot snapshot = state.make_snapshot();
  for (const auto& open_clock : snapshot.open_clocks()) {
    for (const uint32_t partition : open_clock.partitions()) {
      units.insert({open_clock.clock(), partition});
    }
  }
  return units;
}

// During a warm start the table holds the load units only.
PartitionTable make_partition_table(const protocol::JobState& state) {
  const protocol::Clock min_clock = state.get_min_clock();
  const protocol::Clock end_clock =
      min_clock == protocol::kLoadClock ? 0 : state.get_spec().clock_count();
  return {state.get_unit_count(min_clock), min_clock, end_clock, list_committed_units(state)};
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
      partition_count_(state.get_spec().partition_count()),
      clock_count_(state.get_spec().clock_count()),
      training_clock_count_(protocol::get_training_clock_count(state.get_spec())),
      staleness_bound_(spec_.policy() == pb::POLICY_BARRIER ? 0
                                                            : state.get_spec().staleness_bound()),
      // Emulated compute runs one unit at a time, whatever a worker says before it knows the job.
      max_pipeline_depth_(state.get_spec().compute_time_ms() > 0 ? 1 : kMaxPipelineDepth),
      emulated_time_(std::chrono::milliseconds(state.get_spec().compute_time_ms())),
      logged_unit_time_(get_logged_unit_time(state)),
      next_attempt_id_(
          protocol::make_first_attempt_id(state.get_term().term(), state.get_term().nonce())),
      min_clock_(state.get_min_clock()),
      committed_unit_count_(state.get_committed_unit_count()),
      now_(now),
      partitions_(make_partition_table(state)),
      timing_(options, min_clock_ == protocol::kLoadClock ? base::Duration{0} : emulated_time_),
      budget_(options.backup_fraction, now),
      failure_policy_(options.outage_timeout, now),
      servers_verified_at_(now) {
  for (const protocol::UnitId unit : list_committed_units(state)) ++winner_counts_[unit.clock];
  if (spec_.policy() != pb::POLICY_REASSIGN && min_clock_ != protocol::kLoadClock) {
    fixed_assignment_.emplace();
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
  worker.is_loader = hello.is_loader();
  worker.pipeline_depth = std::clamp(hello.pipeline_depth(), 1U,
                                     worker.is_loader ? kMaxPipelineDepth : max_pipeline_depth_);
  if (!worker.is_loader && spec_.policy() == pb::POLICY_REASSIGN) {
    worker.max_run_length = std::max(std::min(hello.max_run_length(), spec_.max_run_length()), 1U);
  }
  worker.clock = min_clock_;
  worker.progressed_at = worker.suspended_until = now_;
  if (!worker.is_loader) ++trainer_count_;
  timing_.set_worker_count(workers_.size());
  failure_policy_.add_worker(worker, now_);
  enroll_worker(worker);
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
  if (report.sequence() >= worker->report_sequence) {
    worker->report_sequence = report.sequence();
    worker->has_unresponsive_server = !report.unresponsive_server_ids().empty();
    update_attempts(*worker, report);
  }
  if (report.draining() && !worker->is_draining) {
    worker->is_draining = true;
    if (!fixed_assignment_) release_partitions(*worker);
  }
  update_readiness(*worker);
}

std::optional<Lease> Scheduler::find_lease(protocol::AttemptId attempt_id) const {
  const auto entry = leases_.find(attempt_id);
  return entry == leases_.end() ? std::nullopt : std::optional(entry->second);
}

void Scheduler::accept_commit(protocol::AttemptId attempt_id, base::TimePoint now) {
  advance_time(now);
  const auto [worker_id, unit, unit_count] = leases_.at(attempt_id);
  WorkerState& winner = workers_.at(worker_id);
  const AttemptState& attempt = *winner.find_attempt(attempt_id);
  servers_verified_at_ = std::max(servers_verified_at_, attempt.granted_at);
  if (attempt.is_backup()) budget_.refund_backup(std::exchange(units_.at(unit).backup_cost, 0));
  budget_.record_commit(workers_.size(), now_);
  timing_.record_commit(attempt, now_);
  failure_policy_.record_commit(winner, attempt, now_);
  erase_attempt(winner, attempt_id);
  winner.committed_unit_count += unit_count;
  winner.fault_count = winner.displaced_unit_count = 0;
  winner.has_reassigned_units = false;
  winner.suspended_until = winner.progressed_at = now_;
  update_readiness(winner);

  withdraw_request(unit);
  const auto losing_attempt_ids = units_.at(unit).attempt_ids;
  for (const protocol::AttemptId losing_attempt_id : losing_attempt_ids) {
    WorkerState& loser = workers_.at(leases_.at(losing_attempt_id).worker_id);
    revoke_attempt(loser, losing_attempt_id, now_);
    update_readiness(loser);
  }
  units_.erase(unit);
  pending_units_.erase(unit);
  in_flight_unit_count_ -= unit_count;
  winner_counts_[unit.clock] += unit_count;
}

void Scheduler::handle_durable_state(const protocol::JobState& state, base::TimePoint now) {
  advance_time(now);
  committed_unit_count_ = state.get_committed_unit_count();
  if (state.get_min_clock() == min_clock_) return;
  const bool was_loading = min_clock_ == protocol::kLoadClock;
  min_clock_ = state.get_min_clock();
  winner_counts_.erase(winner_counts_.begin(), winner_counts_.lower_bound(min_clock_));
  clock_advanced_at_ = now_;
  if (was_loading) {
    clock_advanced_at_.reset();
    partitions_ = make_partition_table(state);
    timing_ = TimingModel(options_, emulated_time_);
    timing_.set_worker_count(workers_.size());
    slot_count_ = 0;
    if (spec_.policy() != pb::POLICY_REASSIGN) fixed_assignment_.emplace();
    for (auto& [worker_id, worker] : workers_) enroll_worker(worker);
  } else if (fixed_assignment_) {
    for (auto& [worker_id, worker] : workers_) update_readiness(worker);
  }
}

void Scheduler::set_pause_reason(std::string reason) { pause_reason_ = std::move(reason); }

SchedulerEffects Scheduler::take_effects(base::TimePoint now) {
  advance_time(now);
  if (failure_policy_.get_pause() && !std::exchange(has_failed_, true)) {
    effects_.job_pause = failure_policy_.get_pause();
  }
  grant_units();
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
  return std::exchange(counters_, {});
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

void Scheduler::count_reassignments(WorkerState& worker) {
  const uint32_t unit_count = std::exchange(worker.displaced_unit_count, 0);
  worker.has_reassigned_units |= unit_count > 0;
  if (worker.is_loader || min_clock_ >= clock_count_) return;
  counters_.set_reassignment_count(counters_.reassignment_count() + unit_count);
}

WorkerState* Scheduler::find_worker(WorkerId worker_id) {
  const auto entry = workers_.find(worker_id);
  return entry == workers_.end() ? nullptr : &entry->second;
}

bool Scheduler::is_eligible(const WorkerState& worker) const {
  return worker.is_loader == (min_clock_ == protocol::kLoadClock);
}

void Scheduler::enroll_worker(WorkerState& worker) {
  if (is_eligible(worker)) {
    slot_count_ += worker.pipeline_depth;
    if (fixed_assignment_) fixed_assignment_->add_worker(worker.id, now_, partitions_);
  }
  update_readiness(worker);
}

void Scheduler::erase_worker(WorkerState& worker) {
  failure_policy_.remove_worker(worker, now_);
  const base::TimePoint interrupted_at = worker.is_silent ? worker.reported_at : now_;
  while (!worker.attempts.empty()) abort_attempt(worker, worker.attempts.back().id, interrupted_at);
  remove_from_ready_set(worker);
  if (fixed_assignment_) {
    fixed_assignment_->remove_worker(worker, partitions_);
  } else {
    release_partitions(worker);
  }
  count_reassignments(worker);
  if (is_eligible(worker)) slot_count_ -= worker.pipeline_depth;
  if (!worker.is_loader) {
    --trainer_count_;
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

void Scheduler::release_partitions(WorkerState& worker) {
  // A worker that leaves between two units loses its next one.
  if (!partitions_.release_partitions(worker.id).empty() && !worker.has_reassigned_units) {
    worker.displaced_unit_count = std::max(worker.displaced_unit_count, 1U);
  }
  count_reassignments(worker);
}

void Scheduler::update_attempts(WorkerState& worker, const pb::WorkerReport& report) {
  worker.has_aborted_attempt = false;
  for (const auto& reported_attempt : report.attempts()) {
    if (AttemptState* attempt = worker.find_attempt(reported_attempt.attempt_id())) {
      update_attempt(worker, *attempt, reported_attempt);
    } else if (reported_attempt.phase() != pb::ATTEMPT_PUSHING) {
      worker.has_aborted_attempt = true;
    }
  }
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
  attempt.reported_compute_time = std::chrono::microseconds(reported_attempt.compute_us());
  attempt.inactive_time = std::chrono::microseconds(reported_attempt.inactive_us());
  attempt.max_inactive_time = std::max(attempt.max_inactive_time, attempt.inactive_time);
  attempt.blocked_since = now_ - blocked_time;
  if (attempt.phase == previous_phase) return;
  worker.progressed_at = now_;
  if (previous_phase == pb::ATTEMPT_QUEUED) attempt.started_at = now_;
  if (attempt.phase == pb::ATTEMPT_PUSHING) timing_.record_computation(worker, attempt);
}

void Scheduler::handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure) {
  failure_policy_.record_failure(worker, failure, now_);
  if (worker.failures->is_excluded) {
    effects_.updates[worker.id].set_exclusion_reason(failure.reason());
  }
  if (now_ >= worker.suspended_until) suspend_worker(worker);
  if (worker.find_attempt(failure.attempt_id()) == nullptr) return;
  UnitState& unit_state = units_.at(leases_.at(failure.attempt_id()).unit);
  if (!unit_state.has_failed_on(worker.id)) unit_state.failed_worker_ids.push_back(worker.id);
  abort_attempt(worker, failure.attempt_id(), /*interrupted_at=*/std::nullopt);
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
    const base::Duration compute_time = attempt.get_compute_time(now_) / attempt.unit_count;
    if (compute_time > timing_.get_expected_time(worker) && !worker.is_silent) {
      worker.add_compute_time(2 * compute_time);
    }
  }
  if (attempt.is_late && attempt.isolated_since &&
      now_ - attempt.blocked_since > rpc::kWorkerHeartbeatInterval &&
      now_ >= worker.suspended_until) {
    suspend_worker(worker);
  }
  effects_.updates[worker.id].add_revoked_attempt_ids(attempt_id);
  abort_attempt(worker, attempt_id, interrupted_at);
}

void Scheduler::abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                              std::optional<base::TimePoint> interrupted_at) {
  const AttemptState attempt = *worker.find_attempt(attempt_id);
  if (interrupted_at) ++worker.displaced_unit_count;
  if (attempt.phase != pb::ATTEMPT_QUEUED) {
    counters_.set_repeated_attempt_count(counters_.repeated_attempt_count() + 1);
  }
  effects_.aborted_attempt_ids.push_back(attempt_id);
  erase_attempt(worker, attempt_id);
  UnitState& unit_state = units_.at(attempt.unit);
  if (!unit_state.attempt_ids.empty()) return;
  pending_units_.insert(attempt.unit);
  if (!unit_state.interrupted_at) unit_state.interrupted_at = interrupted_at;
}

void Scheduler::erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id) {
  auto& attempt_ids = units_.at(leases_.extract(attempt_id).mapped().unit).attempt_ids;
  attempt_ids.erase(std::ranges::find(attempt_ids, attempt_id));
  worker.attempts.erase(std::ranges::find(worker.attempts, attempt_id, &AttemptState::id));
}

}  // namespace spotps::coordinator

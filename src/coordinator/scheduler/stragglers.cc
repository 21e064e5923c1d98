// Scheduler: failure detection, recalls and backup attempts.

#include <utility>

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {

void Scheduler::tick(base::TimePoint now) {
  advance_time(now);
  size_t computing_backup_count = 0;
  // Backwards, because erase_worker moves the last entry.
  for (size_t index = worker_checks_.size(); index-- > 0;) {
    if (now_ < worker_checks_[index].due_at) continue;
    WorkerState& worker = *worker_checks_[index].worker;
    worker.is_silent = worker.failure_detector.is_suspected(now_);
    if (worker.is_silent && worker.failure_detector.has_failed(now_)) {
      effects_.timed_out_worker_ids.push_back(worker.id);
      erase_worker(worker);
      continue;
    }
    if (!fixed_assignment_) check_worker(worker);
    update_readiness(worker);
    worker_checks_[index].due_at = get_next_check_time(worker);
    computing_backup_count += std::ranges::count_if(worker.attempts, [](const auto& attempt) {
      return attempt.is_backup() && attempt.phase == pb::ATTEMPT_COMPUTING;
    });
  }
  budget_.update_probe_interval(timing_.get_typical_server_wait(), computing_backup_count);
  release_held_units();
  update_pending_units();
  check_for_hang();
}

// Returns when to look at the worker again if no event concerns it. A delay is polled with a
// resolution in proportion to its length.
base::TimePoint Scheduler::get_next_check_time(const WorkerState& worker) const {
  const base::TimePoint poll_time =
      now_ + std::min((now_ - worker.progressed_at) / 16, rpc::kWorkerHeartbeatInterval / 2);
  base::TimePoint check_time =
      worker.is_silent ? poll_time : worker.reported_at + kSuspicionTimeout;
  if (now_ < worker.suspended_until) check_time = std::min(check_time, worker.suspended_until);
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.is_backup()) return now_;  // Each tick counts them.
    const base::Duration time_to_grant =
        timing_.get_time_to_next_grant(worker, attempt, now_).value_or(base::Duration{0});
    const bool is_on_time =
        attempt.phase == pb::ATTEMPT_COMPUTING && time_to_grant > base::Duration{0};
    if (is_on_time) check_time = std::min(check_time, now_ + time_to_grant);
    if (!is_on_time || timing_.is_slow(worker)) check_time = std::min(check_time, poll_time);
  }
  return check_time;
}

void Scheduler::check_worker(WorkerState& worker) {
  bool has_missed_deadline = false;
  for (size_t index = 0; index < worker.attempts.size();) {
    AttemptState& attempt = worker.attempts[index];
    if (!attempt.is_blocked() || servers_verified_at_ <= attempt.blocked_since) {
      attempt.isolated_since.reset();
    } else if (!attempt.isolated_since || *attempt.isolated_since < attempt.blocked_since) {
      attempt.isolated_since = now_;
    }
    const Prediction prediction = timing_.predict_finish(worker, attempt, now_);
    has_missed_deadline |= prediction.misses_deadline && !prediction.is_uncertain;
    // An attempt that has not started is moved, which repeats no work.
    const bool is_movable = attempt.phase == pb::ATTEMPT_QUEUED && !prediction.is_uncertain;
    const bool is_recall_unanswered =
        attempt.recalled_at && now_ - *attempt.recalled_at >= rpc::kHeartbeatInterval;
    if (is_movable && (has_missed_deadline || is_recall_unanswered)) {
      worker.has_aborted_attempt = true;  // Until its next report.
      revoke_attempt(worker, attempt.id, prediction.delayed_since);
      continue;
    }
    if (is_movable) {
      check_queued_attempt(worker, attempt, prediction);
    } else {
      check_running_attempt(worker, attempt, prediction);
    }
    ++index;
  }
  update_stall(worker, has_missed_deadline && !worker.is_silent);
}

void Scheduler::update_stall(WorkerState& worker, bool has_missed_deadline) {
  if (has_missed_deadline && !worker.is_stalled) suspend_worker(worker);
  const bool is_hung = worker.has_aborted_attempt &&
                       now_ - worker.progressed_at >
                           timing_.get_expected_time(worker) + rpc::kReassignmentDeadline / 2;
  const bool is_disconnected = worker.fault_count > 0 && worker.has_unresponsive_server;
  worker.is_stalled = has_missed_deadline || is_hung || is_disconnected;
  if (worker.is_silent || worker.is_stalled || worker.fault_count > 1) count_reassignments(worker);
}

void Scheduler::check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                                     const Prediction& prediction) {
  if (spec_.has_partition_affinity()) return;  // Another worker would have to read the input first.
  // A more recent grant is likely to start before a recall could move it.
  const bool is_start_overdue =
      now_ - attempt.granted_at >= 2 * options_.grant_lead_time + timing_.get_typical_server_wait();
  if (!options_.enable_recalls || !is_start_overdue || attempt.recalled_at ||
      workers_.size() == 1 || !worker.is_computing()) {
    return;
  }
  const base::Duration restart_time = timing_.get_attempt_time(attempt.unit_count);
  // A retry is late already.
  if (!attempt.is_retry && !has_idle_worker() &&
      !needs_backup(prediction, base::Duration{0}, restart_time)) {
    return;
  }
  attempt.recalled_at = now_;
  effects_.updates[worker.id].add_recalled_attempt_ids(attempt.id);
}

void Scheduler::check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                                      const Prediction& prediction) {
  // A unit whose backup is late too is probably slow everywhere. Loaders are threads of one process
  // and wait for servers, to whose load a backup only adds.
  const base::Duration time_to_block = attempt.is_backup() || worker.is_loader
                                           ? Prediction::kInfinite
                                           : estimate_time_to_block(attempt.unit);
  const bool is_late =
      options_.enable_backups &&
      needs_backup(prediction, time_to_block, timing_.get_attempt_time(attempt.unit_count));
  if (!std::exchange(attempt.is_late, is_late) && !is_late) return;
  UnitState& unit_state = units_.at(attempt.unit);
  if (unit_state.attempt_ids.back() != attempt.id) return;
  if (!is_late) return withdraw_request(attempt.unit);
  // A probe that no worker took at once becomes an ordinary backup.
  unit_state.is_probe = false;
  if (!budget_.allows_backup(prediction, now_) || pending_units_.contains(attempt.unit) ||
      held_units_.contains(attempt.unit) || (prediction.is_uncertain && !has_unblocked_worker())) {
    return;
  }
  unit_state.backup_cost =
      budget_.charge_backup(prediction, timing_.get_attempt_time(attempt.unit_count), now_);
  unit_state.is_probe = prediction.is_uncertain;
  if (prediction.misses_deadline && !prediction.is_uncertain) {
    unit_state.interrupted_at = prediction.delayed_since;
  }
  pending_units_.insert(attempt.unit);
}

// Returns the time for which the fleet has other work while the unit is uncommitted.
base::Duration Scheduler::estimate_time_to_block(protocol::UnitId unit) const {
  if (is_in_flight_limit_reached()) return base::Duration{0};
  const double seconds = partitions_.count_ungranted_units(unit.clock + staleness_bound_) *
                         base::to_seconds(timing_.get_typical_compute_time()) /
                         static_cast<double>(std::max<uint64_t>(slot_count_, 1));
  constexpr double kMaxSeconds = 1e9;  // Prevents an overflow.
  return base::scale_duration(std::chrono::seconds(1), std::min(seconds, kMaxSeconds));
}

bool Scheduler::has_idle_worker() const {
  if (ready_workers_.empty() || !pause_reason_.empty()) return false;
  const WorkerState& worker = *ready_workers_.begin()->second;
  const auto& [busy_count, is_slow, sequence] = ready_workers_.begin()->first;
  return busy_count == 0 && !is_slow &&
         std::ranges::none_of(worker.attempts, &AttemptState::is_blocked);
}

// Returns whether a ready worker has no attempt. Searches at most once per tick.
bool Scheduler::has_unblocked_worker() {
  return std::exchange(probe_searched_at_, now_) != now_ &&
         std::ranges::any_of(ready_workers_,
                             [](const auto& entry) { return entry.second->attempts.empty(); });
}

// Examines the unit with the most attempts. Others may only be queued behind it in a pipeline.
void Scheduler::check_for_hang() {
  if (units_.empty() || now_ - hang_checked_at_ < rpc::kWorkerHeartbeatInterval) return;
  hang_checked_at_ = now_;
  const auto entry = std::ranges::max_element(
      units_, {}, [](const auto& candidate) { return candidate.second.attempt_ids.size(); });
  std::vector<AttemptState> attempts;
  for (const protocol::AttemptId attempt_id : entry->second.attempt_ids) {
    attempts.push_back(*workers_.at(leases_.at(attempt_id).worker_id).find_attempt(attempt_id));
  }
  const base::Duration typical_time = timing_.get_typical_compute_time();
  failure_policy_.check_for_hang(
      attempts, typical_time > base::Duration{0} ? typical_time : logged_unit_time_, now_);
}

}  // namespace spotps::coordinator

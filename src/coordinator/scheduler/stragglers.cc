// Scheduler: heartbeat timeouts, progress deadlines, recalls and backup attempts.

#include <utility>

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

// A backup is started when the work left in the window would occupy the fleet for this many units'
// time: one to notice, one to compute the backup, and one for queueing and committing it.
constexpr double kBackupLeadUnits = 3;
// A more recent grant is likely to start before a recall could move it.
constexpr base::Duration kMinRecallAge = std::chrono::milliseconds(160);

}  // namespace

void Scheduler::tick(base::TimePoint now) {
  advance_time(now);
  const base::Duration elapsed_time = now_ - std::exchange(ticked_at_, now_);
  // A probe that no worker took at once becomes an ordinary backup.
  for (const protocol::UnitId unit : pending_units_) units_.at(unit).is_probe = false;
  for (auto entry = workers_.begin(); entry != workers_.end();) {
    WorkerState& worker = (entry++)->second;
    worker.is_silent = now_ - worker.reported_at > options_.silence_threshold;
    if (now_ - worker.reported_at > options_.heartbeat_timeout) {
      effects_.timed_out_worker_ids.push_back(worker.id);
      erase_worker(worker);
      continue;
    }
    if (!fixed_assignment_) check_worker(worker, elapsed_time);
    update_readiness(worker);
  }
  update_pending_units();
}

void Scheduler::check_worker(WorkerState& worker, base::Duration elapsed_time) {
  bool has_stalled_attempt = false;
  for (AttemptState& attempt : worker.attempts) {
    if (attempt.is_blocked() && servers_verified_at_ > attempt.blocked_since) {
      attempt.isolated_time += elapsed_time;
    }
    has_stalled_attempt |= has_missed_deadline(worker, attempt);
  }
  if (has_stalled_attempt && !worker.is_stalled) suspend_worker(worker);
  const bool is_still_stuck = worker.has_aborted_attempt || worker.has_unresponsive_server;
  worker.is_stalled = has_stalled_attempt || (worker.fault_count > 0 && is_still_stuck);

  check_queued_attempts(worker);
  if (!options_.enable_backups) return;
  // Loaders are threads of one process and wait for servers, to whose load a backup only adds.
  if (worker.is_loader && !worker.is_stalled && !worker.is_silent) return;
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.phase != pb::ATTEMPT_QUEUED) {
      check_running_attempt(worker, attempt);
    } else if (is_unconfirmed_recovery(worker, attempt)) {
      pending_units_.insert(attempt.unit);
    }
  }
}

bool Scheduler::has_missed_deadline(const WorkerState& worker, const AttemptState& attempt) const {
  const bool is_queued = attempt.phase == pb::ATTEMPT_QUEUED;
  const base::Duration stalled_time = attempt.is_blocked() ? attempt.isolated_time
                                      : is_queued          ? now_ - worker.progressed_at
                                                           : attempt.get_compute_time(now_);
  if (stalled_time <= options_.progress_deadline) return false;
  if (attempt.is_blocked())
    return stalled_time > timing_.get_wait_deadline(attempt.prior_attempt_count);
  if (attempt.inactive_time > timing_.get_inactivity_deadline(attempt.prior_attempt_count))
    return true;
  const bool is_behind_servers =
      is_queued ? std::ranges::any_of(worker.attempts, &AttemptState::is_blocked)
                : worker.is_pulling();
  return !is_behind_servers &&
         stalled_time > timing_.get_compute_deadline(attempt.prior_attempt_count);
}

bool Scheduler::is_long_blocked(const AttemptState& attempt) const {
  return attempt.is_blocked() && now_ - attempt.blocked_since > timing_.get_long_wait_threshold();
}

// Takes back the units that a worker will not start soon.
void Scheduler::check_queued_attempts(WorkerState& worker) {
  for (size_t index = worker.attempts.size(); index-- > 0;) {
    AttemptState& attempt = worker.attempts[index];
    if (attempt.phase != pb::ATTEMPT_QUEUED) continue;
    if (worker.is_stalled || (worker.is_silent && options_.enable_backups)) {
      revoke_attempt(worker, attempt.id,
                     worker.is_silent ? worker.reported_at : worker.progressed_at);
      continue;
    }
    const bool is_recall_open =
        attempt.recalled_at && now_ - *attempt.recalled_at < options_.silence_threshold;
    if (options_.enable_recalls && !is_recall_open && should_recall(worker, attempt)) {
      attempt.recalled_at = now_;
      effects_.updates[worker.id].add_recalled_attempt_ids(attempt.id);
    }
  }
}

bool Scheduler::is_start_overdue(const AttemptState& queued_attempt) const {
  return now_ - queued_attempt.granted_at >= kMinRecallAge + timing_.get_typical_server_wait();
}

// The worker may have gone silent just before the grant, and a unit that is already late should not
// wait for silence_threshold too.
bool Scheduler::is_unconfirmed_recovery(const WorkerState& worker,
                                        const AttemptState& queued_attempt) const {
  return queued_attempt.is_recovery && worker.reported_at <= queued_attempt.granted_at &&
         is_start_overdue(queued_attempt) && units_.at(queued_attempt.unit).attempt_ids.size() == 1;
}

bool Scheduler::should_recall(const WorkerState& worker, const AttemptState& queued_attempt) const {
  if (!is_start_overdue(queued_attempt) || workers_.size() == 1) return false;
  if (worker.has_aborted_attempt) return true;
  if (worker.is_pulling()) return false;
  uint32_t computing_count = 0;
  uint32_t overdue_count = 0;
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.phase != pb::ATTEMPT_COMPUTING) continue;
    ++computing_count;
    if (timing_.is_overdue(worker, attempt.get_compute_time(now_))) ++overdue_count;
  }
  return computing_count > 0 && (overdue_count == computing_count || has_idle_worker());
}

// Requests a backup of the newest attempt of a unit if the attempt is late.
void Scheduler::check_running_attempt(const WorkerState& worker, const AttemptState& attempt) {
  const base::Duration compute_time = attempt.get_compute_time(now_);
  const bool is_computing = attempt.phase == pb::ATTEMPT_COMPUTING;
  const bool is_self_paced = is_computing && !worker.is_pulling();
  const bool is_overdue = is_self_paced && timing_.is_overdue(worker, compute_time);
  const bool is_outpaced = is_self_paced && timing_.is_backup_faster(worker, compute_time);
  const bool is_blocked = is_long_blocked(attempt);
  if (!worker.is_silent && !worker.is_stalled && !is_overdue && !is_outpaced && !is_blocked) {
    // A unit with a healthy attempt no longer needs the backup that it may be waiting for.
    if (pending_units_.erase(attempt.unit) > 0) units_.at(attempt.unit).interrupted_at.reset();
    return;
  }
  UnitState& unit_state = units_.at(attempt.unit);
  if (unit_state.attempt_ids.back() != attempt.id || pending_units_.contains(attempt.unit)) return;

  if (worker.is_silent) {
    unit_state.interrupted_at = worker.reported_at;
  } else if (worker.is_stalled || (is_blocked && should_replace_blocked(worker, attempt))) {
    unit_state.interrupted_at = is_computing ? now_ - compute_time : attempt.blocked_since;
  } else {
    const bool is_beneficial = unit_state.attempt_ids.size() == 1 &&
                               is_about_to_block(attempt.unit) &&
                               (is_outpaced || (is_overdue && timing_.has_speculation_budget()));
    if (!is_beneficial) return;
    if (!is_outpaced) unit_state.speculation_cost = timing_.charge_speculation(compute_time);
  }
  pending_units_.insert(attempt.unit);
}

// A wait for servers says nothing about the worker unless other attempts get through. If none is
// known to, one backup at a time finds out whether the servers or only some workers are cut off.
bool Scheduler::should_replace_blocked(const WorkerState& worker, const AttemptState& attempt) {
  if (servers_verified_at_ > attempt.blocked_since) {
    if (attempt.prior_attempt_count > 0 ||
        attempt.isolated_time <= timing_.get_long_wait_threshold()) {
      return false;
    }
    if (worker.has_unresponsive_server) return true;
    if (!timing_.has_speculation_budget()) return false;
    // Never refunded: at overloaded servers a backup also wins by chance.
    timing_.charge_speculation(base::Duration{0});
    return true;
  }
  const base::Duration probe_interval = timing_.get_wait_deadline(0) / 2;
  const bool is_probe_due =
      now_ - attempt.blocked_since > probe_interval * (attempt.prior_attempt_count + 1) &&
      now_ - probed_at_ > probe_interval;
  if (!is_probe_due) return false;
  const bool has_unblocked_worker = std::ranges::any_of(
      ready_workers_, [](const auto& entry) { return entry.second->attempts.empty(); });
  // Without such a worker, the search is repeated at the next tick, not for each blocked attempt.
  probed_at_ = has_unblocked_worker ? now_ : now_ - probe_interval;
  units_.at(attempt.unit).is_probe = has_unblocked_worker;
  return has_unblocked_worker;
}

bool Scheduler::is_about_to_block(protocol::UnitId unit) const {
  return is_in_flight_limit_reached() ||
         partitions_.count_ungranted_units(unit.clock + staleness_bound_) <
             kBackupLeadUnits * static_cast<double>(slot_count_);
}

bool Scheduler::has_idle_worker() const {
  if (ready_workers_.empty() || !pause_reason_.empty()) return false;
  const WorkerState& worker = *ready_workers_.begin()->second;
  const auto& [busy_count, is_slow, sequence] = ready_workers_.begin()->first;
  return busy_count == 0 && !is_slow &&
         std::ranges::none_of(worker.attempts, &AttemptState::is_blocked);
}

}  // namespace spotps::coordinator

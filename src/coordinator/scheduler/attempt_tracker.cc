#include "coordinator/scheduler/attempt_tracker.h"

#include <utility>

namespace spotps::coordinator {
namespace {

// An attempt that its worker's reports omit for this long is aborted.
constexpr base::Duration kUnlistedTimeout = 3 * rpc::kWorkerHeartbeatInterval;

}  // namespace

void AttemptTracker::record_grant(const AttemptState& attempt) {
  RetryState& retry = leases_.get_runs().at(attempt.units.begin).retry;
  counters_.record_reassignment_time(retry.interrupted_at);
  if (attempt.units.begin >= retry.aborted_end) retry.aborted_at.reset();
  counters_.record_reassignment_time(retry.aborted_at);
  failover_.record_grant(attempt.units);
  if (attempt.is_backup())
    counters_.get_counters().set_backup_attempt_count(
        counters_.get_counters().backup_attempt_count() + 1);
}

void AttemptTracker::update_attempts(WorkerState& worker, const pb::WorkerReport& report) {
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
           .started_at = context_.now - compute_time,
           .compute_time = compute_time,
           .inactive_time = std::chrono::microseconds(reported_attempt.inactive_us())});
    }
  }
  if (had_aborted_computation && !worker.has_aborted_attempt) worker.progressed_at = context_.now;
  // The grant was lost, or the report of its release was.
  for (size_t index = worker.attempts.size(); index-- > 0;) {
    const AttemptState& attempt = worker.attempts[index];
    if (context_.now - attempt.listed_at > kUnlistedTimeout) {
      revoke_attempt(worker, attempt.id, attempt.listed_at);
    }
  }
}

void AttemptTracker::handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure) {
  const RetryState cause{.is_retry = true, .avoided_worker_ids = {worker.id}};
  const UnitIndex index = failure.unit_index();
  const AttemptState* attempt = worker.find_attempt(failure.attempt_id());
  const ReadState* read =
      failure.attempt_id() == 0 && progress_.get_uncommitted_units().find(index) != nullptr
          ? worker.find_read({index, index + 1})
          : nullptr;
  std::optional<UnitTask> task;
  if (attempt != nullptr) {
    task = {attempt->units, attempt->granted_at};
    RetryState& retry = leases_.get_runs().at(attempt->units.begin).retry;
    retry.merge(cause);
    retry.is_retried_singly = true;
    abort_attempt(worker, attempt->id, /*interrupted_at=*/std::nullopt);
  } else if (read != nullptr) {
    task = {{index, index + 1}, read->assigned_at};
    leases_.get_open_units().move_units({index, read->units.end}, worker.id, kNoWorker, cause);
  }
  context_.failure_policy.record_failure(worker, failure, task, context_.now);
  if (worker.failures->is_excluded) {
    context_.effects.updates[worker.id].set_exclusion_reason(failure.reason());
  }
  if (context_.now >= worker.suspended_until) fleet_.suspend_worker(worker);
}

void AttemptTracker::revoke_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                                    base::TimePoint interrupted_at) {
  const AttemptState& attempt = *worker.find_attempt(attempt_id);
  // A computation goes on after a pull in its middle.
  worker.has_aborted_attempt |=
      attempt.phase == pb::ATTEMPT_PULLING &&
      attempt.get_compute_time(context_.now) > rpc::kWorkerHeartbeatInterval;
  if (attempt.phase == pb::ATTEMPT_COMPUTING) {
    worker.has_aborted_attempt = true;
    // A worker that loses every race gives no other sample; assume that it was halfway.
    const base::Duration compute_time =
        attempt.get_compute_time(context_.now) / attempt.units.size();
    if (compute_time > context_.timing.get_expected_time(worker) && !worker.is_silent) {
      worker.add_compute_time(2 * compute_time);
    }
  }
  // Only a backup that starts first tells a stall from a gap between units that all workers have.
  if (attempt.is_start_overdue &&
      leases_.get_runs().at(attempt.units.begin).attempt_ids.front() == attempt_id)
    fleet_.suspend_worker(worker);
  // Other workers got through to the servers while this one waited for them.
  const bool was_overtaken = attempt.is_late && context_.servers_verified_at > attempt.granted_at;
  if (was_overtaken) context_.timing.record_lost_race(worker, attempt, context_.now);
  const bool was_isolated = attempt.is_blocked() &&
                            context_.servers_verified_at > attempt.blocked_since &&
                            attempt.listed_at - attempt.blocked_since > rpc::kHeartbeatInterval &&
                            context_.now - attempt.blocked_since > rpc::kWorkerHeartbeatInterval;
  if (was_overtaken && was_isolated) context_.isolation_seen_at = attempt.blocked_since;
  if (was_overtaken && (was_isolated || context_.timing.has_slow_link(worker)) &&
      context_.now >= worker.suspended_until) {
    fleet_.suspend_worker(worker);
    assigner_.unassign_units(worker, protocol::kAllUnits, {.avoided_worker_ids = {worker.id}});
  }
  worker.has_lost_pull |= attempt.phase == pb::ATTEMPT_PULLING;
  context_.effects.updates[worker.id].add_revoked_attempt_ids(attempt_id);
  abort_attempt(worker, attempt_id, interrupted_at);
}

void AttemptTracker::revoke_run(UnitIndex index) {
  while (const auto* run = leases_.get_runs().find(index)) {
    const protocol::AttemptId attempt_id = run->value.attempt_ids.front();
    WorkerState& worker = leases_.get_owner(attempt_id);
    revoke_attempt(worker, attempt_id, context_.now);
    queues_.update_queues(worker);
  }
}

void AttemptTracker::revoke_pushes_but_oldest() {
  std::map<protocol::AttemptId, WorkerState*> pushes;
  for (auto& [worker_id, worker] : fleet_.get_workers()) {
    for (const AttemptState& attempt : worker.attempts) {
      if (attempt.is_sending()) pushes[attempt.id] = &worker;
    }
  }
  if (!pushes.empty()) pushes.erase(pushes.begin());
  for (const auto& [attempt_id, worker] : pushes) {
    revoke_attempt(*worker, attempt_id, context_.now);
    queues_.update_queues(*worker);
  }
}

void AttemptTracker::abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                                   std::optional<base::TimePoint> interrupted_at) {
  const AttemptState& attempt = *worker.find_attempt(attempt_id);
  worker.has_lost_units |= interrupted_at.has_value() && !attempt.is_backup();
  if (attempt.phase != pb::ATTEMPT_QUEUED) {
    counters_.get_counters().set_repeated_attempt_count(
        counters_.get_counters().repeated_attempt_count() + 1);
  }
  RunState& run = leases_.get_runs().at(attempt.units.begin);
  run.retry.requires_worker_with_commit |=
      attempt.is_retry && interrupted_at && worker.committed_unit_count == 0;
  if (run.attempt_ids.size() == 1) {
    run.retry.merge(
        {.is_retry = true,
         .interrupted_at = interrupted_at,
         .aborted_at = run.retry.interrupted_at ? run.retry.interrupted_at : interrupted_at,
         .is_retried_singly = context_.failure_policy.has_suspect(attempt.units),
         .aborted_end = attempt.units.end});
  }
  context_.effects.aborted_attempt_ids.push_back(attempt_id);
  leases_.erase_attempt(worker, attempt_id);
}

void AttemptTracker::update_attempt(WorkerState& worker, AttemptState& attempt,
                                    const pb::WorkerReport::Attempt& reported_attempt) {
  const pb::AttemptPhase previous_phase = std::exchange(attempt.phase, reported_attempt.phase());
  const base::Duration blocked_time = std::chrono::microseconds(reported_attempt.blocked_us());
  attempt.listed_at = context_.now;
  attempt.awaits_permit = !reported_attempt.announced_stage_sizes().empty();
  attempt.reported_compute_time = std::chrono::microseconds(reported_attempt.compute_us());
  attempt.pull_time = std::chrono::microseconds(reported_attempt.pulled_us());
  attempt.inactive_time = std::chrono::microseconds(reported_attempt.inactive_us());
  attempt.max_inactive_time = std::max(attempt.max_inactive_time, attempt.inactive_time);
  attempt.blocked_since = context_.now - blocked_time;
  if (attempt.phase == previous_phase) return;
  worker.progressed_at = context_.now;
  if (previous_phase == pb::ATTEMPT_QUEUED) {
    attempt.started_at = context_.now;
    revoke_queued_duplicates(worker, attempt);
  }
  if (attempt.phase == pb::ATTEMPT_PUSHING) context_.timing.record_computation(worker, attempt);
}

// Call when the attempt has started. Revokes the queued attempts that were to replace it, or that
// it replaces.
void AttemptTracker::revoke_queued_duplicates(const WorkerState& worker, AttemptState& attempt) {
  const bool was_overdue = std::exchange(attempt.is_start_overdue, false);
  const auto attempt_ids = leases_.get_runs().at(attempt.units.begin).attempt_ids;
  for (const protocol::AttemptId attempt_id : attempt_ids) {
    WorkerState& owner = leases_.get_owner(attempt_id);
    const AttemptState& other = *owner.find_attempt(attempt_id);
    if (owner.id == worker.id || other.phase != pb::ATTEMPT_QUEUED ||
        !(was_overdue || other.is_start_overdue)) {
      continue;
    }
    leases_.withdraw_backup_request(attempt.units.begin);
    revoke_attempt(owner, attempt_id, context_.now);
    queues_.update_queues(owner);
  }
}

}  // namespace spotps::coordinator

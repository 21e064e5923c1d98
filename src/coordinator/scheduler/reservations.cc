// Scheduler: owners for interrupted runs while every worker is in a long computation.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

bool needs_owner(const RetryState& retry, base::TimePoint now) {
  return retry.interrupted_at && now - *retry.interrupted_at > rpc::kReassignmentDeadline / 2;
}

}  // namespace

// A run that needs preparation has an owner already: the worker that it is assigned to.
void Scheduler::reserve_interrupted_runs() {
  if (requires_preparation() || fixed_assignment_ || has_failed_ || !pause_reason_.empty()) return;
  for (const UnitIndex index : std::vector(backup_requests_.begin(), backup_requests_.end())) {
    const auto& [units, run] = *runs_.find(index);
    // An attempt that may still finish is not worth a backup that starts this late.
    WorkerState& late_worker = workers_.at(leases_.at(run.attempt_ids.back()).worker_id);
    const Prediction prediction = timing_.predict_finish(
        late_worker, *late_worker.find_attempt(run.attempt_ids.back()), now_);
    if (!needs_owner(run.retry, now_) || prediction.remaining_time != Prediction::kInfinite)
      continue;
    WorkerState* owner = find_busy_owner(units, run.retry);
    if (owner == nullptr) break;
    grant_attempt(*owner, units, /*is_reserved=*/true);
  }
  UnitIndex index = protocol::kAllUnits.begin;
  while (const auto* entry = open_units_.get_ranges(kNoWorker).find_next(index)) {
    index = entry->units.end;
    if (!needs_owner(entry->value, now_)) continue;
    WorkerState* owner =
        find_busy_owner({entry->units.begin, entry->units.begin + 1}, entry->value);
    if (owner == nullptr) return;
    const UnitRange run = choose_run(*owner, entry->units);
    if (find_constraint(run)) return;
    index = run.end;
    start_run(*owner, run, /*is_reserved=*/true);
  }
}

// Returns the computing worker with an empty queue that is expected to be free first, or null.
WorkerState* Scheduler::find_busy_owner(UnitRange units, const RetryState& retry) {
  WorkerState* owner = nullptr;
  base::Duration min_time = base::Duration::max();
  for (auto& [worker_id, worker] : workers_) {
    const auto excludes_worker = [units](const AttemptState& attempt) {
      return attempt.phase == pb::ATTEMPT_QUEUED || attempt.units == units;
    };
    if (!is_eligible(worker) || !is_available(worker) || !worker.is_computing() ||
        units.size() > worker.max_run_length ||
        std::ranges::any_of(worker.attempts, excludes_worker)) {
      continue;
    }
    for (const AttemptState& attempt : worker.attempts) {
      if (attempt.phase != pb::ATTEMPT_COMPUTING) continue;
      const base::Duration time = timing_.predict_finish(worker, attempt, now_).remaining_time;
      if (time >= min_time || !accepts_units(worker, units, retry)) continue;
      min_time = time;
      owner = &worker;
    }
  }
  return owner;
}

// A reservation must not delay its run, so the first worker with a free slot gets that.
void Scheduler::move_reserved_runs() {
  if (!pause_reason_.empty()) return;
  for (const protocol::AttemptId attempt_id :
       std::vector(reserved_attempt_ids_.begin(), reserved_attempt_ids_.end())) {
    WorkerState& owner = workers_.at(leases_.at(attempt_id).worker_id);
    AttemptState& attempt = *owner.find_attempt(attempt_id);
    const UnitRange units = attempt.units;
    if (count_busy_slots(owner)) {
      activate_attempt(attempt);
    } else if (WorkerState* worker = find_backup_worker(grant_queue_, units)) {
      cancel_reservation(owner, attempt_id);
      runs_.find(units.begin) != nullptr ? grant_attempt(*worker, units)
                                         : start_run(*worker, units);
    } else {
      continue;
    }
    update_queues(owner);
  }
}

void Scheduler::cancel_reservation(WorkerState& owner, protocol::AttemptId attempt_id) {
  effects_.updates[owner.id].add_revoked_attempt_ids(attempt_id);
  abort_attempt(owner, attempt_id, /*interrupted_at=*/std::nullopt);
}

}  // namespace spotps::coordinator

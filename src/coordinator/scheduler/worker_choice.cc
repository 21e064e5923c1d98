// Scheduler: which workers take which units, for both assignments and grants.

#include "base/hash.h"
#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

bool has_late_attempt(const WorkerState& worker) {
  return std::ranges::any_of(worker.attempts, &AttemptState::is_late);
}

// Returns whether the worker is new and idle. Its predecessor may have been revoked or have
// crashed.
bool is_untried(const WorkerState& worker) {
  return worker.committed_unit_count == 0 && worker.attempts.empty() && worker.fault_count == 0 &&
         !worker.has_lost_units && !worker.has_unresponsive_server &&
         !(worker.failures && worker.failures->is_excluded);
}

// Returns whether the worker's next task decides on its exclusion. If that task fails, the failure
// counts against no unit.
bool awaits_verdict(const WorkerState& worker) {
  return worker.failures && worker.failures->contradicted_at && !worker.failures->is_excluded &&
         worker.failures->crash_count == 0;
}

}  // namespace

bool Scheduler::is_eligible(const WorkerState& worker) const {
  return is_loading() ? worker.can_load : !worker.is_loader;
}

bool Scheduler::is_available(const WorkerState& worker) const {
  return !worker.is_draining && !worker.is_silent && !worker.is_stalled &&
         !worker.has_aborted_attempt && now_ >= worker.suspended_until;
}

bool Scheduler::can_read(const WorkerState& worker) const {
  return worker.read_depth > 0 && is_available(worker) && !worker.has_hung_reader();
}

bool Scheduler::has_late_read(const WorkerState& worker) const {
  return std::ranges::any_of(worker.reads, [&](const ReadState& read) {
    return timing_.predict_finish(worker, read, /*move_count=*/0, now_).misses_deadline;
  });
}

// Returns whether the worker is fit for units that need another read or attempt.
bool Scheduler::is_preferred(const WorkerState& worker) const {
  return worker.fault_count == 0 && !worker.failures && !worker.has_lost_units &&
         !worker.has_unresponsive_server && !timing_.is_slow(worker) && !has_late_attempt(worker) &&
         !has_late_read(worker);
}

// Returns whether a worker that has committed can take the lost tasks, or another has survived an
// attempt for longer than worker survived them.
bool Scheduler::has_healthier_worker(const WorkerState& worker,
                                     std::span<const UnitTask> lost_tasks) const {
  if (lost_tasks.empty() || fixed_assignment_) return false;
  const base::TimePoint started_at =
      std::ranges::min(lost_tasks, {}, &UnitTask::started_at).started_at;
  return std::ranges::any_of(workers_, [&](const auto& entry) {
    const WorkerState& other = entry.second;
    if (other.id == worker.id || other.failures || !is_available(other)) return false;
    return (!other.attempts.empty() && other.attempts.front().granted_at < started_at) ||
           (other.committed_unit_count > 0 &&
            std::ranges::binary_search(preferred_worker_ids_, other.id));
  });
}

void Scheduler::update_queues(WorkerState& worker) {
  worker_checks_[worker.check_index].due_at = now_;
  grant_queue_.update_worker(worker, get_grant_priority(worker));
  read_queue_.update_worker(worker, get_read_priority(worker));
}

// A worker that cannot take the units on offer is considered again at the next tick.
void Scheduler::defer_worker(WorkerQueue& queue, WorkerState& worker) {
  queue.remove_worker(worker);
  worker_checks_[worker.check_index].due_at = now_;
}

// A retry goes to a preferred worker, or to any if the fleet has none for it. The same holds among
// those for a worker that has committed, if the retry needs one. It may be an avoided worker if no
// other has committed: has_healthier_worker relies on such a worker receiving the retry.
bool Scheduler::accepts_units(const WorkerState& worker, UnitRange units, const RetryState& retry) {
  if (!retry.is_retry) return true;
  const auto has_suspect = std::bind_front(&FailurePolicy::has_suspect, &failure_policy_);
  if (has_suspect(units)) {
    has_held_suspects_ |= failure_policy_.are_suspects_held(now_);
    // A later suspect that is not being read may be waiting for these units.
    const auto is_assigned_suspect = [&](const auto& entry) {
      const UnitRange assigned_units = entry.second.units;
      const bool is_being_read =
          worker.find_read(assigned_units) != nullptr && !worker.is_waiting_for_memory;
      return (is_being_read || assigned_units.begin < units.begin) && has_suspect(assigned_units);
    };
    if (has_held_suspects_ ||
        std::ranges::any_of(worker.attempts, has_suspect, &AttemptState::units) ||
        std::ranges::any_of(open_units_.get_ranges(worker.id), is_assigned_suspect)) {
      return false;
    }
  }
  if (fixed_assignment_) return true;
  // A failed read makes its whole split a retry, so the job may have no other units left.
  if (requires_preparation() && awaits_verdict(worker) && !retry.interrupted_at) return true;
  const auto can_retry = [&](const WorkerState* candidate) {
    return candidate != nullptr && is_preferred(*candidate) && !candidate->has_attempt(units);
  };
  const auto is_candidate = [&](const WorkerState* candidate) {
    return can_retry(candidate) && !retry.avoids_worker(candidate->id);
  };
  const auto find_by_id = std::bind_front(&Scheduler::find_worker, this);
  const bool allows_avoided_worker =
      retry.needs_proven_worker && std::ranges::none_of(
                                       preferred_worker_ids_,
                                       [&](const WorkerState* candidate) {
                                         return is_candidate(candidate) &&
                                                candidate->committed_unit_count > 0;
                                       },
                                       find_by_id);
  const auto is_proven_candidate = [&](const WorkerState* candidate) {
    return (allows_avoided_worker ? can_retry(candidate) : is_candidate(candidate)) &&
           candidate->committed_unit_count > 0;
  };
  const auto is_idle_candidate = [&](const WorkerState* candidate) {
    return (retry.needs_proven_worker ? is_proven_candidate(candidate) : is_candidate(candidate)) &&
           candidate->attempts.empty();
  };
  // Waiting for a busy worker could miss the deadline.
  if (retry.interrupted_at && now_ - *retry.interrupted_at > rpc::kReassignmentDeadline / 5 &&
      is_untried(worker) && !retry.avoids_worker(worker.id) &&
      std::ranges::none_of(preferred_worker_ids_, is_idle_candidate, find_by_id)) {
    return true;
  }
  if (retry.needs_proven_worker &&
      std::ranges::any_of(preferred_worker_ids_, is_proven_candidate, find_by_id)) {
    return is_proven_candidate(&worker);
  }
  return is_candidate(&worker) ||
         std::ranges::none_of(preferred_worker_ids_, is_candidate, find_by_id);
}

// Returns the first unassigned range from first_index on that the worker accepts.
std::optional<protocol::UnitRange> Scheduler::find_unassigned_units(const WorkerState& worker,
                                                                    UnitIndex first_index) {
  const OpenUnits::Ranges& ranges = open_units_.get_ranges(kNoWorker);
  size_t candidate_count = 0;
  while (const auto* entry = ranges.find_next(first_index)) {
    UnitRange units = entry->units.intersect({first_index, entry->units.end});
    if (fixed_assignment_ && units.begin >= 0) {
      const auto unit =
          fixed_assignment_->find_own_unit(worker.id, numbering_.get_unit(units.begin));
      if (!unit) return std::nullopt;
      first_index = numbering_.get_index(*unit);
      if (!units.contains(first_index)) continue;
      units = {first_index, first_index + 1};
    }
    if (accepts_units(worker, units, entry->value)) return units;
    first_index = units.end;
    // The last range has the units that no worker has had yet.
    if (++candidate_count == kMaxCandidateCount) {
      first_index = std::max(first_index, std::prev(ranges.end())->second.units.begin);
    }
  }
  return std::nullopt;
}

// Returns whether another worker could be offered earlier units than those of its search.
bool Scheduler::has_skipped_units(UnitIndex first_index,
                                  std::optional<UnitRange> found_units) const {
  return open_units_.get_ranges(kNoWorker).overlaps(
      {first_index, found_units ? found_units->begin : protocol::kAllUnits.end});
}

// A worker with a late attempt would probably be late with the backup too.
WorkerState* Scheduler::find_backup_worker(const WorkerQueue& queue, UnitRange units) {
  size_t candidate_count = 0;
  for (const auto& [key, worker] : queue) {
    const auto* run = runs_.find(worker->backup_index);
    const bool prepares_backup = run != nullptr && run->value.backup_reader_id == worker->id;
    if (!prepares_backup && !worker->has_attempt(units) && !has_late_attempt(*worker) &&
        units.size() <= worker->max_run_length &&
        accepts_units(*worker, units, runs_.at(units.begin).retry)) {
      return worker;
    }
    if (++candidate_count == kMaxCandidateCount) break;
  }
  return nullptr;
}

// Also shuffles the queues. The worker that has been idle longest may be the next to be revoked,
// and a suspect that always went to it would seem to kill its workers.
void Scheduler::release_held_suspects() {
  if (!has_held_suspects_ || failure_policy_.are_suspects_held(now_)) return;
  has_held_suspects_ = false;
  std::vector<WorkerCheck> checks = worker_checks_;
  const uint64_t seed = base::mix64(now_.time_since_epoch().count());
  std::ranges::sort(checks, {}, [seed](const WorkerCheck& check) {
    return base::mix64(seed + check.worker->id);
  });
  for (const WorkerCheck& check : checks) {
    grant_queue_.remove_worker(*check.worker);
    read_queue_.remove_worker(*check.worker);
    update_queues(*check.worker);
  }
}

void Scheduler::update_preferred_workers() {
  preferred_worker_ids_.clear();
  for (const auto& [worker_id, worker] : workers_) {
    if (is_eligible(worker) && is_available(worker) && is_preferred(worker) &&
        (can_read(worker) || !requires_preparation())) {
      preferred_worker_ids_.push_back(worker_id);
      if (preferred_worker_ids_.size() == kMaxCandidateCount) break;
    }
  }
}

}  // namespace spotps::coordinator

#include "coordinator/scheduler/worker_choice.h"

#include "base/hash.h"

namespace spotps::coordinator {
namespace {

// A lost unit that waits for a longer one misses the deadline, since a silence takes time to
// notice.
constexpr base::Duration kMaxShortUnitTime = rpc::kReassignmentDeadline * 4 / 5;
// A spare costs at most a quarter of the rate.
constexpr int kMinWorkerCountWithSpare = 4;

bool is_excluded(const WorkerState& worker) {
  return worker.failures && worker.failures->is_excluded;
}

// Returns whether the worker is new and idle. Its predecessor may have been revoked or have
// crashed.
bool is_untried(const WorkerState& worker) {
  return worker.committed_unit_count == 0 && worker.attempts.empty() && worker.fault_count == 0 &&
         !worker.has_lost_units && !worker.has_unresponsive_server && !is_excluded(worker);
}

// Returns whether the worker's next task decides on its exclusion. If that task fails, the failure
// counts against no unit.
bool has_pending_retry_result(const WorkerState& worker) {
  return worker.failures && worker.failures->contradicted_at && !worker.failures->is_excluded &&
         worker.failures->crash_count == 0;
}

}  // namespace

bool WorkerChoice::is_healthy(const WorkerState& worker) const {
  return fleet_.is_eligible(worker) && fleet_.is_available(worker) && worker.fault_count == 0 &&
         !worker.failures;
}

// Returns whether the first units run as soon with one worker less: the window does not fill the
// others, or the first clock has several rounds of units, and needs no further one.
bool WorkerChoice::is_spare_free_of_cost() const {
  const auto slot_count = static_cast<int64_t>(fleet_.get_slot_count());
  const auto worker_count = static_cast<int64_t>(fleet_.get_trainer_count());
  if (worker_count == 0 || slot_count == 0) return false;
  const int64_t other_slot_count = slot_count - slot_count / worker_count;
  if (progress_.get_clock_window_end(0) <= other_slot_count) return true;
  const int64_t unit_count = progress_.get_clock_units(0).size();
  const int64_t round_count = (unit_count + slot_count - 1) / slot_count;
  return round_count > 1 && round_count * other_slot_count >= unit_count;
}

bool WorkerChoice::needs_spare() {
  if (context_.fixed_assignment || progress_.is_loading()) return false;
  const base::Duration unit_time = context_.timing.get_typical_compute_time();
  // The first units may be long, but a short job must not pay for that guess. The spare must get
  // one before a hang of the others pauses the job.
  const bool may_be_long =
      unit_time == base::Duration{0} && !progress_.requires_preparation() &&
      context_.now - context_.started_at < context_.options.outage_timeout / 2 &&
      is_spare_free_of_cost();
  if (unit_time <= kMaxShortUnitTime && !may_be_long) return false;
  int healthy_count = 0;
  return std::ranges::any_of(fleet_.get_workers(), [&](const auto& entry) {
    return is_healthy(entry.second) && ++healthy_count == kMinWorkerCountWithSpare;
  });
}

void WorkerChoice::choose_spare() {
  if (!needs_spare()) {
    spare_id_ = kNoWorker;
    return;
  }
  const auto estimate_backlog = [this](const WorkerState* worker) {
    // Reads that wait for a computing core are late, and are moved, on every worker.
    return worker != nullptr && is_healthy(*worker) && !worker->has_unresponsive_server &&
                   !context_.timing.is_slow(*worker) && !worker->has_late_attempt() &&
                   worker->requests_unit != false
               ? queues_.estimate_backlog(*worker, protocol::kAllUnits.end) +
                     // Before the first sample, only this tells a busy worker from an idle one.
                     base::Duration(worker->attempts.size())
               : base::Duration::max();
  };
  const WorkerState* spare = fleet_.find_worker(spare_id_);
  base::Duration min_backlog = estimate_backlog(spare);
  if (min_backlog == base::Duration::max()) spare_id_ = kNoWorker;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    if (min_backlog == base::Duration{0}) break;
    if (const base::Duration backlog = estimate_backlog(&worker); backlog < min_backlog) {
      min_backlog = backlog;
      spare_id_ = worker_id;
    }
  }
}

bool WorkerChoice::accepts_units(const WorkerState& worker, UnitRange units,
                                 const RetryState& retry) {
  const bool may_use_spare =
      units.begin < retry.aborted_end || leases_.get_runs().find(units.begin) != nullptr;
  if (is_spare(worker) && !may_use_spare) return false;
  if (!retry.is_retry) return true;
  // An assignment would bind the units to a worker that is busy for long.
  if (const WorkerState* spare = fleet_.find_worker(spare_id_);
      spare != nullptr && spare != &worker && may_use_spare && progress_.requires_preparation() &&
      fleet_.can_read(*spare) &&
      queues_.estimate_backlog(*spare, protocol::kAllUnits.end) == base::Duration{0} &&
      accepts_units(*spare, units, retry)) {
    return false;
  }
  const auto has_suspect = std::bind_front(&FailurePolicy::has_suspect, &context_.failure_policy);
  if (has_suspect(units)) {
    has_quarantined_units_ |= context_.failure_policy.are_suspects_quarantined(context_.now);
    // A later suspect that is not being read may be waiting for these units.
    const auto is_assigned_suspect = [&](const auto& entry) {
      const UnitRange assigned_units = entry.second.units;
      const bool is_being_read =
          worker.find_read(assigned_units) != nullptr && !worker.is_waiting_for_memory;
      return (is_being_read || assigned_units.begin < units.begin) && has_suspect(assigned_units);
    };
    if (has_quarantined_units_ ||
        std::ranges::any_of(worker.attempts, has_suspect, &AttemptState::units) ||
        std::ranges::any_of(leases_.get_open_units().get_ranges(worker.id), is_assigned_suspect)) {
      return false;
    }
  }
  if (context_.fixed_assignment) return true;
  // The spare has had no failure, although reads may have been moved from it while it was busy.
  if (is_spare(worker) && worker.attempts.empty() && worker.committed_unit_count > 0) return true;
  // A failed read makes its whole split a retry, so the job may have no other units left.
  if (progress_.requires_preparation() && has_pending_retry_result(worker) && !retry.interrupted_at)
    return true;
  // Bad workers can fail the whole clock window, which leaves no other unit to show that one has
  // recovered.
  if (is_excluded(worker) && !progress_.requires_preparation() && !retry.interrupted_at &&
      !has_suspect(units) && !worker.has_attempt(units) &&
      progress_.get_numbering().get_unit(units.begin).clock > progress_.get_min_clock() + 1) {
    return true;
  }
  const auto can_retry = [&](const WorkerState* candidate) {
    return candidate != nullptr && fleet_.is_preferred(*candidate) &&
           !candidate->has_attempt(units) && (may_use_spare || !is_spare(*candidate));
  };
  const auto is_candidate = [&](const WorkerState* candidate) {
    return can_retry(candidate) && !retry.avoids_worker(candidate->id);
  };
  const auto find_by_id = [this](WorkerId worker_id) { return fleet_.find_worker(worker_id); };
  const bool allows_avoided_worker =
      retry.requires_worker_with_commit && std::ranges::none_of(
                                               fleet_.get_preferred_worker_ids(),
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
    return (retry.requires_worker_with_commit ? is_proven_candidate(candidate)
                                              : is_candidate(candidate)) &&
           candidate->attempts.empty();
  };
  // Waiting for a busy worker could miss the deadline.
  if (retry.interrupted_at &&
      context_.now - *retry.interrupted_at > rpc::kReassignmentDeadline / 5 && is_untried(worker) &&
      !retry.avoids_worker(worker.id) &&
      std::ranges::none_of(fleet_.get_preferred_worker_ids(), is_idle_candidate, find_by_id)) {
    return true;
  }
  if (retry.requires_worker_with_commit &&
      std::ranges::any_of(fleet_.get_preferred_worker_ids(), is_proven_candidate, find_by_id)) {
    return is_proven_candidate(&worker);
  }
  return is_candidate(&worker) ||
         std::ranges::none_of(fleet_.get_preferred_worker_ids(), is_candidate, find_by_id);
}

std::optional<UnitRange> WorkerChoice::find_unassigned_units(const WorkerState& worker,
                                                             UnitIndex first_index) {
  const OpenUnits::Ranges& ranges = leases_.get_open_units().get_ranges(kNoWorker);
  size_t candidate_count = 0;
  while (const auto* entry = ranges.find_next(first_index)) {
    UnitRange units = entry->units.intersect({first_index, entry->units.end});
    if (context_.fixed_assignment && units.begin >= 0) {
      const auto unit = context_.fixed_assignment->find_own_unit(
          worker.id, progress_.get_numbering().get_unit(units.begin));
      if (!unit) return std::nullopt;
      first_index = progress_.get_numbering().get_index(*unit);
      if (!units.contains(first_index)) continue;
      units = {first_index, first_index + 1};
    }
    if (accepts_units(worker, units, entry->value)) return units;
    first_index = units.end;
    // The last range has the units that no worker has had yet, and follows the least urgent retry.
    if (++candidate_count == kMaxCandidateCount) {
      first_index = std::max(
          first_index, std::prev(ranges.end(), is_excluded(worker) ? 2 : 1)->second.units.begin);
    }
  }
  return std::nullopt;
}

bool WorkerChoice::has_skipped_units(UnitIndex first_index,
                                     std::optional<UnitRange> found_units) const {
  return leases_.get_open_units().get_ranges(kNoWorker).overlaps(
      {first_index, found_units ? found_units->begin : protocol::kAllUnits.end});
}

WorkerState* WorkerChoice::find_backup_worker(const WorkerQueue& queue, UnitRange units) {
  const auto accepts_backup = [&](const WorkerState& worker) {
    const auto* run = leases_.get_runs().find(worker.backup_index);
    const bool prepares_backup =
        run != nullptr && std::ranges::count(run->value.backup_reader_ids, worker.id) > 0;
    return !prepares_backup && !worker.has_attempt(units) && !worker.has_late_attempt() &&
           units.size() <= worker.max_run_length &&
           accepts_units(worker, units, leases_.get_runs().at(units.begin).retry);
  };
  // The workers at the head of the queue have been idle longest, so their health is least known.
  for (const WorkerId worker_id : fleet_.get_recent_committer_ids()) {
    WorkerState* const worker = fleet_.find_worker(worker_id);
    if (worker != nullptr && worker->attempts.empty() && worker->reads.empty() &&
        queue.contains(*worker) && fleet_.is_preferred(*worker) && accepts_backup(*worker))
      return worker;
  }
  size_t candidate_count = 0;
  for (const auto& [key, worker] : queue) {
    if (accepts_backup(*worker)) return worker;
    if (++candidate_count == kMaxCandidateCount) break;
  }
  return nullptr;
}

void WorkerChoice::release_quarantined_units() {
  if (!has_quarantined_units_ || context_.failure_policy.are_suspects_quarantined(context_.now))
    return;
  has_quarantined_units_ = false;
  std::vector<WorkerState*> workers;
  for (auto& [worker_id, worker] : fleet_.get_workers()) workers.push_back(&worker);
  const uint64_t seed = base::mix64(context_.now.time_since_epoch().count());
  std::ranges::sort(workers, {},
                    [seed](const WorkerState* worker) { return base::mix64(seed + worker->id); });
  for (WorkerState* const worker : workers) {
    queues_.dequeue_worker(*worker);
    queues_.update_queues(*worker);
  }
}

}  // namespace spotps::coordinator

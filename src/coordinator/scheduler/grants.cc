// Scheduler: which worker gets which unit.

#include <utility>

#include "base/hash.h"
#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

// Only this many pending units, the lowest, are matched to workers, which bounds an event's cost.
constexpr size_t kMaxCandidateCount = 64;

}  // namespace

bool Scheduler::is_available(const WorkerState& worker) const {
  return is_eligible(worker) && !worker.is_draining && !worker.is_silent && !worker.is_stalled &&
         !worker.has_aborted_attempt;
}

// Returns the number of attempts that hold or wait for a compute slot, or nullopt if the worker
// must not get another. A slot takes a second attempt only when its first is nearly finished, so
// that a unit spends little of the staleness window in a queue.
std::optional<uint32_t> Scheduler::count_busy_slots(const WorkerState& worker) const {
  uint32_t busy_count = 0;
  uint32_t finishing_count = 0;
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.phase == pb::ATTEMPT_PUSHING) continue;
    ++busy_count;
    if (timing_.get_time_to_next_grant(worker, attempt, now_) == base::Duration{0}) {
      ++finishing_count;
    }
  }
  const uint32_t depth = worker.pipeline_depth;
  const bool has_free_slot = busy_count < depth + std::min(finishing_count, depth) &&
                             worker.attempts.size() < timing_.get_attempt_limit(worker);
  return has_free_slot ? std::optional(busy_count) : std::nullopt;
}

void Scheduler::update_readiness(WorkerState& worker) {
  worker_checks_[worker.check_index].due_at = now_;
  const bool is_slow = timing_.is_slow(worker);
  worker.slow_since = is_slow ? std::optional(worker.slow_since.value_or(now_)) : std::nullopt;
  const bool takes_work = is_available(worker) && now_ >= worker.suspended_until;
  const std::optional<uint32_t> busy_count = takes_work ? count_busy_slots(worker) : std::nullopt;
  if (!busy_count) return remove_from_ready_set(worker);
  if (worker.ready_key && std::get<0>(*worker.ready_key) == *busy_count &&
      std::get<1>(*worker.ready_key) == is_slow) {
    return;
  }
  remove_from_ready_set(worker);
  ready_workers_.emplace(worker.ready_key.emplace(*busy_count, is_slow, ready_sequence_++),
                         &worker);
}

void Scheduler::remove_from_ready_set(WorkerState& worker) {
  if (worker.ready_key) ready_workers_.erase(*worker.ready_key);
  worker.ready_key.reset();
}

void Scheduler::grant_units() {
  if (has_failed_ || (!pause_reason_.empty() && !has_pending_backup())) return;
  while (!ready_workers_.empty()) {
    WorkerState& worker = *ready_workers_.begin()->second;
    std::optional<protocol::UnitId> unit = find_pending_unit(worker);
    if (!unit) unit = find_new_unit(worker);
    if (!unit && pending_units_.empty() && !fixed_assignment_) {
      if (spec_.has_partition_affinity() && grant_affine_unit()) continue;
      return;
    }
    // A worker that cannot take any of the open units is considered again at the next tick.
    remove_from_ready_set(worker);
    worker_checks_[worker.check_index].due_at = now_;
    if (!unit) continue;
    grant_unit(worker, *unit);
    update_readiness(worker);
  }
}

bool Scheduler::has_pending_backup() const {
  return std::ranges::any_of(pending_units_, [this](protocol::UnitId unit) {
    return !units_.at(unit).attempt_ids.empty();
  });
}

bool Scheduler::is_preferred(const WorkerState& worker, const UnitState& unit_state) const {
  return worker.fault_count == 0 && !worker.failures && worker.displaced_unit_count == 0 &&
         !timing_.is_slow(worker) && !unit_state.has_failed_on(worker.id);
}

bool Scheduler::holds_unit(const WorkerState& worker, protocol::UnitId unit) const {
  return std::ranges::count(worker.attempts, unit, &AttemptState::unit) > 0;
}

bool Scheduler::accepts_pending_unit(const WorkerState& worker, protocol::UnitId unit) const {
  const UnitState& unit_state = units_.at(unit);
  // A pause exempts backups: only a backup's commit frees what a stuck attempt has staged.
  if (!pause_reason_.empty() && unit_state.attempt_ids.empty()) return false;
  if (fixed_assignment_) return partitions_.get_owner(unit.partition) == worker.id;
  if (!unit_state.attempt_ids.empty() && unit_state.unit_count > worker.max_run_length) {
    return false;
  }
  if (unit_state.is_probe && !unit_state.attempt_ids.empty()) {
    return worker.attempts.empty() && !unit_state.has_failed_on(worker.id);
  }
  const auto is_suspect = std::bind_front(&FailurePolicy::is_suspect, &failure_policy_);
  return (unit_state.accepts_any_worker || is_preferred(worker, unit_state)) &&
         !holds_unit(worker, unit) &&
         !(is_suspect(unit) &&
           std::ranges::any_of(worker.attempts, is_suspect, &AttemptState::unit));
}

std::optional<protocol::UnitId> Scheduler::find_pending_unit(const WorkerState& worker) {
  const bool is_search_limited = pause_reason_.empty() && !fixed_assignment_;
  size_t candidate_count = 0;
  for (auto entry = pending_units_.begin(); entry != pending_units_.end();) {
    const protocol::UnitId unit = *entry;
    if (failure_policy_.are_suspects_held(now_) && failure_policy_.is_suspect(unit)) {
      held_units_.insert(unit);
      entry = pending_units_.erase(entry);
      continue;
    }
    if (accepts_pending_unit(worker, unit)) return unit;
    if (is_search_limited && ++candidate_count == kMaxCandidateCount) break;
    ++entry;
  }
  return std::nullopt;
}

std::optional<protocol::UnitId> Scheduler::find_new_unit(const WorkerState& worker) {
  next_run_length_ = choose_run_length(worker);
  if (!pause_reason_.empty() || is_in_flight_limit_reached()) return std::nullopt;
  std::optional<protocol::UnitId> unit = fixed_assignment_
                                             ? partitions_.find_own_unit(worker.id)
                                             : partitions_.find_lowest_unit(worker.id);
  // Runs must leave no gaps, and a model for a drifting input must end on the newest rows.
  if (unit && !fixed_assignment_ &&
      (worker.max_run_length > 1 ||
       (spec_.taper_fraction() > 0 && unit->clock == training_clock_count_ - 1))) {
    unit = partitions_.get_first_ungranted_unit();
  }
  if (spec_.has_partition_affinity() && !fixed_assignment_) unit = find_affine_unit(worker);
  if (!unit || protocol::get_required_min_clock(unit->clock, staleness_bound_,
                                                training_clock_count_) > min_clock_) {
    return std::nullopt;
  }
  return unit;
}

void Scheduler::grant_unit(WorkerState& worker, protocol::UnitId unit) {
  const bool is_new_unit = !units_.contains(unit);
  UnitState& unit_state = is_new_unit ? open_run(worker, unit) : reopen_run(worker, unit);
  const uint32_t unit_count = unit_state.unit_count;
  if (const auto interrupted_at = std::exchange(unit_state.interrupted_at, std::nullopt)) {
    counters_.set_max_reassignment_seconds(
        std::max(counters_.max_reassignment_seconds(), base::to_seconds(now_ - *interrupted_at)));
  }
  if (!unit_state.attempt_ids.empty()) {
    counters_.set_backup_attempt_count(counters_.backup_attempt_count() + 1);
  }
  // With affinity, a backup or a retry leaves the partition with the worker that has read it ahead.
  const bool takes_ownership = is_new_unit || !spec_.has_partition_affinity();
  for (uint32_t index = 0; takes_ownership && index < unit_count; ++index) {
    partitions_.set_owner(unit.partition + index, worker.id);
  }

  const protocol::AttemptId attempt_id = next_attempt_id_++;
  unit_state.attempt_ids.push_back(attempt_id);
  unit_state.accepts_any_worker = false;
  leases_[attempt_id] = {.worker_id = worker.id, .unit = unit, .unit_count = unit_count};
  if (worker.attempts.empty()) worker.progressed_at = now_;
  worker.attempts.push_back({.id = attempt_id,
                             .unit = unit,
                             .unit_count = unit_count,
                             .prior_attempt_count = unit_state.attempt_ids.size() - 1,
                             .is_retry = !is_new_unit,
                             .granted_at = now_,
                             .started_at = now_,
                             .listed_at = now_});
  worker.clock = std::max(worker.clock, unit.clock);
  if (!clock_advanced_at_) clock_advanced_at_ = now_;

  pb::WorkerUpdate::Grant& grant = *effects_.updates[worker.id].add_grants();
  grant.set_attempt_id(attempt_id);
  grant.set_partition(unit.partition);
  grant.set_clock(unit.clock);
  grant.set_further_unit_count(unit_count - 1);
}

// Cancels the unit's request for another attempt, if it has one.
void Scheduler::withdraw_request(protocol::UnitId unit) {
  if (pending_units_.erase(unit) + held_units_.erase(unit) == 0) return;
  UnitState& unit_state = units_.at(unit);
  unit_state.interrupted_at.reset();
  budget_.refund_backup(std::exchange(unit_state.backup_cost, 0));
}

// Also shuffles the ready workers. The one that has been idle longest may be the next to be
// revoked, and a suspect that always went to it would seem to kill its workers.
void Scheduler::release_held_units() {
  if (held_units_.empty() || failure_policy_.are_suspects_held(now_)) return;
  pending_units_.merge(held_units_);
  std::vector<WorkerState*> workers;
  workers.reserve(ready_workers_.size());
  for (const auto& [key, worker] : ready_workers_) workers.push_back(worker);
  std::ranges::sort(workers, {}, [seed = base::mix64(next_attempt_id_)](const WorkerState* worker) {
    return base::mix64(seed + worker->id);
  });
  for (WorkerState* worker : workers) {
    remove_from_ready_set(*worker);
    update_readiness(*worker);
  }
}

// Lets a pending unit go to any worker if the fleet has no preferred one for it.
void Scheduler::update_pending_units() {
  if (pending_units_.empty()) return;
  std::vector<const WorkerState*> healthy_workers;
  for (const auto& [worker_id, worker] : workers_) {
    if (is_available(worker) && is_preferred(worker, {})) {
      healthy_workers.push_back(&worker);
      if (healthy_workers.size() == kMaxCandidateCount) break;
    }
  }
  size_t candidate_count = 0;
  for (const protocol::UnitId unit : pending_units_) {
    if (pause_reason_.empty() && ++candidate_count > kMaxCandidateCount) break;
    UnitState& unit_state = units_.at(unit);
    unit_state.accepts_any_worker =
        std::ranges::none_of(healthy_workers, [&](const WorkerState* worker) {
          return is_preferred(*worker, unit_state) && !holds_unit(*worker, unit);
        });
  }
}

}  // namespace spotps::coordinator

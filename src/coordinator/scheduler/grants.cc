// Scheduler: leases.

#include <utility>

#include "coordinator/scheduler/scheduler.h"
#include "protocol/in_flight_limit.h"

namespace spotps::coordinator {

// Returns the number of attempts that hold or wait for a compute slot, or nullopt if the worker
// must not get another. A slot takes a second attempt only when its first is nearly finished, so
// that a run spends little time in a queue while it counts as in flight.
std::optional<uint32_t> Scheduler::count_busy_slots(const WorkerState& worker) const {
  if (!is_eligible(worker) || !is_available(worker)) return std::nullopt;
  uint32_t busy_count = 0;
  uint32_t finishing_count = 0;
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.is_sending() || attempt.is_reserved) continue;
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

// Returns a ready run that repeats an aborted attempt. It is inside the window, so it delays the
// worker's older runs only by its own duration.
std::optional<protocol::UnitRange> Scheduler::find_aborted_run(const WorkerState& worker) const {
  for (const auto& [end, entry] : open_units_.get_ranges(worker.id)) {
    if (entry.units.begin >= entry.value.aborted_end) continue;
    // A job's last window can end inside the aborted run, and must not block the oldest unit.
    if (entry.units.begin >= get_window_end(get_oldest_index())) break;
    const auto* run = worker.ready_runs.find(entry.units.begin);
    if (run != nullptr && open_units_.get_assignees().covers(run->units)) return run->units;
  }
  return std::nullopt;
}

// Another worker may have cut the same units differently, and leased or committed some of them.
std::optional<protocol::UnitRange> Scheduler::find_ready_run(const WorkerState& worker) const {
  if (const std::optional<UnitRange> run = find_aborted_run(worker)) return run;
  for (const auto& [end, run] : worker.ready_runs) {
    if (!open_units_.get_assignees().covers(run.units)) continue;
    // A faulty worker does not compete with the one that has replaced it.
    const WorkerId assignee = open_units_.get_assignees().find(run.units.begin)->value;
    if (worker.fault_count == 0 || assignee == worker.id || assignee == kNoWorker) return run.units;
  }
  return std::nullopt;
}

// Orders aborted runs first, and the others by age. ready_run is the result of find_ready_run.
int64_t Scheduler::get_grant_rank(const WorkerState& worker, UnitRange ready_run) const {
  return find_aborted_run(worker) ? 0 : ready_run.begin;
}

std::optional<WorkerQueue::Priority> Scheduler::get_grant_priority(
    const WorkerState& worker) const {
  const std::optional<uint32_t> busy_count = count_busy_slots(worker);
  if (!busy_count) return std::nullopt;
  if (!requires_preparation())
    return WorkerQueue::Priority{*busy_count,
                                 timing_.is_slow(worker) || worker.has_unresponsive_server};
  const std::optional<UnitRange> run = find_ready_run(worker);
  if (!run) return std::nullopt;
  return WorkerQueue::Priority{*busy_count >= worker.pipeline_depth, get_grant_rank(worker, *run)};
}

// A pause exempts backups: only a backup's commit frees what a stuck attempt has staged.
void Scheduler::grant_backups() {
  auto request = backup_requests_.begin();
  for (size_t count = 0; request != backup_requests_.end() && count < kMaxCandidateCount; ++count) {
    const UnitRange units = runs_.find(*request)->units;
    if (requires_preparation()) {
      grant_prepared_backup(units);
    } else if (WorkerState* worker = find_backup_worker(grant_queue_, units)) {
      grant_attempt(*worker, units);
    }
    request = backup_requests_.lower_bound(units.end);
  }
}

// Has a second worker prepare the run, and grants it there once it is ready.
void Scheduler::grant_prepared_backup(UnitRange units) {
  RunState& run = runs_.at(units.begin);
  if (WorkerState* reader = find_worker(run.backup_reader_id)) {
    if (is_available(*reader) && reader->ready_runs.overlaps(units)) {
      // Leases that overlap must be identical, so the late ones end.
      if (reader->ready_runs.find_next(units.begin)->units != units) return revoke_run(units.begin);
      if (count_busy_slots(*reader)) grant_attempt(*reader, units);
      return;
    }
    const ReadState* read = reader->find_read(units);
    if (is_available(*reader) && read != nullptr &&
        !timing_.predict_finish(*reader, *read, run.retry.move_count, now_).misses_deadline) {
      return;
    }
    run.retry.merge({.avoided_worker_ids = {reader->id}, .move_count = run.retry.move_count + 1});
    run.backup_reader_id = kNoWorker;
  }
  WorkerState* const standby = find_standby_decoder(units, run.retry);
  if (WorkerState* reader = standby != nullptr ? standby : find_backup_worker(read_queue_, units)) {
    run.backup_reader_id = reader->id;
    reader->backup_index = units.begin;
    assign_backup(*reader, units);
  }
}

// Grants the oldest ready runs: first those that can start at once, and then those that would wait
// for a computation to end.
Constraint Scheduler::grant_ready_runs() {
  Constraint last_constraint = Constraint::kWorkers;
  for (const int64_t would_wait : {0, 1}) {
    while (WorkerState* worker = grant_queue_.find_first({would_wait, 0})) {
      const std::optional<UnitRange> run = find_ready_run(*worker);
      if (!run || get_grant_rank(*worker, *run) != grant_queue_.get_priority(*worker)[1]) {
        update_queues(*worker);
      } else if (const std::optional<Constraint> constraint = find_constraint(*run)) {
        if (would_wait == 0) last_constraint = *constraint;
        break;
      } else {
        start_run(*worker, *run);
      }
    }
  }
  return last_constraint;
}

// Units that need no preparation are ready on every worker.
Constraint Scheduler::grant_unassigned_units() {
  while (WorkerState* worker = grant_queue_.find_first()) {
    const std::optional<UnitRange> units =
        find_unassigned_units(*worker, protocol::kAllUnits.begin);
    std::optional<Constraint> constraint = Constraint::kRamp;
    if (units) {
      const UnitRange run = choose_run(*worker, *units);
      constraint = find_constraint(run);
      if (!constraint) {
        start_run(*worker, run);
        continue;
      }
    }
    const bool may_differ_by_worker = !units || constraint == Constraint::kWindow ||
                                      units->begin >= get_window_end(get_oldest_index());
    if (!may_differ_by_worker || !has_skipped_units(protocol::kAllUnits.begin, units)) {
      return *constraint;
    }
    defer_worker(grant_queue_, *worker);
  }
  return Constraint::kWorkers;
}

// Returns nullopt if a new run of these units may start.
std::optional<Constraint> Scheduler::find_constraint(UnitRange units) const {
  if (!pause_reason_.empty()) return Constraint::kServers;
  if (protocol::get_required_min_clock(numbering_.get_unit(units.begin).clock, staleness_bound_,
                                       training_clock_count_) > min_clock_) {
    return Constraint::kWindow;
  }
  const UnitIndex training_end = numbering_.get_clock_begin(training_clock_count_);
  if (UnitRange{0, training_end}.contains(units) &&
      protocol::would_end_stale(spec_, get_oldest_index(), units.begin, training_end)) {
    return Constraint::kRamp;
  }
  const uint64_t limit = get_in_flight_limit();
  uint64_t unseen_unit_count = in_flight_unit_count_;
  // A prepared unit pulls at once, and so misses the commits that are not yet durable. They
  // multiply the delay under a small limit. See journal/splits-input.md.
  constexpr uint64_t kMaxSmallLimit = 16;
  // The limit keeps a job's last runs alone in flight. If one missed its predecessor, both would
  // correct the same error, and nothing would follow to undo that.
  const bool is_limit_small = spec_.max_run_length() == 0
                                  ? limit <= kMaxSmallLimit
                                  : limit < 2 * static_cast<uint64_t>(units.size());
  if (spec_.prepares_runs() && is_limit_small) {
    unseen_unit_count += numbering_.get_clock_begin(clock_count_) - committed_unit_count_;
    for (const auto& [end, entry] : uncommitted_units_) unseen_unit_count -= entry.units.size();
  }
  // A run that is alone in flight has no delay, whatever its length.
  if (unseen_unit_count == 0) return std::nullopt;
  if (unseen_unit_count + units.size() > limit) {
    return limit == spec_.max_units_in_flight() ? Constraint::kInFlightLimit : Constraint::kRamp;
  }
  // By Little's law, runs wait for servers in proportion to their share of an attempt's time.
  const double wait_seconds = base::to_seconds(server_limit_.get_latency());
  const double compute_seconds =
      base::to_seconds(units.size() * timing_.get_typical_compute_time());
  if (options_.enable_concurrency_limits &&
      static_cast<double>(runs_.size()) * wait_seconds >
          server_limit_.get_limit() * (wait_seconds + compute_seconds)) {
    return Constraint::kServers;
  }
  return std::nullopt;
}

// Returns the first run of the unassigned units.
protocol::UnitRange Scheduler::choose_run(const WorkerState& worker, UnitRange units) const {
  const RetryState& retry = open_units_.get_ranges(kNoWorker).find(units.begin)->value;
  return numbering_.get_first_run(
      units, retry.is_retried_singly ? 1 : choose_run_length(worker, units.begin));
}

void Scheduler::start_run(WorkerState& worker, UnitRange units, bool is_reserved) {
  runs_.insert(units, {.retry = open_units_.erase_units(units)});
  in_flight_unit_count_ += units.size();
  grant_attempt(worker, units, is_reserved);
}

void Scheduler::grant_attempt(WorkerState& worker, UnitRange units, bool is_reserved) {
  RunState& run = runs_.at(units.begin);
  if (!run.attempt_ids.empty()) {
    backup_requests_.erase(units.begin);
    run.backup_reader_id = kNoWorker;
  }
  const protocol::UnitId unit = numbering_.get_unit(units.begin);
  const auto unit_count = static_cast<uint32_t>(units.size());
  if (!is_loading()) std::fill_n(partition_owners_.begin() + unit.partition, unit_count, worker.id);

  const protocol::AttemptId attempt_id = next_attempt_id_++;
  leases_[attempt_id] = {.worker_id = worker.id, .unit = unit, .unit_count = unit_count};
  if (worker.attempts.empty()) worker.progressed_at = now_;
  worker.attempts.push_back({.id = attempt_id,
                             .units = units,
                             .had_prior_attempt = !run.attempt_ids.empty(),
                             .prior_attempt_count = run.attempt_ids.size(),
                             .is_retry = run.retry.is_retry,
                             .is_reserved = is_reserved,
                             .granted_at = now_,
                             .started_at = now_,
                             .listed_at = now_});
  run.attempt_ids.push_back(attempt_id);
  if (is_reserved) {
    reserved_attempt_ids_.insert(attempt_id);
  } else {
    activate_attempt(worker.attempts.back());
  }
  worker.ready_runs.erase(units);
  worker.clock = std::max(worker.clock, unit.clock);
  if (!clock_advanced_at_) clock_advanced_at_ = now_;
  update_queues(worker);

  pb::WorkerUpdate::Grant& grant = *effects_.updates[worker.id].add_grants();
  grant.set_attempt_id(attempt_id);
  grant.set_partition(unit.partition);
  grant.set_clock(unit.clock);
  grant.set_further_unit_count(unit_count - 1);
}

// The attempt has a compute slot, or is about to get one, which ends the reassignment of its units.
void Scheduler::activate_attempt(AttemptState& attempt) {
  if (std::exchange(attempt.is_reserved, false)) reserved_attempt_ids_.erase(attempt.id);
  attempt.granted_at = attempt.started_at = now_;
  RetryState& retry = runs_.at(attempt.units.begin).retry;
  record_reassignment_time(retry.interrupted_at);
  if (attempt.units.begin >= retry.aborted_end) retry.aborted_at.reset();
  record_reassignment_time(retry.aborted_at);
  if (!first_oldest_granted_at_ && attempt.units.contains(first_oldest_index_))
    first_oldest_granted_at_ = now_;
  if (attempt.is_backup()) counters_.set_backup_attempt_count(counters_.backup_attempt_count() + 1);
}

void Scheduler::withdraw_backup_request(UnitIndex index) {
  if (backup_requests_.erase(index) == 0) return;
  RunState& run = runs_.at(index);
  run.retry.interrupted_at.reset();
  run.backup_reader_id = kNoWorker;
  backup_budget_.refund_backup(std::exchange(run.backup_cost, 0));
}

}  // namespace spotps::coordinator

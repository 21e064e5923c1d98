#include "coordinator/scheduler/lease_table.h"

#include <utility>

namespace spotps::coordinator {
namespace {

// A restored job may run in the same term as the job whose attempts its history starts with.
uint64_t get_attempt_nonce(const protocol::JobState& state) {
  const pb::JobSpec& spec = state.get_spec();
  return state.get_term().nonce() ^ (spec.has_restore() ? spec.job_id() : 0);
}

}  // namespace

LeaseTable::LeaseTable(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                       const protocol::JobState& state)
    : context_(context),
      progress_(progress),
      fleet_(fleet),
      partition_owners_(state.get_spec().partition_count(), kNoWorker),
      next_attempt_id_(
          protocol::make_first_attempt_id(state.get_term().term(), get_attempt_nonce(state))) {
  for (const auto& [end, entry] : progress_.get_uncommitted_units()) {
    open_units_.insert_units(entry.units, kNoWorker, {});
  }
  // The rest of a partly committed split was interrupted, unless a worker reports that it holds it.
  for (const auto& [end, entry] : progress_.get_uncommitted_units()) {
    const UnitIndex begin = entry.units.begin;
    const std::optional<UnitIndex> split_end = progress_.find_split_end(begin);
    if (begin <= 0 || !split_end || progress_.find_split_end(begin - 1) != split_end) continue;
    if (begin < progress_.get_clock_window_end(progress_.get_oldest_index())) {
      open_units_.move_units(entry.units, kNoWorker, kNoWorker, {.aborted_end = begin + 1});
    }
  }
}

std::optional<Lease> LeaseTable::find_lease(protocol::AttemptId attempt_id) const {
  const auto entry = leases_.find(attempt_id);
  return entry == leases_.end() ? std::nullopt : std::optional(entry->second);
}

WorkerState& LeaseTable::get_owner(protocol::AttemptId attempt_id) const {
  return fleet_.get_workers().at(leases_.at(attempt_id).worker_id);
}

void LeaseTable::open_run(UnitRange units) {
  runs_.insert(units, {.retry = open_units_.erase_units(units)});
  in_flight_unit_count_ += units.size();
}

protocol::AttemptId LeaseTable::add_attempt(WorkerState& worker, UnitRange units) {
  RunState& run = runs_.at(units.begin);
  std::erase(run.backup_reader_ids, worker.id);
  if (run.requested_backup_count > 0 && --run.requested_backup_count == 0)
    backup_requests_.erase(units.begin);
  const protocol::UnitId unit = progress_.get_numbering().get_unit(units.begin);
  const auto unit_count = static_cast<uint32_t>(units.size());
  if (!progress_.is_loading())
    std::fill_n(partition_owners_.begin() + unit.partition, unit_count, worker.id);

  const protocol::AttemptId attempt_id = next_attempt_id_++;
  leases_[attempt_id] = {.worker_id = worker.id, .unit = unit, .unit_count = unit_count};
  if (worker.attempts.empty()) worker.progressed_at = context_.now;
  worker.attempts.push_back({.id = attempt_id,
                             .units = units,
                             .had_prior_attempt = !run.attempt_ids.empty(),
                             .prior_attempt_count = run.attempt_ids.size(),
                             .is_retry = run.retry.is_retry,
                             .granted_at = context_.now,
                             .started_at = context_.now,
                             .listed_at = context_.now});
  run.attempt_ids.push_back(attempt_id);
  return attempt_id;
}

void LeaseTable::erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id) {
  const auto attempt = std::ranges::find(worker.attempts, attempt_id, &AttemptState::id);
  const UnitRange units = attempt->units;
  worker.attempts.erase(attempt);
  leases_.erase(attempt_id);
  RunState& run = runs_.at(units.begin);
  run.attempt_ids.erase(std::ranges::find(run.attempt_ids, attempt_id));
  if (!run.attempt_ids.empty()) return;
  const auto reader_id = std::ranges::find_if(run.backup_reader_ids, [this](WorkerId worker_id) {
    return fleet_.get_workers().contains(worker_id);
  });
  const WorkerId assignee = reader_id == run.backup_reader_ids.end() ? kNoWorker : *reader_id;
  if (assignee != kNoWorker) run.retry.interrupted_at.reset();
  open_units_.insert_units(units, assignee, run.retry);
  withdraw_backup_request(units.begin);
  runs_.erase(units);
  in_flight_unit_count_ -= units.size();
}

void LeaseTable::request_backups(UnitIndex index, size_t backup_count) {
  runs_.at(index).requested_backup_count = backup_count;
  backup_requests_.insert(index);
}

void LeaseTable::withdraw_backup_request(UnitIndex index) {
  if (backup_requests_.erase(index) == 0) return;
  RunState& run = runs_.at(index);
  run.retry.interrupted_at.reset();
  run.requested_backup_count = 0;
  run.backup_reader_ids.clear();
  context_.backup_budget.refund_backup(std::exchange(run.backup_cost, 0));
}

}  // namespace spotps::coordinator

#include "coordinator/scheduler/granter.h"

#include "protocol/in_flight_limit.h"
#include "protocol/training_clocks.h"

namespace spotps::coordinator {
namespace {

// journal/splits.md measures these.
constexpr double kMinWaitingRunCount = 64;
constexpr double kMaxServerLatencyRatio = 1.5;

}  // namespace

Granter::Granter(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                 LeaseTable& leases, SchedulerCounters& counters, const RunLengths& lengths,
                 WorkerQueues& queues, WorkerChoice& choice, ReadAssigner& assigner,
                 AttemptTracker& attempts)
    : context_(context),
      progress_(progress),
      fleet_(fleet),
      leases_(leases),
      counters_(counters),
      lengths_(lengths),
      queues_(queues),
      choice_(choice),
      assigner_(assigner),
      attempts_(attempts),
      server_limit_(kMinWaitingRunCount, kMaxServerLatencyRatio, kToleratedLatency) {}

void Granter::grant_runs() {
  choice_.choose_spare();
  grant_backups();
  grant_constraint_ =
      progress_.requires_preparation() ? grant_ready_runs() : grant_unassigned_units();
}

void Granter::record_server_wait(base::Duration wait) {
  server_limit_.add_sample(wait, leases_.get_runs().size());
}

std::optional<Constraint> Granter::find_constraint(UnitRange units) const {
  if (!context_.pause_reason.empty()) return Constraint::kServers;
  if (protocol::get_required_min_clock(
          progress_.get_numbering().get_unit(units.begin).clock, progress_.get_staleness_bound(),
          progress_.get_training_clock_count()) > progress_.get_min_clock()) {
    return Constraint::kClockWindow;
  }
  const UnitIndex training_end = progress_.get_training_end_index();
  if (UnitRange{0, training_end}.contains(units) &&
      protocol::would_end_stale(progress_.get_spec(), progress_.get_oldest_index(), units.begin,
                                training_end)) {
    return Constraint::kRamp;
  }
  const uint64_t limit = progress_.get_in_flight_limit();
  uint64_t unseen_unit_count = leases_.get_in_flight_unit_count();
  // A prepared unit pulls at once, and so misses the commits that are not yet durable. They
  // multiply the delay under a small limit. See journal/splits-input.md.
  constexpr uint64_t kMaxSmallLimit = 16;
  // The limit keeps a job's last runs alone in flight. If one missed its predecessor, both would
  // correct the same error, and nothing would follow to undo that.
  const bool is_limit_small = progress_.get_spec().max_run_length() == 0
                                  ? limit <= kMaxSmallLimit
                                  : limit < 2 * static_cast<uint64_t>(units.size());
  if (progress_.get_spec().prepares_runs() && is_limit_small) {
    unseen_unit_count += progress_.get_end_index() - progress_.get_committed_unit_count();
    for (const auto& [end, entry] : progress_.get_uncommitted_units())
      unseen_unit_count -= entry.units.size();
  }
  // A run that is alone in flight has no delay, whatever its length.
  if (unseen_unit_count == 0) return std::nullopt;
  if (unseen_unit_count + units.size() > limit) {
    return limit == progress_.get_spec().max_units_in_flight() ? Constraint::kInFlightLimit
                                                               : Constraint::kRamp;
  }
  // By Little's law, runs wait for servers in proportion to their share of an attempt's time.
  const double wait_seconds = base::to_seconds(server_limit_.get_latency());
  const double compute_seconds =
      base::to_seconds(units.size() * context_.timing.get_typical_compute_time());
  if (context_.options.enable_concurrency_limits &&
      static_cast<double>(leases_.get_runs().size()) * wait_seconds >
          server_limit_.get_limit() * (wait_seconds + compute_seconds)) {
    return Constraint::kServers;
  }
  return std::nullopt;
}

Constraint Granter::find_current_constraint() const {
  const auto* entry = leases_.get_open_units().get_assignees().find_next(0);
  if (!progress_.requires_preparation() || entry == nullptr ||
      grant_constraint_ == Constraint::kServers) {
    return grant_constraint_;
  }
  const UnitIndex index = entry->units.begin;
  const auto worker = fleet_.get_workers().find(entry->value);
  if (worker != fleet_.get_workers().end() && worker->second.ready_runs.find(index) != nullptr) {
    return grant_constraint_;
  }
  if (const auto constraint = find_constraint({index, index + 1})) return *constraint;
  const bool is_limited = grant_constraint_ == Constraint::kInFlightLimit ||
                          leases_.get_runs().size() >= fleet_.get_slot_count();
  return is_limited ? grant_constraint_ : Constraint::kInput;
}

// A pause exempts backups: only a backup's commit frees what a stuck attempt has staged.
void Granter::grant_backups() {
  auto request = leases_.get_backup_requests().begin();
  for (size_t count = 0;
       request != leases_.get_backup_requests().end() && count < kMaxCandidateCount; ++count) {
    const UnitRange units = leases_.get_runs().find(*request)->units;
    if (progress_.requires_preparation()) {
      grant_prepared_backups(units);
    } else {
      while (leases_.get_backup_requests().contains(units.begin)) {
        WorkerState* const worker = choice_.find_backup_worker(queues_.get_grant_queue(), units);
        if (worker == nullptr) break;
        grant_attempt(*worker, units);
      }
    }
    request = leases_.get_backup_requests().lower_bound(units.end);
  }
}

// Has other workers prepare the run, and grants it to each once it is ready there.
void Granter::grant_prepared_backups(UnitRange units) {
  RunState& run = leases_.get_runs().at(units.begin);
  for (const WorkerId reader_id : std::vector(run.backup_reader_ids)) {
    if (WorkerState* reader = fleet_.find_worker(reader_id)) {
      if (fleet_.is_available(*reader) && reader->ready_runs.overlaps(units)) {
        // Leases that overlap must be identical, so the late ones end.
        if (reader->ready_runs.find_next(units.begin)->units != units)
          return attempts_.revoke_run(units.begin);
        if (queues_.count_busy_slots(*reader)) grant_attempt(*reader, units);
        continue;
      }
      const ReadState* read = reader->find_read(units);
      if (fleet_.is_available(*reader) && read != nullptr &&
          !context_.timing.predict_finish(*reader, *read, run.retry.move_count, context_.now)
               .misses_deadline) {
        continue;
      }
      run.retry.merge({.avoided_worker_ids = {reader->id}, .move_count = run.retry.move_count + 1});
    }
    std::erase(run.backup_reader_ids, reader_id);
  }
  while (run.backup_reader_ids.size() < run.requested_backup_count) {
    WorkerState* const reader = choice_.find_backup_worker(queues_.get_read_queue(), units);
    if (reader == nullptr) return;
    run.backup_reader_ids.push_back(reader->id);
    reader->backup_index = units.begin;
    assigner_.assign_backup(*reader, units);
  }
}

// Grants the oldest ready runs: first those that can start at once, and then those that would wait
// for a computation to end.
Constraint Granter::grant_ready_runs() {
  Constraint last_constraint = Constraint::kWorkers;
  for (const int64_t would_wait : {0, 1}) {
    while (WorkerState* worker = queues_.get_grant_queue().find_first({would_wait, 0})) {
      const std::optional<UnitRange> run = queues_.find_ready_run(*worker);
      if (!run || queues_.get_grant_rank(*worker, *run) !=
                      queues_.get_grant_queue().get_priority(*worker)[1]) {
        queues_.update_queues(*worker);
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
Constraint Granter::grant_unassigned_units() {
  while (WorkerState* worker = queues_.get_grant_queue().find_first()) {
    const std::optional<UnitRange> units =
        choice_.find_unassigned_units(*worker, protocol::kAllUnits.begin);
    std::optional<Constraint> constraint = Constraint::kRamp;
    if (units) {
      const UnitRange run = lengths_.choose_run(*worker, *units);
      constraint = find_constraint(run);
      if (!constraint) {
        start_run(*worker, run);
        continue;
      }
    }
    const bool may_differ_by_worker =
        !units || constraint == Constraint::kClockWindow ||
        units->begin >= progress_.get_clock_window_end(progress_.get_oldest_index());
    if (!may_differ_by_worker || !choice_.has_skipped_units(protocol::kAllUnits.begin, units)) {
      return *constraint;
    }
    queues_.defer_worker(queues_.get_grant_queue(), *worker);
  }
  return Constraint::kWorkers;
}

void Granter::start_run(WorkerState& worker, UnitRange units) {
  leases_.open_run(units);
  grant_attempt(worker, units);
}

void Granter::grant_attempt(WorkerState& worker, UnitRange units) {
  const protocol::AttemptId attempt_id = leases_.add_attempt(worker, units);
  const protocol::UnitId unit = progress_.get_numbering().get_unit(units.begin);
  attempts_.record_grant(worker.attempts.back());
  worker.ready_runs.erase(units);
  worker.clock = std::max(worker.clock, unit.clock);
  counters_.start_clock_timer();
  queues_.update_queues(worker);

  pb::WorkerUpdate::Grant& grant = *context_.effects.updates[worker.id].add_grants();
  grant.set_attempt_id(attempt_id);
  grant.set_partition(unit.partition);
  grant.set_clock(unit.clock);
  grant.set_further_unit_count(units.size() - 1);
}

}  // namespace spotps::coordinator

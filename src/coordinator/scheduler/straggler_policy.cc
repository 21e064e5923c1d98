#include "coordinator/scheduler/straggler_policy.h"

#include <utility>

namespace spotps::coordinator {

void StragglerPolicy::check_worker(WorkerState& worker) {
  bool has_missed_deadline = false;
  for (size_t index = 0; index < worker.attempts.size();) {
    AttemptState& attempt = worker.attempts[index];
    if (!attempt.is_blocked() || context_.servers_verified_at <= attempt.blocked_since) {
      attempt.isolated_since.reset();
    } else if (!attempt.isolated_since || *attempt.isolated_since < attempt.blocked_since) {
      attempt.isolated_since = context_.now;
    }
    if (attempt.is_backup()) attempt.prior_attempt_count = count_prior_attempts(attempt);
    Prediction prediction = context_.timing.predict_finish(worker, attempt, context_.now);
    const bool misses_deadline = prediction.misses_deadline && !prediction.is_uncertain;
    // The next worker may be at the start of a gap of its own, so a move could delay the unit again
    // and again. A backup cannot.
    attempt.is_start_overdue = misses_deadline && !worker.is_silent && worker.is_between_units();
    if (attempt.is_start_overdue) prediction.remaining_time = Prediction::kInfinite;
    has_missed_deadline |= misses_deadline && !attempt.is_start_overdue;
    // An attempt that has not started is moved, which repeats no work.
    const bool is_movable = attempt.phase == pb::ATTEMPT_QUEUED && !prediction.is_uncertain &&
                            !attempt.is_start_overdue;
    const bool is_recall_unanswered =
        attempt.recalled_at && context_.now - *attempt.recalled_at >= rpc::kHeartbeatInterval;
    if (is_movable && (has_missed_deadline || is_recall_unanswered)) {
      worker.has_aborted_attempt = true;  // Until its next report.
      attempts_.revoke_attempt(worker, attempt.id, prediction.delayed_since);
      continue;
    }
    if (is_movable) {
      check_queued_attempt(worker, attempt, prediction);
    } else {
      check_running_attempt(worker, attempt, prediction);
    }
    ++index;
  }
  fleet_.update_stall(worker, has_missed_deadline && !worker.is_silent);
  // A slow link loses its races sooner, so they say less.
  const uint32_t max_fault_count = context_.timing.has_slow_link(worker) ? 3 : 1;
  const bool is_faulty =
      worker.is_silent || worker.is_stalled || worker.fault_count > max_fault_count;
  // Other workers read its input too, but without a fault it is still granted what it has ready.
  worker.is_stalled |=
      std::ranges::any_of(worker.attempts, &AttemptState::is_start_overdue) ||
      (worker.requests_unit == false && worker.is_stalled_between_units(context_.now));
  if (worker.is_silent || worker.is_stalled) {
    assigner_.unassign_units(worker, protocol::kAllUnits, {.interrupted_at = worker.reported_at});
  }
  if (choice_.is_spare(worker)) assigner_.empty_spare(worker);
  for (const UnitRange units :
       leases_.get_open_units().get_ranges(worker.id).list_overlaps(protocol::kAllUnits)) {
    check_assigned_units(worker, units);
  }
  if (is_faulty) counters_.count_reassignment(worker);
}

base::TimePoint StragglerPolicy::get_next_check_time(const WorkerState& worker) const {
  const base::TimePoint poll_time =
      context_.now +
      std::min((context_.now - worker.progressed_at) / 16, rpc::kWorkerHeartbeatInterval / 2);
  base::TimePoint check_time =
      worker.is_silent ? poll_time : worker.reported_at + kSuspicionTimeout;
  if (context_.now < worker.suspended_until)
    check_time = std::min(check_time, worker.suspended_until);
  if (!leases_.get_open_units().get_ranges(worker.id).empty()) {
    check_time = std::min(check_time, context_.now + rpc::kHeartbeatInterval);
  }
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.is_backup()) return context_.now;  // Each tick counts them.
    const base::Duration time_to_grant =
        context_.timing.get_time_to_next_grant(worker, attempt, context_.now)
            .value_or(base::Duration{0});
    const bool is_on_time =
        attempt.phase == pb::ATTEMPT_COMPUTING && time_to_grant > base::Duration{0};
    if (is_on_time) check_time = std::min(check_time, context_.now + time_to_grant);
    if (!is_on_time || context_.timing.is_slow(worker))
      check_time = std::min(check_time, poll_time);
  }
  return check_time;
}

// Counts the earlier live attempts whose delay suggests that the units are slow on every worker.
// That of a silent worker does not, nor does a wait for a server that attempt does not share.
size_t StragglerPolicy::count_prior_attempts(const AttemptState& attempt) {
  return std::ranges::count_if(
      leases_.get_runs().at(attempt.units.begin).attempt_ids, [&](const auto prior_id) {
        WorkerState& worker = leases_.get_owner(prior_id);
        const bool is_partitioned = worker.has_unresponsive_server && !attempt.is_blocked() &&
                                    worker.find_attempt(prior_id)->is_blocked();
        return prior_id < attempt.id && !worker.is_silent && !is_partitioned;
      });
}

void StragglerPolicy::check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                                           const Prediction& prediction) {
  // A more recent grant is likely to start before a recall could move it.
  const bool is_start_overdue =
      context_.now - attempt.granted_at >=
      2 * context_.options.grant_lead_time + context_.timing.get_typical_server_wait();
  if (!context_.options.enable_recalls || !is_start_overdue || attempt.recalled_at ||
      fleet_.get_workers().size() == 1 || !worker.is_computing()) {
    return;
  }
  const base::Duration restart_time =
      context_.timing.get_read_time() + context_.timing.get_attempt_time(attempt.units.size());
  // A retry is late already.
  const bool is_move_free =
      !progress_.requires_preparation() && (attempt.is_retry || has_idle_worker());
  if (!is_move_free && !needs_backup(prediction, base::Duration{0}, restart_time)) return;
  attempt.recalled_at = context_.now;
  context_.effects.updates[worker.id].add_recalled_attempt_ids(attempt.id);
}

void StragglerPolicy::check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                                            const Prediction& prediction) {
  const UnitRange units = attempt.units;
  const base::Duration attempt_time = context_.timing.get_attempt_time(units.size());
  const base::Duration backup_time = context_.timing.get_read_time() + attempt_time;
  const auto get_time_to_block = [&] {
    // A unit whose backup is late too is probably slow everywhere.
    const bool is_partitioned =
        worker.has_unresponsive_server && !fleet_.get_preferred_worker_ids().empty();
    if (attempt.prior_attempt_count > 0 && !is_partitioned) return Prediction::kInfinite;
    // A load unit that is pushing waits for servers, to whose load a backup only adds.
    if (progress_.is_loading()) {
      return attempt.phase == pb::ATTEMPT_COMPUTING && has_idle_worker() ? base::Duration{0}
                                                                         : Prediction::kInfinite;
    }
    const bool is_limit_reached =
        leases_.get_in_flight_unit_count() + units.size() > progress_.get_in_flight_limit();
    return is_limit_reached ? base::Duration{0} : estimate_time_to_block(units.begin);
  };
  const bool is_late =
      context_.options.enable_backups && needs_backup(prediction, get_time_to_block(), backup_time);
  if (!std::exchange(attempt.is_late, is_late) && !is_late) return;
  RunState& run = leases_.get_runs().at(units.begin);
  if (run.attempt_ids.back() != attempt.id) return;
  if (!is_late) return leases_.withdraw_backup_request(units.begin);
  if (!context_.backup_budget.allows_backup(prediction, context_.now) ||
      leases_.get_backup_requests().contains(units.begin) ||
      (prediction.is_uncertain && !has_unblocked_worker(/*may_use_spare=*/attempt.is_blocked()))) {
    return;
  }
  const size_t backup_count = prediction.is_uncertain ? choose_probe_size(worker) : 1;
  run.backup_cost = context_.backup_budget.charge_backup(prediction, attempt_time, context_.now);
  run.retry.is_retry = true;
  if ((prediction.misses_deadline || prediction.is_overdue) && !prediction.is_uncertain) {
    run.retry.interrupted_at = prediction.delayed_since;
    run.retry.requires_worker_with_commit |= attempt.is_retry && worker.committed_unit_count == 0;
  }
  leases_.request_backups(units.begin, backup_count);
}

// If the worker gets no reply although idle workers pass their probes of the servers, only attempts
// show which of those share its fault. Backups would only delay a transfer that makes progress.
size_t StragglerPolicy::choose_probe_size(const WorkerState& worker) const {
  if (!worker.has_unresponsive_server || !context_.pause_reason.empty()) return 1;
  const size_t idle_count = std::ranges::count_if(get_backup_queue(), [this](const auto& entry) {
    return entry.second->attempts.empty() && fleet_.is_preferred(*entry.second);
  });
  return std::clamp<size_t>(idle_count, 1, context_.backup_budget.get_probe_size());
}

const WorkerQueue& StragglerPolicy::get_backup_queue() const {
  return progress_.requires_preparation() ? queues_.get_read_queue() : queues_.get_grant_queue();
}

// Returns whether later units have taken a quarter of the clock window that these leave open.
bool StragglerPolicy::lags_clock_window(UnitRange units) const {
  const auto granted_count = static_cast<int64_t>(progress_.get_committed_unit_count() +
                                                  leases_.get_in_flight_unit_count());
  return 4 * (granted_count - units.end) >
         progress_.get_clock_window_end(units.begin) - units.begin;
}

// Returns whether a ready run waits for nothing but a slot of its worker.
bool StragglerPolicy::is_delaying_grants(const WorkerState& worker) const {
  const std::optional<UnitRange> run = queues_.find_ready_run(worker);
  return run && !queues_.count_busy_slots(worker) && !granter_.find_constraint(*run);
}

// The read of interrupted units may meet a fault of its own, and its usual timeout would then end
// too late. So it is repeated early, if it delays the job and a read can still finish in time.
bool StragglerPolicy::needs_second_reader(const WorkerState& worker, UnitRange units) const {
  constexpr uint32_t kMaxMoveCount = 2;
  const RetryState& retry = leases_.get_open_units().get_ranges(worker.id).find(units.begin)->value;
  const ReadState* read = worker.find_read(units);
  const bool is_aborted = units.begin < retry.aborted_end;
  const bool is_waited_for =
      (is_aborted && retry.aborted_at) ||
      ((is_aborted || retry.is_retry) && units.begin == progress_.get_oldest_index());
  return is_waited_for && read != nullptr && worker.unprepared_units.find(units.begin) != nullptr &&
         retry.move_count < kMaxMoveCount &&
         context_.timing.get_read_time() < rpc::kReassignmentDeadline * 3 / 4 &&
         context_.now - read->waiting_since > rpc::kReassignmentDeadline / 4;
}

// Applies the backup rule to units that wait for their worker's reader or for its earlier units.
// Assignments run ahead of the clock window, so any delay may block it.
void StragglerPolicy::check_assigned_units(WorkerState& worker, UnitRange units) {
  if (!context_.options.enable_moves || fleet_.get_trainer_count() == 1) return;
  const uint32_t move_count =
      leases_.get_open_units().get_ranges(worker.id).find(units.begin)->value.move_count;
  RetryState cause{.avoided_worker_ids = {worker.id}, .move_count = move_count + 1};
  if (needs_second_reader(worker, units)) {
    cause.aborted_end = units.begin + 1;  // Makes the first run urgent.
    return assigner_.unassign_units(worker, units, cause);
  }
  const ReadState* read = worker.find_read(units);
  Prediction prediction;
  if (read != nullptr)
    prediction = context_.timing.predict_finish(worker, *read, move_count, context_.now);
  const bool is_in_clock_window =
      units.begin < progress_.get_clock_window_end(progress_.get_oldest_index());
  const base::Duration backlog = is_in_clock_window && is_delaying_grants(worker)
                                     ? queues_.estimate_backlog(worker, units.end)
                                     : base::Duration{0};
  const bool is_read_slow = prediction.misses_deadline || prediction.remaining_time > backlog;
  prediction.remaining_time = std::max(prediction.remaining_time, backlog);

  if (const int64_t unit_count = is_read_slow ? 0 : count_units_to_share(worker, units, backlog);
      unit_count > 0)
    return assigner_.take_back_units(worker, {units.end - unit_count, units.end});

  constexpr uint32_t kMaxDoublingCount = 10;
  const int64_t part_length =
      std::min(lengths_.choose_part_length(worker, units.begin), units.size());
  // A move within a listed split repeats its whole read, which a short delay does not justify.
  const base::Duration min_read_time =
      progress_.find_split_end(units.begin) ? rpc::kWorkerHeartbeatInterval : base::Duration{0};
  const base::Duration read_time =
      std::max(context_.timing.get_read_time(part_length), min_read_time);
  const base::Duration move_time =
      read_time + context_.timing.get_attempt_time((part_length + worker.pipeline_depth - 1) /
                                                   worker.pipeline_depth);
  const int backoff_factor = 1 << std::min(move_count, kMaxDoublingCount);
  const bool is_about_to_block =
      is_read_slow && !progress_.is_loading() && lags_clock_window(units) &&
      context_.now - read->started_at >
          (context_.timing.get_read_time(read->units.size()) + kSuspicionTimeout) * backoff_factor;
  const bool is_read_late = prediction.misses_deadline && prediction.remaining_time > read_time;
  if (!is_about_to_block && !is_read_late &&
      !needs_backup(prediction, base::Duration{0}, move_time * backoff_factor)) {
    return;
  }
  // A slow worker's part is cut to its speed, although any other worker would finish it sooner.
  if (!is_read_slow && lengths_.is_compute_bound(worker) &&
      backlog < estimate_time_to_idle(units.begin))
    return;
  if (!is_read_slow && units.size() >= 2 * part_length) {
    // The split was assigned before the compute time or the fleet's size was known. A read that
    // has no ready run may be hung, and then moves whole.
    if (read != nullptr && !worker.ready_runs.overlaps(units) && !worker.is_waiting_for_memory)
      return;
    return assigner_.take_back_units(worker, {units.begin + part_length, units.end});
  }
  if (prediction.misses_deadline) cause.interrupted_at = prediction.delayed_since;
  if (is_read_slow && !reads_.allows_repeated_read(worker, units, prediction)) return;
  if (is_read_slow && read->is_fetched)
    context_.timing.record_moved_read(worker, *read, context_.now);
  assigner_.unassign_units(worker, units, cause);
  // A decoder that shares every core with a computation is slow, but has not stalled.
  const bool waits_for_core = prediction.remaining_time != Prediction::kInfinite &&
                              read != nullptr &&
                              (read->is_fetched || !progress_.find_split_end(units.begin)) &&
                              std::ranges::count(worker.attempts, pb::ATTEMPT_COMPUTING,
                                                 &AttemptState::phase) >= worker.core_count;
  if (prediction.misses_deadline && !waits_for_core) counters_.count_reassignment(worker);
}

// Once a job's last split is assigned, an idle worker takes so many of a busy one's last units that
// both finish together. backlog is the time until that one would finish the units.
int64_t StragglerPolicy::count_units_to_share(const WorkerState& worker, UnitRange units,
                                              base::Duration backlog) const {
  const base::Duration excess_time = backlog - context_.timing.get_read_time();
  if (excess_time < 2 * rpc::kWorkerHeartbeatInterval || !progress_.find_split_end(units.begin) ||
      !lengths_.is_compute_bound(worker) ||
      !leases_.get_open_units().get_ranges(kNoWorker).empty()) {
    return 0;
  }
  const WorkerState* reader = queues_.get_read_queue().find_first();
  if (reader == nullptr || !fleet_.is_preferred(*reader) || choice_.is_spare(*reader) ||
      !reader->attempts.empty() || !leases_.get_open_units().get_ranges(reader->id).empty()) {
    return 0;
  }
  const base::Duration unit_time = context_.timing.get_slot_time(worker) / worker.pipeline_depth +
                                   context_.timing.get_slot_time(*reader) / reader->pipeline_depth;
  return std::min(excess_time / unit_time, units.size());
}

// Returns the time for which the fleet has other work while the unit is uncommitted.
base::Duration StragglerPolicy::estimate_time_to_block(UnitIndex index) const {
  const auto granted_count = static_cast<int64_t>(progress_.get_committed_unit_count() +
                                                  leases_.get_in_flight_unit_count());
  return estimate_fleet_time(progress_.get_clock_window_end(index) - granted_count);
}

// Returns the time for which workers can get other assignments while the unit is uncommitted.
base::Duration StragglerPolicy::estimate_time_to_idle(UnitIndex index) const {
  int64_t unit_count = 0;
  for (const UnitRange units : leases_.get_open_units().get_ranges(kNoWorker).list_overlaps(
           {0, progress_.get_clock_window_end(index)})) {
    unit_count += units.size();
  }
  return estimate_fleet_time(unit_count);
}

base::Duration StragglerPolicy::estimate_fleet_time(int64_t unit_count) const {
  const double seconds = static_cast<double>(unit_count) *
                         base::to_seconds(context_.timing.get_typical_compute_time()) /
                         static_cast<double>(std::max<uint64_t>(fleet_.get_slot_count(), 1));
  constexpr double kMaxSeconds = 1e9;  // Prevents an overflow.
  return base::from_seconds(std::clamp(seconds, 0.0, kMaxSeconds));
}

bool StragglerPolicy::has_idle_worker() const {
  const WorkerState* worker = queues_.get_grant_queue().find_first();
  return worker != nullptr && context_.pause_reason.empty() && worker->attempts.empty() &&
         !context_.timing.is_slow(*worker) && !choice_.is_spare(*worker);
}

// Returns whether a worker that could take a backup has no attempt, and no lost unit needs it
// first. Searches at most once per tick.
bool StragglerPolicy::has_unblocked_worker(bool may_use_spare) {
  const auto* lost =
      leases_.get_open_units().get_ranges(kNoWorker).find_next(protocol::kAllUnits.begin);
  if (lost != nullptr && lost->value.aborted_at && context_.pause_reason.empty() &&
      context_.now - *lost->value.aborted_at < rpc::kReassignmentDeadline) {
    return false;
  }
  return std::exchange(probe_searched_at_, context_.now) != context_.now &&
         std::ranges::any_of(get_backup_queue(), [&](const auto& entry) {
           return entry.second->attempts.empty() &&
                  (may_use_spare || !choice_.is_spare(*entry.second));
         });
}

}  // namespace spotps::coordinator

// Scheduler: failure detection, moves of assigned units, recalls and backup attempts.

#include <utility>

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {

void Scheduler::tick(base::TimePoint now) {
  advance_time(now);
  size_t computing_backup_count = 0;
  // Backwards, because erase_worker moves the last entry.
  for (size_t index = worker_checks_.size(); index-- > 0;) {
    if (now_ < worker_checks_[index].due_at) continue;
    WorkerState& worker = *worker_checks_[index].worker;
    worker.is_silent = worker.failure_detector.is_suspected(now_);
    if (worker.is_silent) record_silence(worker);
    if (worker.is_silent && worker.failure_detector.has_failed(now_)) {
      effects_.timed_out_worker_ids.push_back(worker.id);
      erase_worker(worker);
      continue;
    }
    if (!fixed_assignment_ || is_loading()) check_worker(worker);
    update_queues(worker);
    worker_checks_[index].due_at = get_next_check_time(worker);
    computing_backup_count += std::ranges::count_if(worker.attempts, [](const auto& attempt) {
      return attempt.is_backup() && attempt.phase == pb::ATTEMPT_COMPUTING;
    });
  }
  backup_budget_.update_probe_interval(timing_.get_typical_server_wait(), computing_backup_count);
  release_held_suspects();
  update_preferred_workers();
  retry_lost_assignments();
  update_overdue_units();
  utilization_.add_interval({.constraint = find_current_constraint(),
                             .worker_count = trainer_count_,
                             .server_wait = timing_.get_typical_server_wait(),
                             .are_servers_queueing = timing_.are_servers_queueing()},
                            options_.tick_interval);
  if (now_ - hang_checked_at_ >= rpc::kWorkerHeartbeatInterval) {
    hang_checked_at_ = now_;
    if (std::ranges::any_of(
            workers_, [this](const auto& entry) { return is_waiting_for_outage(entry.second); }))
      outage_seen_at_ = now_;
    if (!is_outage_partial()) partial_outage_since_ = now_;
    check_for_hung_attempts();
    check_for_hung_reads();
    request_server_probes();
    reserve_interrupted_runs();
    update_standby_readers();
  }
}

bool Scheduler::has_cut_off_attempt() const {
  return std::ranges::any_of(workers_, [](const auto& entry) {
    return entry.second.has_unresponsive_server && !entry.second.attempts.empty();
  });
}

// An idle or hung worker contacts no server, and so seems to reach them. When an attempt cannot,
// probes show which workers could take it, and whether the servers are the cause.
void Scheduler::request_server_probes() {
  if (now_ < next_server_probe_at_ || !pause_reason_.empty() || !has_cut_off_attempt()) return;
  next_server_probe_at_ = now_ + rpc::kReassignmentDeadline / 2;
  for (const auto& [worker_id, worker] : workers_) {
    if ((worker.attempts.empty() || now_ - worker.progressed_at > rpc::kReassignmentDeadline) &&
        !worker.has_unresponsive_server)
      effects_.updates[worker_id].set_probes_servers(true);
  }
}

// Workers that fall silent together keep their sessions for longer. Their work moves all the same.
void Scheduler::record_silence(WorkerState& worker) {
  const bool is_recent =
      now_ - std::exchange(silence_seen_at_, now_) < rpc::kWorkerHeartbeatInterval;
  if (std::exchange(last_silent_worker_id_, worker.id) != worker.id && is_recent) {
    worker.failure_detector.record_shared_silence(now_);
  }
}

// Returns when to look at the worker again if no event concerns it. A delay is polled with a
// resolution in proportion to its length.
base::TimePoint Scheduler::get_next_check_time(const WorkerState& worker) const {
  const base::TimePoint poll_time =
      now_ + std::min((now_ - worker.progressed_at) / 16, rpc::kWorkerHeartbeatInterval / 2);
  base::TimePoint check_time =
      worker.is_silent ? poll_time : worker.reported_at + kSuspicionTimeout;
  if (now_ < worker.suspended_until) check_time = std::min(check_time, worker.suspended_until);
  if (!open_units_.get_ranges(worker.id).empty()) {
    check_time = std::min(check_time, now_ + rpc::kHeartbeatInterval);
  }
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.is_backup()) return now_;  // Each tick counts them.
    const base::Duration time_to_grant =
        timing_.get_time_to_next_grant(worker, attempt, now_).value_or(base::Duration{0});
    const bool is_on_time =
        attempt.phase == pb::ATTEMPT_COMPUTING && time_to_grant > base::Duration{0};
    if (is_on_time) check_time = std::min(check_time, now_ + time_to_grant);
    if (!is_on_time || timing_.is_slow(worker)) check_time = std::min(check_time, poll_time);
  }
  return check_time;
}

// Counts the earlier live attempts whose delay suggests that the units are slow on every worker.
// That of a silent worker does not, nor does a wait for a server that attempt does not share.
size_t Scheduler::count_prior_attempts(const AttemptState& attempt) {
  return std::ranges::count_if(runs_.at(attempt.units.begin).attempt_ids, [&](const auto prior_id) {
    WorkerState& worker = workers_.at(leases_.at(prior_id).worker_id);
    const bool is_cut_off = worker.has_unresponsive_server && !attempt.is_blocked() &&
                            worker.find_attempt(prior_id)->is_blocked();
    return prior_id < attempt.id && !worker.is_silent && !is_cut_off;
  });
}

void Scheduler::check_worker(WorkerState& worker) {
  bool has_missed_deadline = false;
  for (size_t index = 0; index < worker.attempts.size();) {
    AttemptState& attempt = worker.attempts[index];
    if (attempt.is_reserved) {
      if (has_missed_deadline || !is_available(worker)) {
        cancel_reservation(worker, attempt.id);
      } else {
        ++index;
      }
      continue;
    }
    if (!attempt.is_blocked() || servers_verified_at_ <= attempt.blocked_since) {
      attempt.isolated_since.reset();
    } else if (!attempt.isolated_since || *attempt.isolated_since < attempt.blocked_since) {
      attempt.isolated_since = now_;
    }
    if (attempt.is_backup()) attempt.prior_attempt_count = count_prior_attempts(attempt);
    Prediction prediction = timing_.predict_finish(worker, attempt, now_);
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
        attempt.recalled_at && now_ - *attempt.recalled_at >= rpc::kHeartbeatInterval;
    if (is_movable && (has_missed_deadline || is_recall_unanswered)) {
      worker.has_aborted_attempt = true;  // Until its next report.
      revoke_attempt(worker, attempt.id, prediction.delayed_since);
      continue;
    }
    if (is_movable) {
      check_queued_attempt(worker, attempt, prediction);
    } else {
      check_running_attempt(worker, attempt, prediction);
    }
    ++index;
  }
  update_stall(worker, has_missed_deadline && !worker.is_silent);
  const bool is_faulty = worker.is_silent || worker.is_stalled || worker.fault_count > 1;
  // Other workers read its input too, but without a fault it is still granted what it has ready.
  worker.is_stalled |= std::ranges::any_of(worker.attempts, &AttemptState::is_start_overdue);
  if (worker.is_silent || worker.is_stalled) {
    unassign_units(worker, protocol::kAllUnits, {.interrupted_at = worker.reported_at});
  }
  for (const UnitRange units :
       open_units_.get_ranges(worker.id).list_overlaps(protocol::kAllUnits)) {
    check_assigned_units(worker, units);
  }
  if (is_faulty) count_reassignment(worker);
}

void Scheduler::update_stall(WorkerState& worker, bool has_missed_deadline) {
  if (has_missed_deadline && !worker.is_stalled) suspend_worker(worker);
  const bool is_hung = worker.has_aborted_attempt &&
                       now_ - worker.progressed_at >
                           timing_.get_expected_time(worker) + rpc::kReassignmentDeadline / 2;
  const bool is_disconnected = worker.fault_count > 0 && worker.has_unresponsive_server;
  const bool ignores_grants =
      worker.fault_count > 0 && worker.has_missed_grant && worker.attempts.empty() && !is_loading();
  worker.is_stalled = has_missed_deadline || is_hung || is_disconnected || ignores_grants;
}

void Scheduler::check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                                     const Prediction& prediction) {
  // A more recent grant is likely to start before a recall could move it.
  const bool is_start_overdue =
      now_ - attempt.granted_at >= 2 * options_.grant_lead_time + timing_.get_typical_server_wait();
  if (!options_.enable_recalls || !is_start_overdue || attempt.recalled_at ||
      workers_.size() == 1 || !worker.is_computing()) {
    return;
  }
  const base::Duration restart_time =
      timing_.get_read_time() + timing_.get_attempt_time(attempt.units.size());
  // A retry is late already.
  const bool is_move_free = !requires_preparation() && (attempt.is_retry || has_idle_worker());
  if (!is_move_free && !needs_backup(prediction, base::Duration{0}, restart_time)) return;
  attempt.recalled_at = now_;
  effects_.updates[worker.id].add_recalled_attempt_ids(attempt.id);
}

void Scheduler::check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                                      const Prediction& prediction) {
  const UnitRange units = attempt.units;
  const base::Duration attempt_time = timing_.get_attempt_time(units.size());
  const base::Duration backup_time = timing_.get_read_time() + attempt_time;
  const auto get_time_to_block = [&] {
    // A unit whose backup is late too is probably slow everywhere.
    const bool is_cut_off = worker.has_unresponsive_server && !preferred_worker_ids_.empty();
    if (attempt.prior_attempt_count > 0 && !is_cut_off) return Prediction::kInfinite;
    // A load unit that is pushing waits for servers, to whose load a backup only adds.
    if (is_loading()) {
      return attempt.phase == pb::ATTEMPT_COMPUTING && has_idle_worker() ? base::Duration{0}
                                                                         : Prediction::kInfinite;
    }
    const bool is_limit_reached = in_flight_unit_count_ + units.size() > get_in_flight_limit();
    return is_limit_reached ? base::Duration{0} : estimate_time_to_block(units.begin);
  };
  const bool is_late =
      options_.enable_backups && needs_backup(prediction, get_time_to_block(), backup_time);
  if (!std::exchange(attempt.is_late, is_late) && !is_late) return;
  RunState& run = runs_.at(units.begin);
  if (run.attempt_ids.back() != attempt.id) return;
  if (!is_late) return withdraw_backup_request(units.begin);
  if (!backup_budget_.allows_backup(prediction, now_) || backup_requests_.contains(units.begin) ||
      (prediction.is_uncertain && !has_unblocked_worker())) {
    return;
  }
  run.backup_cost = backup_budget_.charge_backup(prediction, attempt_time, now_);
  run.retry.is_retry = true;
  if ((prediction.misses_deadline || prediction.is_overdue) && !prediction.is_uncertain) {
    run.retry.interrupted_at = prediction.delayed_since;
    run.retry.needs_proven_worker |= attempt.is_retry && worker.committed_unit_count == 0;
  }
  backup_requests_.insert(units.begin);
}

// Returns whether later units have taken a quarter of the window that these leave open.
bool Scheduler::is_overtaken(UnitRange units) const {
  const auto granted_count = static_cast<int64_t>(committed_unit_count_ + in_flight_unit_count_);
  return 4 * (granted_count - units.end) > get_window_end(units.begin) - units.begin;
}

// Returns whether a ready run waits for nothing but a slot of its worker.
bool Scheduler::is_delaying_grants(const WorkerState& worker) const {
  const std::optional<UnitRange> run = find_ready_run(worker);
  return run && !count_busy_slots(worker) && !find_constraint(*run);
}

// A repeated read adds to the load of the store, or of the part of it that causes the delay. So the
// late fetches of one worker are repeated first, as a probe, and the others once that has won.
// Before its deadline, a read moves only on credit, and only if its decoding is slow.
bool Scheduler::allows_repeated_read(const WorkerState& worker, UnitRange units,
                                     const Prediction& prediction) {
  if (prediction.remaining_time == Prediction::kInfinite) return true;
  const bool is_fetched = worker.find_read(units)->is_fetched;
  const bool loads_store = find_split_end(units.begin).has_value();
  if (prediction.misses_deadline) {
    const base::TimePoint due_at = now_ - prediction.overrun;
    if ((is_fetched && !prediction.is_uncertain) || !loads_store || store_verified_at_ > due_at)
      return true;
    if (store_probe_.started_at <
        (units.contains(get_oldest_index()) ? now_ - prediction.overrun / 2 : due_at)) {
      store_probe_ = {units, worker.id, now_};
    }
    if (store_probe_.late_worker_id == worker.id) return true;
  }
  const bool is_worker_slow =
      is_fetched && (!timing_.has_normal_speed(worker) ||
                     prediction.remaining_time >= 2 * timing_.get_read_time());
  if ((loads_store && !is_worker_slow) ||
      host_queues_.is_slow(get_split_index(units.begin), read_limit_, now_))
    return false;
  if (prediction.is_uncertain || move_credit_ < 1) return false;
  --move_credit_;
  return true;
}

// The read of interrupted units may meet a fault of its own, and its usual timeout would then end
// too late. So it is repeated early, if it delays the job and a read can still finish in time.
bool Scheduler::needs_second_reader(const WorkerState& worker, UnitRange units) const {
  constexpr uint32_t kMaxMoveCount = 2;
  const RetryState& retry = open_units_.get_ranges(worker.id).find(units.begin)->value;
  const ReadState* read = worker.find_read(units);
  const bool is_aborted = units.begin < retry.aborted_end;
  const bool is_waited_for = (is_aborted && retry.aborted_at) ||
                             ((is_aborted || retry.is_retry) && units.begin == get_oldest_index());
  return is_waited_for && read != nullptr && worker.unprepared_units.find(units.begin) != nullptr &&
         retry.move_count < kMaxMoveCount &&
         timing_.get_read_time() < rpc::kReassignmentDeadline * 3 / 4 &&
         now_ - read->waiting_since > rpc::kReassignmentDeadline / 4;
}

// Applies the backup rule to units that wait for their worker's reader or for its earlier units.
// Assignments run ahead of the window, so any delay may block it.
void Scheduler::check_assigned_units(WorkerState& worker, UnitRange units) {
  if (!options_.enable_moves || trainer_count_ == 1) return;
  const uint32_t move_count = open_units_.get_ranges(worker.id).find(units.begin)->value.move_count;
  RetryState cause{.avoided_worker_ids = {worker.id}, .move_count = move_count + 1};
  if (needs_second_reader(worker, units)) {
    cause.aborted_end = units.begin + 1;  // Makes the first run urgent.
    return unassign_units(worker, units, cause);
  }
  const ReadState* read = worker.find_read(units);
  // Short runs meet their deadlines on a slow link. Only a standby shows that another is faster.
  if (read != nullptr && move_count == 0 && units.begin == get_oldest_index() &&
      !worker.ready_runs.overlaps(units)) {
    const WorkerState* standby =
        find_standby_decoder(units, {.is_retry = true, .avoided_worker_ids = {worker.id}});
    if (standby != nullptr &&
        std::ranges::count(standby->faster_split_ends, *find_split_end(units.begin)) > 0) {
      return unassign_units(worker, units, cause);
    }
  }
  Prediction prediction;
  if (read != nullptr) prediction = timing_.predict_finish(worker, *read, move_count, now_);
  const bool is_in_window = units.begin < get_window_end(get_oldest_index());
  const base::Duration backlog = is_in_window && is_delaying_grants(worker)
                                     ? estimate_backlog(worker, units.end)
                                     : base::Duration{0};
  const bool is_read_slow = prediction.misses_deadline || prediction.remaining_time > backlog;
  prediction.remaining_time = std::max(prediction.remaining_time, backlog);

  constexpr uint32_t kMaxDoublingCount = 10;
  const int64_t part_length = std::min(choose_part_length(worker, units.begin), units.size());
  // A move within a listed split repeats its whole read, which a short delay does not justify.
  const base::Duration min_read_time =
      find_split_end(units.begin) ? rpc::kWorkerHeartbeatInterval : base::Duration{0};
  const base::Duration read_time = std::max(timing_.get_read_time(part_length), min_read_time);
  const base::Duration move_time =
      read_time +
      timing_.get_attempt_time((part_length + worker.pipeline_depth - 1) / worker.pipeline_depth);
  const int backoff_factor = 1 << std::min(move_count, kMaxDoublingCount);
  const bool is_about_to_block =
      is_read_slow && !is_loading() && is_overtaken(units) &&
      now_ - read->started_at >
          (timing_.get_read_time(read->units.size()) + kSuspicionTimeout) * backoff_factor;
  const bool is_read_late = prediction.misses_deadline && prediction.remaining_time > read_time;
  if (!is_about_to_block && !is_read_late &&
      !needs_backup(prediction, base::Duration{0}, move_time * backoff_factor)) {
    return;
  }
  // A slow worker's part is cut to its speed, although any other worker would finish it sooner.
  if (!is_read_slow && is_compute_bound(worker) && backlog < estimate_time_to_idle(units.begin))
    return;
  if (!is_read_slow && units.size() >= 2 * part_length) {
    // The split was assigned before the compute time or the fleet's size was known. A read that
    // has no ready run may be hung, and then moves whole.
    if (read != nullptr && !worker.ready_runs.overlaps(units) && !worker.is_waiting_for_memory)
      return;
    const UnitRange excess{units.begin + part_length, units.end};
    open_units_.move_units(excess, worker.id, kNoWorker, {});
    return send_revocation(worker, excess);
  }
  if (prediction.misses_deadline) cause.interrupted_at = prediction.delayed_since;
  if (is_read_slow && !allows_repeated_read(worker, units, prediction)) return;
  if (is_read_slow && read->is_fetched) timing_.record_moved_read(worker, *read, now_);
  unassign_units(worker, units, cause);
  // A decoder that shares every core with a computation is slow, but has not stalled.
  const bool waits_for_core = prediction.remaining_time != Prediction::kInfinite &&
                              read != nullptr &&
                              (read->is_fetched || !find_split_end(units.begin)) &&
                              std::ranges::count(worker.attempts, pb::ATTEMPT_COMPUTING,
                                                 &AttemptState::phase) >= worker.core_count;
  if (prediction.misses_deadline && !waits_for_core) count_reassignment(worker);
}

// Returns the time for which the fleet has other work while the unit is uncommitted.
base::Duration Scheduler::estimate_time_to_block(UnitIndex index) const {
  const auto granted_count = static_cast<int64_t>(committed_unit_count_ + in_flight_unit_count_);
  return estimate_fleet_time(get_window_end(index) - granted_count);
}

// Returns the time for which workers can get other assignments while the unit is uncommitted.
base::Duration Scheduler::estimate_time_to_idle(UnitIndex index) const {
  int64_t unit_count = 0;
  for (const UnitRange units :
       open_units_.get_ranges(kNoWorker).list_overlaps({0, get_window_end(index)})) {
    unit_count += units.size();
  }
  return estimate_fleet_time(unit_count);
}

base::Duration Scheduler::estimate_fleet_time(int64_t unit_count) const {
  const double seconds = static_cast<double>(unit_count) *
                         base::to_seconds(timing_.get_typical_compute_time()) /
                         static_cast<double>(std::max<uint64_t>(slot_count_, 1));
  constexpr double kMaxSeconds = 1e9;  // Prevents an overflow.
  return base::from_seconds(std::clamp(seconds, 0.0, kMaxSeconds));
}

bool Scheduler::has_idle_worker() const {
  const WorkerState* worker = grant_queue_.find_first();
  return worker != nullptr && pause_reason_.empty() && worker->attempts.empty() &&
         !timing_.is_slow(*worker);
}

// Returns whether a worker that could take a backup has no attempt, and no lost unit needs it
// first. Searches at most once per tick.
bool Scheduler::has_unblocked_worker() {
  const auto* lost = open_units_.get_ranges(kNoWorker).find_next(protocol::kAllUnits.begin);
  if (lost != nullptr && lost->value.aborted_at && pause_reason_.empty() &&
      now_ - *lost->value.aborted_at < rpc::kReassignmentDeadline) {
    return false;
  }
  return std::exchange(probe_searched_at_, now_) != now_ &&
         std::ranges::any_of(requires_preparation() ? read_queue_ : grant_queue_,
                             [](const auto& entry) { return entry.second->attempts.empty(); });
}

// Returns whether the worker might take a hung unit if the servers and the network were available.
bool Scheduler::is_waiting_for_outage(const WorkerState& worker) const {
  const bool may_be_hung =
      worker.has_aborted_attempt ? !worker.aborted_computations.empty() : worker.is_computing();
  if (may_be_hung || worker.has_hung_reader() || !is_eligible(worker)) return false;
  if (!pause_reason_.empty()) return true;
  // Without a commit, it may never have reached the servers. But a failover resets every worker's
  // count, which then shows nothing until some worker has committed again.
  const bool is_count_unknown = rejoin_deadline_ && servers_verified_at_ == started_at_;
  if (worker.committed_unit_count == 0 && !is_count_unknown) return false;
  return worker.is_silent || worker.has_unresponsive_server ||
         std::ranges::any_of(worker.attempts, [this](const AttemptState& attempt) {
           return attempt.is_blocked() && now_ - attempt.blocked_since > kSuspicionTimeout;
         });
}

// Returns whether the servers run, and only some of the workers cannot reach them.
bool Scheduler::is_outage_partial() const {
  const auto reaches_servers = [](const auto& entry) {
    return !entry.second.is_silent && !entry.second.has_unresponsive_server;
  };
  return pause_reason_.empty() && has_cut_off_attempt() &&
         std::ranges::any_of(workers_, reaches_servers);
}

// Examines the run with the most attempts. Others may only be queued behind it in a pipeline. An
// attempt that a failover has aborted counts for as long as its worker computes it.
void Scheduler::check_for_hung_attempts() {
  std::map<UnitIndex, std::vector<UnitTask>> tasks_by_index;
  const bool has_outage = outage_seen_at_ && now_ - *outage_seen_at_ < rpc::kReassignmentDeadline;
  for (const auto& [worker_id, worker] : workers_) {
    const bool is_isolated =
        worker.has_unresponsive_server && now_ - partial_outage_since_ > rpc::kReassignmentDeadline;
    for (const UnitTask& task : worker.aborted_computations) {
      if (uncommitted_units_.covers(task.units)) tasks_by_index[task.units.begin].push_back(task);
    }
    for (const AttemptState& attempt : worker.attempts) {
      const bool is_behind_aborted =
          attempt.phase == pb::ATTEMPT_QUEUED && !worker.aborted_computations.empty();
      // It shows nothing about the unit. is_waiting_for_outage decides whether to wait for it.
      const bool is_cut_off = (!has_outage || is_isolated) && attempt.is_blocked() &&
                              now_ - attempt.blocked_since > options_.outage_timeout;
      if (attempt.is_reserved || attempt.is_start_overdue || is_behind_aborted || is_cut_off)
        continue;
      const bool is_computing = attempt.phase == pb::ATTEMPT_COMPUTING;
      tasks_by_index[attempt.units.begin].push_back(
          {.units = attempt.units,
           .started_at = attempt.granted_at,
           .compute_time = is_computing ? attempt.get_compute_time(now_) : base::Duration{0},
           .inactive_time = attempt.inactive_time});
    }
  }
  if (tasks_by_index.empty()) return;
  std::vector<UnitTask>& tasks =
      std::ranges::max_element(tasks_by_index, {}, [](const auto& entry) {
        return entry.second.size();
      })->second;
  std::ranges::sort(tasks, {}, &UnitTask::started_at);
  const base::Duration typical_time = timing_.get_typical_compute_time();
  failure_policy_.check_for_hang(
      tasks, typical_time > base::Duration{0} ? typical_time : logged_unit_time_, outage_seen_at_,
      now_);
}

// Examines the oldest unit, which any unit that hangs its readers becomes.
void Scheduler::check_for_hung_reads() {
  const UnitIndex index = get_oldest_index();
  if (!requires_preparation() || runs_.find(index) != nullptr) return;
  std::vector<UnitTask> tasks;
  for (const auto& [worker_id, worker] : workers_) {
    if (worker.ready_runs.find(index) != nullptr) return;
    if (const ReadState* read = worker.find_read({index, index + 1})) {
      tasks.push_back({.units = {index, read->units.end},
                       .started_at = read->assigned_at,
                       .inactive_time = worker.reader_inactive_time});
    }
  }
  std::ranges::sort(tasks, {}, &UnitTask::started_at);
  failure_policy_.check_for_hang(tasks, base::Duration{0}, outage_seen_at_, now_);
}

}  // namespace spotps::coordinator

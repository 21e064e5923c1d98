#include "coordinator/scheduler/scheduler.h"

#include <utility>

namespace spotps::coordinator {

Scheduler::Scheduler(const protocol::JobState& state, const SchedulerOptions& options,
                     base::TimePoint now)
    : progress_(state),
      context_(progress_, state, options, now),
      fleet_(context_, progress_),
      leases_(context_, progress_, fleet_, state),
      counters_(context_, progress_, fleet_),
      failover_(context_, progress_, fleet_, leases_, counters_, state.get_scheduler_checkpoint()),
      lengths_(context_, progress_, fleet_, leases_),
      queues_(context_, progress_, fleet_, leases_),
      choice_(context_, progress_, fleet_, leases_, queues_),
      reads_(context_, progress_),
      assigner_(context_, progress_, fleet_, leases_, counters_, failover_, lengths_, queues_,
                choice_, reads_),
      held_units_(context_, progress_, fleet_, leases_, queues_, reads_, assigner_),
      attempts_(context_, progress_, fleet_, leases_, counters_, failover_, queues_, assigner_),
      granter_(context_, progress_, fleet_, leases_, counters_, lengths_, queues_, choice_,
               assigner_, attempts_),
      stragglers_(context_, progress_, fleet_, leases_, counters_, lengths_, queues_, choice_,
                  reads_, assigner_, attempts_, granter_),
      hangs_(context_, progress_, fleet_, leases_, failover_, state),
      status_(context_, progress_, fleet_, leases_, counters_, lengths_) {}

void Scheduler::add_worker(WorkerId worker_id, const pb::WorkerHello& hello, base::TimePoint now) {
  advance_time(now);
  WorkerState* const worker = fleet_.insert_worker(worker_id, hello);
  if (worker == nullptr) return;
  if (hello.term() != 0) {
    if (!worker->is_loader) failover_.record_rejoin(*worker, hello);
    failover_.postpone_assignments();
  }
  queues_.update_queues(*worker);
}

void Scheduler::remove_worker(WorkerId worker_id, base::TimePoint now) {
  advance_time(now);
  if (WorkerState* worker = fleet_.find_worker(worker_id)) end_session(*worker);
}

void Scheduler::handle_report(WorkerId worker_id, const pb::WorkerReport& report,
                              base::TimePoint now) {
  advance_time(now);
  WorkerState* worker = fleet_.find_worker(worker_id);
  if (worker == nullptr) return;
  worker->reported_at = context_.now;
  worker->failure_detector.record_heartbeat(context_.now);
  worker->is_silent = false;
  // Releases and failures are reported once, so they count even in a report that arrives late.
  for (const auto& failure : report.failures()) attempts_.handle_failure(*worker, failure);
  for (const protocol::AttemptId attempt_id : report.released_attempt_ids()) {
    if (worker->find_attempt(attempt_id) != nullptr)
      attempts_.abort_attempt(*worker, attempt_id, context_.now);
  }
  if (report.draining() && !std::exchange(worker->is_draining, true)) {
    assigner_.unassign_units(*worker, protocol::kAllUnits, {.interrupted_at = context_.now});
  }
  if (report.sequence() >= worker->report_sequence) {
    worker->report_sequence = report.sequence();
    worker->has_unresponsive_server = !report.unresponsive_server_ids().empty();
    worker->has_missed_grant = report.has_missed_grant();
    worker->requests_unit =
        report.has_requests_unit() ? std::optional(report.requests_unit()) : std::nullopt;
    worker->can_load = worker->is_loader || report.can_load();
    attempts_.update_attempts(*worker, report);
    if (!worker->is_loader) {
      if (progress_.get_spec().prepares_runs()) held_units_.update_held_units(*worker, report);
      worker->occupied_seconds +=
          context_.utilization.add_usage(report.usage(), worker->core_count);
    }
  }
  queues_.update_queues(*worker);
}

std::optional<Lease> Scheduler::find_lease(protocol::AttemptId attempt_id) const {
  return leases_.find_lease(attempt_id);
}

void Scheduler::accept_commit(protocol::AttemptId attempt_id, base::TimePoint now) {
  advance_time(now);
  WorkerState& winner = leases_.get_owner(attempt_id);
  const AttemptState attempt = *winner.find_attempt(attempt_id);
  if (attempt.is_backup()) {
    context_.backup_budget.refund_backup(
        std::exchange(leases_.get_runs().at(attempt.units.begin).backup_cost, 0));
  }
  context_.servers_verified_at = std::max(context_.servers_verified_at, attempt.granted_at);
  context_.backup_budget.record_commit(fleet_.get_workers().size(), context_.now);
  if (const auto server_wait = context_.timing.record_commit(winner, attempt, context_.now))
    granter_.record_server_wait(*server_wait);
  context_.failure_policy.record_commit(winner, attempt, context_.now);
  fleet_.record_commit(winner);
  leases_.erase_attempt(winner, attempt_id);
  attempts_.revoke_run(attempt.units.begin);
  leases_.get_open_units().erase_units(attempt.units);
  progress_.record_winner(attempt.units);

  context_.utilization.add_commit(attempt.units.size(), std::exchange(winner.occupied_seconds, 0));
  winner.committed_unit_count += attempt.units.size();
  winner.fault_count = 0;
  winner.has_lost_units = winner.has_lost_pull = winner.is_reassignment_counted = false;
  winner.suspended_until = winner.progressed_at = winner.committed_at = context_.now;
  queues_.update_queues(winner);
}

void Scheduler::handle_durable_state(const protocol::JobState& state, base::TimePoint now) {
  advance_time(now);
  const bool was_loading = progress_.is_loading();
  if (!progress_.apply_durable_state(state)) return;
  // The times of load units say nothing about the others.
  counters_.restart_clock_timer(/*waits_for_grant=*/was_loading);
  if (!was_loading) return;
  context_.timing.reset_attempt_times(progress_.get_emulated_time());
  context_.utilization = {};
  for (auto& [worker_id, worker] : fleet_.get_workers()) {
    worker.occupied_seconds = 0;
    worker.recent_compute_times = worker.recent_server_waits = {};
    queues_.update_queues(worker);
  }
}

void Scheduler::set_pause_reason(std::string reason) { context_.pause_reason = std::move(reason); }

void Scheduler::revoke_newer_pushes(base::TimePoint now) {
  advance_time(now);
  attempts_.revoke_pushes_but_oldest();
}

SchedulerEffects Scheduler::take_effects(base::TimePoint now) {
  advance_time(now);
  const std::optional<JobPause>& pause = context_.failure_policy.get_pause();
  // A read can fail far beyond the clock window. The job then goes on for as long as units commit.
  const bool is_pause_early =
      pause && context_.now - context_.servers_verified_at < rpc::kReassignmentDeadline &&
      progress_.get_numbering().get_index(pause->unit) >=
          progress_.get_clock_window_end(progress_.get_oldest_index());
  if (pause && !is_pause_early && !std::exchange(context_.has_failed, true))
    context_.effects.job_pause = pause;
  if (!context_.has_failed) {
    granter_.grant_runs();
    assigner_.assign_units(granter_.get_grant_constraint());
  }
  for (auto& [worker_id, update] : context_.effects.updates) {
    for (pb::WorkerUpdate::Grant& grant : *update.mutable_grants()) {
      grant.set_in_flight_unit_count(leases_.get_in_flight_unit_count());
      grant.set_committed_unit_count(progress_.get_committed_unit_count());
    }
  }
  return std::exchange(context_.effects, {});
}

pb::JobCounters Scheduler::take_counters(base::TimePoint now) {
  advance_time(now);
  failover_.count_missing_workers();
  *counters_.get_counters().mutable_scheduler_checkpoint() = failover_.make_checkpoint();
  assigner_.mark_assignments_logged();
  return std::exchange(counters_.get_counters(), {});
}

void Scheduler::count_skipped_time(base::Duration duration) {
  counters_.add_skipped_time(duration);
}

void Scheduler::advance_time(base::TimePoint now) {
  if (now > context_.now) counters_.count_elapsed_time(now - std::exchange(context_.now, now));
}

void Scheduler::fill_status(bool detailed, pb::JobStatus& status) const {
  status_.fill_status(detailed, status);
}

base::Duration Scheduler::get_attempt_time(int64_t unit_count) const {
  return status_.estimate_attempt_time(unit_count);
}

void Scheduler::tick(base::TimePoint now) {
  advance_time(now);
  queues_.requeue_deferred_workers();
  size_t computing_backup_count = 0;
  fleet_.visit_due_workers([&](WorkerState& worker) {
    worker.is_silent = worker.failure_detector.is_suspected(context_.now);
    if (worker.is_silent) fleet_.record_silence(worker);
    if (worker.is_silent && worker.failure_detector.has_failed(context_.now)) {
      context_.effects.timed_out_worker_ids.push_back(worker.id);
      return end_session(worker);
    }
    if (!context_.fixed_assignment || progress_.is_loading()) stragglers_.check_worker(worker);
    queues_.update_queues(worker);
    fleet_.schedule_check(worker, stragglers_.get_next_check_time(worker));
    computing_backup_count += std::ranges::count_if(worker.attempts, [](const auto& attempt) {
      return attempt.is_backup() && attempt.phase == pb::ATTEMPT_COMPUTING;
    });
  });
  context_.backup_budget.update_probe_interval(context_.timing.get_typical_server_wait(),
                                               computing_backup_count);
  choice_.release_quarantined_units();
  fleet_.update_preferred_workers();
  failover_.retry_lost_assignments();
  assigner_.update_overdue_units();
  context_.utilization.add_interval(
      {.constraint = granter_.find_current_constraint(),
       .worker_count = fleet_.get_trainer_count(),
       .server_wait = context_.timing.get_typical_server_wait(),
       .are_servers_queueing = context_.timing.are_servers_queueing()},
      context_.options.tick_interval);
  if (context_.now - slow_check_time_ >= rpc::kWorkerHeartbeatInterval) {
    slow_check_time_ = context_.now;
    hangs_.check_for_hangs();
  }
}

void Scheduler::end_session(WorkerState& worker) {
  std::vector<UnitTask> lost_tasks;
  lost_tasks.reserve(worker.attempts.size() + worker.reads.size());
  for (const AttemptState& attempt : worker.attempts) {
    lost_tasks.push_back({attempt.units, attempt.granted_at});
  }
  for (const ReadState& read : worker.reads) {
    const std::vector<UnitRange> parts =
        leases_.get_open_units().get_assignees().list_overlaps(read.units);
    if (!parts.empty()) lost_tasks.push_back({{parts[0].begin, read.units.end}, read.assigned_at});
  }
  context_.failure_policy.remove_worker(
      worker, lost_tasks, fleet_.has_healthier_worker(worker, lost_tasks), context_.now);

  const base::TimePoint interrupted_at = worker.is_silent ? worker.reported_at : context_.now;
  while (!worker.attempts.empty())
    attempts_.abort_attempt(worker, worker.attempts.back().id, interrupted_at);
  assigner_.unassign_units(worker, protocol::kAllUnits, {.interrupted_at = interrupted_at});
  reads_.remove_reads(worker);
  queues_.dequeue_worker(worker);
  counters_.count_departure(worker, interrupted_at);
  fleet_.erase_worker(worker);
  queues_.requeue_deferred_workers();
}

size_t Scheduler::count_units_in_flight() const { return leases_.get_runs().size(); }

bool Scheduler::has_unlogged_assignments() const { return assigner_.has_unlogged_assignments(); }

void Scheduler::record_server_load(protocol::ServerId server_id, double busy_seconds) {
  context_.utilization.add_server_load(server_id, busy_seconds);
}

FleetLoad Scheduler::get_fleet_load() const {
  return context_.utilization.get_load(fleet_.get_trainer_count());
}

}  // namespace spotps::coordinator

#pragma once

#include <optional>
#include <string>

#include "coordinator/scheduler/hang_detector.h"
#include "coordinator/scheduler/held_units_tracker.h"
#include "coordinator/scheduler/scheduler_status.h"
#include "coordinator/scheduler/straggler_policy.h"

namespace spotps::coordinator {

// Assigns the input of one job to workers, and leases its units to them, during one term. Performs
// no I/O: the caller passes events in and then collects their effects with take_effects. Unknown
// worker IDs are ignored. docs/scheduling.md describes the rules.
//
// All times are those of an rpc::RunningClock.
class Scheduler {
 public:
  // Requires: state is durable, has a job, and includes this coordinator's TermStarted. state is
  // not retained.
  Scheduler(const protocol::JobState& state, const SchedulerOptions& options, base::TimePoint now);
  Scheduler(const Scheduler&) = delete;

  // Call once the worker has been sent its WorkerWelcome.
  void add_worker(WorkerId worker_id, const pb::WorkerHello& hello, base::TimePoint now);

  // The worker's connection has closed: aborts its attempts.
  void remove_worker(WorkerId worker_id, base::TimePoint now);

  void handle_report(WorkerId worker_id, const pb::WorkerReport& report, base::TimePoint now);

  // Returns the lease of a live attempt: granted, and neither aborted nor accepted. Its unit has
  // no winner, so the attempt may commit.
  std::optional<Lease> find_lease(protocol::AttemptId attempt_id) const;

  // Makes the attempt its unit's winner, ends its lease and aborts the unit's other attempts. Call
  // when the commit record is queued for appending; it cannot be undone within the term.
  // Requires find_lease(attempt_id).
  void accept_commit(protocol::AttemptId attempt_id, base::TimePoint now);

  // Returns the number of runs that have a live attempt.
  size_t count_units_in_flight() const;

  // Call with the durable state after each batch. Only this opens new clocks for grants.
  void handle_durable_state(const protocol::JobState& state, base::TimePoint now);

  // Grants only backup attempts while reason, the status's wait_reason, is not empty.
  void set_pause_reason(std::string reason);
  // Revokes the attempts that are sending their updates, except for the oldest. They hold space on
  // the servers for which it may be waiting.
  void revoke_newer_pushes(base::TimePoint now);

  void tick(base::TimePoint now);

  // Adds time for which the clock stood still to the counters of elapsed time.
  void count_skipped_time(base::Duration duration);

  // Makes the grants that the events so far allow, and returns all effects since the last call.
  // Cheap when there are none; call it after each event or group of events.
  SchedulerEffects take_effects(base::TimePoint now);

  // Returns the counters since the last call, for a counters_added record. Sets every field but
  // rejected_push_count.
  pb::JobCounters take_counters(base::TimePoint now);

  // Returns whether units of a split have had their first assignment since take_counters.
  bool has_unlogged_assignments() const;

  // Sets worker_count, useful_worker_count, the excluded workers and wait_reason, and if detailed
  // also workers, partition_owners, open_clocks and blocking_units.
  void fill_status(bool detailed, pb::JobStatus& status) const;

  // For the status only. busy_seconds is ServerResources.busy_seconds.
  void record_server_load(protocol::ServerId server_id, double busy_seconds);

  FleetLoad get_fleet_load() const;

  // Returns the usual time from the grant of a run to its commit. A stall does not change it.
  base::Duration get_attempt_time(int64_t unit_count) const;

 private:
  void advance_time(base::TimePoint now);
  void end_session(WorkerState& worker);

  // Each part uses only those above it.
  JobProgress progress_;
  SchedulerContext context_;
  WorkerFleet fleet_;
  LeaseTable leases_;
  SchedulerCounters counters_;
  Failover failover_;
  RunLengths lengths_;
  WorkerQueues queues_;
  WorkerChoice choice_;
  ReadTracker reads_;
  ReadAssigner assigner_;
  HeldUnitsTracker held_units_;
  AttemptTracker attempts_;
  Granter granter_;
  StragglerPolicy stragglers_;
  HangDetector hangs_;
  SchedulerStatus status_;
  base::TimePoint slow_check_time_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/attempt_tracker.h"
#include "coordinator/scheduler/concurrency_limit.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/read_assigner.h"
#include "coordinator/scheduler/run_lengths.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/worker_choice.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Grants runs and their backups, as far as the clock window and the limits allow.
class Granter {
 public:
  Granter(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
          LeaseTable& leases, SchedulerCounters& counters, const RunLengths& lengths,
          WorkerQueues& queues, WorkerChoice& choice, ReadAssigner& assigner,
          AttemptTracker& attempts);

  // Makes the grants that the events so far allow.
  void grant_runs();

  void record_server_wait(base::Duration wait);

  // Returns nullopt if a new run of these units may start.
  std::optional<Constraint> find_constraint(UnitRange units) const;

  Constraint find_current_constraint() const;

  Constraint get_grant_constraint() const { return grant_constraint_; }

 private:
  void grant_backups();
  void grant_prepared_backups(UnitRange units);
  Constraint grant_ready_runs();
  Constraint grant_unassigned_units();
  void start_run(WorkerState& worker, UnitRange units);
  void grant_attempt(WorkerState& worker, UnitRange units);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  const RunLengths& lengths_;
  WorkerQueues& queues_;
  WorkerChoice& choice_;
  ReadAssigner& assigner_;
  AttemptTracker& attempts_;
  ConcurrencyLimit server_limit_;
  Constraint grant_constraint_ = Constraint::kWorkers;  // What ended the last round of grants.
};

}  // namespace spotps::coordinator

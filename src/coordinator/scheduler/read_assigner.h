#pragma once

#include "coordinator/scheduler/failover.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/read_tracker.h"
#include "coordinator/scheduler/run_lengths.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/seek_hints.h"
#include "coordinator/scheduler/worker_choice.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Decides which worker reads what. See journal/splits.md.
class ReadAssigner {
 public:
  ReadAssigner(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
               LeaseTable& leases, SchedulerCounters& counters, Failover& failover,
               const RunLengths& lengths, WorkerQueues& queues, WorkerChoice& choice,
               ReadTracker& reads)
      : context_(context),
        progress_(progress),
        fleet_(fleet),
        leases_(leases),
        counters_(counters),
        failover_(failover),
        lengths_(lengths),
        queues_(queues),
        choice_(choice),
        reads_(reads) {}

  void assign_units(Constraint grant_constraint);

  // The same read serves the interrupted units that follow, as after a worker's silence.
  void assign_backup(WorkerState& worker, UnitRange run);

  // The worker keeps what it holds, and is still granted the runs that it has ready first.
  void unassign_units(WorkerState& worker, UnitRange units, RetryState cause);

  // The worker drops the units, and they are assigned again as if it had never had them.
  void take_back_units(WorkerState& worker, UnitRange units);

  // Takes back all input but that of aborted attempts and backups. The rest of a split would keep
  // the spare busy for many units.
  void empty_spare(WorkerState& worker);

  void send_revocation(WorkerState& worker, UnitRange units);
  void update_overdue_units();
  void mark_assignments_logged();

  bool has_unlogged_assignments() const { return has_unlogged_assignments_; }

  SeekHints& get_seek_hints() { return seek_hints_; }

 private:
  bool may_read_ahead(UnitIndex index, Constraint grant_constraint) const;
  bool is_urgent(UnitRange units) const;
  bool is_overdue(UnitRange units, const RetryState& retry) const;
  std::optional<UnitRange> find_overdue_units(const WorkerState& worker);
  bool follows_read(UnitIndex index) const;
  UnitRange choose_part(UnitRange units) const;
  std::optional<UnitRange> skip_congested_hosts(const WorkerState& worker,
                                                std::optional<UnitRange> units);
  std::optional<UnitRange> choose_split(const WorkerState& worker, UnitRange units) const;
  UnitIndex find_read_end(const WorkerState& worker, UnitRange units, const RetryState& retry);
  void assign_split(WorkerState& worker, UnitRange units);
  void set_assignee(const WorkerState& worker, UnitRange units, int64_t run_length);
  void send_assignment(WorkerState& worker, UnitRange units, int64_t run_length,
                       UnitIndex urgent_end);
  pb::WorkerUpdate& start_input_update(WorkerState& worker);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  Failover& failover_;
  const RunLengths& lengths_;
  WorkerQueues& queues_;
  WorkerChoice& choice_;
  ReadTracker& reads_;
  SeekHints seek_hints_;
  bool has_overdue_units_ = false;  // As of the last tick.
  bool has_unlogged_assignments_ = false;
};

}  // namespace spotps::coordinator

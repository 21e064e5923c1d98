#pragma once

#include "coordinator/scheduler/attempt_tracker.h"
#include "coordinator/scheduler/granter.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/read_assigner.h"
#include "coordinator/scheduler/read_tracker.h"
#include "coordinator/scheduler/run_lengths.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/worker_choice.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Moves, recalls or backs up the reads and attempts that are late. See journal/one-backup-rule.md.
class StragglerPolicy {
 public:
  StragglerPolicy(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                  LeaseTable& leases, SchedulerCounters& counters, const RunLengths& lengths,
                  WorkerQueues& queues, const WorkerChoice& choice, ReadTracker& reads,
                  ReadAssigner& assigner, AttemptTracker& attempts, Granter& granter)
      : context_(context),
        progress_(progress),
        fleet_(fleet),
        leases_(leases),
        counters_(counters),
        lengths_(lengths),
        queues_(queues),
        choice_(choice),
        reads_(reads),
        assigner_(assigner),
        attempts_(attempts),
        granter_(granter) {}

  void check_worker(WorkerState& worker);

  // Returns when to look at the worker again if no event concerns it. A delay is polled with a
  // resolution in proportion to its length.
  base::TimePoint get_next_check_time(const WorkerState& worker) const;

 private:
  size_t count_prior_attempts(const AttemptState& attempt);
  void check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                            const Prediction& prediction);
  void check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                             const Prediction& prediction);
  size_t choose_probe_size(const WorkerState& worker) const;
  const WorkerQueue& get_backup_queue() const;
  bool lags_clock_window(UnitRange units) const;
  bool is_delaying_grants(const WorkerState& worker) const;
  bool needs_second_reader(const WorkerState& worker, UnitRange units) const;
  void check_assigned_units(WorkerState& worker, UnitRange units);
  int64_t count_units_to_share(const WorkerState& worker, UnitRange units,
                               base::Duration backlog) const;
  base::Duration estimate_time_to_block(UnitIndex index) const;
  base::Duration estimate_time_to_idle(UnitIndex index) const;
  base::Duration estimate_fleet_time(int64_t unit_count) const;
  bool has_idle_worker() const;
  bool has_unblocked_worker(bool may_use_spare);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  const RunLengths& lengths_;
  WorkerQueues& queues_;
  const WorkerChoice& choice_;
  ReadTracker& reads_;
  ReadAssigner& assigner_;
  AttemptTracker& attempts_;
  Granter& granter_;
  std::optional<base::TimePoint> probe_searched_at_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/failover.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/read_assigner.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Follows live attempts through their workers' reports, and ends those that will not commit.
class AttemptTracker {
 public:
  AttemptTracker(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                 LeaseTable& leases, SchedulerCounters& counters, Failover& failover,
                 WorkerQueues& queues, ReadAssigner& assigner)
      : context_(context),
        progress_(progress),
        fleet_(fleet),
        leases_(leases),
        counters_(counters),
        failover_(failover),
        queues_(queues),
        assigner_(assigner) {}

  // A grant ends the reassignment of its units.
  void record_grant(const AttemptState& attempt);

  void update_attempts(WorkerState& worker, const pb::WorkerReport& report);
  void handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure);
  void revoke_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                      base::TimePoint interrupted_at);
  void revoke_run(UnitIndex index);
  void revoke_pushes_but_oldest();
  void abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                     std::optional<base::TimePoint> interrupted_at);

 private:
  void update_attempt(WorkerState& worker, AttemptState& attempt,
                      const pb::WorkerReport::Attempt& reported_attempt);
  void revoke_queued_duplicates(const WorkerState& worker, AttemptState& attempt);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  Failover& failover_;
  WorkerQueues& queues_;
  ReadAssigner& assigner_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/read_assigner.h"
#include "coordinator/scheduler/read_tracker.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Makes the assignments follow what workers report to hold.
class HeldUnitsTracker {
 public:
  HeldUnitsTracker(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                   LeaseTable& leases, WorkerQueues& queues, ReadTracker& reads,
                   ReadAssigner& assigner)
      : context_(context),
        progress_(progress),
        fleet_(fleet),
        leases_(leases),
        queues_(queues),
        reads_(reads),
        assigner_(assigner) {}

  // The report is the truth about what the worker holds. Assignments follow it in both directions,
  // which covers releases, lost messages and a failover.
  void update_held_units(WorkerState& worker, const pb::WorkerReport& report);

 private:
  WorkerState* find_overtaking_reader(const WorkerState& worker, UnitRange units);
  void adopt_units(WorkerState& worker, UnitRange units);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  WorkerQueues& queues_;
  ReadTracker& reads_;
  ReadAssigner& assigner_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// Chooses how many units a run or an assignment covers. See journal/splits.md.
class RunLengths {
 public:
  RunLengths(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
             LeaseTable& leases)
      : context_(context), progress_(progress), fleet_(fleet), leases_(leases) {}

  // Returns the length of a run in an unlimited fleet, if open_count units may be in flight.
  double get_min_run_length(double open_count, base::Duration unit_time, uint32_t max_length) const;

  // Short runs let more workers share the units that may be in flight, and long ones cost the
  // servers less. So a run is the worker's share, but grows for as long as it would spend more time
  // on the servers than in its computation.
  int64_t choose_run_length(const WorkerState& worker, UnitIndex index) const;

  // Returns the first run of the unassigned units.
  UnitRange choose_run(const WorkerState& worker, UnitRange units) const;

  // Returns the least length of an assignment that cuts a split: the worker's share of the clock
  // window, unless it would compute that in less time than a read takes. Toward the job's end,
  // parts shrink for as long as they are worth a read.
  int64_t choose_part_length(const WorkerState& worker, UnitIndex index) const;

  // Returns whether the worker takes longer to compute a listed split than to read it.
  bool is_compute_bound(const WorkerState& worker) const;

 private:
  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
};

}  // namespace spotps::coordinator

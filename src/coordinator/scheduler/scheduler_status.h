#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/run_lengths.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// Describes the scheduler in a JobStatus.
class SchedulerStatus {
 public:
  SchedulerStatus(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                  LeaseTable& leases, SchedulerCounters& counters, const RunLengths& lengths)
      : context_(context),
        progress_(progress),
        fleet_(fleet),
        leases_(leases),
        counters_(counters),
        lengths_(lengths) {}

  void fill_status(bool detailed, pb::JobStatus& status) const;
  base::Duration estimate_attempt_time(int64_t unit_count) const;

 private:
  uint32_t estimate_useful_worker_count() const;
  std::string describe_wait() const;
  std::string describe_state(const WorkerState& worker) const;
  std::vector<pb::BlockingUnit> list_blocking_units(size_t max_count) const;
  void add_open_clocks(pb::JobStatus& status) const;

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  const RunLengths& lengths_;
};

}  // namespace spotps::coordinator

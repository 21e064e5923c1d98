#pragma once

#include "coordinator/scheduler/failover.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// Tells a unit that hangs every worker from an outage, for the FailurePolicy.
class HangDetector {
 public:
  HangDetector(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
               LeaseTable& leases, Failover& failover, const protocol::JobState& state);

  // Call it once in each rpc::kWorkerHeartbeatInterval.
  void check_for_hangs();

 private:
  void request_server_probes();
  bool is_waiting_for_outage(const WorkerState& worker) const;
  bool is_outage_partial() const;
  void check_for_hung_attempts();
  void check_for_hung_reads();

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  Failover& failover_;
  // An upper bound on the mean time of the units that were committed before this scheduler.
  std::optional<base::Duration> logged_unit_time_;
  base::TimePoint partial_outage_since_;  // The last time that is_outage_partial was false.
  base::TimePoint next_server_probe_at_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/scheduler_counters.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// What a scheduler inherits from the previous term, and what it logs for the next.
class Failover {
 public:
  Failover(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
           LeaseTable& leases, SchedulerCounters& counters,
           const pb::SchedulerCheckpoint& checkpoint);

  // Coordinators share no clock, so the workers tell when the previous one was last heard.
  void record_rejoin(const WorkerState& worker, const pb::WorkerHello& hello);

  // More workers of the previous coordinator may follow this one. The last tenth of a fleet holds
  // too few units to leave the store idle for.
  void postpone_assignments();

  void record_grant(UnitRange units);

  // A worker that was lost with the previous coordinator has no session whose end would do this. A
  // fleet of only new workers has no backlog, and reads in the input's order.
  void retry_lost_assignments();

  // A worker that was lost while no coordinator was active never has a session with this one.
  void count_missing_workers();

  pb::SchedulerCheckpoint make_checkpoint() const;

  base::TimePoint get_assignments_start_at() const { return assignments_start_at_; }
  std::optional<base::TimePoint> get_rejoin_deadline() const { return rejoin_deadline_; }

 private:
  double get_failover_seconds() const;
  void add_assigned_bounds(pb::SchedulerCheckpoint& checkpoint) const;
  void inherit_assignments(const pb::SchedulerCheckpoint& checkpoint);

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  SchedulerCounters& counters_;
  // After a failover, workers have until then to report the units that they hold.
  base::TimePoint assignments_start_at_;
  uint32_t rejoined_count_ = 0;  // The trainer count when that was last postponed.
  // Assigned by earlier coordinators. Those that no worker has reported by rejoin_deadline_ are
  // lost.
  protocol::RangeSet inherited_assignments_;
  std::optional<base::TimePoint> rejoin_deadline_;  // Unset until a worker rejoins.
  // The previous coordinator's workers that have neither rejoined nor been counted as lost.
  uint32_t missing_worker_count_ = 0;
  uint32_t previous_busy_worker_count_ = 0;
  double earlier_failover_seconds_ = 0;
  std::optional<base::Duration> outage_time_;  // Without an active coordinator, before this term.
  UnitIndex first_oldest_index_ = 0;           // The oldest uncommitted unit at its start.
  std::optional<base::TimePoint> first_oldest_granted_at_;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

// Observes the scheduler for the job's report. No decision depends on it.
class SchedulerCounters {
 public:
  SchedulerCounters(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet)
      : context_(context), progress_(progress), fleet_(fleet) {}

  // Call it at each grant.
  void start_clock_timer();

  // Call it when min_clock advances.
  void restart_clock_timer(bool waits_for_grant);

  void count_elapsed_time(base::Duration duration);
  void add_skipped_time(base::Duration duration);
  void count_departure(WorkerState& worker, base::TimePoint interrupted_at);

  // Counts one for each fault of a worker, however many units it held.
  void count_reassignment(WorkerState& worker);

  // Resets interrupted_at.
  void record_reassignment_time(std::optional<base::TimePoint>& interrupted_at);

  pb::JobCounters& get_counters() { return counters_; }
  std::optional<base::TimePoint> get_clock_advanced_at() const { return clock_advanced_at_; }

 private:
  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  pb::JobCounters counters_;
  std::optional<base::TimePoint> clock_advanced_at_;  // Unset until the first grant.
};

}  // namespace spotps::coordinator

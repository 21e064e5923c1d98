#pragma once

#include <chrono>
#include <cstdint>

#include "base/executor.h"

namespace spotps::coordinator {

// journal/scheduling-mechanisms.md measures what each mechanism gains.
struct SchedulerOptions {
  // The period at which the caller must call Scheduler::tick.
  base::Duration tick_interval = std::chrono::milliseconds(20);
  // The part of a gap between two events that exceeds this is a pause of the coordinator.
  base::Duration max_event_gap = std::chrono::milliseconds(200);

  // A worker that sends no report for this long gets no work, and its units get backup attempts.
  base::Duration silence_threshold = std::chrono::milliseconds(900);
  // A worker that sends no report for this long is removed.
  base::Duration heartbeat_timeout = std::chrono::seconds(3);
  // An attempt that its worker's reports omit for this long is aborted.
  base::Duration unlisted_timeout = std::chrono::milliseconds(1500);
  // An attempt that computes, uses no CPU, or alone waits for servers for this long gets a backup
  // attempt. Each of the three is extended if recent units did so for about as long, and doubled
  // for each further attempt of a unit.
  base::Duration progress_deadline = std::chrono::seconds(4);

  // A worker's next unit is granted this long before its running unit is expected to end.
  base::Duration grant_lead_time = std::chrono::milliseconds(80);
  // Attempts that a worker may hold, pushes included, per unit of its pipeline_depth.
  uint32_t max_attempts_per_slot = 18;
  // A worker or an attempt that takes this many times the usual compute time is slow.
  double slow_ratio = 2.0;
  // The share of compute time that may go to backups which lose to an overdue attempt.
  double speculation_fraction = 0.005;

  // A unit that has failed this many times fails the job.
  uint32_t max_unit_failures = 4;
  // A worker that fails or stalls gets no work for this long, doubled for each repetition.
  base::Duration min_suspension = std::chrono::milliseconds(100);
  base::Duration max_suspension = std::chrono::seconds(10);

  // For measuring one mechanism at a time.
  bool enable_backups = true;
  bool enable_recalls = true;
};

}  // namespace spotps::coordinator

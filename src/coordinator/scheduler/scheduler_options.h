#pragma once

#include <chrono>
#include <string>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::coordinator {

// Timeouts are derived from rpc/timing.h. journal/one-backup-rule.md measures what each mechanism
// gains.
struct SchedulerOptions {
  // The period at which the caller must call Scheduler::tick.
  base::Duration tick_interval = std::chrono::milliseconds(20);
  // A worker's next attempt is granted this long before its running one is expected to end. A
  // job with a max_pipeline_depth has no such delay.
  base::Duration grant_lead_time = std::chrono::milliseconds(80);
  // The most compute time that a run of several units should take.
  base::Duration run_time = std::chrono::milliseconds(250);
  // The job pauses when a unit has failed, or has hung on every worker, for this long.
  base::Duration outage_timeout = std::chrono::minutes(2);

  // The share of compute time that may go to backups that lose. Only the reassignment deadline
  // overdraws it.
  double backup_fraction = 0.005;

  // Optional. Returns the input of a unit that pauses the job, or an empty string.
  std::string (*describe_unit_input)(const pb::JobSpec&, protocol::UnitId) = nullptr;

  // For measuring one mechanism at a time.
  bool enable_backups = true;
  bool enable_recalls = true;
  bool enable_moves = true;
  bool enable_read_ordering = true;
  bool enable_concurrency_limits = true;
};

}  // namespace spotps::coordinator

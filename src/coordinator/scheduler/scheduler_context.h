#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/scheduler/backup_policy.h"
#include "coordinator/scheduler/failure_policy.h"
#include "coordinator/scheduler/fixed_assignment.h"
#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/timing_model.h"
#include "coordinator/scheduler/utilization_meter.h"

namespace spotps::coordinator {

// A search among workers or units looks at this many, which bounds an event's cost.
constexpr size_t kMaxCandidateCount = 64;
// A store or the servers may take this long whatever their load. journal/splits.md measures it.
constexpr base::Duration kToleratedLatency = std::chrono::milliseconds(250);

struct [[nodiscard]] SchedulerEffects {
  // The fields that describe the job are not set. Send each at once.
  std::map<WorkerId, pb::WorkerUpdate> updates;
  // To be logged as AttemptsAborted. Every granted attempt that is not passed to accept_commit
  // appears here exactly once. Answer REJECTED for one only when that record is durable.
  std::vector<protocol::AttemptId> aborted_attempt_ids;
  // Already removed from the scheduler; the caller closes their connections.
  std::vector<WorkerId> timed_out_worker_ids;
  // Set at most once, and no grant follows.
  std::optional<JobPause> job_pause;
};

// The time, measurements and output that all parts of a Scheduler share.
struct SchedulerContext {
  SchedulerContext(const JobProgress& progress, const protocol::JobState& state,
                   const SchedulerOptions& options, base::TimePoint now)
      : options(options),
        started_at(now),
        now(now),
        timing(options, progress.is_loading() ? base::Duration{0} : progress.get_emulated_time(),
               /*prefetches_pulls=*/progress.get_spec().max_pipeline_depth() > 0),
        backup_budget(options.backup_fraction, now),
        failure_policy(progress.get_numbering(), options.outage_timeout, now),
        servers_verified_at(now) {
    if (progress.get_spec().policy() != pb::POLICY_REASSIGN)
      fixed_assignment.emplace(state.get_spec().partition_count());
  }

  const SchedulerOptions options;
  const base::TimePoint started_at;
  base::TimePoint now;
  TimingModel timing;
  BackupBudget backup_budget;
  FailurePolicy failure_policy;
  UtilizationMeter utilization;
  std::optional<FixedAssignment> fixed_assignment;  // Unset under POLICY_REASSIGN.
  std::string pause_reason;                         // See Scheduler::set_pause_reason.
  bool has_failed = false;                          // SchedulerEffects::job_pause has been set.
  // Servers were reachable at this time: an attempt granted then has committed.
  base::TimePoint servers_verified_at;
  // The start of the last wait for servers that lost its race while other attempts got through.
  base::TimePoint isolation_seen_at;
  // The last time that a worker rejoined, or waited for the end of an outage.
  std::optional<base::TimePoint> outage_seen_at;
  SchedulerEffects effects;
};

}  // namespace spotps::coordinator

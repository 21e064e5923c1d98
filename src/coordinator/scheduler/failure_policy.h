#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// A worker's failures since its last commit. A restarted worker inherits them.
struct WorkerFailures {
  std::string worker_name;
  std::string reason;  // Of the last failure.
  base::TimePoint failed_at;
  // When another worker first committed a unit that had failed on this one.
  std::optional<base::TimePoint> contradicted_at;
  uint32_t crash_count = 0;  // Processes that ended with a task, and before their first commit.
  bool is_excluded = false;
};

struct JobPause {
  protocol::UnitId unit;
  std::string reason;              // Names the unit.
  bool has_error_message = false;  // A worker has reported the cause.
};

// Returns the delay after fault_count consecutive faults, which is within kReassignmentDeadline.
base::Duration compute_backoff(uint32_t fault_count);

// Finds the cause of tasks that fail, hang or lose their worker, by comparing what happens to
// one unit on other workers and to other units on one worker. Performs no I/O.
//
// - A bad worker keeps failing or crashing after its unit has succeeded elsewhere. It is excluded:
//   its failures count against no unit, until it commits again.
// - A bad unit keeps failing, hanging or ending its workers while other units do not. The job
//   pauses.
// - Anything else is an outage. The job pauses when a unit has failed for outage_timeout.
class FailurePolicy {
 public:
  FailurePolicy(protocol::UnitNumbering numbering, base::Duration outage_timeout,
                base::TimePoint now)
      : numbering_(numbering),
        outage_timeout_(outage_timeout),
        fleet_changed_at_(now),
        suspects_held_until_(now) {}

  void add_worker(WorkerState& worker, base::TimePoint now);
  // The worker's process has reconnected, so no unit has crashed it.
  void withdraw_losses(const WorkerState& worker);
  // has_healthier_worker: another worker is known to complete or to survive its tasks.
  void remove_worker(WorkerState& worker, std::span<const UnitTask> lost_tasks,
                     bool has_healthier_worker, base::TimePoint now);
  // task is unset if its units have been committed elsewhere.
  void record_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure,
                      const std::optional<UnitTask>& task, base::TimePoint now);
  // A worker has read the units, which ends the outage that their failed reads belong to.
  void record_prepared_units(protocol::UnitRange units);
  void record_commit(WorkerState& worker, const AttemptState& attempt, base::TimePoint now);

  // tasks are all those of one unit, the oldest first. typical_time is their usual time, if that is
  // known. An outage may have kept other workers from trying the unit until outage_seen_at.
  void check_for_hang(std::span<const UnitTask> tasks, std::optional<base::Duration> typical_time,
                      std::optional<base::TimePoint> outage_seen_at, base::TimePoint now);

  // Returns whether several tasks of one of the units have failed or lost their worker. Give such a
  // unit to a random worker that holds no other suspect, so that the outcome is evidence about it.
  bool has_suspect(protocol::UnitRange units) const;
  // Returns whether grants of suspects must wait. They share one backoff, which shows whether
  // workers also depart while no suspect runs.
  bool are_suspects_quarantined(base::TimePoint now) const { return now < suspects_held_until_; }

  // Continues the outage timeout and the counts of a unit from the previous coordinator.
  void restore_unit(const pb::SchedulerCheckpoint::FailingUnit& unit, base::TimePoint now);
  // Adds the oldest units that fail or lose their workers.
  void fill_checkpoint(pb::SchedulerCheckpoint& checkpoint) const;

  // Set once the job must pause.
  const std::optional<JobPause>& get_pause() const { return pause_; }

  // Returns a status's wait_reason, or an empty string if no unit is suspect.
  std::string describe_retries() const;
  // Sets excluded_worker_count and excluded_workers.
  void fill_status(const std::map<WorkerId, WorkerState>& workers, base::TimePoint now,
                   pb::JobStatus& status) const;

 private:
  // Worker time, and the workers that departed during it.
  struct Exposure {
    double worker_seconds = 0;
    int64_t departure_count = 0;
  };

  // The first unit, still uncommitted, of a task that has failed or lost its worker.
  struct UnitHistory {
    uint32_t fault_count = 0;

    std::vector<std::shared_ptr<WorkerFailures>> failed_workers;
    // The rest of this group omits failures on excluded workers.
    uint32_t failure_count = 0;
    uint32_t reproducible_failure_count = 0;
    uint32_t isolated_failure_count = 0;  // While no other unit was failing.
    base::TimePoint first_failed_at;
    base::TimePoint last_failed_at;
    base::Duration failing_time{0};
    std::string last_failure;
    bool has_failed_attempt = false;  // In this term. The other failures are those of reads.
    bool has_recovered = false;       // Only reads have failed, and their outage has ended.

    // This group omits workers that may be the cause of their own departure.
    uint32_t loss_count = 0;
    std::vector<uint64_t> lost_process_nonces;  // Of the losses in this term.
    Exposure fleet_exposure_at_first_loss;      // Negative if that preceded this term.
    double lost_attempt_seconds = 0;            // After the first loss.
  };

  void reset_failures(UnitHistory& history);
  void record_unit_failure(const UnitTask& task, pb::FailureKind kind, UnitHistory& history,
                           base::TimePoint now);
  void record_crash(WorkerState& worker, base::TimePoint now);
  void record_loss(const WorkerState& worker, const UnitTask& task, base::TimePoint now);
  void record_fault(UnitHistory& history, base::TimePoint now);
  void update_exposure(base::TimePoint now);
  std::string describe_unit(protocol::UnitIndex index) const;
  void pause_job(protocol::UnitRange units, std::string_view description);

  protocol::UnitNumbering numbering_;
  base::Duration outage_timeout_;
  std::map<protocol::UnitIndex, UnitHistory> units_;
  size_t failing_unit_count_ = 0;
  // The latest grant time of an attempt that has committed.
  base::TimePoint succeeded_grant_time_;

  // By worker name without a process ID.
  std::multimap<std::string, std::shared_ptr<WorkerFailures>> departed_workers_;
  base::TimePoint departed_workers_pruned_at_;

  size_t worker_count_ = 0;
  Exposure fleet_exposure_;
  base::TimePoint fleet_changed_at_;

  base::TimePoint suspects_held_until_;
  std::optional<JobPause> pause_;
};

}  // namespace spotps::coordinator

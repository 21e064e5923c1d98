#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {

// Decides which workers take which units, for both assignments and grants.
class WorkerChoice {
 public:
  WorkerChoice(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
               LeaseTable& leases, WorkerQueues& queues)
      : context_(context), progress_(progress), fleet_(fleet), leases_(leases), queues_(queues) {}

  // While units are long, one worker is the spare, and takes only retries and backups. It is the
  // one that will be free first. Call it before grants. See journal/spare-worker.md.
  void choose_spare();
  bool is_spare(const WorkerState& worker) const { return worker.id == spare_id_; }

  // A retry goes to a preferred worker, or to any if the fleet has none for it. The same holds
  // among those for a worker that has committed, if the retry needs one. It may be an avoided
  // worker if no other has committed: has_healthier_worker relies on such a worker receiving the
  // retry.
  bool accepts_units(const WorkerState& worker, UnitRange units, const RetryState& retry);

  // Returns the first unassigned range from first_index on that the worker accepts.
  std::optional<UnitRange> find_unassigned_units(const WorkerState& worker, UnitIndex first_index);

  // Returns whether another worker could be offered earlier units than those of its search.
  bool has_skipped_units(UnitIndex first_index, std::optional<UnitRange> found_units) const;

  // Prefers the idle worker that has committed last.
  // A worker with a late attempt would probably be late with the backup too.
  WorkerState* find_backup_worker(const WorkerQueue& queue, UnitRange units);

  // Also shuffles the queues. The worker that has been idle longest may be the next to be revoked,
  // and a suspect that always went to it would seem to kill its workers.
  void release_quarantined_units();

 private:
  bool is_healthy(const WorkerState& worker) const;
  bool is_spare_free_of_cost() const;
  bool needs_spare();

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  WorkerQueues& queues_;
  WorkerId spare_id_ = kNoWorker;
  bool has_quarantined_units_ = false;
};

}  // namespace spotps::coordinator

#pragma once

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/lease_table.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"
#include "coordinator/scheduler/worker_queue.h"

namespace spotps::coordinator {

// Orders the workers that can take a grant, and those that can take an assignment.
class WorkerQueues {
 public:
  WorkerQueues(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
               LeaseTable& leases)
      : context_(context), progress_(progress), fleet_(fleet), leases_(leases) {}

  void update_queues(WorkerState& worker);

  // A worker that cannot take the units on offer leaves the queue until its next event, or until
  // requeue_deferred_workers. Call that at each tick, and when a lost worker's units are offered.
  void defer_worker(WorkerQueue& queue, WorkerState& worker);
  void requeue_deferred_workers();

  void dequeue_worker(WorkerState& worker);

  // Returns the number of attempts that hold or wait for a compute slot, or nullopt if the worker
  // must not get another. A slot takes a second attempt only when its first is nearly finished, so
  // that a run spends little time in a queue while it counts as in flight.
  std::optional<uint32_t> count_busy_slots(const WorkerState& worker) const;

  // Another worker may have cut the same units differently, and leased or committed some of them.
  std::optional<UnitRange> find_ready_run(const WorkerState& worker) const;

  // Orders aborted runs first, and the others by age. ready_run is the result of find_ready_run.
  int64_t get_grant_rank(const WorkerState& worker, UnitRange ready_run) const;

  // A worker does its oldest units first, so only those before index delay an assignment there. The
  // oldest open unit can therefore always be assigned.
  bool has_read_capacity(const WorkerState& worker, UnitIndex index) const;

  // Returns the time in which the worker computes its attempts and its assigned units before end.
  base::Duration estimate_backlog(const WorkerState& worker, UnitIndex end) const;

  WorkerQueue& get_grant_queue() { return grant_queue_; }
  WorkerQueue& get_read_queue() { return read_queue_; }

 private:
  std::optional<UnitRange> find_aborted_run(const WorkerState& worker) const;
  base::Duration estimate_aborted_backlog(const WorkerState& worker) const;
  std::optional<WorkerQueue::Priority> get_grant_priority(const WorkerState& worker) const;
  std::optional<WorkerQueue::Priority> get_read_priority(const WorkerState& worker) const;

  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  LeaseTable& leases_;
  WorkerQueue grant_queue_;
  WorkerQueue read_queue_;
  std::vector<WorkerId> deferred_worker_ids_;
};

}  // namespace spotps::coordinator

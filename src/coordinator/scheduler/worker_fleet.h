#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <vector>

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/scheduler_context.h"

namespace spotps::coordinator {

// The workers of a term, and their health.
class WorkerFleet {
 public:
  WorkerFleet(SchedulerContext& context, const JobProgress& progress)
      : context_(context), progress_(progress) {}

  // Returns null if the worker is known.
  WorkerState* insert_worker(WorkerId worker_id, const pb::WorkerHello& hello);

  // Requires that the worker has no attempt and no assignment, and is in no queue.
  void erase_worker(WorkerState& worker);

  WorkerState* find_worker(WorkerId worker_id);
  void schedule_check(const WorkerState& worker, base::TimePoint due_at);

  // Visits the workers whose check is due. visit may erase the worker that it gets.
  void visit_due_workers(absl::FunctionRef<void(WorkerState&)> visit);

  bool is_eligible(const WorkerState& worker) const;
  bool is_available(const WorkerState& worker) const;
  bool can_read(const WorkerState& worker) const;
  bool has_late_read(const WorkerState& worker) const;

  // Returns whether the worker is fit for units that need another read or attempt.
  bool is_preferred(const WorkerState& worker) const;

  // Returns whether a worker that has committed can take the lost tasks, or another has survived an
  // attempt for longer than worker survived them.
  bool has_healthier_worker(const WorkerState& worker, std::span<const UnitTask> lost_tasks) const;

  bool has_cut_off_attempt() const;
  void update_preferred_workers();
  void record_commit(const WorkerState& worker);

  // Workers that fall silent together keep their sessions for longer. Their work moves all the
  // same.
  void record_silence(WorkerState& worker);

  void update_stall(WorkerState& worker, bool has_missed_deadline);
  void suspend_worker(WorkerState& worker);

  std::map<WorkerId, WorkerState>& get_workers() { return workers_; }
  const std::vector<WorkerId>& get_preferred_worker_ids() const { return preferred_worker_ids_; }
  const std::deque<WorkerId>& get_recent_committer_ids() const { return recent_committer_ids_; }
  uint32_t get_trainer_count() const { return trainer_count_; }
  uint64_t get_slot_count() const { return slot_count_; }

 private:
  struct WorkerCheck {
    base::TimePoint due_at;
    WorkerState* worker;
  };

  SchedulerContext& context_;
  const JobProgress& progress_;
  std::map<WorkerId, WorkerState> workers_;
  // One for each worker. Contiguous, so that a tick skips most of a large fleet cheaply.
  std::vector<WorkerCheck> worker_checks_;
  std::vector<WorkerId> preferred_worker_ids_;  // The lowest of them, as of the last tick.
  std::deque<WorkerId> recent_committer_ids_;   // Of the last commits, the newest first.
  uint32_t trainer_count_ = 0;
  uint64_t slot_count_ = 0;  // Of the trainers.
  WorkerId last_silent_worker_id_ = kNoWorker;
  base::TimePoint silence_seen_at_;
};

}  // namespace spotps::coordinator

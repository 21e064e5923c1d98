#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "coordinator/scheduler/backup_policy.h"
#include "coordinator/scheduler/failure_policy.h"
#include "coordinator/scheduler/fixed_assignment.h"
#include "coordinator/scheduler/partition_table.h"
#include "coordinator/scheduler/timing_model.h"
#include "protocol/job_state.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

struct Lease {
  WorkerId worker_id = 0;
  protocol::UnitId unit;  // The first of a run of consecutive partitions.
  uint32_t unit_count = 1;
};

struct [[nodiscard]] SchedulerEffects {
  // Only grants, revoked_attempt_ids and recalled_attempt_ids are set. Send each at once.
  std::map<WorkerId, pb::WorkerUpdate> updates;
  // To be logged as AttemptsAborted. Every granted attempt that is not passed to accept_commit
  // appears here exactly once. Answer REJECTED for one only when that record is durable.
  std::vector<protocol::AttemptId> aborted_attempt_ids;
  // Already removed from the scheduler; the caller closes their connections.
  std::vector<WorkerId> timed_out_worker_ids;
  // Set at most once, and no grant follows.
  std::optional<JobPause> job_pause;
};

// Leases the units of one job to workers during one term. Performs no I/O: the caller passes
// events in and then collects their effects with take_effects. Unknown worker IDs are ignored.
//
// All times are those of an rpc::RunningClock.
class Scheduler {
 public:
  // Requires: state is durable, has a job, and includes this coordinator's TermStarted. state is
  // not retained.
  Scheduler(const protocol::JobState& state, const SchedulerOptions& options, base::TimePoint now);

  // Call once the worker has been sent its WorkerWelcome.
  void add_worker(WorkerId worker_id, const pb::WorkerHello& hello, base::TimePoint now);

  // The worker's connection has closed: aborts its attempts.
  void remove_worker(WorkerId worker_id, base::TimePoint now);

  void handle_report(WorkerId worker_id, const pb::WorkerReport& report, base::TimePoint now);

  // Returns the lease of a live attempt: granted, and neither aborted nor accepted. Its unit has
  // no winner, so the attempt may commit.
  std::optional<Lease> find_lease(protocol::AttemptId attempt_id) const;

  // Makes the attempt its unit's winner, ends its lease and aborts the unit's other attempts. Call
  // when the commit record is queued for appending; it cannot be undone within the term.
  // Requires find_lease(attempt_id).
  void accept_commit(protocol::AttemptId attempt_id, base::TimePoint now);

  // Returns the number of runs that have been granted and have no winner.
  size_t count_units_in_flight() const { return units_.size(); }

  // Call with the durable state after each batch. Only this opens new clocks for grants.
  void handle_durable_state(const protocol::JobState& state, base::TimePoint now);

  // Grants only backup attempts while reason, the status's wait_reason, is not empty.
  void set_pause_reason(std::string reason);

  void tick(base::TimePoint now);

  // Adds time for which the clock stood still to the counters of elapsed time.
  void count_skipped_time(base::Duration duration);

  // Makes the grants that the events so far allow, and returns all effects since the last call.
  // Cheap when there are none; call it after each event or group of events.
  SchedulerEffects take_effects(base::TimePoint now);

  // Returns the counters since the last call, for a counters_added record. Sets every field but
  // rejected_push_count.
  pb::JobCounters take_counters(base::TimePoint now);

  // Sets worker_count, the excluded workers and wait_reason, and if detailed also workers,
  // partition_owners, open_clocks and blocking_units.
  void fill_status(bool detailed, pb::JobStatus& status) const;

 private:
  // A run of units that has been granted and has no winner, named by its first unit. All its live
  // attempts cover exactly these units, so no other attempt overlaps them.
  struct UnitState {
    uint32_t unit_count = 1;
    // It has failed or is suspect, so its units are retried one by one to find the cause.
    bool is_retried_singly = false;
    absl::InlinedVector<protocol::AttemptId, 2> attempt_ids;
    // When the fault that the next attempt recovers from began.
    std::optional<base::TimePoint> interrupted_at;
    double backup_cost = 0;  // Charged for the last request for a backup.
    std::vector<WorkerId> failed_worker_ids;
    // No worker meets is_preferred, so the next attempt may go to any.
    bool accepts_any_worker = false;
    // The pending backup is a probe, so any worker without attempts takes it, even a slow one.
    bool is_probe = false;

    bool has_failed_on(WorkerId worker_id) const {
      return std::ranges::count(failed_worker_ids, worker_id) > 0;
    }
  };

  struct WorkerCheck {
    base::TimePoint due_at;
    WorkerState* worker;
  };

  // scheduler.cc: events.
  void advance_time(base::TimePoint now);
  void count_elapsed_time(base::Duration duration);
  void count_reassignments(WorkerState& worker);
  WorkerState* find_worker(WorkerId worker_id);
  bool is_eligible(const WorkerState& worker) const;
  void enroll_worker(WorkerState& worker);
  void erase_worker(WorkerState& worker);
  void release_partitions(WorkerState& worker);
  void update_attempts(WorkerState& worker, const pb::WorkerReport& report);
  void update_attempt(WorkerState& worker, AttemptState& attempt,
                      const pb::WorkerReport::Attempt& reported_attempt);
  void handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure);
  void suspend_worker(WorkerState& worker);
  void revoke_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                      base::TimePoint interrupted_at);
  void abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                     std::optional<base::TimePoint> interrupted_at);
  void erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id);

  // grants.cc: which worker gets which unit.
  bool is_available(const WorkerState& worker) const;
  std::optional<uint32_t> count_busy_slots(const WorkerState& worker) const;
  void update_readiness(WorkerState& worker);
  void remove_from_ready_set(WorkerState& worker);
  void grant_units();
  bool has_pending_backup() const;
  bool is_preferred(const WorkerState& worker, const UnitState& unit_state) const;
  bool holds_unit(const WorkerState& worker, protocol::UnitId unit) const;
  bool accepts_pending_unit(const WorkerState& worker, protocol::UnitId unit) const;
  std::optional<protocol::UnitId> find_pending_unit(const WorkerState& worker);
  std::optional<protocol::UnitId> find_new_unit(const WorkerState& worker);
  bool may_take_partition(const WorkerState& worker, uint32_t partition) const;
  std::optional<protocol::UnitId> find_affine_unit(const WorkerState& worker) const;
  bool grant_affine_unit();
  void grant_unit(WorkerState& worker, protocol::UnitId unit);
  void withdraw_request(protocol::UnitId unit);
  void release_held_units();
  void update_pending_units();

  // runs.cc: how many units an attempt covers.
  uint32_t choose_run_length(const WorkerState& worker) const;
  UnitState& open_run(const WorkerState& worker, protocol::UnitId unit);
  UnitState& reopen_run(const WorkerState& worker, protocol::UnitId unit);
  uint64_t get_in_flight_limit() const;
  bool is_in_flight_limit_reached() const;

  // stragglers.cc: failure detection, recalls and backups.
  base::TimePoint get_next_check_time(const WorkerState& worker) const;
  void check_worker(WorkerState& worker);
  void update_stall(WorkerState& worker, bool has_missed_deadline);
  void check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                            const Prediction& prediction);
  void check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                             const Prediction& prediction);
  base::Duration estimate_time_to_block(protocol::UnitId unit) const;
  bool has_idle_worker() const;
  bool has_unblocked_worker();
  void check_for_hang();

  // scheduler_status.cc.
  std::string describe_wait() const;
  std::string describe_state(const WorkerState& worker) const;
  std::vector<pb::BlockingUnit> list_blocking_units(size_t max_count) const;
  void add_open_clocks(pb::JobStatus& status) const;

  SchedulerOptions options_;
  pb::SchedulingSpec spec_;
  uint32_t partition_count_;
  protocol::Clock clock_count_;
  protocol::Clock training_clock_count_;
  uint32_t staleness_bound_;  // 0 under POLICY_BARRIER.
  uint32_t max_pipeline_depth_;
  base::Duration emulated_time_;
  // An upper bound on the mean time of the units that were committed before this scheduler.
  std::optional<base::Duration> logged_unit_time_;
  protocol::AttemptId next_attempt_id_;

  // From the durable state.
  protocol::Clock min_clock_;
  uint64_t committed_unit_count_;

  base::TimePoint now_;
  // Unset until the first grant.
  std::optional<base::TimePoint> clock_advanced_at_;

  PartitionTable partitions_;
  std::optional<FixedAssignment> fixed_assignment_;  // Unset under POLICY_REASSIGN.
  absl::btree_map<protocol::UnitId, UnitState> units_;
  uint64_t in_flight_unit_count_ = 0;  // In all runs of units_.
  uint32_t next_run_length_ = 1;       // Of the worker that last asked for a new run.
  // Members of units_ that need one more attempt. They precede every new unit.
  absl::btree_set<protocol::UnitId> pending_units_;
  // Suspects that return to pending_units_ when their backoff ends.
  absl::btree_set<protocol::UnitId> held_units_;
  std::map<protocol::Clock, uint32_t> winner_counts_;
  absl::flat_hash_map<protocol::AttemptId, Lease> leases_;

  std::map<WorkerId, WorkerState> workers_;
  // One for each worker. Contiguous, so that a tick skips most of a large fleet cheaply.
  std::vector<WorkerCheck> worker_checks_;
  absl::btree_map<ReadyKey, WorkerState*> ready_workers_;
  uint64_t ready_sequence_ = 0;
  uint32_t trainer_count_ = 0;
  uint64_t slot_count_ = 0;

  TimingModel timing_;
  BackupBudget budget_;
  FailurePolicy failure_policy_;
  // Servers were reachable at this time: an attempt granted then has committed.
  base::TimePoint servers_verified_at_;
  std::optional<base::TimePoint> probe_searched_at_;
  base::TimePoint hang_checked_at_;

  std::string pause_reason_;
  bool has_failed_ = false;
  SchedulerEffects effects_;
  pb::JobCounters counters_;
};

}  // namespace spotps::coordinator

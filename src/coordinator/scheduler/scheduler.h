#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "coordinator/scheduler/backup_policy.h"
#include "coordinator/scheduler/concurrency_limit.h"
#include "coordinator/scheduler/failure_policy.h"
#include "coordinator/scheduler/fixed_assignment.h"
#include "coordinator/scheduler/host_queues.h"
#include "coordinator/scheduler/open_units.h"
#include "coordinator/scheduler/seek_hints.h"
#include "coordinator/scheduler/timing_model.h"
#include "coordinator/scheduler/utilization_meter.h"
#include "coordinator/scheduler/worker_queue.h"
#include "protocol/job_state.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

struct Lease {
  WorkerId worker_id = 0;
  protocol::UnitId unit;  // The first of a run of consecutive partitions.
  uint32_t unit_count = 1;
};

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

// Units of one clock with a live attempt. All its attempts cover exactly these units.
struct RunState {
  absl::InlinedVector<protocol::AttemptId, 2> attempt_ids;
  RetryState retry;
  double backup_cost = 0;  // Charged for the last request for a backup.
  // The worker that prepares the run for the requested backup.
  WorkerId backup_reader_id = kNoWorker;
};

// Assigns the input of one job to workers, and leases its units to them, during one term. Performs
// no I/O: the caller passes events in and then collects their effects with take_effects. Unknown
// worker IDs are ignored. docs/scheduling.md describes the rules.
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

  // Returns the number of runs that have a live attempt.
  size_t count_units_in_flight() const { return runs_.size(); }

  // Call with the durable state after each batch. Only this opens new clocks for grants.
  void handle_durable_state(const protocol::JobState& state, base::TimePoint now);

  // Grants only backup attempts while reason, the status's wait_reason, is not empty.
  void set_pause_reason(std::string reason);
  // Revokes the attempts that are sending their updates, except for the oldest. They hold space on
  // the servers for which it may be waiting.
  void revoke_newer_pushes(base::TimePoint now);

  void tick(base::TimePoint now);

  // Adds time for which the clock stood still to the counters of elapsed time.
  void count_skipped_time(base::Duration duration);

  // Makes the grants that the events so far allow, and returns all effects since the last call.
  // Cheap when there are none; call it after each event or group of events.
  SchedulerEffects take_effects(base::TimePoint now);

  // Returns the counters since the last call, for a counters_added record. Sets every field but
  // rejected_push_count.
  pb::JobCounters take_counters(base::TimePoint now);

  // Returns whether units of a split have had their first assignment since take_counters.
  bool has_unlogged_assignments() const { return has_unlogged_assignments_; }

  // Sets worker_count, useful_worker_count, the excluded workers and wait_reason, and if detailed
  // also workers, partition_owners, open_clocks and blocking_units.
  void fill_status(bool detailed, pb::JobStatus& status) const;

  // For the status only. busy_seconds is ServerResources.busy_seconds.
  void record_server_load(protocol::ServerId server_id, double busy_seconds) {
    utilization_.add_server_load(server_id, busy_seconds);
  }

  FleetLoad get_fleet_load() const { return utilization_.get_load(trainer_count_); }

  // Returns the usual time from the grant of a run to its commit. A stall does not change it.
  base::Duration get_attempt_time(int64_t unit_count) const;

 private:
  using UnitIndex = protocol::UnitIndex;
  using UnitRange = protocol::UnitRange;
  using StandbyReaders = std::map<WorkerId, UnitIndex>;  // With the index of each one's hint.

  // A search among workers or units looks at this many, which bounds an event's cost.
  static constexpr size_t kMaxCandidateCount = 64;
  // The share of reads that may be repeated only because they are slow, and the most at once.
  static constexpr double kMoveFraction = 0.05;
  static constexpr double kMaxMoveCredit = 32;

  struct WorkerCheck {
    base::TimePoint due_at;
    WorkerState* worker;
  };

  // A late read that is repeated to find out whether its worker or the store is slow.
  struct StoreProbe {
    UnitRange units;
    WorkerId late_worker_id = kNoWorker;
    base::TimePoint started_at = base::TimePoint::min();
  };

  // scheduler.cc: events.
  void advance_time(base::TimePoint now);
  void count_elapsed_time(base::Duration duration);
  void count_reassignment(WorkerState& worker);
  void record_rejoin(const pb::WorkerHello& hello);
  double get_failover_seconds() const;
  void count_missing_workers();
  pb::SchedulerCheckpoint make_checkpoint() const;
  void record_reassignment_time(std::optional<base::TimePoint>& interrupted_at);
  WorkerState* find_worker(WorkerId worker_id);
  bool is_loading() const { return min_clock_ == protocol::kLoadClock; }
  bool requires_preparation() const { return spec_.prepares_runs() && !is_loading(); }
  void erase_worker(WorkerState& worker);
  void update_attempts(WorkerState& worker, const pb::WorkerReport& report);
  void update_attempt(WorkerState& worker, AttemptState& attempt,
                      const pb::WorkerReport::Attempt& reported_attempt);
  void revoke_queued_duplicates(const WorkerState& worker, AttemptState& attempt);
  void handle_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure);
  void suspend_worker(WorkerState& worker);
  void revoke_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                      base::TimePoint interrupted_at);
  void revoke_run(UnitIndex index);
  void abort_attempt(WorkerState& worker, protocol::AttemptId attempt_id,
                     std::optional<base::TimePoint> interrupted_at);
  void erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id);

  // worker_choice.cc: which workers take which units.
  bool is_eligible(const WorkerState& worker) const;
  bool is_available(const WorkerState& worker) const;
  bool can_read(const WorkerState& worker) const;
  bool has_late_read(const WorkerState& worker) const;
  bool is_preferred(const WorkerState& worker) const;
  bool has_healthier_worker(const WorkerState& worker, std::span<const UnitTask> lost_tasks) const;
  void update_queues(WorkerState& worker);
  void defer_worker(WorkerQueue& queue, WorkerState& worker);
  bool accepts_units(const WorkerState& worker, UnitRange units, const RetryState& retry);
  std::optional<UnitRange> find_unassigned_units(const WorkerState& worker, UnitIndex first_index);
  bool has_skipped_units(UnitIndex first_index, std::optional<UnitRange> found_units) const;
  WorkerState* find_backup_worker(const WorkerQueue& queue, UnitRange units);
  void release_held_suspects();
  void update_preferred_workers();

  // grants.cc: leases.
  std::optional<uint32_t> count_busy_slots(const WorkerState& worker) const;
  std::optional<UnitRange> find_aborted_run(const WorkerState& worker) const;
  std::optional<UnitRange> find_ready_run(const WorkerState& worker) const;
  int64_t get_grant_rank(const WorkerState& worker, UnitRange ready_run) const;
  std::optional<WorkerQueue::Priority> get_grant_priority(const WorkerState& worker) const;
  void grant_backups();
  void grant_prepared_backup(UnitRange units);
  Constraint grant_ready_runs();
  Constraint grant_unassigned_units();
  std::optional<Constraint> find_constraint(UnitRange units) const;
  UnitRange choose_run(const WorkerState& worker, UnitRange units) const;
  void start_run(WorkerState& worker, UnitRange units, bool is_reserved = false);
  void grant_attempt(WorkerState& worker, UnitRange units, bool is_reserved = false);
  void activate_attempt(AttemptState& attempt);
  void withdraw_backup_request(UnitIndex index);

  // reservations.cc: owners for interrupted runs while every worker is in a long computation.
  void reserve_interrupted_runs();
  WorkerState* find_busy_owner(UnitRange units, const RetryState& retry);
  void move_reserved_runs();
  void cancel_reservation(WorkerState& owner, protocol::AttemptId attempt_id);

  // assignments.cc: which worker reads what.
  std::optional<WorkerQueue::Priority> get_read_priority(const WorkerState& worker) const;
  bool has_read_capacity(const WorkerState& worker, UnitIndex index) const;
  base::Duration estimate_backlog(const WorkerState& worker, UnitIndex end) const;
  bool may_read_ahead(UnitIndex index) const;
  bool is_urgent(UnitRange units) const;
  bool is_overdue(UnitRange units, const RetryState& retry) const;
  void update_overdue_units();
  std::optional<UnitRange> find_overdue_units(const WorkerState& worker);
  bool follows_read(UnitIndex index) const;
  UnitRange choose_part(UnitRange units) const;
  std::optional<UnitRange> skip_congested_hosts(const WorkerState& worker,
                                                std::optional<UnitRange> units);
  std::optional<UnitRange> choose_split(const WorkerState& worker, UnitRange units) const;
  void assign_units();
  void assign_split(WorkerState& next_worker, UnitRange units);
  void assign_backup(WorkerState& worker, UnitRange run);
  UnitIndex find_read_end(const WorkerState& worker, UnitRange units, const RetryState& retry);
  void set_assignee(const WorkerState& worker, UnitRange units, int64_t run_length);
  void send_assignment(WorkerState& worker, UnitRange units, int64_t run_length,
                       UnitIndex urgent_end);
  void send_revocation(WorkerState& worker, UnitRange units);
  pb::WorkerUpdate& start_input_update(WorkerState& worker);
  void unassign_units(WorkerState& worker, UnitRange units, RetryState cause);

  // held_units.cc: what workers report to hold.
  void update_held_units(WorkerState& worker, const pb::WorkerReport& report);
  void update_reads(WorkerState& worker, const pb::HeldUnits& input);
  void add_read(WorkerState& worker, const ReadState& read);
  WorkerState* find_overtaking_reader(const WorkerState& worker, UnitRange units);
  void finish_fetch(const WorkerState& worker, ReadState& read);
  void adopt_units(WorkerState& worker, UnitRange units);
  void add_assigned_bounds(pb::SchedulerCheckpoint& checkpoint) const;
  void inherit_assignments(const pb::SchedulerCheckpoint& checkpoint);
  void retry_lost_assignments();

  // standby_readers.cc: second workers that hold the seek hints of splits.
  void adopt_standby_hints(const WorkerState& worker, const pb::HeldUnits& input);
  void update_standby_readers();
  UnitIndex find_oldest_split_unit(UnitIndex split_end) const;
  const pb::HeldUnits::SeekHint* find_standby_hint(UnitIndex split_end) const;
  void send_standby_hint(UnitIndex split_end, const pb::HeldUnits::SeekHint& hint,
                         StandbyReaders& readers);
  const WorkerState* choose_standby_reader(WorkerId holder_id) const;
  WorkerState* find_standby_decoder(UnitRange units, const RetryState& retry);

  // lengths.cc: the limits, and how many units a run or an assignment covers.
  uint64_t get_in_flight_limit(UnitIndex index) const;
  uint64_t get_in_flight_limit() const;
  UnitIndex get_oldest_index() const;
  UnitIndex get_window_end(UnitIndex oldest_index) const;
  double get_min_run_length(double open_count, base::Duration unit_time, uint32_t max_length) const;
  int64_t choose_run_length(const WorkerState& worker, UnitIndex index) const;
  int64_t choose_part_length(const WorkerState& worker, UnitIndex index) const;
  int64_t get_mean_split_length() const;
  bool is_compute_bound(const WorkerState& worker) const;
  size_t get_split_index(UnitIndex index) const;
  std::optional<UnitIndex> find_split_end(UnitIndex index) const;

  // stragglers.cc: failure detection, moves, recalls and backups.
  base::TimePoint get_next_check_time(const WorkerState& worker) const;
  bool has_cut_off_attempt() const;
  void request_server_probes();
  void record_silence(WorkerState& worker);
  size_t count_prior_attempts(const AttemptState& attempt);
  void check_worker(WorkerState& worker);
  void update_stall(WorkerState& worker, bool has_missed_deadline);
  void check_queued_attempt(const WorkerState& worker, AttemptState& attempt,
                            const Prediction& prediction);
  void check_running_attempt(const WorkerState& worker, AttemptState& attempt,
                             const Prediction& prediction);
  bool is_overtaken(UnitRange units) const;
  bool is_delaying_grants(const WorkerState& worker) const;
  bool allows_repeated_read(const WorkerState& worker, UnitRange units,
                            const Prediction& prediction);
  bool needs_second_reader(const WorkerState& worker, UnitRange units) const;
  void check_assigned_units(WorkerState& worker, UnitRange units);
  base::Duration estimate_time_to_block(UnitIndex index) const;
  base::Duration estimate_time_to_idle(UnitIndex index) const;
  base::Duration estimate_fleet_time(int64_t unit_count) const;
  bool has_idle_worker() const;
  bool has_unblocked_worker();
  bool is_waiting_for_outage(const WorkerState& worker) const;
  bool is_outage_partial() const;
  void check_for_hung_attempts();
  void check_for_hung_reads();

  // scheduler_status.cc.
  Constraint find_current_constraint() const;
  uint64_t get_peak_in_flight_limit() const;
  uint32_t estimate_useful_worker_count() const;
  uint32_t count_committed_units(protocol::Clock clock) const;
  UnitRange get_clock_units(protocol::Clock clock) const;
  std::string describe_wait() const;
  std::string describe_state(const WorkerState& worker) const;
  std::vector<pb::BlockingUnit> list_blocking_units(size_t max_count) const;
  void add_open_clocks(pb::JobStatus& status) const;

  SchedulerOptions options_;
  pb::SchedulingSpec spec_;
  protocol::UnitNumbering numbering_;
  protocol::Clock clock_count_;
  protocol::Clock training_clock_count_;
  uint32_t staleness_bound_;  // 0 under POLICY_BARRIER.
  std::vector<UnitIndex> split_ends_;
  base::Duration emulated_time_;
  // An upper bound on the mean time of the units that were committed before this scheduler.
  std::optional<base::Duration> logged_unit_time_;
  protocol::AttemptId next_attempt_id_;

  // From the durable state.
  protocol::Clock min_clock_;
  uint64_t committed_unit_count_;

  base::TimePoint now_;
  base::TimePoint started_at_;
  // Unset until the first grant.
  std::optional<base::TimePoint> clock_advanced_at_;

  // The units without a winner. Each is in exactly one of open_units_ and runs_.
  protocol::RangeSet uncommitted_units_;
  SeekHints seek_hints_;
  std::map<UnitIndex, StandbyReaders> standby_readers_;  // By the end of the split.
  OpenUnits open_units_;
  protocol::RangeMap<RunState> runs_;
  uint64_t in_flight_unit_count_ = 0;  // In all of runs_.
  // The first units of the runs that need one more attempt.
  absl::btree_set<UnitIndex> backup_requests_;
  absl::flat_hash_map<protocol::AttemptId, Lease> leases_;
  absl::btree_set<protocol::AttemptId> reserved_attempt_ids_;
  std::vector<WorkerId> partition_owners_;           // The worker of each partition's last grant.
  std::optional<FixedAssignment> fixed_assignment_;  // Unset under POLICY_REASSIGN.

  std::map<WorkerId, WorkerState> workers_;
  // One for each worker. Contiguous, so that a tick skips most of a large fleet cheaply.
  std::vector<WorkerCheck> worker_checks_;
  WorkerQueue grant_queue_;
  WorkerQueue read_queue_;
  std::vector<WorkerId> preferred_worker_ids_;  // The lowest of them, as of the last tick.
  uint32_t trainer_count_ = 0;
  uint64_t slot_count_ = 0;  // Of the trainers.
  size_t read_count_ = 0;
  size_t fetch_count_ = 0;          // The reads that still load the store.
  bool has_overdue_units_ = false;  // As of the last tick.
  StoreProbe store_probe_;          // The last one.
  // The store was responsive at this time: a probe that started then has won.
  base::TimePoint store_verified_at_ = base::TimePoint::min();
  // After a failover, workers have until then to report the units that they hold.
  base::TimePoint assignments_start_at_;
  uint32_t rejoined_count_ = 0;  // trainer_count_ when that was last postponed.
  // Assigned by earlier coordinators. Those that no worker has reported by rejoin_deadline_ are
  // lost.
  protocol::RangeSet inherited_assignments_;
  std::optional<base::TimePoint> rejoin_deadline_;  // Unset until a worker rejoins.
  bool has_unlogged_assignments_ = false;
  // The previous coordinator's workers that have neither rejoined nor been counted as lost.
  uint32_t missing_worker_count_ = 0;
  uint32_t previous_busy_worker_count_ = 0;
  double earlier_failover_seconds_ = 0;
  std::optional<base::Duration> outage_time_;  // Without an active coordinator, before started_at_.
  UnitIndex first_oldest_index_ = 0;           // The oldest uncommitted unit at started_at_.
  std::optional<base::TimePoint> first_oldest_granted_at_;

  TimingModel timing_;
  BackupBudget backup_budget_;
  double move_credit_;
  ConcurrencyLimit read_limit_;
  HostQueues host_queues_{spec_};
  ConcurrencyLimit server_limit_;
  FailurePolicy failure_policy_;
  bool has_held_suspects_ = false;
  // Servers were reachable at this time: an attempt granted then has committed.
  base::TimePoint servers_verified_at_;
  std::optional<base::TimePoint> probe_searched_at_;
  base::TimePoint hang_checked_at_;
  // The last time that a worker rejoined, or waited for the end of an outage.
  std::optional<base::TimePoint> outage_seen_at_;
  base::TimePoint partial_outage_since_;  // The last time that is_outage_partial was false.
  base::TimePoint next_server_probe_at_;
  WorkerId last_silent_worker_id_ = kNoWorker;
  base::TimePoint silence_seen_at_;

  Constraint grant_constraint_ = Constraint::kWorkers;  // What ended the last round of grants.
  UtilizationMeter utilization_;
  std::string pause_reason_;
  bool has_failed_ = false;
  SchedulerEffects effects_;
  pb::JobCounters counters_;
};

}  // namespace spotps::coordinator

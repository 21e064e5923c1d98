#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "coordinator/scheduler/job_progress.h"
#include "coordinator/scheduler/open_units.h"
#include "coordinator/scheduler/scheduler_context.h"
#include "coordinator/scheduler/worker_fleet.h"

namespace spotps::coordinator {

struct Lease {
  WorkerId worker_id = 0;
  protocol::UnitId unit;  // The first of a run of consecutive partitions.
  uint32_t unit_count = 1;
};

// Units of one clock with a live attempt. All its attempts cover exactly these units.
struct RunState {
  absl::InlinedVector<protocol::AttemptId, 2> attempt_ids;
  RetryState retry;
  double backup_cost = 0;  // Charged for the last request for a backup.
  size_t requested_backup_count = 0;
  // The workers that prepare the run for the requested backups.
  std::vector<WorkerId> backup_reader_ids;
};

// Every unit without a winner is either open or in exactly one run, whose attempts all cover the
// same units. No attempt ID is used twice. P2 rests on this class, and on no policy.
class LeaseTable {
 public:
  LeaseTable(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
             const protocol::JobState& state);

  std::optional<Lease> find_lease(protocol::AttemptId attempt_id) const;

  // Requires a live attempt.
  WorkerState& get_owner(protocol::AttemptId attempt_id) const;

  // Requires open units, and that add_attempt follows.
  void open_run(UnitRange units);

  // Leases a run to the worker, as its first attempt or as a backup.
  protocol::AttemptId add_attempt(WorkerState& worker, UnitRange units);

  // The units of a run are open again once it has no attempt.
  void erase_attempt(WorkerState& worker, protocol::AttemptId attempt_id);

  void request_backups(UnitIndex index, size_t backup_count);
  void withdraw_backup_request(UnitIndex index);

  OpenUnits& get_open_units() { return open_units_; }
  protocol::RangeMap<RunState>& get_runs() { return runs_; }
  const protocol::RangeMap<RunState>& get_runs() const { return runs_; }
  uint64_t get_in_flight_unit_count() const { return in_flight_unit_count_; }
  const absl::btree_set<UnitIndex>& get_backup_requests() const { return backup_requests_; }
  const std::vector<WorkerId>& get_partition_owners() const { return partition_owners_; }

 private:
  SchedulerContext& context_;
  const JobProgress& progress_;
  WorkerFleet& fleet_;
  OpenUnits open_units_;
  protocol::RangeMap<RunState> runs_;
  uint64_t in_flight_unit_count_ = 0;  // In all of runs_.
  // The first units of the runs that need more attempts.
  absl::btree_set<UnitIndex> backup_requests_;
  absl::flat_hash_map<protocol::AttemptId, Lease> leases_;
  std::vector<WorkerId> partition_owners_;  // The worker of each partition's last grant.
  protocol::AttemptId next_attempt_id_;
};

}  // namespace spotps::coordinator

#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <vector>

#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// What happened to the earlier reads and attempts of some units.
struct RetryState {
  bool is_retry = false;
  // When the fault began from which the next read or attempt recovers.
  std::optional<base::TimePoint> interrupted_at;
  // The same for the units before aborted_end, whose recovery ends only with a grant.
  std::optional<base::TimePoint> aborted_at;
  bool has_interrupted_read = false;  // Until they are assigned again.
  // The units have failed on these workers, or were moved from them.
  std::vector<WorkerId> avoided_worker_ids;
  // A worker that had committed nothing has lost a retry, so the next goes to one that has.
  bool requires_worker_with_commit = false;
  // A run has failed or is suspect, so its units are retried one by one to find the cause.
  bool is_retried_singly = false;
  // Each move doubles the timeouts, so that units which are slow everywhere move seldom.
  uint32_t move_count = 0;
  // Of the last assignment, whose worker may still hold runs; 0 if there was none.
  int64_t run_length = 0;
  // The end of the last run among the units whose attempt was aborted.
  protocol::UnitIndex aborted_end = protocol::kAllUnits.begin;

  bool avoids_worker(WorkerId worker_id) const {
    return std::ranges::count(avoided_worker_ids, worker_id) > 0;
  }

  void merge(const RetryState& other);
};

// The units that have neither a winner nor a lease. Each is assigned to one worker or to kNoWorker.
class OpenUnits {
 public:
  using Ranges = protocol::RangeMap<RetryState>;

  const protocol::RangeMap<WorkerId>& get_assignees() const { return assignees_; }
  // Valid until the next change.
  const Ranges& get_ranges(WorkerId assignee) const;

  // Requires that none of the units is open.
  void insert_units(protocol::UnitRange units, WorkerId assignee, RetryState retry);

  // Returns the merged state of those that were open.
  RetryState erase_units(protocol::UnitRange units);

  // Moves the units of source within units, and merges cause into their state.
  void move_units(protocol::UnitRange units, WorkerId source, WorkerId destination,
                  const RetryState& cause);

 private:
  protocol::RangeMap<WorkerId> assignees_;
  absl::node_hash_map<WorkerId, Ranges> ranges_by_assignee_;  // None is empty.
};

}  // namespace spotps::coordinator

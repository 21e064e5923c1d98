#pragma once

#include <deque>
#include <map>
#include <set>

#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// Partition ownership under the comparison policies, POLICY_FIXED_PARTITIONS and POLICY_BARRIER.
// Partitions are spread evenly over the workers as they join. Those of a departed worker wait for
// its replacement, which is any worker that joined after its last report.
class FixedAssignment {
 public:
  explicit FixedAssignment(uint32_t partition_count);

  void add_worker(WorkerId worker_id, base::TimePoint now);
  void remove_worker(const WorkerState& worker);

  // Returns the first unit from unit on in a partition of the worker; nullopt if it has none.
  std::optional<protocol::UnitId> find_own_unit(WorkerId worker_id, protocol::UnitId unit) const;

 private:
  void balance_partitions();

  struct Member {
    base::TimePoint joined_at;
    bool is_replacement = false;
    std::set<uint32_t> partitions;
  };

  std::map<WorkerId, Member> members_;
  std::set<uint32_t> initial_partitions_;  // Empty once a worker has joined.
  std::deque<std::set<uint32_t>> orphaned_groups_;
};

}  // namespace spotps::coordinator

#pragma once

#include <deque>
#include <map>
#include <vector>

#include "coordinator/scheduler/partition_table.h"

namespace spotps::coordinator {

// Partition ownership under the comparison policies, POLICY_FIXED_PARTITIONS and POLICY_BARRIER.
// Partitions are spread evenly over the workers as they join. Those of a departed worker wait for
// its replacement, which is any worker that joined after its last report.
class FixedAssignment {
 public:
  void add_worker(WorkerId worker_id, base::TimePoint now, PartitionTable& partitions);
  void remove_worker(const WorkerState& worker, PartitionTable& partitions);

 private:
  void balance_partitions(PartitionTable& partitions) const;

  struct Member {
    base::TimePoint joined_at;
    bool is_replacement = false;
  };

  std::map<WorkerId, Member> members_;
  std::deque<std::vector<uint32_t>> orphaned_groups_;
};

}  // namespace spotps::coordinator

#include "coordinator/scheduler/fixed_assignment.h"

namespace spotps::coordinator {

void FixedAssignment::add_worker(WorkerId worker_id, base::TimePoint now,
                                 PartitionTable& partitions) {
  const bool is_replacement = !orphaned_groups_.empty();
  std::vector<uint32_t> inherited_partitions;
  if (is_replacement) {
    inherited_partitions = std::move(orphaned_groups_.front());
    orphaned_groups_.pop_front();
  } else if (members_.empty()) {
    inherited_partitions = partitions.list_partitions(kNoWorker);
  }
  for (const uint32_t partition : inherited_partitions) partitions.set_owner(partition, worker_id);
  members_[worker_id] = {.joined_at = now, .is_replacement = is_replacement};
  balance_partitions(partitions);
}

void FixedAssignment::remove_worker(const WorkerState& worker, PartitionTable& partitions) {
  if (members_.erase(worker.id) == 0) return;
  std::vector<uint32_t> orphaned_partitions = partitions.release_partitions(worker.id);
  if (orphaned_partitions.empty()) return;
  for (auto& [worker_id, member] : members_) {
    const bool is_spare = partitions.count_partitions(worker_id) == 0;
    if (!is_spare && (member.is_replacement || member.joined_at <= worker.reported_at)) continue;
    member.is_replacement = true;
    for (const uint32_t partition : orphaned_partitions) partitions.set_owner(partition, worker_id);
    balance_partitions(partitions);
    return;
  }
  orphaned_groups_.push_back(std::move(orphaned_partitions));
}

void FixedAssignment::balance_partitions(PartitionTable& partitions) const {
  std::set<std::pair<uint32_t, WorkerId>> workers_by_count;
  for (const auto& [worker_id, member] : members_) {
    workers_by_count.emplace(partitions.count_partitions(worker_id), worker_id);
  }
  while (workers_by_count.rbegin()->first > workers_by_count.begin()->first + 1) {
    const auto [low_count, receiver] = workers_by_count.extract(workers_by_count.begin()).value();
    const auto [high_count, source_worker] =
        workers_by_count.extract(--workers_by_count.end()).value();
    partitions.set_owner(partitions.get_first_partition(source_worker), receiver);
    workers_by_count.emplace(low_count + 1, receiver);
    workers_by_count.emplace(high_count - 1, source_worker);
  }
}

}  // namespace spotps::coordinator

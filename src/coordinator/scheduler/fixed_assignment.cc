#include "coordinator/scheduler/fixed_assignment.h"

namespace spotps::coordinator {

FixedAssignment::FixedAssignment(uint32_t partition_count) {
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    initial_partitions_.insert(partition);
  }
}

void FixedAssignment::add_worker(WorkerId worker_id, base::TimePoint now) {
  Member& member = members_[worker_id];
  member.joined_at = now;
  member.is_replacement = !orphaned_groups_.empty();
  member.partitions.merge(member.is_replacement ? orphaned_groups_.front() : initial_partitions_);
  if (member.is_replacement) orphaned_groups_.pop_front();
  balance_partitions();
}

void FixedAssignment::remove_worker(const WorkerState& worker) {
  auto node = members_.extract(worker.id);
  if (node.empty() || node.mapped().partitions.empty()) return;
  for (auto& [worker_id, member] : members_) {
    const bool is_spare = member.partitions.empty();
    if (!is_spare && (member.is_replacement || member.joined_at <= worker.reported_at)) continue;
    member.is_replacement = true;
    member.partitions.merge(node.mapped().partitions);
    return balance_partitions();
  }
  orphaned_groups_.push_back(std::move(node.mapped().partitions));
}

std::optional<protocol::UnitId> FixedAssignment::find_own_unit(WorkerId worker_id,
                                                               protocol::UnitId unit) const {
  const std::set<uint32_t>& partitions = members_.at(worker_id).partitions;
  if (partitions.empty()) return std::nullopt;
  const auto partition = partitions.lower_bound(unit.partition);
  return partition == partitions.end() ? protocol::UnitId{unit.clock + 1, *partitions.begin()}
                                       : protocol::UnitId{unit.clock, *partition};
}

void FixedAssignment::balance_partitions() {
  std::set<std::pair<size_t, WorkerId>> workers_by_count;
  for (const auto& [worker_id, member] : members_) {
    workers_by_count.emplace(member.partitions.size(), worker_id);
  }
  while (workers_by_count.rbegin()->first > workers_by_count.begin()->first + 1) {
    const auto [low_count, receiver] = workers_by_count.extract(workers_by_count.begin()).value();
    const auto [high_count, source] = workers_by_count.extract(--workers_by_count.end()).value();
    std::set<uint32_t>& partitions = members_.at(source).partitions;
    members_.at(receiver).partitions.insert(partitions.extract(partitions.begin()));
    workers_by_count.emplace(low_count + 1, receiver);
    workers_by_count.emplace(high_count - 1, source);
  }
}

}  // namespace spotps::coordinator

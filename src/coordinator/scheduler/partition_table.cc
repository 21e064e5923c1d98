#include "coordinator/scheduler/partition_table.h"

namespace spotps::coordinator {

PartitionTable::PartitionTable(uint32_t partition_count, protocol::Clock first_clock,
                               protocol::Clock end_clock,
                               std::set<protocol::UnitId> committed_units)
    : first_clock_(first_clock),
      end_clock_(end_clock),
      partitions_(partition_count, {.next_clock = first_clock}),
      committed_units_(std::move(committed_units)) {
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    skip_committed_units(partition);
    attach_partition(partition);
  }
  advance_first_ungranted_unit();
}

uint32_t PartitionTable::count_partitions(WorkerId owner) const {
  const auto entry = next_units_by_owner_.find(owner);
  return entry == next_units_by_owner_.end() ? 0 : entry->second.size();
}

std::vector<uint32_t> PartitionTable::list_partitions(WorkerId owner) const {
  std::vector<uint32_t> partitions;
  if (const auto entry = next_units_by_owner_.find(owner); entry != next_units_by_owner_.end()) {
    for (const protocol::UnitId unit : entry->second) partitions.push_back(unit.partition);
  }
  return partitions;
}

void PartitionTable::set_owner(uint32_t partition, WorkerId owner) {
  if (partitions_[partition].owner == owner) return;
  detach_partition(partition);
  partitions_[partition].owner = owner;
  attach_partition(partition);
}

std::vector<uint32_t> PartitionTable::release_partitions(WorkerId owner) {
  std::vector<uint32_t> partitions = list_partitions(owner);
  for (const uint32_t partition : partitions) set_owner(partition, kNoWorker);
  return partitions;
}

std::optional<protocol::UnitId> PartitionTable::find_own_unit(WorkerId owner) const {
  const auto entry = next_units_by_owner_.find(owner);
  if (entry == next_units_by_owner_.end()) return std::nullopt;
  const protocol::UnitId unit = *entry->second.begin();
  return unit.clock < end_clock_ ? std::optional(unit) : std::nullopt;
}

std::optional<protocol::UnitId> PartitionTable::find_lowest_unit(WorkerId worker_id) const {
  if (owners_by_backlog_.empty()) return std::nullopt;
  const auto& [lowest_clock, is_owned, negated_count, owner] = *owners_by_backlog_.begin();
  const std::optional<protocol::UnitId> own_unit = find_own_unit(worker_id);
  return own_unit && own_unit->clock == lowest_clock ? own_unit : find_own_unit(owner);
}

uint32_t PartitionTable::count_consecutive_units(protocol::UnitId unit, uint32_t max_count) const {
  uint32_t count = 0;
  while (count < max_count && unit.partition + count < partitions_.size() &&
         partitions_[unit.partition + count].next_clock == unit.clock) {
    ++count;
  }
  return count;
}

void PartitionTable::mark_granted(protocol::UnitId unit) {
  detach_partition(unit.partition);
  ++partitions_[unit.partition].next_clock;
  ++passed_unit_count_;
  skip_committed_units(unit.partition);
  attach_partition(unit.partition);
  advance_first_ungranted_unit();
}

double PartitionTable::count_ungranted_units(protocol::Clock clock) const {
  const auto clock_count = static_cast<double>(std::min(clock + 1, end_clock_) - first_clock_);
  return std::max(0.0, clock_count * get_partition_count() - passed_unit_count_);
}

void PartitionTable::skip_committed_units(uint32_t partition) {
  protocol::Clock& next_clock = partitions_[partition].next_clock;
  while (committed_units_.erase({next_clock, partition}) > 0) {
    ++next_clock;
    ++passed_unit_count_;
  }
}

void PartitionTable::advance_first_ungranted_unit() {
  auto& [clock, partition] = first_ungranted_unit_;
  while (!partitions_.empty() && partitions_[partition].next_clock > clock) {
    partition = (partition + 1) % get_partition_count();
    if (partition == 0) ++clock;
  }
}

void PartitionTable::attach_partition(uint32_t partition) {
  const auto [owner, next_clock] = partitions_[partition];
  auto& next_units = next_units_by_owner_[owner];
  if (!next_units.empty()) owners_by_backlog_.erase(make_backlog_key(owner, next_units));
  next_units.insert({next_clock, partition});
  owners_by_backlog_.insert(make_backlog_key(owner, next_units));
}

void PartitionTable::detach_partition(uint32_t partition) {
  const auto [owner, next_clock] = partitions_[partition];
  const auto entry = next_units_by_owner_.find(owner);
  auto& next_units = entry->second;
  owners_by_backlog_.erase(make_backlog_key(owner, next_units));
  next_units.erase({next_clock, partition});
  if (next_units.empty()) {
    next_units_by_owner_.erase(entry);
  } else {
    owners_by_backlog_.insert(make_backlog_key(owner, next_units));
  }
}

PartitionTable::BacklogKey PartitionTable::make_backlog_key(
    WorkerId owner, const absl::btree_set<protocol::UnitId>& next_units) {
  return {next_units.begin()->clock, owner != kNoWorker, -std::ssize(next_units), owner};
}

}  // namespace spotps::coordinator

#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// The owner of each partition, and the units that have not been granted yet. Each partition hands
// out its units in clock order. Operations on one unit or partition take O(log n).
class PartitionTable {
 public:
  // Holds the units of clocks [first_clock, end_clock) except committed_units.
  PartitionTable(uint32_t partition_count, protocol::Clock first_clock, protocol::Clock end_clock,
                 std::set<protocol::UnitId> committed_units);

  uint32_t get_partition_count() const { return partitions_.size(); }
  WorkerId get_owner(uint32_t partition) const { return partitions_[partition].owner; }
  uint32_t count_partitions(WorkerId owner) const;
  std::vector<uint32_t> list_partitions(WorkerId owner) const;
  // Requires count_partitions(owner) > 0.
  uint32_t get_first_partition(WorkerId owner) const {
    return next_units_by_owner_.at(owner).begin()->partition;
  }
  void set_owner(uint32_t partition, WorkerId owner);

  // Makes the partitions of owner unowned, and returns them.
  std::vector<uint32_t> release_partitions(WorkerId owner);

  // Returns the lowest ungranted unit among the partitions of owner.
  std::optional<protocol::UnitId> find_own_unit(WorkerId owner) const;

  // Returns an ungranted unit of the lowest clock: from a partition of worker_id if there is one,
  // else from an unowned partition, else from the owner with the most partitions.
  std::optional<protocol::UnitId> find_lowest_unit(WorkerId worker_id) const;

  // Returns the lowest ungranted unit by clock and partition; of end_clock if there is none.
  protocol::UnitId get_first_ungranted_unit() const { return first_ungranted_unit_; }

  // Returns how many consecutive partitions, from that of unit, have a next unit of its clock.
  uint32_t count_consecutive_units(protocol::UnitId unit, uint32_t max_count) const;

  // Requires that unit is the lowest ungranted one of its partition.
  void mark_granted(protocol::UnitId unit);

  // Estimates the ungranted units of clocks <= clock, assuming that grants go in clock order.
  double count_ungranted_units(protocol::Clock clock) const;

 private:
  struct Partition {
    WorkerId owner = kNoWorker;
    protocol::Clock next_clock = 0;
  };
  // Lowest next clock, is owned, negated partition count, owner.
  using BacklogKey = std::tuple<protocol::Clock, bool, int64_t, WorkerId>;

  void skip_committed_units(uint32_t partition);
  void advance_first_ungranted_unit();
  void attach_partition(uint32_t partition);
  void detach_partition(uint32_t partition);
  static BacklogKey make_backlog_key(WorkerId owner,
                                     const absl::btree_set<protocol::UnitId>& next_units);

  protocol::Clock first_clock_;
  protocol::Clock end_clock_;
  std::vector<Partition> partitions_;
  std::set<protocol::UnitId> committed_units_;
  protocol::UnitId first_ungranted_unit_ = {first_clock_, 0};
  uint64_t passed_unit_count_ = 0;
  // For each owner, kNoWorker included, the next unit of each of its partitions. No set is empty.
  std::map<WorkerId, absl::btree_set<protocol::UnitId>> next_units_by_owner_;
  absl::btree_set<BacklogKey> owners_by_backlog_;
};

}  // namespace spotps::coordinator

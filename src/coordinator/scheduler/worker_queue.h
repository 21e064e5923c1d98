#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <utility>

#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// Workers that can take work, by ascending priority and then in order of arrival.
class WorkerQueue {
 public:
  using Priority = std::array<int64_t, 3>;

  size_t size() const { return workers_.size(); }
  bool contains(const WorkerState& worker) const { return keys_.contains(worker.id); }

  // These iterate over pairs of a key and a WorkerState*.
  auto begin() const { return workers_.begin(); }
  auto end() const { return workers_.end(); }

  // Returns the first worker whose priority is at least min_priority, or null.
  WorkerState* find_first(Priority min_priority = {INT64_MIN, INT64_MIN, INT64_MIN}) const {
    const auto entry = workers_.lower_bound({min_priority, 0});
    return entry == workers_.end() ? nullptr : entry->second;
  }

  // Requires that the worker is queued.
  Priority get_priority(const WorkerState& worker) const { return keys_.at(worker.id).first; }

  // A queued worker keeps its position if its priority is unchanged. nullopt removes it.
  void update_worker(WorkerState& worker, std::optional<Priority> priority) {
    if (const auto entry = keys_.find(worker.id); entry != keys_.end()) {
      if (entry->second.first == priority) return;
      workers_.erase(entry->second);
      keys_.erase(entry);
    }
    if (priority) workers_.emplace(keys_[worker.id] = {*priority, ++sequence_}, &worker);
  }

  void remove_worker(WorkerState& worker) { update_worker(worker, std::nullopt); }

 private:
  using Key = std::pair<Priority, uint64_t>;

  absl::btree_map<Key, WorkerState*> workers_;
  absl::flat_hash_map<WorkerId, Key> keys_;
  uint64_t sequence_ = 0;
};

}  // namespace spotps::coordinator

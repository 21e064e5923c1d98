#pragma once

#include "coordinator/callback_guard.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/log/log_cache.h"
#include "coordinator/log/store_keys.h"

namespace spotps::coordinator {

// Keeps a standby's LogCache up to date by polling the store.
class LogFollower {
 public:
  // Either callback may destroy the follower.
  struct Callbacks {
    // The cache holds the whole log as of read_time, a running time, or later.
    std::function<void(base::TimePoint read_time)> on_caught_up;
    // The store is corrupt, was rolled back, or has an unknown format.
    std::function<void(Status)> on_corruption;
  };

  LogFollower(CoordinatorContext& context, LogCache& cache, Callbacks callbacks);

  void tick();

 private:
  enum class Progress { kCaughtUp, kMoreBatches, kNeedsBase, kOutdatedRead };
  using ApplyFunction = std::function<Result<Progress>(std::vector<etcd::KeyValue>&)>;

  void read_suffix();
  void read_ranges(std::vector<etcd::KeyRange> ranges, const ApplyFunction& apply);
  void continue_after(const Result<Progress>& progress, base::TimePoint read_time);
  Result<Progress> retry_damaged_read(const Status& error);
  Result<Progress> apply_suffix(std::vector<etcd::KeyValue>& entries, size_t batch_count);
  Result<Progress> apply_tail(pb::LogTail tail, std::string tail_value);
  Result<Progress> apply_base(std::vector<etcd::KeyValue>& entries);

  CoordinatorContext& context_;
  LogCache& cache_;
  const StoreKeys keys_;
  const Callbacks callbacks_;
  base::TimePoint next_read_time_;
  std::optional<base::TimePoint> damage_time_;  // Of the first damaged read since catching up.
  CallbackGuard guard_;
};

}  // namespace spotps::coordinator

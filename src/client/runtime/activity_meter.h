#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <mutex>
#include <thread>

#include "base/executor.h"
#include "client/push_tracker.h"

namespace spotps::client {

enum class Activity { kInput, kCompute, kPull, kPush, kCommit, kWaiting };

// Divides a worker's wall time among its threads' activities. Attempts overlap, so their own
// phases would charge the input of one to the computation of another. Thread-safe.
class ActivityMeter {
 public:
  explicit ActivityMeter(std::function<base::TimePoint()> get_time = std::chrono::steady_clock::now)
      : get_time_(std::move(get_time)), update_time_(get_time_()) {}

  // Applies to the calling thread, until its next call or until remove_attempt(attempt_id).
  // kWaiting counts as kPush or kCommit while a push is in progress.
  void set_activity(Activity activity, protocol::AttemptId attempt_id = 0);
  void remove_thread();
  void remove_attempt(protocol::AttemptId attempt_id);

  void set_push_phase(PushPhase phase);

  // All time counts as kCompute while an emulated computation runs.
  void add_emulated_computations(int count);

  // Sets the activities' fields of usage to the time since the previous call.
  void take_seconds(pb::WorkerUsage& usage);

 private:
  struct ThreadState {
    Activity activity;
    protocol::AttemptId attempt_id;
  };

  // Charges the time since update_time_ to the current activities.
  std::unique_lock<std::mutex> lock_and_update();
  void add_seconds(Activity activity, double seconds);

  const std::function<base::TimePoint()> get_time_;
  std::mutex mutex_;
  base::TimePoint update_time_;
  absl::flat_hash_map<std::thread::id, ThreadState> threads_;
  PushPhase push_phase_ = PushPhase::kNone;
  int emulated_computation_count_ = 0;
  std::array<double, static_cast<size_t>(Activity::kWaiting) + 1> seconds_{};
};

}  // namespace spotps::client

#include "client/runtime/activity_meter.h"

#include <utility>

namespace spotps::client {

void ActivityMeter::set_activity(Activity activity, protocol::AttemptId attempt_id) {
  const auto lock = lock_and_update();
  threads_[std::this_thread::get_id()] = {activity, attempt_id};
}

void ActivityMeter::remove_thread() {
  const auto lock = lock_and_update();
  threads_.erase(std::this_thread::get_id());
}

void ActivityMeter::remove_attempt(protocol::AttemptId attempt_id) {
  const auto lock = lock_and_update();
  absl::erase_if(threads_,
                 [&](const auto& entry) { return entry.second.attempt_id == attempt_id; });
}

void ActivityMeter::set_push_phase(PushPhase phase) {
  const auto lock = lock_and_update();
  push_phase_ = phase;
}

void ActivityMeter::add_emulated_computations(int count) {
  const auto lock = lock_and_update();
  emulated_computation_count_ += count;
}

void ActivityMeter::take_seconds(pb::WorkerUsage& usage) {
  const auto lock = lock_and_update();
  const auto take_value = [this](Activity activity) {
    return std::exchange(seconds_[static_cast<size_t>(activity)], 0);
  };
  usage.set_input_seconds(take_value(Activity::kInput));
  usage.set_compute_seconds(take_value(Activity::kCompute));
  usage.set_pull_seconds(take_value(Activity::kPull));
  usage.set_push_seconds(take_value(Activity::kPush));
  usage.set_commit_seconds(take_value(Activity::kCommit));
  usage.set_waiting_seconds(take_value(Activity::kWaiting));
}

std::unique_lock<std::mutex> ActivityMeter::lock_and_update() {
  std::unique_lock lock(mutex_);
  const base::TimePoint now = get_time_();
  const double seconds = base::to_seconds(now - std::exchange(update_time_, now));
  if (emulated_computation_count_ > 0) {
    add_seconds(Activity::kCompute, seconds);
  } else if (threads_.empty()) {
    add_seconds(Activity::kWaiting, seconds);
  } else {
    for (const auto& [id, thread] : threads_)
      add_seconds(thread.activity, seconds / threads_.size());
  }
  return lock;
}

void ActivityMeter::add_seconds(Activity activity, double seconds) {
  if (activity == Activity::kWaiting && push_phase_ != PushPhase::kNone) {
    activity = push_phase_ == PushPhase::kStaging ? Activity::kPush : Activity::kCommit;
  }
  seconds_[static_cast<size_t>(activity)] += seconds;
}

}  // namespace spotps::client

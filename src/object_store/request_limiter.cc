#include "object_store/request_limiter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace spotps::object_store {

Status RequestLimiter::acquire_slot(const RetryPolicy& retry, TimePoint start_time) {
  constexpr auto kTimeoutCheckInterval = std::chrono::milliseconds(250);
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end());
  const absl::Cleanup remove_waiter = [&] {
    waiters_.erase(waiter);
    notify_first_waiter();
  };
  const auto has_slot = [&] {
    return waiter == waiters_.begin() && in_flight_count_ + 1 <= limit_;
  };
  while (!waiter->wait_for(lock, retry.stop_token, kTimeoutCheckInterval, has_slot)) {
    if (retry.stop_token.stop_requested()) return {ErrorCode::kAborted, "interrupted"};
    const TimePoint deadline = std::max(start_time, last_success_time_) + retry.timeout;
    if (!last_error_.ok() && std::chrono::steady_clock::now() > deadline) return last_error_;
  }
  ++in_flight_count_;
  return {};
}

void RequestLimiter::release_slot() {
  const std::lock_guard lock(mutex_);
  --in_flight_count_;
  notify_first_waiter();
}

void RequestLimiter::record_success() {
  const std::lock_guard lock(mutex_);
  last_success_time_ = std::chrono::steady_clock::now();
  last_error_ = {};
  error_allowance_ =
      std::min<double>(error_allowance_ + 1.0 / kSuccessesPerSporadicError, kMaxSporadicErrorCount);
  if (waiters_.empty()) return;
  const bool was_throttled = last_decrease_time_ != TimePoint();
  limit_ = std::min<double>(limit_ + (was_throttled ? 1 / limit_ : 1), kMaxLimit);
  notify_first_waiter();
}

void RequestLimiter::record_failure(const Status& error, bool is_throttled, TimePoint send_time) {
  const std::lock_guard lock(mutex_);
  last_error_ = error;
  if (!is_throttled || std::exchange(error_allowance_, std::max(error_allowance_ - 1, 0.0)) >= 1)
    return;
  if (send_time <= last_decrease_time_) return;
  last_decrease_time_ = std::chrono::steady_clock::now();
  limit_ = std::max<double>(limit_ / 2, kMinLimit);
}

RequestLimiter::TimePoint RequestLimiter::get_last_success_time() {
  const std::lock_guard lock(mutex_);
  return last_success_time_;
}

int RequestLimiter::get_limit() {
  const std::lock_guard lock(mutex_);
  return static_cast<int>(limit_);
}

void RequestLimiter::notify_first_waiter() {
  if (!waiters_.empty()) waiters_.front().notify_one();
}

}  // namespace spotps::object_store

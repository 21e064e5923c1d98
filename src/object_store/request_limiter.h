#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "base/errors.h"
#include "object_store/retry_policy.h"

namespace spotps::object_store {

// Limits the requests in flight to one host. While requests wait, the limit grows: it doubles with
// each round trip until the host first throttles, and later grows by 1. Throttling halves it.
// Thread-safe.
class RequestLimiter {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  static constexpr int kMinLimit = 2;  // One long transfer must not block all others.
  static constexpr int kMaxLimit = 64;
  // Stores also answer 503 sporadically. That is throttling only beyond this many in a burst, and
  // one more for every kSuccessesPerSporadicError.
  static constexpr int kMaxSporadicErrorCount = 2;
  static constexpr int kSuccessesPerSporadicError = 16;

  explicit RequestLimiter(int initial_limit) : limit_(initial_limit) {}

  // Blocks until a slot is free, in order of arrival. Returns the host's latest error once no
  // request has succeeded for retry.timeout, counted from start_time at the earliest.
  Status acquire_slot(const RetryPolicy& retry, TimePoint start_time);
  void release_slot();

  void record_success();
  // The requests that were in flight when the limit was halved do not halve it again.
  void record_failure(const Status& error, bool is_throttled, TimePoint send_time);

  TimePoint get_last_success_time();
  int get_limit();

 private:
  void notify_first_waiter();

  std::mutex mutex_;
  std::list<std::condition_variable_any> waiters_;
  double limit_;
  int in_flight_count_ = 0;
  double error_allowance_ = kMaxSporadicErrorCount;
  TimePoint last_decrease_time_;
  TimePoint last_success_time_;
  Status last_error_;  // OK after a success.
};

}  // namespace spotps::object_store

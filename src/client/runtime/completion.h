#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>

#include "base/errors.h"

namespace spotps::client {

using InterruptCheck = std::function<Status()>;

// A value that one thread sets once and any thread waits for. Unlike std::future, the wait can be
// interrupted.
template <typename T>
class Completion {
 public:
  void set_value(T value) {
    {
      const std::lock_guard lock(mutex_);
      value_.emplace(std::move(value));
      is_ready_.store(true, std::memory_order_release);
    }
    condition_.notify_all();
  }

  bool is_ready() const { return is_ready_.load(std::memory_order_acquire); }

  // Blocks until the value is set, or until check_interrupt, which may be empty, returns an error.
  Status wait(const InterruptCheck& check_interrupt = {}) const {
    constexpr auto kCheckInterval = std::chrono::milliseconds(100);
    const auto has_value = [this] { return is_ready(); };
    while (!is_ready()) {
      std::unique_lock lock(mutex_);
      if (!check_interrupt) {
        condition_.wait(lock, has_value);
      } else if (!condition_.wait_for(lock, kCheckInterval, has_value)) {
        lock.unlock();
        RETURN_IF_ERROR(check_interrupt());
      }
    }
    return {};
  }

  // Requires is_ready().
  const T& get_value() const { return *value_; }  // NOLINT(bugprone-unchecked-optional-access)

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable condition_;
  std::atomic<bool> is_ready_ = false;
  std::optional<T> value_;
};

}  // namespace spotps::client

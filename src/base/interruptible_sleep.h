#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace spotps::base {

// Blocks for duration and returns true, or returns false as soon as a stop is requested.
inline bool sleep_unless_stopped(std::chrono::nanoseconds duration,
                                 const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

}  // namespace spotps::base

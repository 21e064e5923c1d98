#pragma once

#include <chrono>
#include <stop_token>

namespace spotps::object_store {

// The process's default for RetryPolicy::timeout: the value last set, else
// SPOTPS_OUTAGE_TIMEOUT_MS, else 2 minutes. Thread-safe.
std::chrono::milliseconds get_outage_timeout();
void set_outage_timeout(std::chrono::milliseconds timeout);

struct RetryPolicy {
  // A transient error becomes kUnavailable after this long without progress.
  std::chrono::milliseconds timeout = get_outage_timeout();
  std::stop_token stop_token;  // A stop ends the request with kAborted.
};

}  // namespace spotps::object_store

#pragma once

#include <chrono>
#include <stop_token>

namespace spotps::object_store {

// The process's default for RetryPolicy::timeout: the value last set, else
// SPOTPS_OUTAGE_TIMEOUT_MS, else 2 minutes. Thread-safe.
std::chrono::milliseconds get_outage_timeout();

// For a command that gives up on a store after one timeout: it also limits an attempt's stall, and
// the requests that directly follow its expiry fail too. Otherwise each request has a timeout of
// its own.
void set_outage_timeout(std::chrono::milliseconds timeout);
bool shares_outage_deadline();

struct RetryPolicy {
  // A transient error becomes kUnavailable after this long without progress.
  std::chrono::milliseconds timeout = get_outage_timeout();
  std::stop_token stop_token;  // A stop ends the request with kAborted.
};

}  // namespace spotps::object_store

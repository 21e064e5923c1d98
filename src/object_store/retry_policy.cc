#include "object_store/retry_policy.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "base/environment.h"

namespace spotps::object_store {
namespace {

std::chrono::milliseconds read_default_timeout() {
  constexpr std::chrono::milliseconds kDefaultTimeout = std::chrono::minutes(2);
  const std::string text = base::get_environment_value({"SPOTPS_OUTAGE_TIMEOUT_MS"});
  if (text.empty()) return kDefaultTimeout;
  uint32_t timeout_ms = 0;
  if (absl::SimpleAtoi(text, &timeout_ms)) return std::chrono::milliseconds(timeout_ms);
  spdlog::warn("SPOTPS_OUTAGE_TIMEOUT_MS is \"{}\"; expected a non-negative integer; using {}",
               text, kDefaultTimeout.count());
  return kDefaultTimeout;
}

std::atomic<std::chrono::milliseconds>& get_timeout_variable() {
  static std::atomic<std::chrono::milliseconds> timeout = read_default_timeout();
  return timeout;
}

std::atomic<bool> is_deadline_shared = false;

}  // namespace

std::chrono::milliseconds get_outage_timeout() { return get_timeout_variable(); }

void set_outage_timeout(std::chrono::milliseconds timeout) {
  get_timeout_variable() = timeout;
  is_deadline_shared = true;
}

bool shares_outage_deadline() { return is_deadline_shared; }

}  // namespace spotps::object_store

#include "object_store/request_retry.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/interruptible_sleep.h"
#include "base/random.h"
#include "object_store/process_local.h"
#include "object_store/request_limiter.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;
using SteadyClock = std::chrono::steady_clock;

constexpr int kInitialReadLimit = 8;
constexpr milliseconds kFirstBackoff = 50ms;
constexpr milliseconds kMaxBackoff = 3200ms;
constexpr milliseconds kMaxRetryAfter = 30s;
// A throttled request keeps its slot for this much of its backoff, which slows the whole process.
constexpr milliseconds kMaxSlotBackoff = 400ms;
constexpr milliseconds kMaxStallTimeout = 60s;
// Bounds the stall timeout of a process with a shorter outage timeout.
constexpr milliseconds kMinStallTimeout = 2s;
// A request that starts later than this after a store's deadline tries the store again.
constexpr auto kExpiredDeadlineDuration = 1s;
constexpr auto kWarningDelay = 2s;
constexpr auto kWarningInterval = 30s;
constexpr double kMaxLatencyRatio = 4;  // To the host's mean latency.
constexpr std::chrono::duration<double> kMinFirstByteTimeout = 400ms;
constexpr double kMinRateFraction = 1.0 / 16;  // Of the host's mean rate.
constexpr uint64_t kMinRateSampleBytes = 256 << 10;
// More than a stalled transfer delivers, so that a series of those reaches the timeout.
constexpr size_t kMinProgressBytes = 16 << 10;

// What the process has learned about its reads from one host, or about its writes to it.
struct HostState {
  explicit HostState(int initial_limit) : limiter(initial_limit) {}

  // A lost concurrent update is harmless.
  void record_timing(const HttpAttempt& attempt) {
    if (attempt.byte_count == 0 || attempt.response.status_code >= 429) return;
    const double latency = mean_latency_seconds;
    mean_latency_seconds = latency + (attempt.first_byte_latency.count() - latency) /
                                         std::min<uint64_t>(++response_count, 8);
    if (attempt.byte_count < kMinRateSampleBytes && !attempt.is_slow) return;
    const double mean = mean_bytes_per_second;
    mean_bytes_per_second = mean + (attempt.byte_count / attempt.duration.count() - mean) / 4;
  }

  bool claim_warning(SteadyClock::time_point now) {
    SteadyClock::time_point due_time = next_warning_time;
    return now >= due_time &&
           next_warning_time.compare_exchange_strong(due_time, now + kWarningInterval);
  }

  RequestLimiter limiter;
  std::atomic<uint64_t> response_count = 0;
  std::atomic<double> mean_latency_seconds = 0.25;
  std::atomic<double> mean_bytes_per_second = 8 << 20;
  std::atomic<SteadyClock::time_point> next_warning_time;
};

// The deadline that a store's reads and writes share. Thread-safe.
class StoreDeadline {
 public:
  void record_progress() {
    const std::lock_guard lock(mutex_);
    progress_time_ = SteadyClock::now();
    error_ = {};
  }

  // A request has failed since start_time. That is an outage unless another one has succeeded.
  void record_timeout(SteadyClock::time_point start_time, const Status& error) {
    const std::lock_guard lock(mutex_);
    if (progress_time_ > start_time) return;
    expiry_time_ = SteadyClock::now();
    error_ = error;
  }

  Status check_has_not_expired() {
    const std::lock_guard lock(mutex_);
    return SteadyClock::now() < expiry_time_ + kExpiredDeadlineDuration ? error_ : Status();
  }

 private:
  std::mutex mutex_;
  SteadyClock::time_point progress_time_;
  SteadyClock::time_point expiry_time_;
  Status error_;
};

struct HostStates {
  std::mutex mutex;
  std::map<std::pair<std::string, bool>, HostState> states;
  std::map<std::string, StoreDeadline> deadlines;
};

StoreDeadline& get_store_deadline(const HttpRequest& request) {
  auto& [mutex, states, deadlines] = get_process_local<HostStates>();
  const std::lock_guard lock(mutex);
  return deadlines[get_url_origin(request.url)];
}

// S3 throttles reads and writes separately. The memory for their bodies already limits writes.
HostState& get_host_state(const HttpRequest& request) {
  auto& [mutex, states, deadlines] = get_process_local<HostStates>();
  const bool is_read = request.method == "GET";
  const int initial_limit = is_read ? kInitialReadLimit : RequestLimiter::kMaxLimit;
  const std::lock_guard lock(mutex);
  return states.try_emplace({get_url_origin(request.url), is_read}, initial_limit).first->second;
}

// The jitter keeps a fleet of workers from retrying simultaneously.
milliseconds choose_delay(milliseconds backoff, const HttpResponse& response) {
  const milliseconds delay =
      backoff / 2 + milliseconds(base::generate_system_random() % (backoff.count() / 2));
  uint32_t seconds = 0;
  if (!absl::SimpleAtoi(response.get_header("retry-after"), &seconds)) return delay;
  return delay + std::min<milliseconds>(std::chrono::seconds(seconds), kMaxRetryAfter);
}

}  // namespace

Result<HttpResponse> retry_request(HttpRequest request,
                                   absl::FunctionRef<HttpAttempt(const HttpRequest&)> send) {
  HostState& host = get_host_state(request);
  const RetryPolicy& retry = request.retry;
  StoreDeadline& deadline = get_store_deadline(request);
  if (shares_outage_deadline()) RETURN_IF_ERROR(deadline.check_has_not_expired());
  // The limit is the whole timeout and not its remainder, since attempts that this process has
  // abandoned as slow do not show that the store would never have answered. A worker's short
  // timeout only makes it report an error early, and must not fail a slow store.
  const milliseconds max_stall_timeout =
      shares_outage_deadline() && !request.is_long_running
          ? std::clamp(get_outage_timeout(), kMinStallTimeout, kMaxStallTimeout)
          : kMaxStallTimeout;
  request.stall_timeout = std::min(request.stall_timeout, max_stall_timeout);
  auto progress_time = SteadyClock::now();
  milliseconds backoff = kFirstBackoff;
  double latency_scale = 1;
  for (int attempt_count = 1;; ++attempt_count) {
    RETURN_IF_ERROR(host.limiter.acquire_slot(retry, progress_time));
    absl::Cleanup release_slot = [&] { host.limiter.release_slot(); };
    const auto send_time = SteadyClock::now();
    request.min_bytes_per_second = kMinRateFraction * host.mean_bytes_per_second;
    if (request.method == "GET") {
      const std::chrono::duration<double> max_latency(kMaxLatencyRatio * host.mean_latency_seconds);
      request.first_byte_timeout = latency_scale * std::max(max_latency, kMinFirstByteTimeout);
    }
    HttpAttempt attempt = send(request);
    HttpResponse& response = attempt.response;
    if (attempt.status.code() != ErrorCode::kUnavailable) RETURN_IF_ERROR(attempt.status);
    host.record_timing(attempt);
    if (attempt.status.ok() ||
        response.destination_size >= (attempt.is_slow ? 1 : kMinProgressBytes)) {
      host.limiter.record_success();
      deadline.record_progress();
      response.is_incomplete = !attempt.status.ok();
      return std::move(response);
    }
    if (attempt.is_slow) {
      if (attempt.byte_count == 0) {
        latency_scale *= 2;
      } else {
        request.rate_interval *= 2;
      }
      continue;
    }
    if (attempt.is_stalled) {
      request.stall_timeout = std::min(2 * request.stall_timeout, max_stall_timeout);
    }
    const bool is_throttled = response.is_throttled();
    host.limiter.record_failure(attempt.status, is_throttled, send_time);
    // Neither the wait for the first slot nor throttling is an outage while other requests succeed.
    if (is_throttled || attempt_count == 1) {
      progress_time = std::clamp(host.limiter.get_last_success_time(), progress_time, send_time);
    }
    const auto now = SteadyClock::now();
    const auto remaining_time =
        std::chrono::ceil<milliseconds>(progress_time + retry.timeout - now);
    if (remaining_time <= 0ms && attempt_count > 1) {
      Status error = make_error(ErrorCode::kUnavailable, "{} (after {} attempts)",
                                attempt.status.message(), attempt_count);
      deadline.record_timeout(progress_time, error);
      return error;
    }
    if (now - progress_time >= kWarningDelay && remaining_time >= 1s && host.claim_warning(now)) {
      spdlog::warn("a request to {} failed: {}; retrying for up to {} s",
                   get_url_origin(request.url), attempt.status.message(), remaining_time / 1s);
    }
    // The server may have closed only this connection, and later bytes wait for these.
    if (attempt_count == 1 && attempt.has_connected && response.status_code == 0) continue;
    const milliseconds delay =
        std::min(choose_delay(backoff, response), std::max(remaining_time, kFirstBackoff));
    const milliseconds slot_delay = is_throttled ? std::min(delay, kMaxSlotBackoff) : 0ms;
    base::sleep_unless_stopped(slot_delay, retry.stop_token);
    std::move(release_slot).Invoke();
    if (!base::sleep_unless_stopped(delay - slot_delay, retry.stop_token)) {
      return Status(ErrorCode::kAborted, "interrupted");
    }
    backoff = std::min(2 * backoff, kMaxBackoff);
  }
}

}  // namespace spotps::object_store

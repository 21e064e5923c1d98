#include "object_store/range_request.h"

#include <atomic>
#include <cstdlib>

#include "base/background_threads.h"
#include "object_store/process_local.h"
#include "object_store/remote_files.h"

namespace spotps::object_store {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kMaxHedgeCount = 2;
constexpr double kHedgeDelayFactor = 3;  // Times the expected duration.
// A transfer of this size takes about as long as the wait for its first byte.
constexpr double kBandwidthDelayBytes = 4 << 20;

// The threads persist, and with them their connections.
struct TransferPool {
  // Runs before the exit handler of OpenSSL, which was registered when libcurl was loaded.
  TransferPool() {
    std::atexit([] {
      TransferPool& pool = get_process_local<TransferPool>();
      pool.stop_source.request_stop();
      pool.threads.shut_down();
      pool.hedge_threads.shut_down();
    });
  }

  // A lost concurrent update is harmless. The clamp keeps stalls from dominating the mean.
  void record_latency(double seconds) {
    const double mean = mean_latency_seconds;
    mean_latency_seconds = mean + (std::clamp(seconds, 0.01, kHedgeDelayFactor * mean) - mean) / 8;
  }

  std::stop_source stop_source;
  base::BackgroundThreads threads{kMaxConcurrentRequestCount};
  base::BackgroundThreads hedge_threads{kMaxConcurrentRequestCount / 8};
  std::atomic<double> mean_latency_seconds = 0.1;
};

double get_latency_multiple(size_t byte_count) { return 1 + byte_count / kBandwidthDelayBytes; }

}  // namespace

bool RangeRequest::has_failed() {
  const std::lock_guard lock(mutex_);
  return status_ && !status_->ok();
}

void RangeRequest::start_transfer() {
  get_process_local<TransferPool>().threads.submit([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_transfer();
  });
}

Result<std::string_view> RangeRequest::wait_for_bytes() {
  TransferPool& pool = get_process_local<TransferPool>();
  std::unique_lock lock(mutex_);
  while (!status_) {
    if (pool.stop_source.stop_requested()) return Status(ErrorCode::kAborted, "interrupted");
    Seconds delay(kHedgeDelayFactor * pool.mean_latency_seconds * get_latency_multiple(size_));
    if (start_time_ && hedge_count_ < kMaxHedgeCount) {
      delay = delay * (2 * hedge_count_ + 1) - (std::chrono::steady_clock::now() - *start_time_);
    }
    if (delay > Seconds(0)) {
      state_changed_.wait_for(lock, delay);
    } else {
      ++hedge_count_;
      pool.hedge_threads.submit([self = shared_from_this()] { self->run_transfer(); });
    }
  }
  RETURN_IF_ERROR(*status_);
  return std::string_view(bytes_);
}

void RangeRequest::run_transfer() {
  TransferPool& pool = get_process_local<TransferPool>();
  const auto start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  if (status_) return;
  if (!start_time_) start_time_ = start_time;
  lock.unlock();
  const std::stop_callback stop_at_exit(pool.stop_source.get_token(),
                                        [this] { stop_source_.request_stop(); });
  std::string bytes(size_, '\0');
  const Status status =
      open_remote_file(file_, {retry_timeout_, stop_source_.get_token()})->read_at(offset_, bytes);
  const Seconds duration = std::chrono::steady_clock::now() - start_time;
  if (status.ok()) pool.record_latency(duration.count() / get_latency_multiple(size_));
  lock.lock();
  if (status_) return;
  status_ = status;
  bytes_ = std::move(bytes);
  stop_source_.request_stop();
  state_changed_.notify_all();
}

}  // namespace spotps::object_store

#include "object_store/range_request.h"

#include <cstdlib>
#include <map>
#include <mutex>

#include "base/background_threads.h"
#include "base/free_memory.h"
#include "object_store/process_local.h"
#include "object_store/remote_files.h"

namespace spotps::object_store {
namespace {

constexpr std::chrono::milliseconds kStopPollInterval(100);
// A core decodes about 80 MB/s, and a large request takes about 0.2 s.
constexpr uint64_t kActiveSizePerCore = 16 << 20;
constexpr uint64_t kMinActiveSize = 64 << 20;
// A thread's stack of 8 MiB counts against a limit on data, and all stacks may take a quarter.
constexpr uint64_t kMemoryPerTransfer = 32 << 20;

// Limits the bytes in flight, so that the first split arrives soon instead of all splits late.
class TransferPool {
 public:
  // Runs before the exit handler of OpenSSL, which was registered when libcurl was loaded.
  TransferPool() {
    std::atexit([] {
      TransferPool& pool = get_process_local<TransferPool>();
      pool.stop_source_.request_stop();
      pool.threads_.shut_down();
    });
  }

  std::stop_token get_exit_token() const { return stop_source_.get_token(); }

  void queue_transfer(uint64_t rank, uint64_t size, base::Task transfer) {
    const std::lock_guard lock(mutex_);
    queue_.emplace(rank, std::pair(size, std::move(transfer)));
    start_transfers();
  }

 private:
  void start_transfers() {
    while (!queue_.empty() && active_count_ < max_active_count_ &&
           active_size_ < max_active_size_) {
      auto [size, transfer] = std::move(queue_.extract(queue_.begin()).mapped());
      ++active_count_;
      active_size_ += size;
      threads_.submit([this, size = size, transfer = std::move(transfer)]() mutable {
        std::exchange(transfer, nullptr)();
        const std::lock_guard lock(mutex_);
        --active_count_;
        active_size_ -= size;
        start_transfers();
      });
    }
  }

  const uint64_t max_active_size_ =
      std::max(kActiveSizePerCore * base::get_cpu_count(), kMinActiveSize);
  const int max_active_count_ = std::clamp<uint64_t>(
      base::measure_free_memory() / kMemoryPerTransfer, 1, kMaxConcurrentRequestCount);
  std::stop_source stop_source_;
  std::mutex mutex_;
  std::multimap<uint64_t, std::pair<uint64_t, base::Task>> queue_;  // By rank, with the size.
  int active_count_ = 0;
  uint64_t active_size_ = 0;
  base::BackgroundThreads threads_;
};

}  // namespace

RangeRequest::RangeRequest(FileInfo file, uint64_t offset, size_t size,
                           std::chrono::milliseconds retry_timeout, uint64_t rank)
    : offset_(offset), size_(size) {
  TransferPool& pool = get_process_local<TransferPool>();
  auto transfer = std::make_shared<std::packaged_task<Bytes()>>(
      [=, &pool, file = std::move(file), stop_source = stop_source_]() mutable -> Bytes {
        if (stop_source.stop_requested()) return Status(ErrorCode::kAborted, "interrupted");
        const std::stop_callback stop_at_exit(pool.get_exit_token(),
                                              [&] { stop_source.request_stop(); });
        auto bytes = std::make_unique_for_overwrite<char[]>(size);
        const RetryPolicy retry{.timeout = retry_timeout, .stop_token = stop_source.get_token()};
        RETURN_IF_ERROR(open_remote_file(file, retry)->read_at(offset, {bytes.get(), size}));
        return bytes;
      });
  bytes_ = transfer->get_future();
  pool.queue_transfer(rank, size, [transfer] { (*transfer)(); });
  transfer_ = std::move(transfer);
}

bool RangeRequest::is_finished() const {
  return bytes_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

Result<std::string_view> RangeRequest::wait_for_bytes() const {
  // A queued transfer does not see a stop request.
  while (bytes_.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (stop_source_.stop_requested() ||
        get_process_local<TransferPool>().get_exit_token().stop_requested()) {
      return Status(ErrorCode::kAborted, "interrupted");
    }
  }
  const Bytes& bytes = bytes_.get();
  RETURN_IF_ERROR(bytes.status());
  return std::string_view(bytes->get(), size_);
}

}  // namespace spotps::object_store

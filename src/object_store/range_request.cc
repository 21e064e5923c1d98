#include "object_store/range_request.h"

#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>

#include "base/background_threads.h"
#include "base/free_memory.h"
#include "object_store/http_client.h"
#include "object_store/process_local.h"
#include "object_store/remote_files.h"
#include "object_store/transfer_window.h"

namespace spotps::object_store {

// The sizes count from offset. The members change only under the pool's mutex.
struct RangeRequest::Transfer {
  bool has_unstarted_part(size_t end) const {
    return started_size < end && !stop_source.stop_requested();
  }

  const FileInfo file;
  const uint64_t offset;
  const size_t size;
  const std::chrono::milliseconds retry_timeout;
  const bool is_urgent;
  std::stop_source stop_source = {};
  std::unique_ptr<char[]> bytes = nullptr;  // Allocated with the first part.
  size_t started_size = 0;
  std::set<size_t> missing_part_begins = {};  // Of the running and the failed parts.
  std::atomic<size_t> received_size = 0;      // Without a gap.
  Status error = {};                          // Of the first failed part.
  std::atomic<bool> has_failed = false;
  std::condition_variable part_finished = {};
};

namespace {

using Transfer = RangeRequest::Transfer;

constexpr std::chrono::milliseconds kStopPollInterval(100);
// A core decodes about 80 MB/s, and a large request takes about 0.2 s.
constexpr uint64_t kActiveSizePerCore = 16 << 20;
constexpr uint64_t kMinActiveSize = 64 << 20;
// A thread's stack of 8 MiB counts against a limit on data, and all stacks may take a quarter.
constexpr uint64_t kMemoryPerTransfer = 32 << 20;

constexpr auto kNever = std::chrono::steady_clock::time_point::max();

// Apart from the pool, which a process without remote input must not construct.
std::atomic<std::chrono::steady_clock::time_point> limited_since = kNever;

// Limits the bytes in flight, so that the first split arrives soon instead of all splits late.
class TransferPool {
 public:
  // Runs before the exit handler of OpenSSL, which was registered when libcurl was loaded.
  TransferPool() {
    std::atexit([] {
      TransferPool& pool = get_process_local<TransferPool>();
      pool.exit_source_.request_stop();
      pool.threads_.shut_down();
    });
  }

  void queue_transfer(uint64_t rank, const std::shared_ptr<Transfer>& transfer) {
    const std::lock_guard lock(mutex_);
    if (transfer->is_urgent) {
      waits_.push_back({transfer, transfer->size});
    } else {
      queue_.emplace(rank, Demand{transfer, transfer->size});
    }
    start_parts();
  }

  Status wait_for_prefix(const std::shared_ptr<Transfer>& transfer, size_t size) {
    std::unique_lock lock(mutex_);
    if (transfer->has_unstarted_part(size)) waits_.push_back({transfer, size});
    while (transfer->received_size < size) {
      RETURN_IF_ERROR(transfer->error);
      // A queued transfer does not see a stop request.
      if (transfer->stop_source.stop_requested() || exit_source_.stop_requested())
        return {ErrorCode::kAborted, "interrupted"};
      transfer->part_finished.wait_for(lock, kStopPollInterval);
    }
    return {};
  }

 private:
  // The first bytes of a transfer. Does not keep the buffer of a destroyed request.
  struct Demand {
    std::shared_ptr<Transfer> find_unstarted_transfer() const {
      const std::shared_ptr<Transfer> owner = transfer.lock();
      return owner && owner->has_unstarted_part(size) ? owner : nullptr;
    }

    std::weak_ptr<Transfer> transfer;
    size_t size;
  };

  // Returns null if all parts are started. Requires mutex_.
  std::shared_ptr<Transfer> choose_transfer() {
    for (; !waits_.empty(); waits_.pop_front()) {
      if (auto transfer = waits_.front().find_unstarted_transfer()) return transfer;
    }
    for (; !queue_.empty(); queue_.erase(queue_.begin())) {
      if (auto transfer = queue_.begin()->second.find_unstarted_transfer()) return transfer;
    }
    return nullptr;
  }

  // Requires mutex_.
  void start_parts() {
    while (const std::shared_ptr<Transfer> transfer = choose_transfer()) {
      // Requests share the link equally, so further ones would delay the urgent ones.
      if (urgent_count_ > 0 && !transfer->is_urgent &&
          active_count_ >= TransferWindow::kMinRequestCount) {
        break;
      }
      if (active_count_ == max_active_count_ ||
          !window_.allows_request(active_count_, active_size_)) {
        if (window_.has_max_size()) break;
        if (limited_since.load() == kNever) limited_since = std::chrono::steady_clock::now();
        return;
      }
      if (!transfer->bytes)
        transfer->bytes = std::make_unique_for_overwrite<char[]>(transfer->size);
      const size_t begin = transfer->started_size;
      const size_t size = std::min(transfer->size - begin, window_.get_request_size());
      transfer->started_size += size;
      transfer->missing_part_begins.insert(begin);
      ++active_count_;
      urgent_count_ += transfer->is_urgent;
      active_size_ += size;
      threads_.submit([this, transfer, begin, size] { fetch_part(*transfer, begin, size); });
    }
    limited_since = kNever;
  }

  void fetch_part(Transfer& transfer, size_t begin, size_t size) {
    const std::stop_callback stop_at_exit(exit_source_.get_token(),
                                          [&] { transfer.stop_source.request_stop(); });
    const auto start_time = std::chrono::steady_clock::now();
    const uint64_t earlier_byte_count = get_received_byte_count();
    const auto body_time = read_remote_range(
        transfer.file,
        {.timeout = transfer.retry_timeout, .stop_token = transfer.stop_source.get_token()},
        transfer.offset + begin, {transfer.bytes.get() + begin, size});

    const std::lock_guard lock(mutex_);
    if (body_time.ok()) {
      window_.add_sample({.size = size,
                          .duration = std::chrono::steady_clock::now() - start_time,
                          .body_time = *body_time,
                          .received_byte_count = get_received_byte_count() - earlier_byte_count});
      std::set<size_t>& missing_begins = transfer.missing_part_begins;
      missing_begins.erase(begin);
      transfer.received_size =
          missing_begins.empty() ? transfer.started_size : *missing_begins.begin();
    } else if (!transfer.has_failed.exchange(true)) {
      transfer.error = body_time.status();
      transfer.stop_source.request_stop();
    }
    transfer.part_finished.notify_all();
    --active_count_;
    urgent_count_ -= transfer.is_urgent;
    active_size_ -= size;
    start_parts();
  }

  const uint64_t max_active_count_ = std::clamp<uint64_t>(
      base::measure_free_memory() / kMemoryPerTransfer, 1, kMaxConcurrentRequestCount);
  std::stop_source exit_source_;
  std::mutex mutex_;
  TransferWindow window_{std::max(kActiveSizePerCore * base::get_cpu_count(), kMinActiveSize)};
  std::multimap<uint64_t, Demand> queue_;  // By rank.
  std::deque<Demand> waits_;               // Of readers, oldest first.
  uint64_t active_count_ = 0;
  uint64_t urgent_count_ = 0;  // Included in active_count_.
  uint64_t active_size_ = 0;
  base::BackgroundThreads threads_;
};

}  // namespace

RangeRequest::RangeRequest(FileInfo file, uint64_t offset, size_t size,
                           std::chrono::milliseconds retry_timeout, uint64_t rank, bool is_urgent)
    : transfer_(new Transfer{std::move(file), offset, size, retry_timeout, is_urgent}) {
  get_process_local<TransferPool>().queue_transfer(rank, transfer_);
}

bool RangeRequest::is_finished() const {
  return transfer_->received_size == transfer_->size || transfer_->stop_source.stop_requested();
}

bool RangeRequest::has_failed() const { return transfer_->has_failed; }

void RangeRequest::cancel_transfer() { transfer_->stop_source.request_stop(); }

Result<std::string_view> RangeRequest::wait_for_bytes(uint64_t offset, size_t max_size) const {
  const size_t begin = offset - transfer_->offset;
  const size_t end = std::min(begin + max_size, transfer_->size);
  if (transfer_->received_size < end)
    RETURN_IF_ERROR(get_process_local<TransferPool>().wait_for_prefix(transfer_, end));
  return std::string_view(transfer_->bytes.get() + begin, end - begin);
}

std::chrono::steady_clock::duration get_link_limited_time() {
  const auto now = std::chrono::steady_clock::now();
  return now - std::min(now, limited_since.load());
}

}  // namespace spotps::object_store

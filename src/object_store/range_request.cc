#include "object_store/range_request.h"

#include <cstdlib>

#include "base/background_threads.h"
#include "object_store/process_local.h"
#include "object_store/remote_files.h"

namespace spotps::object_store {
namespace {

constexpr std::chrono::milliseconds kStopPollInterval(100);

struct TransferPool {
  // Runs before the exit handler of OpenSSL, which was registered when libcurl was loaded.
  TransferPool() {
    std::atexit([] {
      TransferPool& pool = get_process_local<TransferPool>();
      pool.stop_source.request_stop();
      pool.threads.shut_down();
    });
  }

  std::stop_source stop_source;
  base::BackgroundThreads threads{kMaxConcurrentRequestCount};
};

}  // namespace

RangeRequest::RangeRequest(FileInfo file, uint64_t offset, size_t size,
                           std::chrono::milliseconds retry_timeout)
    : offset_(offset), size_(size) {
  TransferPool& pool = get_process_local<TransferPool>();
  auto transfer = std::make_shared<std::packaged_task<Bytes()>>(
      [=, &pool, file = std::move(file), stop_source = stop_source_]() mutable -> Bytes {
        if (stop_source.stop_requested()) return Status(ErrorCode::kAborted, "interrupted");
        const std::stop_callback stop_at_exit(pool.stop_source.get_token(),
                                              [&] { stop_source.request_stop(); });
        auto bytes = std::make_unique_for_overwrite<char[]>(size);
        const RetryPolicy retry{.timeout = retry_timeout, .stop_token = stop_source.get_token()};
        RETURN_IF_ERROR(open_remote_file(file, retry)->read_at(offset, {bytes.get(), size}));
        return bytes;
      });
  bytes_ = transfer->get_future();
  pool.threads.submit([transfer] { (*transfer)(); });
  transfer_ = std::move(transfer);
}

bool RangeRequest::has_failed() const {
  return bytes_.wait_for(std::chrono::seconds(0)) == std::future_status::ready &&
         !bytes_.get().ok();
}

Result<std::string_view> RangeRequest::wait_for_bytes() const {
  // A queued transfer does not see a stop request.
  while (bytes_.wait_for(kStopPollInterval) != std::future_status::ready) {
    if (stop_source_.stop_requested() ||
        get_process_local<TransferPool>().stop_source.stop_requested()) {
      return Status(ErrorCode::kAborted, "interrupted");
    }
  }
  const Bytes& bytes = bytes_.get();
  RETURN_IF_ERROR(bytes.status());
  return std::string_view(bytes->get(), size_);
}

}  // namespace spotps::object_store

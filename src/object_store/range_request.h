#pragma once

#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/errors.h"
#include "object_store/file_info.h"

namespace spotps::object_store {

// An asynchronous read of a range of a remote file. Thread-safe.
class RangeRequest : public std::enable_shared_from_this<RangeRequest> {
 public:
  RangeRequest(FileInfo file, uint64_t offset, size_t size, std::chrono::milliseconds retry_timeout)
      : file_(std::move(file)), offset_(offset), size_(size), retry_timeout_(retry_timeout) {}

  uint64_t get_offset() const { return offset_; }
  size_t get_size() const { return size_; }
  bool has_failed();

  // Queues the request on the process's thread pool. Requires that libcurl is loaded.
  void start_transfer();

  // Returns the bytes, which live as long as the request. While the request takes much longer than
  // recent ones did, it is sent again, and the first result counts.
  Result<std::string_view> wait_for_bytes();

 private:
  void run_transfer();

  const FileInfo file_;
  const uint64_t offset_;
  const size_t size_;
  const std::chrono::milliseconds retry_timeout_;
  std::stop_source stop_source_;

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::optional<std::chrono::steady_clock::time_point> start_time_;
  int hedge_count_ = 0;
  std::optional<Status> status_;
  std::string bytes_;
};

}  // namespace spotps::object_store

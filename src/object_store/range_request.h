#pragma once

#include <chrono>
#include <future>
#include <memory>
#include <stop_token>

#include "base/errors.h"
#include "object_store/file_info.h"

namespace spotps::object_store {

// An asynchronous read of a range of a remote file. Thread-safe.
class RangeRequest {
 public:
  // Queues the request on the process's thread pool, which starts those of the lowest rank first.
  // Requires that libcurl is loaded.
  RangeRequest(FileInfo file, uint64_t offset, size_t size, std::chrono::milliseconds retry_timeout,
               uint64_t rank);
  RangeRequest(const RangeRequest&) = delete;
  RangeRequest& operator=(const RangeRequest&) = delete;
  ~RangeRequest() { cancel_transfer(); }

  uint64_t get_offset() const { return offset_; }
  size_t get_size() const { return size_; }
  bool is_finished() const;
  bool has_failed() const { return is_finished() && !bytes_.get().ok(); }

  // Makes an unfinished request fail with kAborted.
  void cancel_transfer() { stop_source_.request_stop(); }

  // Returns the bytes, which live as long as the request.
  Result<std::string_view> wait_for_bytes() const;

 private:
  using Bytes = Result<std::unique_ptr<char[]>>;

  const uint64_t offset_;
  const size_t size_;
  std::stop_source stop_source_;
  // Shared with the pool, which discards its tasks at exit and would then break the promise.
  std::shared_ptr<std::packaged_task<Bytes()>> transfer_;
  std::shared_future<Bytes> bytes_;
};

}  // namespace spotps::object_store

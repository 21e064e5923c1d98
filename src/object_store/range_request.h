#pragma once

#include <chrono>
#include <memory>
#include <string_view>

#include "base/errors.h"
#include "object_store/file_info.h"

namespace spotps::object_store {

// An asynchronous read of a range of a remote file. On a slow link it is sent in several parts.
// Thread-safe.
class RangeRequest {
 public:
  // Queues the request on the process's thread pool. That starts the parts for which a reader waits
  // first, and then those of the lowest rank. An urgent request counts as waited for, and few
  // others start while it runs. Requires that libcurl is loaded, and a positive size.
  RangeRequest(FileInfo file, uint64_t offset, size_t size, std::chrono::milliseconds retry_timeout,
               uint64_t rank, bool is_urgent = false);
  RangeRequest(const RangeRequest&) = delete;
  RangeRequest& operator=(const RangeRequest&) = delete;
  ~RangeRequest() { cancel_transfer(); }

  bool is_finished() const;
  bool has_failed() const;

  // Makes the waits for bytes that have not arrived fail with kAborted.
  void cancel_transfer();

  // Returns the range's bytes from offset in the file, at most max_size. They live as long as the
  // request.
  Result<std::string_view> wait_for_bytes(uint64_t offset, size_t max_size) const;

  struct Transfer;

 private:
  const std::shared_ptr<Transfer> transfer_;  // Shared with the pool.
};

// Returns the time for which this process has continuously held requests back because its link is
// slow, or zero if it does not now.
std::chrono::steady_clock::duration get_link_limited_time();

}  // namespace spotps::object_store

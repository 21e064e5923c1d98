#pragma once

#include <chrono>
#include <map>
#include <utility>

#include "object_store/byte_source.h"

namespace spotps::data {

// Prefetches for one sequential reader only what arrives within seconds. A deeper prefetch would
// take a shared link from the reader's standby, which could then not take over in time.
class PacedSource final : public object_store::ByteSource {
 public:
  // The reader of a frame with a standby prefetches at most this many requests.
  static constexpr uint64_t kMaxFollowedRequestCount = 8;

  // source must outlive the object. Prefetches only within bytes.
  PacedSource(ByteSource& source, object_store::ByteRange bytes)
      : source_(source), unrequested_bytes_(bytes) {}

  void set_has_standby(bool has_standby) { has_standby_ = has_standby; }

  // Returns the time spent in read_at since the previous call.
  std::chrono::nanoseconds take_wait_time() { return std::exchange(wait_time_, {}); }

  // Requests the bytes that follow offset. Does not block.
  void prefetch_from(uint64_t offset);

  Status read_at(uint64_t offset, std::span<char> bytes) override;
  size_t get_preferred_read_size() const override { return source_.get_preferred_read_size(); }

 private:
  using Clock = std::chrono::steady_clock;

  ByteSource& source_;
  object_store::ByteRange unrequested_bytes_;
  bool has_standby_ = false;
  uint64_t read_byte_count_ = 0;
  std::map<uint64_t, Clock::time_point> request_times_;  // By the request's end offset.
  Clock::duration latency_{0};
  Clock::duration wait_time_{0};
  std::chrono::duration<double> transfer_time_{0};  // The waits of read_at, without latency_.
};

}  // namespace spotps::data

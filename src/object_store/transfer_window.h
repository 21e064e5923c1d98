#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace spotps::object_store {

// Limits the bytes that a process has requested to what it receives in kMaxBodyTime and one
// latency. Requests share a link equally, so more would make all of them late, and would take the
// link from other processes whose bytes are needed sooner. Not thread-safe.
class TransferWindow {
 public:
  using Duration = std::chrono::duration<double>;

  static constexpr Duration kMaxBodyTime = std::chrono::seconds(1);
  static constexpr uint64_t kInitialSize = 4 << 20;
  static constexpr uint64_t kMinRequestCount = 8;  // One slow connection must not block the others.
  static constexpr uint64_t kMinRequestSize = 64 << 10;
  // A transfer of this size takes longer than the wait for its first byte.
  static constexpr uint64_t kMaxRequestSize = 8 << 20;

  struct Sample {
    uint64_t size = 0;  // Of a successful request.
    Duration duration;
    Duration body_time;  // The part of duration from its first to its last byte.
    // What all requests of the process received within duration.
    uint64_t received_byte_count = 0;
  };

  explicit TransferWindow(uint64_t max_size) : max_size_(max_size) {}

  bool allows_request(uint64_t active_count, uint64_t active_size) const {
    return active_count < kMinRequestCount || active_size < size_;
  }

  bool has_max_size() const { return size_ == max_size_; }

  uint64_t get_request_size() const {
    return std::clamp(size_ / request_count_, kMinRequestSize, kMaxRequestSize);
  }

  // A request that is on time may have been alone on the link, so only a late one lowers the limit.
  void add_sample(const Sample& sample) {
    const Duration latency = sample.duration - sample.body_time;
    const double total_size =
        (kMaxBodyTime + latency) / sample.duration * sample.received_byte_count;
    // Where latency dominates, one body shows more of the link's rate. It may also have been a
    // burst.
    const double own_size = kMaxBodyTime / std::max(sample.body_time, kMinBodyTime) * sample.size;
    const auto size =
        static_cast<uint64_t>(std::min<double>(std::max(total_size, own_size), max_size_));
    const bool is_late = sample.body_time > kMaxBodyTime;
    size_ = is_late ? size : std::max(size_, size);
    // Each connection may be slow, and not the link, so a full window's number of them is kept.
    if (is_late) request_count_ = std::max(max_size_ / kMaxRequestSize, kMinRequestCount);
  }

 private:
  static constexpr Duration kMinBodyTime = kMaxBodyTime / 32;  // The window at most quadruples.

  const uint64_t max_size_;
  uint64_t size_ = kInitialSize;
  uint64_t request_count_ = kMinRequestCount;
};

}  // namespace spotps::object_store

#include "data/paced_source.h"

#include <algorithm>
#include <utility>

namespace spotps::data {
namespace {

constexpr std::chrono::duration<double> kPrefetchTime(1.5);
constexpr std::chrono::duration<double> kMinTransferTime(0.1);  // Limits the estimated rate.
constexpr uint64_t kProbeSize = 4 << 10;
constexpr uint64_t kMinPrefetchSize = 4 << 20;
constexpr uint64_t kMinRequestSize = 256 << 10;
constexpr uint64_t kMaxRequestSize = 8 << 20;

}  // namespace

void PacedSource::prefetch_from(uint64_t offset) {
  const auto paced_size =
      static_cast<uint64_t>(static_cast<double>(read_byte_count_) * kPrefetchTime /
                            std::max(transfer_time_, kMinTransferTime));
  uint64_t size = std::min(std::max(paced_size, kMinPrefetchSize), source_.get_prefetch_capacity());
  const uint64_t request_size =
      std::clamp(size / kMaxFollowedRequestCount, kMinRequestSize, kMaxRequestSize);
  if (has_standby_) size = std::min(size, kMaxFollowedRequestCount * request_size);
  auto& [begin, end] = unrequested_bytes_;
  for (begin = std::max(begin, offset); begin < std::min(offset + size, end);) {
    // The first request is small, so that it measures only the latency.
    const uint64_t request_end =
        std::min(begin + (request_times_.empty() ? kProbeSize : request_size), end);
    request_times_[request_end] = Clock::now();
    source_.prefetch_ranges({{std::exchange(begin, request_end), request_end}});
  }
}

Status PacedSource::read_at(uint64_t offset, std::span<char> bytes) {
  prefetch_from(offset);
  const Clock::time_point call_time = Clock::now();
  if (read_byte_count_ == 0 && !bytes.empty()) {
    RETURN_IF_ERROR(source_.read_at(offset++, bytes.first(1)));
    bytes = bytes.subspan(++read_byte_count_);
    latency_ = Clock::now() - call_time;
  }
  Clock::time_point start_time = Clock::now();
  if (const auto request = request_times_.lower_bound(offset + bytes.size());
      request != request_times_.end())
    start_time = std::max(start_time, request->second + latency_);
  RETURN_IF_ERROR(source_.read_at(offset, bytes));
  transfer_time_ += std::max(Clock::now(), start_time) - start_time;
  wait_time_ += Clock::now() - call_time;
  read_byte_count_ += bytes.size();
  return {};
}

}  // namespace spotps::data

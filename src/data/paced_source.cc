#include "data/paced_source.h"

#include <algorithm>

namespace spotps::data {
namespace {

constexpr std::chrono::duration<double> kPrefetchTime(1.5);
constexpr uint64_t kMinPrefetchSize = 4 << 20;
constexpr uint64_t kMinRequestSize = 256 << 10;
constexpr uint64_t kMaxRequestSize = 8 << 20;

}  // namespace

void PacedSource::prefetch_from(uint64_t offset) {
  const auto paced_size = static_cast<uint64_t>(
      static_cast<double>(read_byte_count_) * kPrefetchTime / std::max(wait_time_, kPrefetchTime));
  uint64_t size = std::min(std::max(paced_size, kMinPrefetchSize), source_.get_prefetch_capacity());
  const uint64_t request_size =
      std::clamp(size / kMaxFollowedRequestCount, kMinRequestSize, kMaxRequestSize);
  if (has_standby_) size = std::min(size, kMaxFollowedRequestCount * request_size);
  auto& [begin, end] = unrequested_bytes_;
  for (begin = std::max(begin, offset); begin < std::min(offset + size, end); begin += request_size)
    source_.prefetch_ranges({{begin, std::min(begin + request_size, end)}});
}

Status PacedSource::read_at(uint64_t offset, std::span<char> bytes) {
  prefetch_from(offset);
  const auto start_time = std::chrono::steady_clock::now();
  RETURN_IF_ERROR(source_.read_at(offset, bytes));
  wait_time_ += std::chrono::steady_clock::now() - start_time;
  read_byte_count_ += bytes.size();
  return {};
}

}  // namespace spotps::data

#include "coordinator/scheduler/concurrency_limit.h"

#include <algorithm>

namespace spotps::coordinator {
namespace {

constexpr int64_t kSampleSpan = 32;
constexpr double kMaxLatencyRatio = 1.5;
// For each sample, so that the limit changes by up to half in one latency.
constexpr double kMaxStep = 0.5;
// Samples lag behind the limit, so it would oscillate if the step did not shrink near the target.
constexpr double kGain = 1.5;
// Between requests while the latency is unknown.
constexpr base::Duration kDefaultInterval = std::chrono::milliseconds(5);
// Callers try again at least this often.
constexpr base::Duration kRetryInterval = std::chrono::milliseconds(20);

}  // namespace

void ConcurrencyLimit::add_sample(base::Duration latency, size_t request_count) {
  sample_count_ = std::min(sample_count_ + 1, kSampleSpan);
  latency_ += (latency - latency_) / sample_count_;
  const bool is_unloaded = limit_ <= min_limit_ || sample_count_ < kSampleSpan;
  unloaded_latency_ = is_unloaded ? latency_ : std::min(unloaded_latency_, latency_);
  const base::Duration max_latency =
      std::max(tolerated_latency_, base::scale_duration(unloaded_latency_, max_latency_ratio_));
  const double step =
      std::clamp(kGain * (1 - base::to_seconds(latency_) / base::to_seconds(max_latency)),
                 -kMaxStep, kMaxStep);
  if (step < 0 || limit_ < 2 * static_cast<double>(request_count)) {
    limit_ = std::max(limit_ + step, min_limit_);
  }
}

bool ConcurrencyLimit::allows_request(size_t request_count, base::TimePoint now) const {
  const auto count = static_cast<double>(request_count);
  return count < min_limit_ / 2 || (count < limit_ && now >= next_request_at_);
}

// The interval allows twice the rate at which requests finish.
void ConcurrencyLimit::record_request(size_t request_count, base::TimePoint now) {
  if (static_cast<double>(request_count) < min_limit_ / 2) return;
  next_request_at_ =
      std::max(next_request_at_, now - kRetryInterval) +
      (sample_count_ == 0 ? kDefaultInterval : base::scale_duration(latency_, 0.5 / limit_));
}

}  // namespace spotps::coordinator

#include "coordinator/cluster/eviction_trial.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

// A server that stops the job is still evicted within rpc::kReassignmentDeadline.
constexpr int kMaxBackoffCount = 3;
constexpr base::Duration kMinMeasurementTime = 2 * rpc::kNodeTimeout;
// Stands for the rate of a stopped job, because 0 means that there is no trial.
constexpr double kMinRate = 1e-6;

}  // namespace

EvictionTrial::EvictionTrial(const pb::HealthCheckpoint& checkpoint, base::TimePoint now)
    : rate_before_(checkpoint.rate_before_trial()),
      backoff_count_(
          static_cast<int>(std::min<uint32_t>(checkpoint.backoff_count(), kMaxBackoffCount))),
      start_time_(now),
      backoff_time_(now) {}

void EvictionTrial::start(double rate_before, bool is_eviction, base::TimePoint now) {
  rate_before_ = std::max(rate_before, kMinRate);
  rate_after_ = {};
  start_time_ = now;
  if (!is_eviction) return;
  backoff_count_ = std::min(backoff_count_ + 1, kMaxBackoffCount);
  backoff_time_ = now;
}

void EvictionTrial::update(double unit_count, base::Duration duration, bool is_fully_synced,
                           base::TimePoint now) {
  if (has_paid()) return;
  rate_after_.add_sample(unit_count, base::to_seconds(duration),
                         base::to_seconds(rpc::kReassignmentDeadline / 2));
  if (is_fully_synced && now - start_time_ >= kMinMeasurementTime &&
      rate_after_.get_rate() > kMinGain * rate_before_) {
    rate_before_ = 0;
    backoff_count_ = 0;
  } else if (backoff_count_ > 0 && now - backoff_time_ >= rpc::kRecoveryTimeout) {
    --backoff_count_;
    backoff_time_ = now;
  }
}

bool EvictionTrial::is_settling(base::TimePoint now) const {
  return !has_paid() && now - start_time_ < rpc::kNodeTimeout;
}

void EvictionTrial::fill_checkpoint(pb::HealthCheckpoint& checkpoint) const {
  checkpoint.set_rate_before_trial(static_cast<float>(rate_before_));
  checkpoint.set_backoff_count(backoff_count_);
}

}  // namespace spotps::coordinator

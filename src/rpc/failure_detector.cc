#include "rpc/failure_detector.h"

namespace spotps::rpc {

void FailureDetector::record_heartbeat(base::TimePoint now) {
  const base::Duration gap = get_silence_duration(now);
  const double decay = base::to_seconds(gap) / base::to_seconds(gap + kReassignmentDeadline);
  recent_delay_ = std::max(base::scale_duration(recent_delay_, 1 - decay),
                           std::min(gap - heartbeat_interval_, kMaxTimeoutExtension / 2));
  heartbeat_time_ = activity_time_ = now;
  shared_silence_ = {};
}

bool FailureDetector::is_suspected(base::TimePoint now) const {
  return get_silence_duration(now) >= get_suspicion_timeout(heartbeat_interval_) + recent_delay_;
}

bool FailureDetector::is_unresponsive(base::TimePoint now) const {
  return now - activity_time_ >= get_suspicion_timeout(heartbeat_interval_) + recent_delay_;
}

bool FailureDetector::has_failed(base::TimePoint now) const {
  const base::Duration timeout = get_failure_timeout(heartbeat_interval_);
  // TCP doubles its delay with each further retransmission.
  return now - activity_time_ >= timeout + 2 * std::max(recent_delay_, shared_silence_) ||
         get_silence_duration(now) >= timeout + kMaxTimeoutExtension;
}

}  // namespace spotps::rpc

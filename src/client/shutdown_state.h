#pragma once

#include <optional>
#include <utility>

#include "base/executor.h"
#include "rpc/timing.h"

namespace spotps::client {

// The progress of a worker's session toward its end, by a drain or with the job.
class ShutdownState {
 public:
  // These two return false if they have been called before.
  bool start_drain() { return !std::exchange(is_draining_, true); }
  bool mark_stopped() { return !std::exchange(is_stopped_, true); }

  void start_drain_timeout(base::TimePoint now) {
    if (!drain_timeout_start_) drain_timeout_start_ = now;
  }

  // Call it when the job has ended. Attempts may still be open.
  void start_linger(base::TimePoint now) {
    if (!linger_deadline_) linger_deadline_ = now + rpc::kReplyTimeout;
  }

  bool is_draining() const { return is_draining_; }
  bool is_stopped() const { return is_stopped_; }
  bool accepts_grants() const { return !is_draining_ && !linger_deadline_; }

  // Returns whether the session must end without its open attempts. wait_start is the start of the
  // oldest pull or push in progress.
  bool has_timed_out(base::TimePoint now, std::optional<base::TimePoint> wait_start,
                     base::Duration coordinator_silence) const {
    const base::TimePoint cutoff_time = now - kDrainTimeout;
    const bool is_drain_blocked = drain_timeout_start_ && *drain_timeout_start_ <= cutoff_time &&
                                  wait_start && *wait_start <= cutoff_time;
    return (linger_deadline_ && now >= *linger_deadline_) || is_drain_blocked ||
           (is_draining_ && coordinator_silence >= rpc::kReassignmentDeadline);
  }

 private:
  // The shortest warning of a revocation is 30 s.
  static constexpr base::Duration kDrainTimeout = 2 * rpc::kReassignmentDeadline;

  bool is_draining_ = false;
  bool is_stopped_ = false;
  std::optional<base::TimePoint> drain_timeout_start_;
  std::optional<base::TimePoint> linger_deadline_;
};

}  // namespace spotps::client

#pragma once

#include "rpc/timing.h"

namespace spotps::rpc {

// Decides from the arrival times of its heartbeats whether one peer (a worker, server or
// coordinator) has failed. The timeouts start at those of timing.h, and grow for a peer whose
// recent heartbeats were late, as they are on a saturated link or an overloaded machine. All times
// are those of a RunningClock. A wrong verdict costs time, never a result.
class FailureDetector {
 public:
  FailureDetector(base::Duration heartbeat_interval, base::TimePoint now,
                  base::Duration recent_delay = {})
      : heartbeat_interval_(heartbeat_interval),
        heartbeat_time_(now),
        activity_time_(now),
        recent_delay_(recent_delay) {}

  void record_heartbeat(base::TimePoint now);

  // Records other evidence that the peer runs, such as a commit that it has acknowledged. This
  // postpones has_failed by at most kMaxTimeoutExtension.
  void record_activity(base::TimePoint now) { activity_time_ = now; }

  // Records that a peer on another machine is unresponsive too. The cause is then more likely the
  // network or this process, so has_failed waits as if this silence had ended in a heartbeat.
  void record_shared_silence(base::TimePoint now) { shared_silence_ = now - activity_time_; }

  base::Duration get_silence_duration(base::TimePoint now) const { return now - heartbeat_time_; }

  // Returns the decaying maximum of the heartbeats' delays.
  base::Duration get_recent_delay() const { return recent_delay_; }

  // Returns whether cheap precautions are due, such as a backup attempt. Implied by has_failed.
  bool is_suspected(base::TimePoint now) const;

  // Like is_suspected, except that other activity counts as a heartbeat.
  bool is_unresponsive(base::TimePoint now) const;

  bool has_failed(base::TimePoint now) const;

 private:
  base::Duration heartbeat_interval_;
  base::TimePoint heartbeat_time_;
  base::TimePoint activity_time_;
  base::Duration recent_delay_;
  base::Duration shared_silence_{};
};

}  // namespace spotps::rpc

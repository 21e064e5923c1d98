#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/executor.h"
#include "base/rate_average.h"
#include "rpc/timing.h"

namespace spotps::server {

struct DiskActivity {
  uint64_t wal_bytes = 0;  // The total size of the WAL's finished writes.
  // Of the WAL, and of the chunks of checkpoints, that wait for the disk.
  uint64_t pending_bytes = 0;
  base::Duration wal_stall{};  // The age of the oldest unfinished write.
  base::Duration checkpoint_stall{};
  bool is_checkpointing = false;
};

// Tells a WAL that shares a working disk with a checkpoint from one on a slow or hung disk. A disk
// works if no write has waited much longer than all pending bytes take at the WAL's recent rate.
class CheckpointDelayDetector {
 public:
  explicit CheckpointDelayDetector(base::TimePoint now) : update_time_(now) {}

  // Call several times per second. Returns ServerReport::is_delayed_by_checkpoint.
  bool update(const DiskActivity& activity, base::TimePoint now) {
    wal_rate_.add_sample(
        static_cast<double>(activity.wal_bytes - std::exchange(wal_bytes_, activity.wal_bytes)),
        base::to_seconds(now - std::exchange(update_time_, now)),
        base::to_seconds(rpc::kReassignmentDeadline / 2));
    if (now >= delay_end_time_) max_pending_bytes_ = 0;
    max_pending_bytes_ = std::max(max_pending_bytes_, activity.pending_bytes);
    // Workers report a wait from about this length, and until their next report.
    if (activity.is_checkpointing && activity.wal_stall >= rpc::kHeartbeatInterval)
      delay_end_time_ = now + rpc::kNodeTimeout;
    const base::Duration stall = std::max(activity.wal_stall, activity.checkpoint_stall);
    return now < delay_end_time_ && stall <= rpc::kMaxTimeoutExtension &&
           kMinRelativeSpeed * wal_rate_.get_rate() * base::to_seconds(stall) <=
               static_cast<double>(max_pending_bytes_);
  }

 private:
  static constexpr double kMinRelativeSpeed = 0.5;

  base::RateAverage wal_rate_;
  uint64_t wal_bytes_ = 0;
  base::TimePoint update_time_;
  base::TimePoint delay_end_time_;
  uint64_t max_pending_bytes_ = 0;  // Since the delay began.
};

}  // namespace spotps::server

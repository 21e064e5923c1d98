#pragma once

#include <algorithm>
#include <cstdint>

#include "base/executor.h"
#include "base/rate_average.h"
#include "rpc/timing.h"

namespace spotps::server {

// Measures what the coordinator needs to tell a WAL that shares a working disk with a checkpoint
// from one on a slow or hung disk.
class DiskMeter {
 public:
  // Call after each write. A short write of the WAL shows the disk's latency, and not its speed.
  void record_write(uint64_t byte_count, bool is_checkpoint, base::TimePoint start_time,
                    base::TimePoint now) {
    if (!is_checkpoint && now - start_time < kMinWalDelay)
      return record_short_write(byte_count, now);
    short_write_bytes_ = 0;
    speed_.add_sample(static_cast<double>(byte_count),
                      base::to_seconds(now - std::max(start_time, write_end_time_)),
                      base::to_seconds(rpc::kNodeTimeout));
    write_end_time_ = now;
  }

  // Call several times per second. wal_stall is the age of the WAL's oldest unfinished write.
  void record_backlog(uint64_t pending_bytes, base::Duration wal_stall, bool is_checkpointing,
                      base::TimePoint now) {
    if (is_checkpointing && wal_stall >= kMinWalDelay) delay_end_time_ = now + rpc::kNodeTimeout;
    backlog_bytes_ = now < delay_end_time_ ? std::max(backlog_bytes_, pending_bytes) : 0;
  }

  // See ServerReport for both.
  double get_bytes_per_second() const { return speed_.get_rate(); }
  uint64_t get_checkpoint_backlog_bytes() const { return backlog_bytes_; }

 private:
  // Workers report a wait from about this length.
  static constexpr base::Duration kMinWalDelay = rpc::kHeartbeatInterval;
  // A throttled disk may exceed its speed in bursts.
  static constexpr base::Duration kMinSustainedTime = 2 * rpc::kNodeTimeout;
  static constexpr double kMaxSpeedError = 1.25;

  // A speed that the WAL has since exceeded stems from a stall, and is forgotten.
  void record_short_write(uint64_t byte_count, base::TimePoint now) {
    short_write_bytes_ += byte_count;
    const base::Duration duration = now - write_end_time_;
    if (duration >= kMinSustainedTime &&
        static_cast<double>(short_write_bytes_) >
            kMaxSpeedError * speed_.get_rate() * base::to_seconds(duration))
      speed_ = {};
  }

  base::RateAverage speed_;
  uint64_t short_write_bytes_ = 0;  // Since write_end_time_.
  base::TimePoint write_end_time_;  // Concurrent writes share their time.
  base::TimePoint delay_end_time_;  // It outlasts the workers' reports of the delay.
  uint64_t backlog_bytes_ = 0;
};

}  // namespace spotps::server

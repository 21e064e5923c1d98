#pragma once

#include <cstdint>

#include "base/executor.h"

namespace spotps::etcd {

// Measures the time since a count last exceeded all of its earlier values. So an operation that
// fails and starts again makes no progress until it has passed its earlier attempts.
class ProgressTimer {
 public:
  explicit ProgressTimer(base::TimePoint start_time) : progress_time_(start_time) {}

  void record_progress(uint64_t count, base::TimePoint now) {
    if (count <= highest_count_) return;
    highest_count_ = count;
    progress_time_ = now;
  }

  base::Duration get_silent_time(base::TimePoint now) const { return now - progress_time_; }

 private:
  uint64_t highest_count_ = 0;
  base::TimePoint progress_time_;
};

}  // namespace spotps::etcd

#pragma once

#include <algorithm>

#include "base/executor.h"

namespace spotps::rpc {

// The clock of all timeouts. It stands still while this process is paused or overloaded, so that
// such a gap is not taken for the silence of a peer. Its times are not comparable to the
// executor's.
class RunningClock {
 public:
  RunningClock(const base::Executor& executor, base::Duration tick_interval)
      : executor_(executor),
        max_tick_gap_(tick_interval + kMaxTickDelay),
        tick_time_(executor.now()) {}

  base::TimePoint now() const {
    return running_time_ + std::min(executor_.now() - tick_time_, max_tick_gap_);
  }

  base::Duration get_time_since(base::TimePoint running_time) const { return now() - running_time; }

  // Call every tick_interval.
  void tick() {
    const base::TimePoint executor_time = executor_.now();
    running_time_ += std::min(executor_time - tick_time_, max_tick_gap_);
    tick_time_ = executor_time;
  }

 private:
  static constexpr base::Duration kMaxTickDelay = std::chrono::milliseconds(40);

  const base::Executor& executor_;
  const base::Duration max_tick_gap_;
  base::TimePoint tick_time_;
  base::TimePoint running_time_;
};

}  // namespace spotps::rpc

#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/executor.h"

namespace spotps::client {

// Measures how long the process has neither computed nor waited for servers, which tells a hung
// unit from a long one.
class InactivityTimer {
 public:
  // Without get_compute_cpu_time, nothing is measured.
  void start(std::function<base::Duration()> get_compute_cpu_time, base::TimePoint now) {
    get_compute_cpu_time_ = std::move(get_compute_cpu_time);
    last_tick_time_ = now;
  }

  void record_activity(base::TimePoint now) { last_activity_time_ = now; }

  void tick(base::TimePoint now, bool is_waiting_for_servers) {
    const base::Duration elapsed_time = now - std::exchange(last_tick_time_, now);
    if (!get_compute_cpu_time_) return;
    const base::Duration previous_cpu_time =
        std::exchange(compute_cpu_time_, get_compute_cpu_time_());
    if (is_waiting_for_servers || compute_cpu_time_ - previous_cpu_time >=
                                      base::scale_duration(elapsed_time, kMinActiveCpuFraction)) {
      record_activity(now);
    }
  }

  // Returns the time until the last tick, which is negative after later activity.
  std::optional<base::Duration> get_inactive_time() const {
    if (!get_compute_cpu_time_) return std::nullopt;
    return last_tick_time_ - last_activity_time_;
  }

 private:
  // A process that uses a smaller share of one core is only polling.
  static constexpr double kMinActiveCpuFraction = 0.01;

  std::function<base::Duration()> get_compute_cpu_time_;
  base::TimePoint last_tick_time_;
  base::TimePoint last_activity_time_;
  base::Duration compute_cpu_time_{};  // At last_tick_time_.
};

}  // namespace spotps::client

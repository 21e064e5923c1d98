#pragma once

#include <deque>
#include <functional>
#include <string>

#include "base/executor.h"
#include "protocol/identifiers.h"

namespace spotps::client {

// Returns a log-normal factor with mean 1 that depends only on unit and sigma; 1 if sigma is 0.
double compute_unit_time_factor(protocol::UnitId unit, double sigma);

// Stands in for a heavy model: holds each unit for the compute time, one unit at a time. Call it on
// its executor.
class ComputeEmulator {
 public:
  struct Computation {
    // Called with the time that it waited for the computations before it.
    std::function<void(base::Duration)> on_started;
    base::Task on_finished;
    double time_factor = 1;  // Multiplies the compute time.
  };

  // If the file at speed_path exists, it holds a factor that divides compute_time, and is read
  // before each computation. At a factor of 0 the computation hangs until the factor changes.
  // on_capacity is called when has_capacity becomes true.
  ComputeEmulator(base::Executor& executor, base::Duration compute_time, std::string speed_path,
                  std::function<void()> on_capacity);

  // Returns whether the last computation is about to end, so that the next unit should pull now.
  bool has_capacity() const { return queue_.empty() || (queue_.size() == 1 && is_ending_); }

  void add_computation(Computation computation);

  // Finishes the present and all later computations at once.
  void stop();

 private:
  void start_computation();
  void run_computation();
  void finish_computation();
  double read_speed() const;

  struct QueueEntry {
    Computation computation;
    base::TimePoint enqueue_time;
  };

  base::Executor& executor_;
  const base::Duration compute_time_;
  const std::string speed_path_;
  const std::function<void()> on_capacity_;
  std::deque<QueueEntry> queue_;  // The front one is running.
  bool is_ending_ = false;
  bool is_stopped_ = false;
};

}  // namespace spotps::client

#pragma once

#include <chrono>

namespace spotps::base {

// Returns the fraction of its available cores that a process with thread_count threads has used.
// Idle cores are available to it, and against other processes it can get half of its threads' time.
double compute_cpu_utilization(double used_core_count, double idle_core_count, double thread_count);

// Integrates this process's compute_cpu_utilization over time. Not thread-safe.
class CpuLoadMeter {
 public:
  explicit CpuLoadMeter(int thread_count);

  // Returns the integral since construction. Call it several times per second.
  double measure_busy_seconds();

 private:
  struct Sample {
    std::chrono::steady_clock::time_point time;
    double cpu_seconds = 0;
  };

  void update_idle_core_count(std::chrono::steady_clock::time_point now);

  int thread_count_;
  Sample used_sample_;  // Of this process.
  Sample idle_sample_;  // Of the CPUs on which it may run.
  std::chrono::milliseconds idle_interval_;
  double idle_core_count_ = 0;
  double busy_seconds_ = 0;
};

}  // namespace spotps::base

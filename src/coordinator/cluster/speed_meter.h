#pragma once

#include <span>
#include <vector>

#include "base/executor.h"

namespace spotps::coordinator {

struct ServerLoad {
  int replica_count = 0;
  double busy_seconds = 0;  // ServerResources.busy_seconds.
  double speed = 1;         // The ServerCapacity::speed in force.
};

// Estimates the servers' relative speeds as replicas per unit of CPU utilization, over a period
// with one shard map. See journal/server-speeds.md. Performs no I/O.
class SpeedMeter {
 public:
  // Starts a new period.
  void reset() { *this = {}; }

  // Call several times per second, with the same servers throughout a period.
  void add_sample(std::span<const ServerLoad> loads, base::TimePoint now);

  // Returns a speed for each server, if one that is near saturation is slower than its speed in
  // force by more than the fraction tolerance. Otherwise returns an empty vector.
  std::vector<double> estimate_speeds(double tolerance) const;

 private:
  std::vector<ServerLoad> loads_;
  base::TimePoint sample_time_;
  // Both are sums with exponential decay.
  std::vector<double> busy_seconds_;
  double elapsed_seconds_ = 0;
};

}  // namespace spotps::coordinator

#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"

namespace spotps::coordinator {

struct ServerLoad {
  int replica_count = 0;
  double busy_seconds = 0;  // ServerResources.busy_seconds.
  double pull_bytes = 0;    // ServerResources.pull_bytes.
  double speed = 1;         // The ServerCapacity::speed in force.
};

// Estimates the servers' relative speeds as work per unit of CPU utilization. A server's work is
// the pushes to its replicas and the pulls that workers choose to send it. Checkpoints and page
// faults make single samples unreliable, so a speed changes only as far as three quarters of them
// agree. See journal/server-speeds.md. Performs no I/O.
class SpeedMeter {
 public:
  // Call several times per second. replica_count is that of each shard.
  void add_loads(std::span<const ServerLoad> loads, base::TimePoint now,
                 uint32_t replica_count = protocol::kMinReplicaCount);

  // Excludes the time until the next add_loads from the samples.
  void interrupt_sample() { start_loads_.clear(); }

  // Returns a speed for each server and discards the samples, if a server near saturation is slower
  // than its speed in force by more than the fraction tolerance. Otherwise returns an empty vector.
  std::vector<double> take_speeds(double tolerance);

 private:
  struct Sample {
    double speed = 0;
    double utilization = 0;
  };

  void add_samples(std::span<const ServerLoad> loads, double seconds, uint32_t replica_count);

  std::vector<ServerLoad> start_loads_;  // Of the unfinished sample.
  base::TimePoint start_time_;
  std::deque<std::vector<Sample>> samples_;  // Each has an entry for each server.
};

}  // namespace spotps::coordinator

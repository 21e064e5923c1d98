#pragma once

#include <cstddef>

#include "base/executor.h"

namespace spotps::coordinator {

// How many requests a shared resource can use at once: the input store, or the servers. The limit
// grows until latency shows that requests are queueing, and then shrinks. At min_limit the latency
// counts as unloaded, so a resource that is slow at any load does not hold the limit down.
class ConcurrencyLimit {
 public:
  // A latency counts as queueing if it exceeds both max_latency_ratio times the unloaded one, and
  // tolerated_latency.
  ConcurrencyLimit(double min_limit, double max_latency_ratio, base::Duration tolerated_latency)
      : min_limit_(min_limit),
        max_latency_ratio_(max_latency_ratio),
        tolerated_latency_(tolerated_latency),
        limit_(min_limit) {}

  // request_count is the number of requests in progress.
  void add_sample(base::Duration latency, size_t request_count);

  // Spaces out all but the first requests. Those that start together would finish together, and
  // leave the resource idle while their results are processed.
  bool allows_request(size_t request_count, base::TimePoint now) const;
  void record_request(size_t request_count, base::TimePoint now);

  double get_limit() const { return limit_; }
  // The mean of the last few samples.
  base::Duration get_latency() const { return latency_; }
  base::Duration get_unloaded_latency() const { return unloaded_latency_; }

 private:
  double min_limit_;
  double max_latency_ratio_;
  base::Duration tolerated_latency_;
  double limit_;
  int64_t sample_count_ = 0;
  base::Duration latency_{0};
  base::Duration unloaded_latency_{0};
  base::TimePoint next_request_at_;
};

}  // namespace spotps::coordinator

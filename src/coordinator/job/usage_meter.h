#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// Sums the usage that workers report, over the last few seconds and for the job's counters.
class UsageMeter {
 public:
  // Ignores the entries of server IDs >= server_count.
  void add_report(const pb::WorkerReport& report, int server_count, base::TimePoint now);

  // Sets worker_usage to the sum since the previous call, if there was any report.
  void take_counters(pb::JobCounters& counters);

  // Sets recent_usage, slowest_server and the servers' push_latency_seconds.
  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct StageWait {
    double seconds = 0;
    uint64_t reply_count = 0;
  };
  struct Bucket {
    base::TimePoint start_time;
    pb::WorkerUsage usage;
    std::vector<StageWait> stage_waits;  // By server ID.
  };

  std::deque<Bucket> buckets_;
  std::optional<pb::WorkerUsage> unlogged_usage_;
};

}  // namespace spotps::coordinator

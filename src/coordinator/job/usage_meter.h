#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "coordinator/scheduler/worker_state.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// Sums the usage that workers report, over the last few seconds and for the job's counters.
class UsageMeter {
 public:
  // Ignores the entries of server IDs >= server_count.
  void add_report(WorkerId worker_id, const pb::WorkerReport& report, int server_count,
                  base::TimePoint now);

  // Sets worker_usage to the sum since the previous call, if there was any report.
  void take_counters(pb::JobCounters& counters);

  // Sets recent_usage, slowest_server and the servers' push_latency_seconds: the mean over the
  // recently answered pushes and those that still wait, which count with their age.
  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct StageWait {
    double seconds = 0;
    uint64_t count = 0;
  };
  using StageWaits = std::vector<StageWait>;  // By server ID.
  struct Bucket {
    base::TimePoint start_time;
    pb::WorkerUsage usage;
    StageWaits answered_stages;
  };
  struct PendingStages {
    base::TimePoint report_time;
    StageWaits waits;
  };

  static void add_stage_waits(const google::protobuf::RepeatedField<float>& seconds,
                              const google::protobuf::RepeatedField<uint32_t>& counts,
                              int server_count, StageWaits& waits);

  std::deque<Bucket> buckets_;
  std::map<WorkerId, PendingStages> pending_stages_;  // As of each worker's last report.
  std::optional<pb::WorkerUsage> unlogged_usage_;
};

}  // namespace spotps::coordinator

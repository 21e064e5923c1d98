#include "coordinator/job/usage_meter.h"

#include <algorithm>
#include <cmath>

#include "protocol/worker_usage.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr int kMaxBucketCount = 8;

}  // namespace

void UsageMeter::add_report(const pb::WorkerReport& report, int server_count, base::TimePoint now) {
  const pb::WorkerUsage& usage = report.usage();
  if (!report.has_usage() ||
      !std::isfinite(protocol::sum_activity_seconds(usage) + usage.cpu_seconds())) {
    return;
  }
  if (buckets_.empty() || now - buckets_.back().start_time >= rpc::kWorkerHeartbeatInterval) {
    if (buckets_.size() == kMaxBucketCount) buckets_.pop_front();
    buckets_.push_back({.start_time = now});
  }
  Bucket& bucket = buckets_.back();
  protocol::add_usage(usage, bucket.usage);
  protocol::add_usage(usage, unlogged_usage_ ? *unlogged_usage_ : unlogged_usage_.emplace());
  bucket.stage_waits.resize(server_count);
  const int entry_count =
      std::min({server_count, report.stage_wait_seconds_size(), report.stage_reply_counts_size()});
  for (int server_id = 0; server_id < entry_count; ++server_id) {
    bucket.stage_waits[server_id].seconds += report.stage_wait_seconds(server_id);
    bucket.stage_waits[server_id].reply_count += report.stage_reply_counts(server_id);
  }
}

void UsageMeter::take_counters(pb::JobCounters& counters) {
  if (unlogged_usage_) *counters.mutable_worker_usage() = *unlogged_usage_;
  unlogged_usage_.reset();
}

void UsageMeter::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  std::vector<StageWait> waits(status.servers_size());
  base::Duration duration = rpc::kWorkerHeartbeatInterval;
  for (const Bucket& bucket : buckets_) {
    if (now - bucket.start_time > kMaxBucketCount * rpc::kWorkerHeartbeatInterval) continue;
    duration = std::max(duration, now - bucket.start_time);  // The oldest bucket comes first.
    protocol::add_usage(bucket.usage, *status.mutable_recent_usage(),
                        1 / base::to_seconds(duration));
    for (size_t index = 0; index < std::min(waits.size(), bucket.stage_waits.size()); ++index) {
      waits[index].seconds += bucket.stage_waits[index].seconds;
      waits[index].reply_count += bucket.stage_waits[index].reply_count;
    }
  }
  double max_latency = 0;
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    const double latency =
        waits[server_id].seconds / std::max<uint64_t>(waits[server_id].reply_count, 1);
    status.mutable_servers(server_id)->set_push_latency_seconds(latency);
    if (latency > max_latency) {
      max_latency = latency;
      status.set_slowest_server(status.servers(server_id).name());
    }
  }
}

}  // namespace spotps::coordinator

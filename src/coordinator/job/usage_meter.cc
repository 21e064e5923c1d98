#include "coordinator/job/usage_meter.h"

#include <algorithm>
#include <cmath>

#include "protocol/worker_usage.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr int kMaxBucketCount = 8;

}  // namespace

void UsageMeter::add_stage_waits(const google::protobuf::RepeatedField<float>& seconds,
                                 const google::protobuf::RepeatedField<uint32_t>& counts,
                                 int server_count, StageWaits& waits) {
  waits.resize(server_count);
  for (int index = 0; index < std::min({server_count, seconds.size(), counts.size()}); ++index) {
    waits[index].seconds += seconds[index];
    waits[index].count += counts[index];
  }
}

void UsageMeter::add_report(WorkerId worker_id, const pb::WorkerReport& report, int server_count,
                            base::TimePoint now) {
  const pb::WorkerUsage& usage = report.usage();
  if (!report.has_usage() ||
      !std::isfinite(protocol::sum_activity_seconds(usage) + usage.cpu_seconds())) {
    return;
  }
  if (buckets_.empty() || now - buckets_.back().start_time >= rpc::kWorkerHeartbeatInterval) {
    if (buckets_.size() == kMaxBucketCount) buckets_.pop_front();
    buckets_.push_back({.start_time = now});
    std::erase_if(pending_stages_, [now](const auto& entry) {
      return now - entry.second.report_time > kSuspicionTimeout;
    });
  }
  Bucket& bucket = buckets_.back();
  protocol::add_usage(usage, bucket.usage);
  protocol::add_usage(usage, unlogged_usage_ ? *unlogged_usage_ : unlogged_usage_.emplace());
  add_stage_waits(report.stage_wait_seconds(), report.stage_reply_counts(), server_count,
                  bucket.answered_stages);
  pending_stages_.erase(worker_id);
  if (report.pending_stage_counts().empty()) return;
  PendingStages& pending = pending_stages_[worker_id] = {.report_time = now};
  add_stage_waits(report.pending_stage_seconds(), report.pending_stage_counts(), server_count,
                  pending.waits);
}

void UsageMeter::take_counters(pb::JobCounters& counters) {
  if (unlogged_usage_) *counters.mutable_worker_usage() = *unlogged_usage_;
  unlogged_usage_.reset();
}

void UsageMeter::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  StageWaits waits(status.servers_size());
  const auto add_waits = [&waits](const StageWaits& added) {
    for (size_t index = 0; index < std::min(waits.size(), added.size()); ++index) {
      waits[index].seconds += added[index].seconds;
      waits[index].count += added[index].count;
    }
  };
  base::Duration duration = rpc::kWorkerHeartbeatInterval;
  for (const Bucket& bucket : buckets_) {
    if (now - bucket.start_time > kMaxBucketCount * rpc::kWorkerHeartbeatInterval) continue;
    duration = std::max(duration, now - bucket.start_time);  // The oldest bucket comes first.
    protocol::add_usage(bucket.usage, *status.mutable_recent_usage(),
                        1 / base::to_seconds(duration));
    add_waits(bucket.answered_stages);
  }
  for (const auto& [worker_id, pending] : pending_stages_) {
    if (now - pending.report_time <= kSuspicionTimeout) add_waits(pending.waits);
  }
  double max_latency = 0;
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    const double latency = waits[server_id].seconds / std::max<uint64_t>(waits[server_id].count, 1);
    status.mutable_servers(server_id)->set_push_latency_seconds(latency);
    if (latency > max_latency) {
      max_latency = latency;
      status.set_slowest_server(status.servers(server_id).name());
    }
  }
}

}  // namespace spotps::coordinator

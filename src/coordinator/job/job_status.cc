#include "coordinator/job/job_status.h"

#include <algorithm>

#include "coordinator/job/job_phase.h"
#include "protocol/loss_trend.h"
#include "protocol/spec_version.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr base::Duration kRecentDuration = std::chrono::seconds(4);
constexpr base::Duration kMaxSustainedDuration = std::chrono::seconds(60);
constexpr size_t kMaxSampleCount = 256;
constexpr int kMinStallGapRatio = 4;

void add_servers(const pb::ShardMap& map, pb::JobStatus& status) {
  for (const auto& registered : map.servers()) {
    pb::ServerStatus& server = *status.add_servers();
    server.set_name(registered.name());
    server.set_address(registered.address());
    server.set_machine(registered.machine());
    server.set_state(registered.draining() ? "drained" : "live");
  }
  const auto mark_holder = [&](protocol::ServerId server_id) -> pb::ServerStatus& {
    pb::ServerStatus& server = *status.mutable_servers(server_id);
    if (map.servers(server_id).draining()) server.set_state("draining");
    return server;
  };
  for (const auto& shard : map.shards()) {
    for (const protocol::ServerId server_id : shard.retired_server_ids()) mark_holder(server_id);
    for (const auto& replica : shard.replicas()) {
      pb::ServerStatus& server = mark_holder(replica.server_id());
      server.set_replica_count(server.replica_count() + 1);
      server.set_synced_replica_count(server.synced_replica_count() + (replica.synced() ? 1 : 0));
    }
  }
}

}  // namespace

pb::JobStatus make_job_status(const protocol::JobState& state) {
  const pb::JobSpec& spec = state.get_spec();
  pb::JobStatus status;
  status.set_job_id(spec.job_id());
  status.set_phase(state.get_phase());
  status.set_failure_reason(state.get_failure_reason());
  status.set_model(spec.model());
  status.set_term(state.get_term().term());
  status.set_active_coordinator(state.get_term().coordinator_address());
  status.set_min_clock(state.get_min_clock());
  status.set_clock_count(spec.clock_count());
  status.set_partition_count(spec.partition_count());
  status.set_staleness_bound(spec.staleness_bound());
  status.set_committed_unit_count(state.get_committed_unit_count());
  *status.mutable_totals() = state.get_totals();
  status.mutable_totals()->set_bad_row_count(count_distinct_bad_rows(state));
  if (spec.validation_clock_count() > 0) {
    *status.mutable_validation_totals() = state.get_validation_totals();
  }
  status.set_initial_loss(protocol::get_initial_loss(state.get_loss_trend()));
  status.set_smoothed_loss(protocol::get_recent_loss(state.get_loss_trend()));
  *status.mutable_counters() = state.get_counters();
  status.set_shard_count(spec.shard_count());
  status.set_under_replicated_shard_count(state.count_under_replicated_shards());
  status.set_log_index(state.get_log_index());
  status.set_estimated_example_count(spec.estimated_example_count());
  if (spec.has_prices()) *status.mutable_prices() = spec.prices();
  if (state.get_phase() == pb::PHASE_NO_JOB) status.set_wait_reason("waiting for a job");
  if (state.get_phase() == pb::PHASE_PAUSED) {
    status.set_wait_reason("waiting for the job to be resumed or cancelled");
  }
  if (state.get_phase() == pb::PHASE_SEALED) {
    status.set_wait_reason("waiting for the submitter to export the model");
  }
  if (has_unfinished_job(state) && protocol::needs_conversion(spec)) {
    status.set_wait_reason("an earlier release started the job; repeat its submit command");
  }
  add_servers(state.get_shard_map(), status);
  return status;
}

void RateMeter::add_sample(const protocol::JobState& state, base::TimePoint now) {
  // The time before the first commit is start-up, not throughput.
  if (state.get_committed_unit_count() == 0) samples_.clear();
  if (samples_.empty()) {
    start_time_ = now;
  } else if (samples_.back().unit_count == state.get_committed_unit_count()) {
    return;
  }
  if (samples_.size() >= 2 && now - samples_[samples_.size() - 2].time <= rpc::kPollInterval)
    samples_.pop_back();
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back({.time = now,
                      .unit_count = state.get_committed_unit_count(),
                      .example_count = state.get_totals().example_count(),
                      .loss_sum = state.get_totals().loss_sum()});
}

void RateMeter::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  const uint64_t min_unit_count = uint64_t{2} * status.worker_count();
  const Rates recent = compute_rates(kRecentDuration, min_unit_count, /*skips_stall=*/false, now);
  status.set_examples_per_second(recent.examples_per_second);
  status.set_units_per_second(recent.units_per_second);
  status.set_recent_loss(recent.loss);
  // A fraction of the elapsed time excludes the ramp.
  const Rates sustained =
      compute_rates(std::clamp((now - start_time_) / 4, kRecentDuration, kMaxSustainedDuration),
                    min_unit_count, /*skips_stall=*/true, now);
  status.set_sustained_examples_per_second(sustained.examples_per_second);
  status.set_sustained_units_per_second(sustained.units_per_second);
}

RateMeter::Rates RateMeter::compute_rates(base::Duration min_duration, uint64_t min_unit_count,
                                          bool skips_stall, base::TimePoint now) const {
  if (samples_.size() < 2) return {};
  const Sample& last = samples_.back();
  size_t index = samples_.size() - 1;
  base::Duration max_gap{};
  base::Duration second_gap{};
  base::Duration stall_time{};
  for (; index > 0 && (last.time - samples_[index].time - stall_time < min_duration ||
                       last.unit_count - samples_[index].unit_count < min_unit_count);
       --index) {
    const base::Duration gap = samples_[index].time - samples_[index - 1].time;
    second_gap = std::max(second_gap, std::min(gap, max_gap));
    max_gap = std::max(max_gap, gap);
    const bool has_stall = skips_stall && max_gap > kMinStallGapRatio * second_gap;
    stall_time = has_stall ? max_gap - second_gap : base::Duration();
  }
  // Without other samples, the gap may be the normal time between bursts.
  if (last.time - samples_[index].time - stall_time < kRecentDuration) stall_time = {};
  const Sample& first = samples_[index];
  if (now - last.time > std::max(kRecentDuration, 2 * max_gap)) return {};
  // The rate falls once the next commit is overdue.
  const base::TimePoint end_time =
      first.time == start_time_ ? now : std::max(last.time, now - max_gap);
  if (end_time <= first.time) return {};
  const double seconds = base::to_seconds(end_time - first.time - stall_time);
  const auto example_count = static_cast<double>(last.example_count - first.example_count);
  return {.units_per_second = static_cast<double>(last.unit_count - first.unit_count) / seconds,
          .examples_per_second = example_count / seconds,
          .loss = example_count > 0 ? (last.loss_sum - first.loss_sum) / example_count : 0};
}

}  // namespace spotps::coordinator

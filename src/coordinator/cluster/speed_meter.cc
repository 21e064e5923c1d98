#include "coordinator/cluster/speed_meter.h"

#include <algorithm>
#include <array>

#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

// A server below this median utilization does not set the rate.
constexpr double kMinLimitingUtilization = 0.6;
// Bounds each speed relative to the mean. ShareController evicts a server that is slower still.
constexpr double kMaxSpeedRatio = 4;
// An overestimate slows the whole fleet, and an underestimate wastes only part of one server.
constexpr double kMaxSpeedIncrease = 1.25;
// Replicas are small at a job's start, so the first estimate is worth a move although it is rough.
constexpr size_t kFirstSampleCount = 4;
constexpr size_t kSampleCount = 20;
// A later move costs more, and workers can take a third of a server's work away with their pulls.
constexpr double kLaterToleranceRatio = 1.5;

}  // namespace

void SpeedMeter::add_loads(std::span<const ServerLoad> loads, base::TimePoint now,
                           uint32_t replica_count) {
  if (!samples_.empty() && samples_.front().size() != loads.size()) samples_.clear();
  if (start_loads_.size() == loads.size()) {
    if (now - start_time_ < rpc::kWorkerHeartbeatInterval) return;
    add_samples(loads, base::to_seconds(now - start_time_), replica_count);
  }
  start_loads_.assign(loads.begin(), loads.end());
  start_time_ = now;
}

void SpeedMeter::add_samples(std::span<const ServerLoad> loads, double seconds,
                             uint32_t replica_count) {
  double shard_count = 0;
  double total_pull_bytes = 0;
  for (size_t index = 0; index < loads.size(); ++index) {
    shard_count += static_cast<double>(loads[index].replica_count) / replica_count;
    total_pull_bytes += loads[index].pull_bytes - start_loads_[index].pull_bytes;
  }
  std::vector<Sample> samples;
  double assumed_speed_sum = 0;
  double measured_speed_sum = 0;
  for (size_t index = 0; index < loads.size(); ++index) {
    const ServerLoad& load = loads[index];
    const double utilization = (load.busy_seconds - start_loads_[index].busy_seconds) / seconds;
    Sample& sample = samples.emplace_back(Sample{load.speed, utilization});
    if (load.replica_count == 0) continue;
    if (!(utilization > 0)) return;
    // All pulls of a shard count as much as the pushes to one replica.
    const double pulled_shard_count = shard_count *
                                      (load.pull_bytes - start_loads_[index].pull_bytes) /
                                      std::max(total_pull_bytes, 1.0);
    sample.speed = (load.replica_count + pulled_shard_count) / utilization;
    assumed_speed_sum += load.speed;
    measured_speed_sum += sample.speed;
  }
  for (size_t index = 0; index < loads.size(); ++index) {
    if (loads[index].replica_count > 0)
      samples[index].speed *= assumed_speed_sum / measured_speed_sum;
  }
  samples_.push_back(std::move(samples));
  if (samples_.size() > kSampleCount) samples_.pop_front();
}

std::vector<double> SpeedMeter::take_speeds(double tolerance) {
  const bool has_estimates = std::ranges::any_of(start_loads_, [](const ServerLoad& load) {
    return load.replica_count > 0 && load.speed != 1;
  });
  if (samples_.size() < (has_estimates ? kSampleCount : kFirstSampleCount)) return {};
  if (has_estimates) tolerance *= kLaterToleranceRatio;
  const auto compute_quartiles = [this](size_t index, double Sample::*field) {
    std::vector<double> values(samples_.size());
    std::ranges::transform(samples_, values.begin(),
                           [&](const auto& samples) { return samples[index].*field; });
    std::ranges::sort(values);
    const size_t count = values.size();
    return std::array{values[count / 4], values[count / 2], values[count - 1 - count / 4]};
  };
  std::vector<double> speeds;
  bool has_limiting_server = false;
  for (const ServerLoad& load : start_loads_) {
    const auto quartiles = compute_quartiles(speeds.size(), &Sample::speed);
    const double utilization = compute_quartiles(speeds.size(), &Sample::utilization)[1];
    speeds.push_back(std::clamp(std::clamp(load.speed, quartiles[0], quartiles[2]),
                                1 / kMaxSpeedRatio, kMaxSpeedRatio));
    speeds.back() = std::min(speeds.back(), kMaxSpeedIncrease * load.speed);
    has_limiting_server |=
        utilization >= kMinLimitingUtilization && speeds.back() < (1 - tolerance) * load.speed;
  }
  if (!has_limiting_server) return {};
  samples_.clear();
  return speeds;
}

}  // namespace spotps::coordinator

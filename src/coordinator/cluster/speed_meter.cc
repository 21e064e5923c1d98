#include "coordinator/cluster/speed_meter.h"

#include <algorithm>
#include <cmath>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

// A server below this mean utilization does not set the rate.
constexpr double kMinLimitingUtilization = 0.6;
// Bounds each speed relative to the mean. ShareController evicts a server that is slower still.
constexpr double kMaxSpeedRatio = 4;

}  // namespace

void SpeedMeter::add_sample(std::span<const ServerLoad> loads, base::TimePoint now) {
  busy_seconds_.resize(loads.size());
  if (!loads_.empty()) {
    const double seconds = base::to_seconds(now - sample_time_);
    const double decay = std::exp(-seconds / base::to_seconds(rpc::kReassignmentDeadline));
    elapsed_seconds_ = decay * elapsed_seconds_ + seconds;
    for (size_t index = 0; index < loads.size(); ++index) {
      busy_seconds_[index] =
          decay * busy_seconds_[index] + loads[index].busy_seconds - loads_[index].busy_seconds;
    }
  }
  loads_.assign(loads.begin(), loads.end());
  sample_time_ = now;
}

std::vector<double> SpeedMeter::estimate_speeds(double tolerance) const {
  if (elapsed_seconds_ < base::to_seconds(2 * rpc::kNodeTimeout)) return {};
  std::vector<size_t> holders;
  double total_speed = 0;
  for (size_t index = 0; index < loads_.size(); ++index) {
    if (loads_[index].replica_count == 0) continue;
    if (!(busy_seconds_[index] > 0)) return {};
    holders.push_back(index);
    total_speed += loads_[index].replica_count / busy_seconds_[index];
  }
  std::vector<double> speeds(loads_.size());
  std::ranges::transform(loads_, speeds.begin(), &ServerLoad::speed);
  bool has_limiting_server = false;
  for (const size_t index : holders) {
    const double mean_speed = total_speed / static_cast<double>(holders.size());
    speeds[index] = std::clamp(loads_[index].replica_count / busy_seconds_[index] / mean_speed,
                               1 / kMaxSpeedRatio, kMaxSpeedRatio);
    has_limiting_server |= busy_seconds_[index] >= kMinLimitingUtilization * elapsed_seconds_ &&
                           speeds[index] < (1 - tolerance) * loads_[index].speed;
  }
  if (!has_limiting_server) return {};
  return speeds;
}

}  // namespace spotps::coordinator

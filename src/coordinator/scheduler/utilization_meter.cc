#include "coordinator/scheduler/utilization_meter.h"

#include <algorithm>
#include <cmath>

#include "protocol/worker_usage.h"

namespace spotps::coordinator {
namespace {

constexpr double kTimeConstantSeconds = 2;
constexpr double kTargetUtilization = 0.8;

}  // namespace

void UtilizationMeter::add_interval(Constraint constraint, base::Duration duration) {
  const double decay = std::exp(-base::to_seconds(duration) / kTimeConstantSeconds);
  for (double& seconds : constraint_seconds_) seconds *= decay;
  for (double* sum : {&busy_seconds_, &compute_seconds_, &worker_seconds_, &read_unit_count_,
                      &committed_unit_count_}) {
    *sum *= decay;
  }
  constraint_seconds_[static_cast<size_t>(constraint)] += base::to_seconds(duration);
}

// A computation that uses no CPU, as on an accelerator, also occupies its worker.
void UtilizationMeter::add_usage(const pb::WorkerUsage& usage, uint32_t core_count) {
  const double seconds = protocol::sum_activity_seconds(usage);
  const double busy_seconds = std::min(
      std::max({usage.cpu_seconds() / core_count, usage.busy_seconds(), usage.compute_seconds()}),
      seconds);
  if (!std::isfinite(seconds) || !(busy_seconds >= 0)) return;
  busy_seconds_ += busy_seconds;
  compute_seconds_ += std::clamp(usage.compute_seconds(), 0.0, busy_seconds);
  worker_seconds_ += seconds;
}

Constraint UtilizationMeter::get_constraint() const {
  return static_cast<Constraint>(std::ranges::max_element(constraint_seconds_) -
                                 constraint_seconds_.begin());
}

uint32_t UtilizationMeter::estimate_useful_worker_count(uint32_t worker_count) const {
  if (worker_seconds_ == 0 || worker_count == 0) return 0;
  double needed_seconds = busy_seconds_;
  // Surplus workers read faster than a limit lets them train, until their memory is full.
  if (get_constraint() != Constraint::kInput && read_unit_count_ > committed_unit_count_) {
    needed_seconds =
        std::lerp(compute_seconds_, busy_seconds_, committed_unit_count_ / read_unit_count_);
  }
  return add_worker_headroom(worker_count * needed_seconds / worker_seconds_);
}

uint32_t add_worker_headroom(double busy_worker_count) {
  return static_cast<uint32_t>(std::max(std::ceil(busy_worker_count / kTargetUtilization), 1.0));
}

}  // namespace spotps::coordinator

#include "coordinator/scheduler/utilization_meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "protocol/worker_usage.h"

namespace spotps::coordinator {
namespace {

constexpr double kTimeConstantSeconds = 2;
constexpr double kTargetUtilization = 0.8;
// An idle server uses about 1% of a core, so a lower utilization is not proportional to the work.
constexpr double kMinServerUtilization = 0.1;
constexpr base::Duration kEstimateInterval = std::chrono::seconds(1);
constexpr size_t kEstimateCount = 9;

}  // namespace

void UtilizationMeter::add_interval(const Conditions& conditions, base::Duration duration) {
  constraint_seconds_[static_cast<size_t>(conditions.constraint)] += base::to_seconds(duration);
  const double decay = std::exp(-base::to_seconds(duration) / kTimeConstantSeconds);
  for (double& seconds : constraint_seconds_) seconds *= decay;
  for (ServerLoad& load : server_loads_) load.busy_seconds *= decay;
  for (double* sum : {&busy_seconds_, &compute_seconds_, &occupied_seconds_, &worker_seconds_,
                      &read_unit_count_, &committed_unit_count_}) {
    *sum *= decay;
  }

  estimate_age_ += duration;
  if (!std::exchange(has_new_commit_, false) || estimate_age_ < kEstimateInterval ||
      busy_seconds_ == 0 || conditions.worker_count == 0) {
    return;
  }
  estimate_age_ = {};
  if (estimates_.size() == kEstimateCount) estimates_.pop_front();
  estimates_.push_back({estimate_supported_worker_count(conditions), conditions.server_wait});
  for (double* sum : {&costed_unit_count_, &costed_seconds_}) *sum *= 1 - 1.0 / kEstimateCount;
}

// A computation that uses no CPU, as on an accelerator, also occupies its worker. So does a wait
// for servers while no worker has a free slot, except for the part that is spent in their queues.
double UtilizationMeter::add_usage(const pb::WorkerUsage& usage, uint32_t core_count) {
  const double seconds = protocol::sum_activity_seconds(usage);
  const double busy_seconds = std::min(
      std::max({usage.cpu_seconds() / core_count, usage.busy_seconds(), usage.compute_seconds()}),
      seconds);
  if (!std::isfinite(seconds) || !(busy_seconds >= 0)) return 0;
  double occupied_seconds = busy_seconds;
  if (get_constraint() == Constraint::kWorkers) {
    occupied_seconds += (1 - get_server_utilization()) *
                        std::max(seconds - usage.waiting_seconds() - busy_seconds, 0.0);
  }
  busy_seconds_ += busy_seconds;
  compute_seconds_ += std::clamp(usage.compute_seconds(), 0.0, busy_seconds);
  occupied_seconds_ += occupied_seconds;
  worker_seconds_ += seconds;
  return occupied_seconds;
}

void UtilizationMeter::add_server_load(protocol::ServerId server_id, double busy_seconds) {
  if (!std::isfinite(busy_seconds)) return;
  if (server_id >= server_loads_.size()) server_loads_.resize(server_id + 1);
  ServerLoad& load = server_loads_[server_id];
  // The total falls when the server restarts.
  load.busy_seconds += std::max(busy_seconds - load.total_busy_seconds.value_or(busy_seconds), 0.0);
  load.total_busy_seconds = busy_seconds;
}

void UtilizationMeter::add_commit(int64_t unit_count, double worker_seconds) {
  committed_unit_count_ += static_cast<double>(unit_count);
  costed_unit_count_ += static_cast<double>(unit_count);
  costed_seconds_ += worker_seconds;
  has_new_commit_ = true;
}

FleetLoad UtilizationMeter::get_load(uint32_t worker_count) const {
  FleetLoad load = {.constraint = get_constraint()};
  if (worker_seconds_ == 0 || worker_count == 0) return load;
  double needed_seconds = busy_seconds_;
  // Surplus workers read faster than a limit lets them train, until their memory is full.
  if (load.constraint != Constraint::kInput && read_unit_count_ > committed_unit_count_) {
    needed_seconds =
        std::lerp(compute_seconds_, busy_seconds_, committed_unit_count_ / read_unit_count_);
  }
  load.needed_worker_count = static_cast<uint32_t>(std::max(
      std::ceil(worker_count * needed_seconds / worker_seconds_ / kTargetUtilization), 1.0));
  return load;
}

std::optional<double> UtilizationMeter::get_worker_seconds_per_unit() const {
  return costed_seconds_ > 0 ? std::optional(costed_seconds_ / costed_unit_count_) : std::nullopt;
}

// The median ignores the seconds after a stall or a change of the fleet.
template <typename Value>
Value UtilizationMeter::get_median(Value Estimate::*field) const {
  if (estimates_.empty()) return Estimate{}.*field;
  std::vector<Estimate> estimates(estimates_.begin(), estimates_.end());
  std::ranges::sort(estimates, {}, field);
  return estimates[estimates.size() / 2].*field;
}

double UtilizationMeter::get_supported_worker_count() const {
  return get_median(&Estimate::supported_worker_count);
}

base::Duration UtilizationMeter::get_server_wait() const {
  return get_median(&Estimate::server_wait);
}

Constraint UtilizationMeter::get_constraint() const {
  return static_cast<Constraint>(std::ranges::max_element(constraint_seconds_) -
                                 constraint_seconds_.begin());
}

// That of the busiest server's processors.
double UtilizationMeter::get_server_utilization() const {
  const double seconds = std::reduce(constraint_seconds_.begin(), constraint_seconds_.end());
  if (server_loads_.empty() || seconds == 0) return 0;
  const double busy_seconds =
      std::ranges::max(server_loads_, {}, &ServerLoad::busy_seconds).busy_seconds;
  return std::min(busy_seconds / seconds, 1.0);
}

// If workers are idle because something else is saturated, the busy ones are enough. Otherwise the
// fleet can grow until the servers' processors are saturated.
double UtilizationMeter::estimate_supported_worker_count(const Conditions& conditions) const {
  const uint32_t worker_count = conditions.worker_count;
  const auto [constraint, needed_count] = get_load(worker_count);
  const bool is_saturated = constraint == Constraint::kWorkers ? conditions.are_servers_queueing
                                                               : constraint != Constraint::kRamp;
  if (is_saturated && needed_count <= worker_count) return needed_count;
  const double utilization = get_server_utilization();
  if (utilization < kMinServerUtilization) return INFINITY;
  return std::max<double>(needed_count,
                          worker_count * occupied_seconds_ / worker_seconds_ / utilization);
}

}  // namespace spotps::coordinator

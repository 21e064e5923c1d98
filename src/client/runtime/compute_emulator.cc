#include "client/runtime/compute_emulator.h"

#include <algorithm>
#include <fstream>
#include <random>
#include <utility>

#include "rpc/timing.h"

namespace spotps::client {
namespace {

// The next unit starts this long before the running computation ends, to hide its pull.
constexpr base::Duration kPrefetchTime = std::chrono::milliseconds(100);
constexpr double kMinSpeed = 1e-6;

}  // namespace

double compute_unit_time_factor(protocol::UnitId unit, double sigma) {
  if (!(sigma > 0)) return 1;
  std::mt19937_64 generator(base::mix64(unit.partition) + unit.clock);
  return std::lognormal_distribution(-sigma * sigma / 2, sigma)(generator);
}

ComputeEmulator::ComputeEmulator(base::Executor& executor, base::Duration compute_time,
                                 std::string speed_path, std::function<void()> on_capacity)
    : executor_(executor),
      compute_time_(compute_time),
      speed_path_(std::move(speed_path)),
      on_capacity_(std::move(on_capacity)) {}

void ComputeEmulator::add_computation(Computation computation) {
  if (is_stopped_) return computation.on_finished();
  queue_.push_back({std::move(computation), executor_.now()});
  if (queue_.size() == 1) start_computation();
}

void ComputeEmulator::stop() {
  is_stopped_ = true;
  for (QueueEntry& entry : std::exchange(queue_, {})) entry.computation.on_finished();
}

void ComputeEmulator::start_computation() {
  is_ending_ = false;
  queue_.front().computation.on_started(executor_.now() - queue_.front().enqueue_time);
  run_computation();
}

void ComputeEmulator::run_computation() {
  if (is_stopped_) return;
  const double speed = read_speed();
  if (speed < kMinSpeed) {
    return executor_.post_after(rpc::kHeartbeatInterval, [this] { run_computation(); });
  }
  const base::Duration duration =
      base::scale_duration(compute_time_, queue_.front().computation.time_factor / speed);
  executor_.post_after(std::max(duration - kPrefetchTime, base::Duration(0)), [this] {
    is_ending_ = true;
    on_capacity_();
  });
  executor_.post_after(duration, [this] { finish_computation(); });
}

void ComputeEmulator::finish_computation() {
  if (is_stopped_) return;
  base::Task on_finished = std::move(queue_.front().computation.on_finished);
  queue_.pop_front();
  on_finished();
  if (queue_.empty()) return on_capacity_();
  start_computation();
}

double ComputeEmulator::read_speed() const {
  double speed = 1;
  return !speed_path_.empty() && std::ifstream(speed_path_) >> speed ? speed : 1;
}

}  // namespace spotps::client

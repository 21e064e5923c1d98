#include "simulation/simulated_process.h"

#include <utility>

namespace spotps::simulation {

void SimulatedProcess::post_after(base::Duration delay, base::Task task) {
  simulator_.schedule(delay,
                      [this, task = std::move(task)]() mutable { dispatch(std::move(task)); });
}

void SimulatedProcess::run_in_background(base::Task work, base::Task completion) {
  post_after(simulator_.draw_duration(50us, max_background_delay),
             [this, work = std::move(work), completion = std::move(completion)]() mutable {
               if (is_background_blocked_) {
                 blocked_work_.emplace_back(std::move(work), std::move(completion));
                 return;
               }
               simulator_.blocked_duration = {};
               work();
               post_after(simulator_.blocked_duration + simulator_.draw_duration(10us, 1ms),
                          std::move(completion));
             });
}

void SimulatedProcess::submit_computation(base::Task task) {
  const bool is_preempted = simulator_.draw_boolean(0.05);
  post_after(simulator_.draw_duration(10us, is_preempted ? 50ms : 2ms), std::move(task));
}

void SimulatedProcess::dispatch(base::Task task) {
  if (!is_alive_) return;
  ready_tasks_.push_back(std::move(task));
  run_ready_tasks();
}

void SimulatedProcess::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) simulator_.schedule(base::Duration::zero(), [this] { run_ready_tasks(); });
}

void SimulatedProcess::set_background_blocked(bool is_blocked) {
  is_background_blocked_ = is_blocked;
  for (auto& [work, completion] : std::exchange(blocked_work_, {})) {
    run_in_background(std::move(work), std::move(completion));
  }
}

void SimulatedProcess::kill() {
  is_alive_ = false;
  ready_tasks_.clear();
  blocked_work_.clear();
}

void SimulatedProcess::run_ready_tasks() {
  while (!is_paused_ && !ready_tasks_.empty()) {
    base::Task task = std::move(ready_tasks_.front());
    ready_tasks_.pop_front();
    task();
  }
}

}  // namespace spotps::simulation

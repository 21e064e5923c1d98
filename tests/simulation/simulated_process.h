#pragma once

#include <deque>
#include <memory>

#include "simulation/simulator.h"

namespace spotps::simulation {

// The executor of one process, from its start to its death. It must outlive the simulator's run.
class SimulatedProcess final : public base::Executor {
 public:
  SimulatedProcess(Simulator& simulator, std::string name)
      : simulator_(simulator), name_(std::move(name)) {}

  base::TimePoint now() const override { return simulator_.now(); }
  uint64_t generate_random() override { return simulator_.generate_random(); }
  void post(base::Task task) override { post_after(base::Duration::zero(), std::move(task)); }
  void post_after(base::Duration delay, base::Task task) override;
  void run_in_background(base::Task work, base::Task completion) override;

  // Runs task after a random delay, so that the seed interleaves the compute threads.
  void submit_computation(base::Task task);

  // Runs task now, or when the process resumes, or never if it is dead.
  void dispatch(base::Task task);

  // SIGSTOP and SIGCONT.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }

  // While set, background work does not start, as on a hung disk.
  void set_background_blocked(bool is_blocked);

  void kill();
  bool is_alive() const { return is_alive_; }

  const std::string& get_name() const { return name_; }

  base::Duration max_background_delay = 5ms;

 private:
  void run_ready_tasks();

  Simulator& simulator_;
  std::string name_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  bool is_background_blocked_ = false;
  std::deque<base::Task> ready_tasks_;
  std::vector<std::pair<base::Task, base::Task>> blocked_work_;
};

}  // namespace spotps::simulation

#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

#include "simulation/simulator.h"

namespace spotps::simulation {

// Runs blocking code in virtual time, on a stack of its own. It must have returned before the fiber
// is destroyed, and the simulator must run no event afterwards.
class Fiber {
 public:
  Fiber(Simulator& simulator, std::function<void()> function);

  bool has_returned() const { return has_returned_; }

  // Called on the fiber. Returns after timeout, or after a call of wake.
  void wait(base::Duration timeout);

  // Ends the current wait, in an event of its own.
  void wake() { schedule_resume({}); }

  // Runs the fiber until its next wait. Not for a call on any fiber.
  void resume();

 private:
  static void run_function();
  void schedule_resume(base::Duration delay);

  Simulator& simulator_;
  std::function<void()> function_;
  std::unique_ptr<char[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  uint64_t resume_count_ = 0;
  bool has_returned_ = false;
};

}  // namespace spotps::simulation

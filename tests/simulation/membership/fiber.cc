#include "simulation/membership/fiber.h"

namespace spotps::simulation {
namespace {

constexpr size_t kStackBytes = 120 << 10;

thread_local Fiber* resumed_fiber = nullptr;

}  // namespace

Fiber::Fiber(Simulator& simulator, std::function<void()> function)
    : simulator_(simulator),
      function_(std::move(function)),
      stack_(std::make_unique_for_overwrite<char[]>(kStackBytes)) {
  ::getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  context_.uc_link = &caller_context_;
  ::makecontext(&context_, run_function, 0);
  wake();
}

void Fiber::run_function() {
  Fiber& fiber = *resumed_fiber;
  fiber.function_();
  fiber.has_returned_ = true;
}

void Fiber::wait(base::Duration timeout) {
  schedule_resume(timeout);
  ::swapcontext(&context_, &caller_context_);
}

void Fiber::schedule_resume(base::Duration delay) {
  simulator_.schedule(delay, [this, resume_count = resume_count_] {
    if (resume_count == resume_count_) resume();
  });
}

void Fiber::resume() {
  if (has_returned_) return;
  ++resume_count_;
  resumed_fiber = this;
  ::swapcontext(&caller_context_, &context_);
  if (has_returned_) stack_.reset();
}

}  // namespace spotps::simulation

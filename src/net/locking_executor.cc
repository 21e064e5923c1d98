#include "net/locking_executor.h"

#include <utility>

namespace spotps::net {

thread_local LockingExecutor::Continuation* LockingExecutor::continuation_ = nullptr;

void LockingExecutor::shut_down() {
  run_task([this] { is_shut_down_ = true; }, {});
  compute_threads_.shut_down();
  background_threads_.shut_down();
}

void LockingExecutor::run_task(base::Task task, Continuation continuation) {
  ::pthread_mutex_lock(&mutex_);
  continuation_ = &continuation;
  if (!is_shut_down_) task();
  task = nullptr;  // Its captures may use the node when they are destroyed.
  continuation_ = nullptr;
  ::pthread_mutex_unlock(&mutex_);
  for (base::Task& action : continuation.deferred_actions) action();
}

void LockingExecutor::post(base::Task task) {
  loop_.post([this, task = std::move(task)]() mutable { run_task(std::move(task), {}); });
}

void LockingExecutor::post_after(base::Duration delay, base::Task task) {
  loop_.post_after(delay,
                   [this, task = std::move(task)]() mutable { run_task(std::move(task), {}); });
}

void LockingExecutor::run_in_background(base::Task work, base::Task completion) {
  BackgroundWork added{std::move(work), std::move(completion)};
  BackgroundWork* const next = continuation_ != nullptr ? continuation_->background_work : nullptr;
  if (next != nullptr && !next->work) {
    *next = std::move(added);
    return;
  }
  defer([this, added = std::move(added)]() mutable {
    background_threads_.submit(
        [this, added = std::move(added)]() mutable { run_background_work(std::move(added)); });
  });
}

void LockingExecutor::run_background_work(BackgroundWork next) {
  while (next.work) {
    std::exchange(next.work, nullptr)();
    run_task(std::exchange(next.completion, nullptr), {.background_work = &next});
  }
}

void LockingExecutor::dispatch(base::Task task) {
  if (continuation_ != nullptr) return post(std::move(task));
  run_task(std::move(task), {});
}

void LockingExecutor::dispatch_and_compute(base::Task task) {
  TaskList computations;
  run_task(std::move(task), {.computations = &computations});
  for (base::Task& work : computations) work();
}

void LockingExecutor::submit_computation(base::Task work) {
  if (continuation_ != nullptr && continuation_->computations != nullptr) {
    return continuation_->computations->push_back(std::move(work));
  }
  defer([this, work = std::move(work)]() mutable { compute_threads_.submit(std::move(work)); });
}

void LockingExecutor::defer(base::Task action) {
  if (continuation_ == nullptr) return action();
  continuation_->deferred_actions.push_back(std::move(action));
}

}  // namespace spotps::net

#include "base/background_threads.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <system_error>

#include "base/control_groups.h"

namespace spotps::base {

int get_cpu_count() {
  static const uint64_t quota = read_cpu_quota().value_or(CPU_SETSIZE);
  cpu_set_t cpus;
  const uint64_t cpu_count = sched_getaffinity(0, sizeof(cpus), &cpus) == 0
                                 ? CPU_COUNT(&cpus)
                                 : std::thread::hardware_concurrency();
  return static_cast<int>(std::clamp<uint64_t>(cpu_count, 1, quota));
}

void BackgroundThreads::submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_shut_down_) return;
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_thread_count_ && threads_.size() < max_thread_count_) {
      try {
        threads_.emplace_back([this] { run_tasks(); });
      } catch (const std::system_error&) {
        // Without memory for another stack, the task waits for an existing thread.
        if (threads_.empty()) throw;
      }
    }
  }
  state_changed_.notify_one();
}

void BackgroundThreads::run_in_parallel(size_t task_count, size_t thread_count,
                                        absl::FunctionRef<void(size_t)> run_task) {
  struct Progress {
    std::atomic<uint32_t> started_count = 0;
    std::atomic<uint32_t> finished_count = 0;
  };
  // A thread that starts late finds no task, so it never calls run_task after this has returned.
  const auto progress = std::make_shared<Progress>();
  const auto run_tasks = [progress, task_count, run_task] {
    for (size_t index = 0; (index = progress->started_count++) < task_count;) {
      run_task(index);
      if (++progress->finished_count == task_count) progress->finished_count.notify_one();
    }
  };
  for (size_t count = 1; count < std::min(task_count, thread_count); ++count) submit(run_tasks);
  run_tasks();
  for (uint32_t count = 0; (count = progress->finished_count) < task_count;) {
    progress->finished_count.wait(count);
  }
}

void BackgroundThreads::shut_down() {
  {
    const std::lock_guard lock(mutex_);
    is_shut_down_ = true;
  }
  state_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  tasks_.clear();
}

void BackgroundThreads::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    state_changed_.wait(lock, [this] { return is_shut_down_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_shut_down_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace spotps::base

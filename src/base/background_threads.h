#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace spotps::base {

// Returns the number of CPUs that this process may run on.
int get_cpu_count();

// A thread pool that adds a thread whenever none is idle, so that a task blocked on a disk never
// delays another task. Thread-safe.
class BackgroundThreads {
 public:
  // Beyond max_thread_count threads, tasks wait.
  explicit BackgroundThreads(size_t max_thread_count = SIZE_MAX)
      : max_thread_count_(max_thread_count) {}
  ~BackgroundThreads() { shut_down(); }

  void submit(Task task);

  // Calls run_task(0) to run_task(task_count - 1), which must be independent, on up to thread_count
  // threads including this one. Returns when all have finished.
  void run_in_parallel(size_t task_count, size_t thread_count,
                       absl::FunctionRef<void(size_t)> run_task);

  // Waits for the running tasks, and discards the others and all later ones.
  void shut_down();

 private:
  void run_tasks();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Task> tasks_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_shut_down_ = false;
};

// Lets a function divide its work. By default, the caller's thread does all of it.
struct Parallelism {
  // As BackgroundThreads::run_in_parallel.
  void run_tasks(size_t task_count, absl::FunctionRef<void(size_t)> run_task) const {
    if (thread_count > 1) return threads->run_in_parallel(task_count, thread_count, run_task);
    for (size_t index = 0; index < task_count; ++index) run_task(index);
  }

  BackgroundThreads* threads = nullptr;
  size_t thread_count = 1;
};

}  // namespace spotps::base

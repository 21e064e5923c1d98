#include "base/ordered_tasks.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <vector>

namespace spotps::base {
namespace {

constexpr int kOutstandingTasksPerThread = 3;

class OrderedTaskQueue {
 public:
  using TaskFunction = absl::FunctionRef<Result<Completion>(uint64_t, int)>;

  OrderedTaskQueue(uint64_t task_count, size_t max_pending_count, TaskFunction run_task)
      : task_count_(task_count), results_(max_pending_count), run_task_(run_task) {}

  void run_thread(int thread_index) {
    std::unique_lock lock(mutex_);
    while (true) {
      slot_freed_.wait(lock, [&] {
        return !has_tasks() || started_count_ < completed_count_ + results_.size();
      });
      if (!has_tasks()) return slot_freed_.notify_all();
      const uint64_t task_index = started_count_++;
      lock.unlock();
      Result<Completion> result = run_task_(task_index, thread_index);
      lock.lock();
      if (!result.ok()) task_count_ = std::min(task_count_, task_index + 1);
      results_[task_index % results_.size()].emplace(std::move(result));
      if (task_index == completed_count_) run_completions(lock);
    }
  }

  Status get_status() const { return status_; }

 private:
  bool has_tasks() const { return status_.ok() && started_count_ < task_count_; }

  // Only the thread that finished task completed_count_ enters, so completions never overlap.
  void run_completions(std::unique_lock<std::mutex>& lock) {
    while (status_.ok()) {
      std::optional<Result<Completion>>& result = results_[completed_count_ % results_.size()];
      if (!result) return;
      lock.unlock();
      Status status = result->ok() ? (**result)() : result->status();
      result.reset();
      lock.lock();
      status_ = std::move(status);
      ++completed_count_;
      slot_freed_.notify_one();
    }
  }

  std::mutex mutex_;
  std::condition_variable slot_freed_;
  uint64_t task_count_;
  uint64_t started_count_ = 0;
  uint64_t completed_count_ = 0;
  std::vector<std::optional<Result<Completion>>> results_;  // A ring, indexed by task.
  TaskFunction run_task_;
  Status status_;
};

}  // namespace

Status run_ordered_tasks(uint64_t task_count, int thread_count,
                         absl::FunctionRef<Result<Completion>(uint64_t, int)> run_task) {
  SPOTPS_CHECK(thread_count >= 1);
  OrderedTaskQueue queue(task_count, thread_count * kOutstandingTasksPerThread, run_task);
  std::vector<std::thread> threads;
  for (uint64_t index = 1; index < std::min<uint64_t>(thread_count, task_count); ++index) {
    try {
      threads.emplace_back([&queue, index] { queue.run_thread(index); });
    } catch (const std::system_error&) {
      break;  // Without memory for another stack, fewer threads run the tasks.
    }
  }
  queue.run_thread(0);
  for (std::thread& thread : threads) thread.join();
  return queue.get_status();
}

Status run_parallel_tasks(uint64_t task_count, int thread_count,
                          absl::FunctionRef<Status(uint64_t)> run_task) {
  return run_ordered_tasks(task_count, thread_count,
                           [&](uint64_t index, int) -> Result<Completion> {
                             RETURN_IF_ERROR(run_task(index));
                             return Completion(+[] { return Status(); });
                           });
}

}  // namespace spotps::base

#include "server/replication/limited_runner.h"

#include <deque>
#include <memory>
#include <mutex>
#include <utility>

namespace spotps::server {
namespace {

struct Backlog {
  size_t submitted_count = 0;
  std::deque<base::Task> tasks;
};

struct Limiter {
  TaskRunner runner;
  std::mutex mutex;  // Also guards the backlog's members.
  // The submitted tasks own it, so it is dropped with them. A waiting task may own the limiter.
  std::weak_ptr<Backlog> backlog;
};

void submit_task(const std::shared_ptr<Limiter>& limiter, const std::shared_ptr<Backlog>& backlog,
                 base::Task task) {
  limiter->runner([limiter, backlog, task = std::move(task)]() mutable {
    std::exchange(task, nullptr)();
    std::unique_lock lock(limiter->mutex);
    if (backlog->tasks.empty()) {
      --backlog->submitted_count;
      return;
    }
    base::Task next = std::move(backlog->tasks.front());
    backlog->tasks.pop_front();
    lock.unlock();
    submit_task(limiter, backlog, std::move(next));
  });
}

}  // namespace

TaskRunner make_limited_runner(TaskRunner runner, size_t max_task_count) {
  const auto limiter = std::make_shared<Limiter>();
  limiter->runner = std::move(runner);
  return [limiter, max_task_count](base::Task task) {
    std::unique_lock lock(limiter->mutex);
    std::shared_ptr<Backlog> backlog = limiter->backlog.lock();
    if (!backlog) limiter->backlog = backlog = std::make_shared<Backlog>();
    if (backlog->submitted_count == max_task_count)
      return backlog->tasks.push_back(std::move(task));
    ++backlog->submitted_count;
    lock.unlock();
    submit_task(limiter, backlog, std::move(task));
  };
}

}  // namespace spotps::server

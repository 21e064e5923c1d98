#include "server/node_context.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace spotps::server {

NodeContext::NodeContext(ServerOptions options, base::Executor& executor,
                         base::FileSystem& file_system, std::function<void(Status)> on_exit)
    : options_(std::move(options)),
      executor_(executor),
      file_system_(file_system),
      on_exit_(std::move(on_exit)) {}

base::Task NodeContext::skip_if_stopped(base::Task task) {
  return [this, task = std::move(task)]() mutable {
    if (!is_stopped_) task();
  };
}

void NodeContext::post(base::Task task) { executor_.post(skip_if_stopped(std::move(task))); }

void NodeContext::post_after(base::Duration delay, base::Task task) {
  executor_.post_after(delay, skip_if_stopped(std::move(task)));
}

void NodeContext::run_in_background(BlockingWork work, base::Task completion) {
  if (is_stopped_) return;
  ++background_task_count_;
  const auto status = std::make_shared<Status>();
  executor_.run_in_background(
      [status, work = std::move(work)]() mutable { *status = work(); },
      [this, status, completion = skip_if_stopped(std::move(completion))]() mutable {
        --background_task_count_;
        if (!status->ok()) stop_with_error(*status);
        completion();
        start_cleanup_if_idle();
      });
}

void NodeContext::run_in_parallel(size_t task_count, uint64_t total_bytes,
                                  absl::FunctionRef<void(size_t)> run_task) {
  const uint64_t thread_count =
      std::min<uint64_t>(total_bytes / options_.bytes_per_thread, options_.thread_count);
  executor_.run_in_parallel(task_count, thread_count, run_task);
}

void NodeContext::stop_with_error(Status error, base::Duration exit_delay) {
  if (std::exchange(is_stopped_, true)) return;
  executor_.post_after(exit_delay, [this, error = std::move(error)] { on_exit_(error); });
}

void NodeContext::stop_with_cleanup(BlockingWork cleanup) {
  if (std::exchange(is_stopped_, true)) return;
  cleanup_ = std::move(cleanup);
  start_cleanup_if_idle();
}

void NodeContext::start_cleanup_if_idle() {
  // A stopped node starts no work, so this point is passed once.
  if (!cleanup_ || background_task_count_ > 0) return;
  const auto status = std::make_shared<Status>();
  executor_.run_in_background([status, this] { *status = cleanup_(); },
                              [this, status] { on_exit_(*status); });
}

}  // namespace spotps::server

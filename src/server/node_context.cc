#include "server/node_context.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace spotps::server {
namespace {

ServerOptions add_default_runners(ServerOptions options, base::Executor& executor) {
  const auto post = std::bind_front(&base::Executor::post, &executor);
  if (!options.compute_pool.submit_task) options.compute_pool.submit_task = post;
  if (!options.dispatch_task) options.dispatch_task = post;
  return options;
}

}  // namespace

NodeContext::NodeContext(ServerOptions options, base::Executor& executor,
                         base::FileSystem& file_system, std::function<void(Status)> on_exit)
    : options_(add_default_runners(std::move(options), executor)),
      executor_(executor),
      file_system_(file_system),
      on_exit_(std::move(on_exit)) {}

NodeContext::NodeContext(NodeContext* node_context)
    : options_(node_context->options_),
      executor_(node_context->executor_),
      file_system_(node_context->file_system_),
      node_context_(node_context) {}

base::Task NodeContext::skip_if_stopped(base::Task task) {
  return [this, is_ended = is_stopped_, task = std::move(task)]() mutable {
    if (!*is_ended && !is_stopped()) task();
  };
}

void NodeContext::post(base::Task task) { executor_.post(skip_if_stopped(std::move(task))); }

void NodeContext::post_after(base::Duration delay, base::Task task) {
  executor_.post_after(delay, skip_if_stopped(std::move(task)));
}

void NodeContext::run_in_background(BlockingWork work, base::Task completion) {
  if (is_stopped()) return;
  ++background_task_count_;
  const auto status = std::make_shared<Status>();
  executor_.run_in_background(
      [status, work = std::move(work)]() mutable { *status = work(); },
      [this, status, completion = skip_if_stopped(std::move(completion))]() mutable {
        --background_task_count_;
        if (!status->ok()) stop_with_error(*status);
        completion();
        notify_if_idle();
      });
}

void NodeContext::run_detached(base::Task work, base::Task completion) {
  if (!is_stopped())
    executor_.run_in_background(std::move(work), skip_if_stopped(std::move(completion)));
}

void NodeContext::run_with_retries(BlockingWork work, base::Task completion) {
  start_attempt(std::make_shared<BlockingWork>(std::move(work)), std::move(completion),
                rpc::kHeartbeatInterval);
}

void NodeContext::start_attempt(const std::shared_ptr<BlockingWork>& work, base::Task completion,
                                base::Duration retry_delay) {
  const auto status = std::make_shared<Status>();
  run_in_background(
      [work, status] {
        *status = (*work)();
        return status->code() == ErrorCode::kIoError ? Status() : *status;
      },
      [this, work, status, retry_delay, completion = std::move(completion)]() mutable {
        if (status->ok()) return completion();
        spdlog::warn("{}; retrying", status->message());
        post_after(retry_delay,
                   [this, work, retry_delay, completion = std::move(completion)]() mutable {
                     start_attempt(work, std::move(completion),
                                   std::min<base::Duration>(2 * retry_delay, rpc::kReplyTimeout));
                   });
      });
}

TaskRunner NodeContext::get_loop_runner() {
  return [this, dispatch_task = options_.dispatch_task, is_ended = is_stopped_](base::Task task) {
    dispatch_task([this, is_ended, task = std::move(task)]() mutable {
      if (!*is_ended && !is_stopped()) task();
    });
  };
}

void NodeContext::stop_with_error(Status error) {
  if (std::exchange(*is_stopped_, true)) return;
  if (node_context_ != nullptr) return node_context_->stop_with_error(std::move(error));
  executor_.post([this, error = std::move(error)] { on_exit_(error); });
}

void NodeContext::end_job(base::Task on_idle) {
  *is_stopped_ = true;
  on_idle_ = std::move(on_idle);
  notify_if_idle();
}

void NodeContext::notify_if_idle() {
  if (on_idle_ && background_task_count_ == 0)
    node_context_->post(std::exchange(on_idle_, nullptr));
}

}  // namespace spotps::server

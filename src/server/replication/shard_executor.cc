#include "server/replication/shard_executor.h"

#include <utility>

namespace spotps::server {
namespace {

// A thread empties the queue at most this often, because it may have a request of its own.
constexpr int kMaxPassCount = 3;

}  // namespace

ShardExecutor::ShardExecutor(std::shared_ptr<table::ShardRows> rows, TaskRunner compute_runner)
    : rows_(std::move(rows)), compute_runner_(std::move(compute_runner)) {
  update_sizes();
}

void ShardExecutor::queue_task(RowTask task) {
  const std::scoped_lock lock(mutex_);
  queued_tasks_.push_back(std::move(task));
}

void ShardExecutor::run_queued_tasks() {
  std::unique_lock lock(mutex_);
  if (is_running_) return;
  for (int pass_count = 0; !queued_tasks_.empty(); ++pass_count) {
    if (pass_count == kMaxPassCount) {
      lock.unlock();
      return schedule_queued_tasks();
    }
    is_running_ = true;
    running_tasks_.swap(queued_tasks_);
    lock.unlock();
    for (RowTask& task : running_tasks_) task(*rows_);
    running_tasks_.clear();
    lock.lock();
    is_running_ = false;
  }
}

void ShardExecutor::post_task(RowTask task) {
  queue_task(std::move(task));
  schedule_queued_tasks();
}

void ShardExecutor::schedule_queued_tasks() {
  compute_runner_([self = shared_from_this()] { self->run_queued_tasks(); });
}

void ShardExecutor::update_sizes() {
  const Sizes sizes{rows_->count_rows(), rows_->get_memory_bytes(), rows_->get_packed_bytes()};
  const std::scoped_lock lock(mutex_);
  sizes_ = sizes;
}

ShardExecutor::Sizes ShardExecutor::get_sizes() const {
  const std::scoped_lock lock(mutex_);
  return sizes_;
}

ShardScan::ShardScan(NodeContext& context, std::shared_ptr<ShardExecutor> executor)
    : context_(context),
      executor_(std::move(executor)),
      snapshot_(std::make_shared<std::optional<table::ShardSnapshot>>()) {
  auto take_snapshot = [snapshot = snapshot_, rows = executor_->rows_,
                        chunk_bytes = context.get_options().snapshot_chunk_bytes](
                           table::ShardRows&) { snapshot->emplace(rows, chunk_bytes); };
  executor_->queue_task(std::move(take_snapshot));
}

ShardScan::~ShardScan() {
  *is_destroyed_ = true;
  executor_->queue_task(
      [snapshot = std::move(snapshot_)](table::ShardRows&) { snapshot->reset(); });
}

void ShardScan::read_chunk(absl::AnyInvocable<void(const Chunk&)> on_read, ChunkProcessor process) {
  executor_->post_task([snapshot = snapshot_, is_destroyed = is_destroyed_,
                        loop_runner = context_.get_loop_runner(), on_read = std::move(on_read),
                        process = std::move(process)](table::ShardRows&) mutable {
    Chunk chunk = (*snapshot)->read_chunk();
    if (process) process(**snapshot, chunk);
    loop_runner([is_destroyed, chunk = std::move(chunk), on_read = std::move(on_read)]() mutable {
      if (!*is_destroyed) on_read(chunk);
    });
  });
}

}  // namespace spotps::server

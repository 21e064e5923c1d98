#include "server/replication/shard_executor.h"

#include <utility>

namespace spotps::server {
namespace {

// A thread empties the queue at most this often, because it may have a request of its own.
constexpr int kMaxPassCount = 3;

}  // namespace

ShardExecutor::ShardExecutor(std::shared_ptr<table::ShardRows> rows, TaskRunner compute_runner)
    : rows_(std::move(rows)),
      compute_runner_(std::move(compute_runner)),
      sweep_(*rows_),
      sizes_(measure_sizes()) {}

void ShardExecutor::queue_entry(Entry entry) {
  const bool is_step =
      rows_->has_windowed_table() && entry.sweep_task && entry.sweep_task->closes_window();
  const std::scoped_lock lock(mutex_);
  has_queued_step_ |= is_step;
  queued_entries_.push_back(std::move(entry));
}

void ShardExecutor::run_tasks(bool takes_steps) {
  std::unique_lock lock(mutex_);
  if (is_running_) return;
  for (int pass_count = 0; !queued_entries_.empty(); ++pass_count) {
    if (pass_count == kMaxPassCount || (has_queued_step_ && !takes_steps)) {
      lock.unlock();
      return schedule_queued_tasks();
    }
    is_running_ = true;
    has_queued_step_ = false;
    running_entries_.swap(queued_entries_);
    lock.unlock();
    run_entries();
    const Sizes sizes = measure_sizes();
    lock.lock();
    sizes_ = sizes;
    is_running_ = false;
  }
}

void ShardExecutor::run_entries() {
  const auto end = running_entries_.end();
  for (auto next = running_entries_.begin(); next != end;) {
    const auto first = next;
    for (; next != end && next->sweep_task; ++next) {
      next->sweep_task->add_to_sweep(next->part_index, sweep_);
    }
    sweep_.finish();
    for (const Entry& entry : std::span(first, next)) entry.sweep_task->finish_part();
    for (; next != end && next->row_task; ++next) next->row_task(*rows_);
  }
  running_entries_.clear();
}

void ShardExecutor::post_task(RowTask task) {
  queue_task(std::move(task));
  schedule_queued_tasks();
}

void ShardExecutor::schedule_queued_tasks() {
  compute_runner_([self = shared_from_this()] { self->run_queued_tasks(); });
}

ShardExecutor::Sizes ShardExecutor::measure_sizes() const {
  return {rows_->count_rows(), rows_->get_memory_bytes(), rows_->get_packed_bytes()};
}

ShardExecutor::Sizes ShardExecutor::get_sizes() const {
  const std::scoped_lock lock(mutex_);
  return sizes_;
}

ShardScan::ShardScan(NodeContext& context, std::shared_ptr<ShardExecutor> executor,
                     table::RowFormat format)
    : context_(context),
      executor_(std::move(executor)),
      snapshot_(std::make_shared<std::optional<table::ShardSnapshot>>()) {
  auto take_snapshot = [snapshot = snapshot_, rows = executor_->rows_, format,
                        chunk_bytes = context.get_options().snapshot_chunk_bytes](
                           table::ShardRows&) { snapshot->emplace(rows, chunk_bytes, format); };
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

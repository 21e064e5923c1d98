#include "server/replication/shard_executor.h"

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

// A thread empties the queue at most this often, because it may have a request of its own.
constexpr int kMaxPassCount = 3;
// Once the windowed tables have been detached for this many steps, all tasks wait for them. That
// bounds the slices that their queue holds.
constexpr size_t kMaxDeferredStepCount = 4;

}  // namespace

ShardExecutor::ShardExecutor(std::shared_ptr<table::ShardRows> rows, TaskRunner compute_runner,
                             TaskRunner step_runner)
    : rows_(std::move(rows)),
      compute_runner_(std::move(compute_runner)),
      step_runner_(step_runner ? std::move(step_runner) : TaskRunner(compute_runner_)),
      sweep_(
          *rows_, &deferred_operations_, [this] { run_interrupting_reads(); }, &rows_mutex_),
      sizes_(measure_sizes()) {}

// A queued task may own a cursor, which needs its tables when it is destroyed.
ShardExecutor::~ShardExecutor() {
  if (windowed_rows_) rows_->attach_tables(std::move(windowed_rows_));
}

void ShardExecutor::queue_entry(Entry entry) {
  const std::scoped_lock lock(mutex_);
  queued_entries_.push_back(std::move(entry));
}

bool ShardExecutor::has_runnable_work() const {
  if (windowed_operations_.empty()) return windowed_rows_ || !queued_entries_.empty();
  return !queued_entries_.empty() && queued_entries_.front().sweep_task &&
         sweep_.get_deferred_step_count() < kMaxDeferredStepCount;
}

void ShardExecutor::run_queued_tasks() {
  std::unique_lock lock(mutex_);
  is_run_requested_ = true;
  if (is_running_) return;
  for (int pass_count = 0; !overtaking_reads_.empty() || has_runnable_work(); ++pass_count) {
    if (pass_count == kMaxPassCount) {
      lock.unlock();
      return schedule_queued_tasks();
    }
    if (!overtaking_reads_.empty()) run_pass(overtaking_reads_, lock);
    if (has_runnable_work()) run_pass(queued_entries_, lock);
  }
}

bool ShardExecutor::try_read_concurrently(SweepTask& task, size_t part_index) {
  const std::shared_lock lock(rows_mutex_, std::try_to_lock);
  if (!lock.owns_lock() || sweep_.get_deferred_step_count() > 0) return false;
  table::Sweep sweep(*rows_);
  task.add_to_sweep(part_index, sweep);
  sweep.finish();
  return true;
}

void ShardExecutor::run_overtaking_read(std::shared_ptr<SweepTask> task, size_t part_index) {
  if (try_read_concurrently(*task, part_index)) return task->finish_part();
  std::unique_lock lock(mutex_);
  overtaking_reads_.push_back({std::move(task), part_index});
  if (is_running_) return has_overtaking_reads_.store(true, std::memory_order_relaxed);
  is_run_requested_ = false;
  for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    run_pass(overtaking_reads_, lock);
    if (is_run_requested_) break;
    if (overtaking_reads_.empty()) return;
  }
  lock.unlock();
  schedule_queued_tasks();
}

void ShardExecutor::run_pass(std::vector<Entry>& entries, std::unique_lock<std::mutex>& lock) {
  if (windowed_rows_ && windowed_operations_.empty()) {
    rows_->attach_tables(std::move(windowed_rows_));
    sweep_.stop_deferring();
  }
  is_running_ = true;
  // A read of detached tables has to wait for their step.
  is_interruptible_ = &entries == &queued_entries_ && !windowed_rows_;
  running_entries_.swap(entries);
  lock.unlock();
  run_entries();
  lock.lock();
  entries.insert(entries.begin(), std::make_move_iterator(running_entries_.begin()),
                 std::make_move_iterator(running_entries_.end()));
  running_entries_.clear();
  is_running_ = false;
}

void ShardExecutor::run_entries() {
  const bool is_attached = sweep_.get_deferred_step_count() == 0;
  // A measurement visits all tables, and a scan has a chunk for each.
  const bool changes_sizes =
      running_entries_.empty() || std::ranges::any_of(running_entries_, &Entry::changes_sizes);
  const auto end = running_entries_.end();
  auto next = running_entries_.begin();
  while (next != end) {
    const auto first = next;
    std::optional<AppliedPrefix> end_prefix;
    for (; next != end && next->sweep_task; ++next) {
      const size_t deferred_count = deferred_operations_.size();
      if (const auto prefix = next->sweep_task->get_end_prefix()) end_prefix = prefix;
      next->sweep_task->add_to_sweep(next->part_index, sweep_);
      if (deferred_operations_.size() == deferred_count) continue;
      deferred_operations_.push_back([task = std::move(next->sweep_task)](table::ShardRows&) {
        task->finish_part();
        return true;
      });
    }
    sweep_.finish();
    if (end_prefix) {
      const std::scoped_lock lock(mutex_);
      swept_prefix_ = end_prefix;
    }
    for (const Entry& entry : std::span(first, next)) {
      if (entry.sweep_task) entry.sweep_task->finish_part();
    }
    if (sweep_.get_deferred_step_count() > 0) break;
    for (; next != end && next->row_task; ++next) next->row_task(*rows_);
  }
  running_entries_.erase(running_entries_.begin(), next);
  if (is_attached && changes_sizes) {
    const Sizes sizes = measure_sizes();
    const std::scoped_lock lock(mutex_);
    sizes_ = sizes;
  }
  if (!deferred_operations_.empty()) queue_deferred_operations();
}

// swept_prefix_ excludes the running tasks, so these reads need none of their steps.
void ShardExecutor::run_interrupting_reads() {
  if (!is_interruptible_ || !has_overtaking_reads_.load(std::memory_order_relaxed)) return;
  std::unique_lock lock(mutex_);
  has_overtaking_reads_ = false;
  const std::vector<Entry> reads = std::exchange(overtaking_reads_, {});
  lock.unlock();
  table::Sweep sweep(*rows_);
  for (const Entry& read : reads) read.sweep_task->add_to_sweep(read.part_index, sweep);
  sweep.finish();
  for (const Entry& read : reads) read.sweep_task->finish_part();
}

void ShardExecutor::queue_deferred_operations() {
  std::unique_lock lock(mutex_);
  if (!windowed_rows_) windowed_rows_ = rows_->detach_windowed_tables();
  const bool is_scheduled = !windowed_operations_.empty();
  std::ranges::move(deferred_operations_, std::back_inserter(windowed_operations_));
  deferred_operations_.clear();
  lock.unlock();
  if (!is_scheduled) schedule_windowed_operations();
}

void ShardExecutor::schedule_windowed_operations() {
  step_runner_([self = shared_from_this()] { self->run_windowed_operations(); });
}

// Each part of a step is a compute task of its own, so that other tasks run in between.
void ShardExecutor::run_windowed_operations() {
  std::unique_lock lock(mutex_);
  while (!windowed_operations_.empty()) {
    table::Sweep::DeferredOperation& operation = windowed_operations_.front();
    table::ShardRows& rows = *windowed_rows_;
    lock.unlock();
    if (!operation(rows)) return schedule_windowed_operations();
    operation = nullptr;  // It may own slices, which take long to free.
    lock.lock();
    windowed_operations_.pop_front();
  }
  lock.unlock();
  run_queued_tasks();
}

void ShardExecutor::post_task(RowTask task) {
  queue_entry({.row_task = std::move(task), .changes_sizes = false});
  schedule_queued_tasks();
}

void ShardExecutor::schedule_queued_tasks() {
  compute_runner_([self = shared_from_this()] { self->run_queued_tasks(); });
}

ShardExecutor::Sizes ShardExecutor::measure_sizes() const {
  return {rows_->count_rows(), rows_->get_memory_bytes(), rows_->get_packed_bytes(),
          rows_->estimate_changed_bytes()};
}

std::optional<AppliedPrefix> ShardExecutor::get_swept_prefix() const {
  const std::scoped_lock lock(mutex_);
  return swept_prefix_;
}

ShardExecutor::Sizes ShardExecutor::get_sizes() const {
  const std::scoped_lock lock(mutex_);
  return sizes_;
}

ShardScan::ShardScan(NodeContext& context, std::shared_ptr<ShardExecutor> executor,
                     table::RowFormat format, table::ScanPurpose purpose)
    : context_(context),
      executor_(std::move(executor)),
      cursor_(std::make_shared<std::optional<table::ShardCursor>>()) {
  auto open_cursor = [cursor = cursor_, rows = executor_->rows_, format, purpose,
                      chunk_bytes =
                          context.get_options().scan_chunk_bytes](const table::ShardRows&) {
    cursor->emplace(rows, chunk_bytes, format, purpose);
  };
  executor_->queue_task(std::move(open_cursor));
}

ShardScan::~ShardScan() {
  *is_destroyed_ = true;
  executor_->queue_task(
      [cursor = std::move(cursor_)](const table::ShardRows&) { cursor->reset(); });
}

void ShardScan::read_chunk(absl::AnyInvocable<void(const Chunk&)> on_read, ChunkProcessor process) {
  executor_->post_task([cursor = cursor_, is_destroyed = is_destroyed_,
                        loop_runner = context_.get_loop_runner(), on_read = std::move(on_read),
                        process = std::move(process)](const table::ShardRows&) mutable {
    Chunk chunk = (*cursor)->read_chunk();
    if (process) process(**cursor, chunk);
    loop_runner([is_destroyed, chunk = std::move(chunk), on_read = std::move(on_read)]() mutable {
      if (!*is_destroyed) on_read(chunk);
    });
  });
}

}  // namespace spotps::server

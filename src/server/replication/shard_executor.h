#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <vector>

#include "base/shared_mutex.h"
#include "server/node_context.h"
#include "table/sweep.h"

namespace spotps::server {

// The state of the log after a prefix that a replica has applied.
struct AppliedPrefix {
  protocol::LogIndex index = 0;
  protocol::Clock min_clock = 0;
  uint64_t progress = 0;
};

// Slices for several shards, each of which shares a sweep with its neighbors in that shard's queue.
class SweepTask {
 public:
  virtual ~SweepTask() = default;

  virtual void add_to_sweep(size_t part_index, table::Sweep& sweep) = 0;
  // Called after the sweep of each part.
  virtual void finish_part() {}
  // Returns the prefix that the rows have after this task, if it applies log batches.
  virtual std::optional<AppliedPrefix> get_end_prefix() const { return std::nullopt; }
};

// Runs tasks on a replica's rows one at a time, in the order in which they were queued. It has
// no thread of its own, and no thread waits for it: a compute thread that finds it idle runs the
// queued tasks, and one that finds it busy leaves its task to the other. Thread-safe.
//
// Only an overtaking read breaks that order: it runs on its caller's thread, beside other reads
// and the running task. If that task is changing rows, the read follows its current commit. See
// journal/overtaking-reads.md and journal/server-cpu-time.md.
//
// A window's step takes long, so the windowed tables are detached for it, and get a second queue
// with the step and their later operations. Each table still sees its operations in order, and a
// RowTask waits until the tables are attached again. See journal/window-step.md.
class ShardExecutor : public std::enable_shared_from_this<ShardExecutor> {
 public:
  using RowTask = absl::AnyInvocable<void(const table::ShardRows&)>;

  struct Sizes {
    uint64_t row_count = 0;
    uint64_t memory_bytes = 0;
    uint64_t packed_bytes = 0;
    uint64_t changed_bytes = 0;  // See ShardRows::estimate_changed_bytes.
  };

  // step_runner takes the compute tasks of detached tables; the default is compute_runner.
  ShardExecutor(std::shared_ptr<table::ShardRows> rows, TaskRunner compute_runner,
                TaskRunner step_runner = nullptr);
  ~ShardExecutor();

  // task runs during a later call of run_queued_tasks.
  void queue_task(RowTask task) { queue_entry({.row_task = std::move(task)}); }
  void queue_task(std::shared_ptr<SweepTask> task, size_t part_index) {
    queue_entry({std::move(task), part_index});
  }

  // Call it on a compute thread. Returns at once if another thread is running the tasks. Steps, and
  // the tasks that wait for one, run in later compute tasks.
  void run_queued_tasks();

  // Has a compute thread call run_queued_tasks.
  void schedule_queued_tasks();

  // Queues task, which changes no row, and has a compute thread run it.
  void post_task(RowTask task);

  // Returns the shortest prefix that a later overtaking read can see, once batches have been swept.
  std::optional<AppliedPrefix> get_swept_prefix() const;

  // Runs task, which only reads, before the queued tasks, and runs none of those. If another thread
  // is changing the rows, it returns at once, and that thread runs task.
  void run_overtaking_read(std::shared_ptr<SweepTask> task, size_t part_index);

  Sizes get_sizes() const;

 private:
  friend class ShardScan;

  struct Entry {
    std::shared_ptr<SweepTask> sweep_task;  // Null if row_task is set.
    size_t part_index = 0;
    RowTask row_task;
    bool changes_sizes = true;
  };

  void queue_entry(Entry entry);
  // Returns false if the rows are being changed, or lack a deferred step.
  bool try_read_concurrently(SweepTask& task, size_t part_index);
  // Requires the mutex.
  bool has_runnable_work() const;
  // Runs entries, and releases lock in between. Requires that no thread is running tasks.
  void run_pass(std::vector<Entry>& entries, std::unique_lock<std::mutex>& lock);
  // Leaves in running_entries_ those from the first RowTask that has to wait for a step.
  void run_entries();
  // Called between two commits.
  void run_interrupting_reads();
  void queue_deferred_operations();
  void schedule_windowed_operations();
  void run_windowed_operations();
  Sizes measure_sizes() const;

  const std::shared_ptr<table::ShardRows> rows_;
  const TaskRunner compute_runner_;
  const TaskRunner step_runner_;
  // Concurrent reads share it, and sweep_ holds it while it changes the rows.
  base::SharedMutex rows_mutex_;
  // These belong to the thread that set is_running_.
  std::vector<table::Sweep::DeferredOperation> deferred_operations_;
  table::Sweep sweep_;
  std::vector<Entry> running_entries_;
  bool is_interruptible_ = false;

  std::atomic<bool> has_overtaking_reads_ = false;  // A hint, which saves locking the mutex.

  mutable std::mutex mutex_;  // Guards the members below. Never held during a task.
  std::vector<Entry> queued_entries_;
  std::vector<Entry> overtaking_reads_;
  std::optional<AppliedPrefix> swept_prefix_;
  // The detached tables, or null. They belong to the task that runs windowed_operations_.
  std::unique_ptr<table::ShardRows> windowed_rows_;
  // An operation stays at the front while it runs.
  std::deque<table::Sweep::DeferredOperation> windowed_operations_;
  bool is_running_ = false;
  bool is_run_requested_ = false;  // A call of run_queued_tasks has found is_running_ set.
  Sizes sizes_;
};

// Reads a replica's rows as they are after the tasks queued before its construction. It is used on
// the event loop.
class ShardScan {
 public:
  using Chunk = table::ShardCursor::Chunk;
  using ChunkProcessor = absl::AnyInvocable<void(const table::ShardCursor&, const Chunk&)>;

  ShardScan(NodeContext& context, std::shared_ptr<ShardExecutor> executor,
            table::RowFormat format = table::RowFormat::kLayout,
            table::ScanPurpose purpose = table::ScanPurpose::kCopy);
  ShardScan(const ShardScan&) = delete;
  ShardScan& operator=(const ShardScan&) = delete;
  ~ShardScan();

  // Passes the next chunk to process, if set, on a compute thread, and then to on_read on the event
  // loop, unless this scan has been destroyed. Requires that no earlier chunk was the last.
  void read_chunk(absl::AnyInvocable<void(const Chunk&)> on_read, ChunkProcessor process = nullptr);

 private:
  NodeContext& context_;
  const std::shared_ptr<ShardExecutor> executor_;
  // Only tasks of executor_ use the cursor, and destroy it.
  std::shared_ptr<std::optional<table::ShardCursor>> cursor_;
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
};

}  // namespace spotps::server

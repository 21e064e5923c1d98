#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "server/node_context.h"
#include "table/shard_rows.h"

namespace spotps::server {

// Gives tasks exclusive access to a replica's rows, in the order in which they were queued. It has
// no thread of its own, and no thread waits for it: a compute thread that finds it idle runs the
// queued tasks, and one that finds it busy leaves its task to the other. Thread-safe.
class ShardExecutor : public std::enable_shared_from_this<ShardExecutor> {
 public:
  using RowTask = absl::AnyInvocable<void(table::ShardRows&)>;

  struct Sizes {
    uint64_t row_count = 0;
    uint64_t memory_bytes = 0;
    uint64_t packed_bytes = 0;
  };

  ShardExecutor(std::shared_ptr<table::ShardRows> rows, TaskRunner compute_runner);

  // task runs during a later call of run_queued_tasks.
  void queue_task(RowTask task);

  // Call it on a compute thread. Returns at once if another thread is running the tasks.
  void run_queued_tasks();

  // Queues task and has a compute thread run it.
  void post_task(RowTask task);

  // Call it from a task that may have inserted rows.
  void update_sizes();
  Sizes get_sizes() const;

 private:
  friend class ShardScan;

  void schedule_queued_tasks();

  const std::shared_ptr<table::ShardRows> rows_;
  const TaskRunner compute_runner_;
  std::vector<RowTask> running_tasks_;  // Belongs to the thread that set is_running_.

  mutable std::mutex mutex_;  // Guards the members below. Never held during a task.
  std::vector<RowTask> queued_tasks_;
  bool is_running_ = false;
  Sizes sizes_;
};

// Reads a replica's rows as they are after the tasks queued before its construction. It is used on
// the event loop.
class ShardScan {
 public:
  using Chunk = table::ShardSnapshot::Chunk;
  using ChunkProcessor = absl::AnyInvocable<void(const table::ShardSnapshot&, const Chunk&)>;

  ShardScan(NodeContext& context, std::shared_ptr<ShardExecutor> executor);
  ShardScan(const ShardScan&) = delete;
  ShardScan& operator=(const ShardScan&) = delete;
  ~ShardScan();

  // Passes the next chunk to process, if set, on a compute thread, and then to on_read on the event
  // loop, unless this scan has been destroyed. Requires that no earlier chunk was the last.
  void read_chunk(absl::AnyInvocable<void(const Chunk&)> on_read, ChunkProcessor process = nullptr);

 private:
  NodeContext& context_;
  const std::shared_ptr<ShardExecutor> executor_;
  // Only tasks of executor_ use the snapshot, and destroy it.
  std::shared_ptr<std::optional<table::ShardSnapshot>> snapshot_;
  const std::shared_ptr<bool> is_destroyed_ = std::make_shared<bool>(false);
};

}  // namespace spotps::server

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "server/replication/checkpoint_pacer.h"
#include "server/replication/replica_set.h"
#include "server/storage/checkpoint_directory.h"
#include "server/storage/disk_budget.h"
#include "server/storage/write_ahead_log.h"

namespace spotps::server {

// Loads, writes and removes the checkpoints of a job's replicas, with at most one operation for
// each shard. A checkpoint is a delta of the rows that have changed, or a base that replaces the
// shard's files. See journal/incremental-checkpoints.md.
class CheckpointManager {
 public:
  // verify_position returns false if a loaded checkpoint must not be used, and then stops the node.
  // on_finished is called after each operation.
  CheckpointManager(NodeContext& context, ReplicaSet& replicas, DiskBudget& disk_budget,
                    const WriteAheadLog& wal, const std::string& job_directory,
                    std::function<bool(protocol::LogPosition)> verify_position,
                    std::function<void()> on_finished);

  // Lists the files. No operation may start before on_opened is called.
  void open(base::Task on_opened);
  bool is_open() const { return is_open_; }

  // The shards that may have files.
  const std::set<protocol::ShardId>& get_stored_shards() const { return stored_shards_; }
  // True until the checkpoint that the shard had at the start is being loaded.
  bool is_unloaded(protocol::ShardId shard) const { return unloaded_shards_.contains(shard); }
  // True if no replica has loaded or written the files of the stored shard.
  bool is_unused(protocol::ShardId shard) const { return disk_budget_.get_file_bytes(shard) == 0; }

  bool is_busy(protocol::ShardId shard) const { return busy_shards_.contains(shard); }
  bool is_idle() const { return busy_shards_.empty(); }
  bool can_start_operation() const;
  size_t get_write_count() const { return writes_.size(); }

  // Each requires can_start_operation(), and that the shard is not busy.
  void load_checkpoint(const std::shared_ptr<Replica>& replica);
  void remove_checkpoint(protocol::ShardId shard);
  // Returns false if the disk budget refuses it. It is a delta if the shard's files then exceed its
  // rows by at most max_garbage_fraction of those. With keeps_spare, a replaced base is kept for
  // overwriting.
  bool try_start_checkpoint(const std::shared_ptr<Replica>& replica, double max_garbage_fraction,
                            bool keeps_spare);

  // While is_enabled, the checkpoints of replicas that await their sync yield to the WAL.
  void set_pacing(bool is_enabled) { is_pacing_enabled_ = is_enabled; }
  // Call it after each write of the WAL.
  void continue_paced_writes();

  // Returns the time since the start of the shard's last checkpoint, or since the construction.
  base::Duration get_age(protocol::ShardId shard) const;
  // Returns the longest time for which a write has made no progress.
  base::Duration get_stall_duration() const;
  // Returns the size of the chunks that are being written.
  uint64_t get_pending_bytes() const { return pending_bytes_; }

  // Returns the most that a base of the replica takes on disk.
  uint64_t estimate_base_bytes(const Replica& replica) const;
  // Returns what a delta of the replica costs, in bytes of rows; at most what a base costs.
  uint64_t estimate_checkpoint_cost(const Replica& replica) const;
  // Returns the disk space that a base of the replica would free.
  uint64_t count_garbage_bytes(const Replica& replica) const;

 private:
  // A shard's base and deltas.
  struct Chain {
    // Has the rows whose changes since the last file are being tracked.
    std::weak_ptr<ShardExecutor> executor;
    // Of all files, and the fixed cost of each delta.
    uint64_t row_bytes = 0;
  };

  struct Write {
    std::shared_ptr<Replica> replica;
    protocol::LogPosition position;
    bool is_delta = false;
    bool keeps_spare = false;
    Chain chain;  // With the chunks so far.
    std::unique_ptr<ShardScan> scan;
    std::optional<ShardScan::Chunk> next_chunk;  // It is read during the previous one's write.
    RecordWriter writer;
    bool is_writing = false;  // A background thread is using writer.
    base::TimePoint progress_time;
  };

  // Returns nullptr unless a delta of the replica can extend the shard's files.
  const Chain* find_chain(const Replica& replica) const;
  void start_write(const std::shared_ptr<Replica>& replica, bool is_delta, bool keeps_spare);
  void read_next_chunk(Write& write);
  void continue_write(Write& write);
  bool must_yield(const Write& write) const;
  void write_chunk(Write& write, const ShardScan::Chunk& chunk);
  void finish_write(Write& write);
  void finish_operation(protocol::ShardId shard);

  NodeContext& context_;
  ReplicaSet& replicas_;
  DiskBudget& disk_budget_;
  const WriteAheadLog& wal_;
  CheckpointDirectory directory_;
  const std::function<bool(protocol::LogPosition)> verify_position_;
  const std::function<void()> on_finished_;
  const base::TimePoint start_time_ = context_.now();

  bool is_open_ = false;
  bool is_pacing_enabled_ = false;
  CheckpointPacer pacer_;
  uint64_t pending_bytes_ = 0;
  std::set<protocol::ShardId> stored_shards_;
  std::set<protocol::ShardId> unloaded_shards_;
  std::set<protocol::ShardId> busy_shards_;
  std::map<protocol::ShardId, Chain> chains_;
  std::map<protocol::ShardId, base::TimePoint> write_start_times_;
  std::map<protocol::ShardId, Write> writes_;
  std::vector<RecordWriter> idle_writers_;
};

}  // namespace spotps::server

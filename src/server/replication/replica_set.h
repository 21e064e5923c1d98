#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>

#include "protocol/messages.pb.h"
#include "server/node_context.h"
#include "server/replication/apply_rate_meter.h"
#include "server/replication/memory_budget.h"
#include "server/replication/replica.h"
#include "server/replication/snapshot_scans.h"

namespace spotps::server {

// The replicas that the shard map assigns to this server, current and retired, and their staged
// updates. It applies the log to them on the compute threads.
class ReplicaSet {
 public:
  using ReplicaMap = std::map<protocol::ShardId, std::shared_ptr<Replica>>;

  // on_progress is called whenever a replica may have advanced, stalled or been removed. The
  // initial replicas are recovering.
  ReplicaSet(NodeContext& context, const RetainedLog& log, protocol::ServerId server_id,
             std::function<void()> on_progress);

  const RetainedLog& get_log() const { return log_; }
  const std::shared_ptr<const table::TableSchema>& get_schema() const { return schema_; }
  protocol::ServerId get_server_id() const { return server_id_; }
  const ReplicaMap& get_replicas() const { return replicas_; }
  MemoryBudget& get_memory() { return memory_; }
  const MemoryBudget& get_memory() const { return memory_; }
  SnapshotScans& get_snapshot_scans() { return snapshot_scans_; }
  const StagedUpdates& get_staged_updates() const { return staged_; }

  // Returns the shards of the current replicas, in ascending order.
  const std::shared_ptr<const std::vector<protocol::ShardId>>& get_current_shards() const {
    return current_shards_;
  }

  // Returns the mean sizes of the replicas that serve pulls, in replica_memory_bytes and
  // replica_disk_bytes.
  pb::ServerResources measure_replica_size() const;

  // Returns nullptr if the server does not hold the shard.
  Replica* find_replica(protocol::ShardId shard) const;

  // Returns false once the replica is removed, even if the server holds its shard again.
  bool contains_replica(const Replica& replica) const {
    return find_replica(replica.get_shard()) == &replica;
  }

  std::shared_ptr<table::ShardRows> make_empty_rows();

  // Replaces the rows by those of a checkpoint or shard copy. Requires that the log has reached it.
  void install_rows(Replica& replica, std::shared_ptr<table::ShardRows> rows,
                    protocol::LogPosition position);

  // True if it is stalled and gets no slices, and is either current and not log-only, or retired
  // with committed slices that may exist nowhere else.
  bool needs_copy(const Replica& replica) const;

  bool are_all_synced() const;

  // True if a replica that has staged slices is behind the log.
  bool has_lagging_replica() const;

  // Follow the log, which has already changed.
  void handle_batch(const pb::LogBatch& batch);
  void handle_base_state();

  void add_stage(protocol::AttemptId attempt_id, DurableStage added);
  // The caller then calls apply_batches, so that many stages share a sweep.
  void add_stage_without_applying(protocol::AttemptId attempt_id, DurableStage added);

  // The caller then calls schedule_batches. The slice is in no WAL of this server, so its source
  // keeps it until the replica is synced.
  void add_fetched_slice(protocol::AttemptId attempt_id, protocol::Slice slice);

  // Ends the log-only state of all replicas if their slices exceed max_bytes, or if the memory
  // would no longer suffice for their rows.
  void limit_log_only_slices(uint64_t max_bytes);

  // See WriteAheadLog::get_recovered_index.
  void set_recovered_index(protocol::LogIndex index) { recovered_index_ = index; }

  // The WAL has shown that its log is this one up to index. Recovering replicas apply no further,
  // so that a checkpoint of theirs never depends on a log that a later entry contradicts.
  void record_verified_index(protocol::LogIndex index) {
    verified_index_ = std::max(verified_index_, index);
  }

  // True while the compute threads have enough work. Its end is followed by on_progress.
  bool has_sweep_backlog() const;

  // Queues the received batches on the replicas' executors. It queues a backlog piece by piece.
  // They wait there for the next read of the rows, or until they are worth a sweep of their own.
  void apply_batches();

  // Calls apply_batches soon. That visits all replicas, so the events of single ones share a call.
  void schedule_batches();

  // Has compute threads apply the queued batches. Call it periodically.
  void start_sweeps();

  // Returns the approximate size of the queued slices. It is 0 only if all of them are applied.
  uint64_t get_queued_bytes() const { return queued_bytes_; }

  // Returns the bytes of WAL that a replay would apply in a second, or infinity if that is unknown.
  double estimate_replay_rate() const;

  // Returns the index up to which no replica needs the log.
  protocol::LogIndex get_lowest_applied_index() const;

  // Sets the fields that describe replicas.
  void fill_report(pb::ServerReport& report) const;

 private:
  std::shared_ptr<ShardExecutor> make_executor(std::shared_ptr<table::ShardRows> rows) const;
  void follow_shard_map();
  // True if it is stalled, or will be after its recovery.
  bool is_blocked(const Replica& replica) const;
  void add_stage_with_stalled_replicas(protocol::AttemptId attempt_id, const DurableStage& added);
  void add_copied_slices(protocol::AttemptId attempt_id, std::span<const protocol::Slice> slices,
                         SegmentNumber segment, bool is_log_only);
  // Drops the attempt's stages if it lost, or if the rows of their shards include it. With
  // required_shard, a committed stage is examined only if it has a slice of that shard.
  void prune_stages(protocol::AttemptId attempt_id,
                    std::optional<protocol::ShardId> required_shard = {});
  void prune_all_stages(std::optional<protocol::ShardId> required_shard = {});
  protocol::LogIndex get_max_applied_index(const Replica& replica) const;
  // Returns false if no replica can advance.
  bool start_rounds();
  // Removes the replicas that lack a slice of their next batch, and returns the others' shards.
  std::vector<protocol::ShardId> remove_stalled_replicas(std::vector<Replica*>& group) const;
  void start_round(const std::vector<Replica*>& group, std::span<const protocol::ShardId> shards);
  void prune_applied_stages(protocol::LogIndex first_index, protocol::LogIndex last_index);
  void finish_sweeps(uint64_t swept_bytes);

  NodeContext& context_;
  const RetainedLog& log_;
  const protocol::ServerId server_id_;
  const std::function<void()> on_progress_;
  // Any other compute task waits for at most one part of a step.
  const TaskRunner step_runner_;
  const std::shared_ptr<const table::TableSchema> schema_;
  const std::shared_ptr<table::MemoryPool> pool_;
  MemoryBudget memory_;
  SnapshotScans snapshot_scans_{context_, log_, memory_, server_id_};
  ReplicaMap replicas_;
  std::shared_ptr<const std::vector<protocol::ShardId>> current_shards_;
  StagedUpdates staged_;
  ApplyRateMeter apply_rate_{context_.get_options().measure_thread_seconds};
  protocol::LogIndex recovered_index_ = 0;
  protocol::LogIndex verified_index_ = 0;
  bool has_blocked_replica_ = false;
  bool are_batches_scheduled_ = false;
  uint64_t copied_shard_count_ = 0;
  uint64_t deferred_bytes_ = 0;  // Queued on a replica since start_sweeps.
  uint64_t queued_bytes_ = 0;    // On all replicas.
  uint64_t sweeping_bytes_ = 0;  // The part of queued_bytes_ that is in running sweeps.
  uint64_t max_deferred_bytes_ = 0;
  size_t running_sweep_count_ = 0;  // Calls of start_sweeps that have not finished.
};

}  // namespace spotps::server

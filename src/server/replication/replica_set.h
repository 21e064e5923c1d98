#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/messages.pb.h"
#include "server/node_context.h"
#include "server/replication/memory_budget.h"
#include "server/replication/replica.h"

namespace spotps::server {

// The replicas that the shard map assigns to this server, current and retired, and the task that
// applies the log to them.
class ReplicaSet {
 public:
  using ReplicaMap = std::map<protocol::ShardId, std::shared_ptr<Replica>>;

  // on_progress is called whenever a replica may have advanced, stalled or been removed. The
  // initial replicas are recovering.
  ReplicaSet(NodeContext& context, const RetainedLog& log, protocol::ServerId server_id,
             std::function<void()> on_progress);

  const RetainedLog& get_log() const { return log_; }
  const table::TableSchema& get_schema() const { return schema_; }
  protocol::ServerId get_server_id() const { return server_id_; }
  const ReplicaMap& get_replicas() const { return replicas_; }
  MemoryBudget& get_memory() { return memory_; }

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

  // Follow the log, which has already changed.
  void handle_batch(const pb::LogBatch& batch);
  void handle_log_snapshot();

  // Distributes slices that are durable in the WAL's segment.
  void add_slices(protocol::AttemptId attempt_id, std::vector<protocol::Slice> slices,
                  SegmentNumber segment);

  // Applies the received batches. After apply_quantum_bytes it continues in a later task.
  void apply_batches();

  // Returns the index up to which no replica needs the log.
  protocol::LogIndex get_lowest_applied_index() const;

  // Sets the fields that describe replicas.
  void fill_report(pb::ServerReport& report) const;

 private:
  void follow_shard_map();

  NodeContext& context_;
  const RetainedLog& log_;
  const protocol::ServerId server_id_;
  const std::function<void()> on_progress_;
  const table::TableSchema schema_;
  const std::shared_ptr<table::MemoryPool> pool_;
  MemoryBudget memory_;
  ReplicaMap replicas_;
  protocol::ShardId next_applied_shard_ = 0;
  bool is_apply_posted_ = false;
};

}  // namespace spotps::server

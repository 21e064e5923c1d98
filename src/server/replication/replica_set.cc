#include "server/replication/replica_set.h"

#include <algorithm>

#include "protocol/shard_map.h"

namespace spotps::server {

ReplicaSet::ReplicaSet(NodeContext& context, const RetainedLog& log, protocol::ServerId server_id,
                       std::function<void()> on_progress)
    : context_(context),
      log_(log),
      server_id_(server_id),
      on_progress_(std::move(on_progress)),
      schema_(log.get_state().get_spec()),
      pool_(std::make_shared<table::MemoryPool>(context.get_options().table_segment_bytes)),
      memory_(context, pool_) {
  follow_shard_map();
  for (const auto& [shard, replica] : replicas_) replica->set_recovering(true);
}

Replica* ReplicaSet::find_replica(protocol::ShardId shard) const {
  const auto found = replicas_.find(shard);
  return found == replicas_.end() ? nullptr : found->second.get();
}

std::shared_ptr<table::ShardRows> ReplicaSet::make_empty_rows() {
  return std::make_shared<table::ShardRows>(schema_, pool_, context_.generate_random());
}

void ReplicaSet::follow_shard_map() {
  const auto& shards = log_.get_state().get_shard_map().shards();
  for (protocol::ShardId shard = 0; shard < static_cast<protocol::ShardId>(shards.size());
       ++shard) {
    if (std::ranges::count(protocol::list_holders(shards[shard]), server_id_) == 0) {
      replicas_.erase(shard);
      continue;
    }
    std::shared_ptr<Replica>& replica = replicas_[shard];
    if (!replica) replica = std::make_shared<Replica>(shard, log_, make_empty_rows());
    replica->set_placement(protocol::find_replica(shards[shard], server_id_));
  }
}

void ReplicaSet::handle_batch(const pb::LogBatch& batch) {
  bool changes_map = false;
  for (const pb::LogRecord& record : batch.records()) {
    changes_map |= record.has_server_started() || record.has_shard_map_changed() ||
                   record.has_replicas_synced();
    if (record.has_term_started()) {
      for (const auto& [shard, replica] : replicas_) replica->prune_slices();
    }
    for (const protocol::AttemptId attempt_id : record.attempts_aborted().attempt_ids()) {
      for (const auto& [shard, replica] : replicas_) replica->prune_slice(attempt_id);
    }
  }
  if (changes_map) follow_shard_map();
}

void ReplicaSet::handle_log_snapshot() {
  follow_shard_map();
  for (const auto& [shard, replica] : replicas_) replica->prune_slices();
}

void ReplicaSet::add_slices(protocol::AttemptId attempt_id, std::vector<protocol::Slice> slices,
                            SegmentNumber segment) {
  const bool is_decided = log_.is_decided(attempt_id);
  for (protocol::Slice& slice : slices) {
    if (Replica* replica = find_replica(slice.shard)) {
      replica->add_slice(attempt_id, std::move(slice), segment);
      if (is_decided) replica->prune_slice(attempt_id);
    }
  }
  // A replica may be stalled on this very slice.
  if (is_decided && log_.find_commit_index(attempt_id)) apply_batches();
}

void ReplicaSet::apply_batches() {
  // Otherwise each queued log update would run a quantum of its own before the next pull.
  if (is_apply_posted_) return;
  const uint64_t quantum_bytes = context_.get_options().apply_quantum_bytes;
  const size_t thread_count = context_.get_options().thread_count;
  std::vector<Replica*> selected;
  uint64_t selected_bytes = 0;
  // Round-robin, so that a quantum that covers only some replicas starves none.
  auto next = replicas_.lower_bound(next_applied_shard_);
  for (size_t count = 0; count < replicas_.size(); ++count, ++next) {
    // One replica's batch can exceed the quantum, and the other threads are then free to take more.
    if (selected_bytes >= quantum_bytes && selected.size() % thread_count == 0) break;
    if (next == replicas_.end()) next = replicas_.begin();
    next_applied_shard_ = next->first + 1;
    if (const std::optional<uint64_t> batch_bytes = next->second->check_next_batch()) {
      selected.push_back(next->second.get());
      selected_bytes += *batch_bytes;
    }
  }
  context_.run_in_parallel(selected.size(), selected_bytes, [&](size_t index) {
    selected[index]->apply_batches(quantum_bytes / selected.size());
  });
  const auto has_next_batch = [](const auto& entry) {
    return entry.second->check_next_batch().has_value();
  };
  if (std::ranges::any_of(replicas_, has_next_batch)) {
    is_apply_posted_ = true;
    context_.post([this] {
      is_apply_posted_ = false;
      apply_batches();
    });
  }
  memory_.replenish_pool();
  on_progress_();
}

pb::ServerResources ReplicaSet::measure_replica_size() const {
  uint64_t replica_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  for (const auto& [shard, replica] : replicas_) {
    if (!replica->can_serve_pulls()) continue;
    ++replica_count;
    memory_bytes += replica->get_rows()->get_memory_bytes();
    disk_bytes += replica->get_rows()->get_packed_bytes();
  }
  pb::ServerResources size;
  size.set_replica_memory_bytes(memory_bytes / std::max<uint64_t>(replica_count, 1));
  size.set_replica_disk_bytes(disk_bytes / std::max<uint64_t>(replica_count, 1));
  return size;
}

protocol::LogIndex ReplicaSet::get_lowest_applied_index() const {
  const protocol::JobState& state = log_.get_state();
  // The replicas of the first map will start at the job's first index.
  if (state.get_shard_map().shards().empty()) return state.get_created_index();
  protocol::LogIndex index = log_.get_last_index();
  for (const auto& [shard, replica] : replicas_)
    index = std::min(index, replica->get_applied_index());
  return index;
}

void ReplicaSet::fill_report(pb::ServerReport& report) const {
  report.set_applied_index(log_.get_last_index());
  report.set_checkpoint_index(get_lowest_applied_index());
  for (const auto& [shard, replica] : replicas_) {
    if (replica->can_serve_pulls()) {
      report.set_applied_index(std::min(report.applied_index(), replica->get_applied_index()));
    }
    report.set_checkpoint_index(
        std::min(report.checkpoint_index(), replica->get_checkpoint_index()));
    if (replica->is_awaiting_sync() && replica->has_durable_join()) {
      pb::ReplicasSynced& synced = *report.mutable_synced();
      synced.set_server_id(server_id_);
      synced.set_incarnation(report.incarnation());
      synced.add_shards(shard);
      synced.add_durable_indexes(replica->get_checkpoint_index());
    }
    report.set_staged_bytes(report.staged_bytes() + replica->get_staged_bytes());
    report.set_row_count(report.row_count() + replica->get_rows()->count_rows());
    report.set_table_bytes(report.table_bytes() + replica->get_rows()->get_memory_bytes());
  }
}

}  // namespace spotps::server

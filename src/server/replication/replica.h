#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "server/replication/apply_round.h"
#include "server/replication/shard_executor.h"

namespace spotps::server {

// One copy of a shard: a deterministic state machine over the commit log and the staged slices.
// It performs no I/O, and is used on the event loop. A batch counts as applied once it is queued on
// the executor, because every later use of the rows is queued behind it.
class Replica {
 public:
  // Starts with empty rows at the job's first log index.
  Replica(protocol::ShardId shard, const RetainedLog& log, std::shared_ptr<ShardExecutor> executor);

  protocol::ShardId get_shard() const { return shard_; }
  const std::shared_ptr<ShardExecutor>& get_executor() const { return executor_; }
  protocol::LogPosition get_applied_position() const { return applied_; }
  protocol::LogIndex get_applied_index() const { return applied_.index; }
  protocol::LogIndex get_checkpoint_index() const { return checkpoint_index_; }

  void set_placement(const pb::ShardMap::Shard& shard, protocol::ServerId server_id);
  bool is_current() const { return placement_.has_value(); }
  bool is_synced() const { return placement_ && placement_->synced(); }
  bool has_synced_partner() const { return has_synced_partner_; }

  // True while it only stores slices, for a server that is expected to take it back.
  bool is_log_only() const {
    return placement_ && placement_->has_absent_server_id() && !has_full_log_;
  }
  // Its slices have taken all the room that they may, so it needs its rows now.
  void end_log_only() { has_full_log_ |= is_log_only(); }
  // True while it is retired, and a log-only replica waits for it.
  bool is_awaited() const { return is_awaited_; }

  // True while another server supplies the slices that it lacks.
  bool has_slice_source() const { return has_slice_source_; }
  void set_has_slice_source(bool has_source) { has_slice_source_ = has_source; }

  // A checkpoint below this index could replace a newer one that this replica has not loaded.
  protocol::LogIndex get_min_checkpoint_index() const { return min_checkpoint_index_; }

  // True from the server's start until its checkpoint and the WAL have been read.
  bool is_recovering() const { return is_recovering_; }
  void start_recovery();
  // Its checkpoint is loaded, or it has none. It applies the WAL as that is read.
  void start_replay() { is_loading_ = false; }
  void finish_recovery() { is_recovering_ = false; }
  // Its checkpoint cannot be loaded, or its replay cannot pass a damaged record of the WAL. The
  // files stay until it has the rows of another server.
  void record_damaged_files();
  bool had_damaged_files() const { return had_damaged_files_; }

  // True if it cannot apply the next batch, for lack of a slice or of the batch itself.
  bool is_stalled() const;

  bool can_serve_pulls() const;

  // True while the map shows it as not synced although it has applied its join record.
  bool is_awaiting_sync() const;
  bool has_durable_join() const {
    return placement_ && checkpoint_index_ >= placement_->join_index();
  }

  // True if the log has its next batch, and no checkpoint is still to be loaded.
  bool has_next_batch() const;
  bool lacks_slice() const { return lacks_slice_; }
  void set_lacks_slice(bool lacks_slice) { lacks_slice_ = lacks_slice; }

  // The size of the rows that it is about to copy from another server, or 0.
  uint64_t get_incoming_bytes() const { return is_stalled() ? incoming_bytes_ : 0; }
  void set_incoming_bytes(uint64_t byte_count) { incoming_bytes_ = byte_count; }

  // Records that round is queued on the executor.
  void record_round(const ApplyRound& round);

  // Records that the rows include a slice of the WAL's segment.
  void record_applied_segment(SegmentNumber segment, protocol::LogIndex commit_index);

  // Replaces the rows by those of a checkpoint or shard copy. Requires that the log has reached it.
  void install_rows(std::shared_ptr<ShardExecutor> executor, protocol::LogPosition position);

  void record_checkpoint(protocol::LogIndex index);

  // The WAL segments that hold applied slices which its checkpoint does not include.
  void collect_applied_segments(SegmentSet& segments) const;

 private:
  const protocol::ShardId shard_;
  const RetainedLog& log_;
  std::shared_ptr<ShardExecutor> executor_;
  protocol::LogPosition applied_;
  protocol::LogIndex checkpoint_index_;
  protocol::LogIndex min_checkpoint_index_ = log_.get_last_index();
  std::optional<pb::ShardMap::Replica> placement_;
  bool has_synced_partner_ = false;
  bool has_full_log_ = false;
  bool is_awaited_ = false;
  bool has_slice_source_ = false;
  bool is_recovering_ = false;
  bool is_loading_ = false;
  bool had_damaged_files_ = false;  // At the start.
  bool lacks_slice_ = false;
  uint64_t incoming_bytes_ = 0;
  // For each segment, the checkpoint index that includes all its applied slices.
  absl::btree_map<SegmentNumber, protocol::LogIndex> applied_segments_;
};

}  // namespace spotps::server

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "server/replication/retained_log.h"
#include "server/storage/write_ahead_log.h"
#include "table/shard_rows.h"

namespace spotps::server {

// One copy of a shard: a deterministic state machine over the commit log and the staged slices.
// It performs no I/O.
class Replica {
 public:
  // Starts with empty rows at the job's first log index.
  Replica(protocol::ShardId shard, const RetainedLog& log, std::shared_ptr<table::ShardRows> rows);

  protocol::ShardId get_shard() const { return shard_; }
  const std::shared_ptr<table::ShardRows>& get_rows() const { return rows_; }
  protocol::LogPosition get_applied_position() const { return applied_; }
  protocol::LogIndex get_applied_index() const { return applied_.index; }
  protocol::LogIndex get_checkpoint_index() const { return checkpoint_index_; }
  uint64_t get_staged_bytes() const { return staged_bytes_; }

  // Its entry in the shard map; nullptr for a retired replica.
  void set_placement(const pb::ShardMap::Replica* placement);
  bool is_current() const { return placement_.has_value(); }

  // True from the server's start until its checkpoint and the WAL have been read.
  bool is_recovering() const { return is_recovering_; }
  void set_recovering(bool is_recovering) { is_recovering_ = is_recovering; }

  // True if it cannot apply the next batch, for lack of a slice or of the batch itself.
  bool is_stalled() const;

  // True if it is stalled, and is current or holds committed slices that may exist nowhere else.
  bool needs_snapshot() const;

  bool can_serve_pulls() const;

  // True while the map shows it as not synced although it has applied its join record.
  bool is_awaiting_sync() const;
  bool has_durable_join() const {
    return placement_ && checkpoint_index_ >= placement_->join_index();
  }

  // Adds a slice that is durable in the WAL's segment, unless it is a duplicate. If its attempt
  // is decided, call prune_slice next.
  void add_slice(protocol::AttemptId attempt_id, protocol::Slice slice, SegmentNumber segment);

  // Drops the slice if its attempt lost, or is included in the rows.
  void prune_slice(protocol::AttemptId attempt_id);
  void prune_slices();

  // Returns the estimated cost of the next batch, in bytes of slices that insert no row, or nullopt
  // if it cannot be applied. Updates is_stalled.
  std::optional<uint64_t> check_next_batch();

  // Applies whole batches until their cost reaches max_bytes. Different replicas can do so
  // concurrently.
  void apply_batches(uint64_t max_bytes);

  // Replaces the rows by those of a checkpoint or snapshot. Requires that the log has reached it.
  void install_rows(std::shared_ptr<table::ShardRows> rows, protocol::LogPosition position);

  void record_checkpoint(protocol::LogIndex index);

  // The WAL segments that hold its unapplied slices, undecided ones included.
  void collect_staged_segments(SegmentSet& segments) const;

  // The WAL segments that hold applied slices which its checkpoint does not include.
  void collect_applied_segments(SegmentSet& segments) const;

 private:
  struct StagedSlice {
    protocol::Slice slice;
    SegmentNumber segment = 0;
  };
  using SliceMap = absl::flat_hash_map<protocol::AttemptId, StagedSlice>;

  std::optional<uint64_t> count_next_batch_bytes();
  void prune_entry(SliceMap::iterator entry);
  void erase_slice(SliceMap::iterator entry, std::optional<protocol::LogIndex> commit_index);

  const protocol::ShardId shard_;
  const RetainedLog& log_;
  std::shared_ptr<table::ShardRows> rows_;
  protocol::LogPosition applied_;
  protocol::LogIndex checkpoint_index_;
  std::optional<pb::ShardMap::Replica> placement_;
  bool is_recovering_ = false;
  bool lacks_slice_ = false;
  double cost_per_byte_ = 1;  // Of the last applied batch.

  SliceMap slices_;
  uint64_t staged_bytes_ = 0;
  absl::btree_map<SegmentNumber, size_t> staged_slice_counts_;
  // For each segment, the checkpoint index that includes all its applied slices.
  absl::btree_map<SegmentNumber, protocol::LogIndex> applied_segments_;
};

}  // namespace spotps::server

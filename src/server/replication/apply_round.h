#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "server/replication/retained_log.h"
#include "server/replication/shard_executor.h"
#include "server/replication/staged_updates.h"

namespace spotps::server {

inline AppliedPrefix make_prefix(const LogEntry& entry) {
  return {entry.position.index, entry.min_clock, entry.progress};
}

// Returns whether every commit of batch has a staged slice for each of shards, which are ascending.
bool can_apply_batch(const LogEntry& batch, const StagedUpdates& staged,
                     std::span<const protocol::ShardId> shards);

// Consecutive log batches with the stages that they commit. The event loop builds it once for all
// replicas that are at the same log index, and each of them then applies it on a compute thread.
class ApplyRound final : public SweepTask {
 public:
  // Takes the batches after applied_index, up to max_index, that all of shards can apply, until
  // they have about quantum_bytes of slices for each shard.
  ApplyRound(const RetainedLog& log, const StagedUpdates& staged, protocol::LogIndex applied_index,
             protocol::LogIndex max_index, std::span<const protocol::ShardId> shards,
             uint64_t quantum_bytes);

  protocol::LogPosition get_end_position() const { return end_position_; }
  // Returns the mean size of its slices for one shard.
  uint64_t get_shard_bytes() const { return shard_bytes_; }
  bool has_commits() const { return !segments_.empty(); }

  // For each WAL segment of its stages, the index of the last batch that commits one.
  const absl::btree_map<SegmentNumber, protocol::LogIndex>& get_segments() const {
    return segments_;
  }

  // Thread-safe.
  void add_to_sweep(size_t shard, table::Sweep& sweep) override;
  std::optional<AppliedPrefix> get_end_prefix() const override { return end_prefix_; }

 private:
  struct Commit {
    StageList stages;
    float staleness_fraction = 0;
    uint8_t admission_epoch = 0;
    uint64_t rounding_seed = 0;
  };

  struct Batch {
    std::vector<Commit> commits;
    int64_t window_number = 0;  // After the batch.
    double reported_example_count = 0;
  };

  const int64_t start_window_number_;
  std::vector<Batch> batches_;
  protocol::LogPosition end_position_;
  AppliedPrefix end_prefix_;
  uint64_t shard_bytes_ = 0;
  absl::btree_map<SegmentNumber, protocol::LogIndex> segments_;
};

}  // namespace spotps::server

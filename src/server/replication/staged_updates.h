#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "server/storage/write_ahead_log.h"

namespace spotps::server {

// Slices of one attempt from one stage request. Immutable, so that threads can share it.
struct Stage {
  explicit Stage(std::vector<protocol::Slice> unsorted_slices);

  std::vector<protocol::Slice> slices;    // In ascending order of shard.
  std::vector<protocol::ShardId> shards;  // The shard of each slice.
  uint64_t byte_count = 0;
  std::shared_ptr<void> reservation;  // See StageAdmission. It ends once the stage is applied.
};

struct DurableStage {
  std::shared_ptr<const Stage> stage;
  SegmentNumber segment = 0;  // 0 if it was fetched from another server.
  bool is_log_only = false;   // Its replicas were when it arrived.
};

// An attempt has several if it was staged under several shard maps, or while a replica was stalled.
using StageList = absl::InlinedVector<DurableStage, 1>;

// Returns the first slice for shard, or nullptr.
const protocol::Slice* find_slice(const StageList& stages, protocol::ShardId shard);

// The durable stages that a replica may still need. They are tracked whole, not slice by slice.
class StagedUpdates {
 public:
  // Ignores a stage if the attempt has a slice for each of its shards.
  void add_stage(protocol::AttemptId attempt_id, DurableStage added);

  // Returns an empty list for an unknown attempt.
  const StageList& get_stages(protocol::AttemptId attempt_id) const;

  void remove_stages(protocol::AttemptId attempt_id,
                     absl::FunctionRef<bool(const DurableStage&)> is_obsolete);

  const absl::flat_hash_map<protocol::AttemptId, StageList>& get_attempts() const {
    return attempts_;
  }
  bool has_slices(protocol::ShardId shard) const {
    return shard < slice_counts_.size() && slice_counts_[shard] > 0;
  }
  uint64_t get_byte_count() const { return byte_count_; }

  uint64_t get_log_only_byte_count() const { return log_only_byte_count_; }

  void collect_segments(SegmentSet& segments, bool includes_log_only = true) const;

 private:
  absl::flat_hash_map<protocol::AttemptId, StageList> attempts_;
  std::vector<uint32_t> slice_counts_;  // Indexed by shard.
                                        // By segment and is_log_only.
  absl::btree_map<std::pair<SegmentNumber, bool>, size_t> stage_counts_;
  uint64_t byte_count_ = 0;
  uint64_t log_only_byte_count_ = 0;
};

}  // namespace spotps::server

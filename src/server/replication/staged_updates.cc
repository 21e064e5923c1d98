#include "server/replication/staged_updates.h"

#include <algorithm>

namespace spotps::server {

Stage::Stage(std::vector<protocol::Slice> unsorted_slices) : slices(std::move(unsorted_slices)) {
  if (!std::ranges::is_sorted(slices, {}, &protocol::Slice::shard)) {
    std::ranges::sort(slices, {}, &protocol::Slice::shard);
  }
  shards.reserve(slices.size());
  for (const protocol::Slice& slice : slices) {
    shards.push_back(slice.shard);
    byte_count += slice.bytes.size();
  }
}

const protocol::Slice* find_slice(const StageList& stages, protocol::ShardId shard) {
  for (const DurableStage& durable : stages) {
    const Stage* const stage = durable.stage.get();
    const auto found = std::ranges::lower_bound(stage->shards, shard);
    if (found != stage->shards.end() && *found == shard) {
      return &stage->slices[found - stage->shards.begin()];
    }
  }
  return nullptr;
}

void StagedUpdates::add_stage(protocol::AttemptId attempt_id, DurableStage added) {
  const std::vector<protocol::ShardId>& shards = added.stage->shards;
  const auto is_staged = [&stages = get_stages(attempt_id)](protocol::ShardId shard) {
    return find_slice(stages, shard) != nullptr;
  };
  if (std::ranges::all_of(shards, is_staged)) return;
  if (slice_counts_.size() <= shards.back()) slice_counts_.resize(shards.back() + 1);
  for (const protocol::ShardId shard : shards) ++slice_counts_[shard];
  ++stage_counts_[{added.segment, added.is_log_only}];
  if (added.is_log_only) log_only_byte_count_ += added.stage->byte_count;
  byte_count_ += added.stage->byte_count;
  attempts_[attempt_id].push_back(std::move(added));
}

const StageList& StagedUpdates::get_stages(protocol::AttemptId attempt_id) const {
  static const StageList kNoStages;
  const auto entry = attempts_.find(attempt_id);
  return entry == attempts_.end() ? kNoStages : entry->second;
}

void StagedUpdates::remove_stages(protocol::AttemptId attempt_id,
                                  absl::FunctionRef<bool(const DurableStage&)> is_obsolete) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) return;
  StageList& stages = entry->second;
  for (size_t index = stages.size(); index-- > 0;) {
    if (!is_obsolete(stages[index])) continue;
    const auto& [stage, segment, is_log_only] = stages[index];
    for (const protocol::ShardId shard : stage->shards) --slice_counts_[shard];
    if (--stage_counts_[{segment, is_log_only}] == 0) stage_counts_.erase({segment, is_log_only});
    if (is_log_only) log_only_byte_count_ -= stage->byte_count;
    byte_count_ -= stage->byte_count;
    stages.erase(stages.begin() + index);
  }
  if (stages.empty()) attempts_.erase(entry);
}

void StagedUpdates::collect_segments(SegmentSet& segments, bool includes_log_only) const {
  for (const auto& [key, stage_count] : stage_counts_) {
    if (includes_log_only || !key.second) segments.insert(key.first);
  }
}

}  // namespace spotps::server

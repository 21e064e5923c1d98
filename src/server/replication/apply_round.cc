#include "server/replication/apply_round.h"

#include <algorithm>

namespace spotps::server {
namespace {

// What applying a batch costs without any slice, in bytes of slices.
constexpr uint64_t kBatchOverheadBytes = 64;

}  // namespace

bool can_apply_batch(const LogEntry& batch, const StagedUpdates& staged,
                     std::span<const protocol::ShardId> shards) {
  return std::ranges::all_of(batch.commits, [&](const LogEntry::Commit& commit) {
    const StageList& stages = staged.get_stages(commit.attempt_id);
    if (!stages.empty() && std::ranges::equal(stages.front().stage->shards, shards)) return true;
    return std::ranges::all_of(
        shards, [&](protocol::ShardId shard) { return find_slice(stages, shard) != nullptr; });
  });
}

ApplyRound::ApplyRound(const RetainedLog& log, const StagedUpdates& staged,
                       protocol::LogIndex applied_index, protocol::LogIndex max_index,
                       std::span<const protocol::ShardId> shards, uint64_t quantum_bytes)
    : start_window_number_(log.get_entry(applied_index).window_number),
      end_position_(log.get_entry(applied_index).position) {
  while (shard_bytes_ < quantum_bytes && end_position_.index < max_index) {
    const LogEntry& entry = log.get_entry(end_position_.index + 1);
    if (!can_apply_batch(entry, staged, shards)) break;
    end_position_ = entry.position;
    shard_bytes_ += kBatchOverheadBytes;
    Batch& batch =
        batches_.emplace_back(Batch{.window_number = entry.window_number,
                                    .reported_example_count = entry.reported_example_count});
    batch.commits.reserve(entry.commits.size());
    for (const LogEntry::Commit& commit : entry.commits) {
      const StageList& stages = staged.get_stages(commit.attempt_id);
      batch.commits.push_back(
          {stages, commit.staleness_fraction, commit.admission_epoch, commit.rounding_seed});
      for (const DurableStage& durable : stages) segments_[durable.segment] = entry.position.index;
      shard_bytes_ += stages.front().stage->byte_count / stages.front().stage->shards.size();
    }
  }
  end_prefix_ = make_prefix(log.get_entry(end_position_.index));
}

void ApplyRound::add_to_sweep(size_t shard, table::Sweep& sweep) {
  int64_t previous_window_number = start_window_number_;
  for (const Batch& batch : batches_) {
    for (const Commit& commit : batch.commits) {
      sweep.add_update(*find_slice(commit.stages, shard), commit.staleness_fraction,
                       commit.admission_epoch, commit.rounding_seed);
    }
    if (batch.window_number > previous_window_number) {
      sweep.close_window(previous_window_number, batch.window_number, batch.reported_example_count);
    }
    previous_window_number = batch.window_number;
  }
}

}  // namespace spotps::server

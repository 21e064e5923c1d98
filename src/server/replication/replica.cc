#include "server/replication/replica.h"

#include <algorithm>

#include "protocol/shard_map.h"

namespace spotps::server {

Replica::Replica(protocol::ShardId shard, const RetainedLog& log,
                 std::shared_ptr<ShardExecutor> executor)
    : shard_(shard),
      log_(log),
      executor_(std::move(executor)),
      applied_{.index = log.get_state().get_created_index()},
      checkpoint_index_(applied_.index) {}

void Replica::set_placement(const pb::ShardMap::Shard& shard, protocol::ServerId server_id) {
  const pb::ShardMap::Replica* const placement = protocol::find_replica(shard, server_id);
  placement_ = placement != nullptr ? std::optional(*placement) : std::nullopt;
  has_full_log_ &= placement != nullptr && placement->has_absent_server_id();
  is_awaited_ = protocol::is_awaited(shard, server_id);
  has_synced_partner_ = std::ranges::any_of(
      shard.replicas(), [&](const auto& other) { return &other != placement && other.synced(); });
}

void Replica::start_recovery() {
  is_recovering_ = is_loading_ = true;
  min_checkpoint_index_ = 0;
}

void Replica::record_damaged_files() {
  had_damaged_files_ = true;
  min_checkpoint_index_ = log_.get_last_index();
}

bool Replica::is_stalled() const {
  return !is_recovering_ && (lacks_slice_ || applied_.index < log_.get_base_index());
}

bool Replica::can_serve_pulls() const {
  // A synced replica that has not applied its join record yet is about to: it is of the first map.
  return placement_ && !is_recovering_ && !is_stalled() &&
         (placement_->synced() || applied_.index >= placement_->join_index());
}

bool Replica::is_awaiting_sync() const {
  return placement_ && !placement_->synced() && applied_.index >= placement_->join_index();
}

bool Replica::has_next_batch() const {
  return !is_loading_ && applied_.index >= log_.get_base_index() &&
         applied_.index < log_.get_last_index();
}

void Replica::record_round(const ApplyRound& round) {
  applied_ = round.get_end_position();
  for (const auto& [segment, commit_index] : round.get_segments()) {
    record_applied_segment(segment, commit_index);
  }
}

void Replica::record_applied_segment(SegmentNumber segment, protocol::LogIndex commit_index) {
  if (commit_index <= checkpoint_index_) return;
  protocol::LogIndex& required_index = applied_segments_[segment];
  required_index = std::max(required_index, commit_index);
}

void Replica::install_rows(std::shared_ptr<ShardExecutor> executor,
                           protocol::LogPosition position) {
  SPOTPS_CHECK(position.index >= applied_.index && position.index <= log_.get_last_index());
  executor_ = std::move(executor);
  applied_ = position;
  lacks_slice_ = false;
}

void Replica::record_checkpoint(protocol::LogIndex index) {
  checkpoint_index_ = index;
  absl::erase_if(applied_segments_, [&](const auto& entry) { return entry.second <= index; });
}

void Replica::collect_applied_segments(SegmentSet& segments) const {
  for (const auto& [segment, required_index] : applied_segments_) segments.insert(segment);
}

}  // namespace spotps::server

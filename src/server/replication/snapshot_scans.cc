#include "server/replication/snapshot_scans.h"

#include <spdlog/spdlog.h>

#include "rpc/timing.h"

namespace spotps::server {

void SnapshotScans::follow_log() {
  const protocol::JobState& state = log_.get_state();
  if (state.get_phase() != pb::PHASE_RUNNING) return end_snapshot();
  const pb::SnapshotPoint& snapshot = state.get_latest_snapshot();
  if (snapshot.log_index() != state.get_log_index()) return;
  end_snapshot();
  position_ = {snapshot.log_index(), snapshot.log_hash()};
  renewal_time_ = context_.now();
  min_free_bytes_ = memory_.has_measurement() ? memory_.get_grantable_bytes() / 2 : 0;
  const auto& server_ids = snapshot.request().server_ids();
  for (int shard = 0; shard < server_ids.size(); ++shard) {
    if (server_ids[shard] == server_id_) scans_[shard] = nullptr;
  }
}

protocol::LogIndex SnapshotScans::get_stop_index(const Replica& replica) const {
  return replica.get_applied_index() < position_.index && scans_.contains(replica.get_shard())
             ? position_.index
             : UINT64_MAX;
}

void SnapshotScans::start_scan_if_due(const Replica& replica) {
  // The WAL of a recovering replica may still contradict the log.
  if (replica.get_applied_index() != position_.index || replica.is_recovering()) return;
  const auto entry = scans_.find(replica.get_shard());
  if (entry == scans_.end()) return;
  entry->second =
      std::make_unique<ShardScan>(context_, replica.get_executor(), table::RowFormat::kServer);
}

bool SnapshotScans::is_active(protocol::LogPosition position) const {
  return position_.index != 0 && position.index == position_.index &&
         position.hash == position_.hash;
}

void SnapshotScans::renew_snapshot(protocol::LogPosition position) {
  if (is_active(position)) renewal_time_ = context_.now();
}

std::unique_ptr<ShardScan> SnapshotScans::take_scan(protocol::ShardId shard,
                                                    protocol::LogPosition position) {
  const auto entry = scans_.find(shard);
  if (!is_active(position) || entry == scans_.end() || !entry->second) return nullptr;
  return std::move(scans_.extract(entry).mapped());
}

void SnapshotScans::run_maintenance() {
  if (position_.index == 0) return;
  if (context_.now() - renewal_time_ > rpc::kReassignmentDeadline) return end_snapshot();
  if (memory_.get_grantable_bytes() >= min_free_bytes_ && !memory_.is_exhausted()) return;
  spdlog::warn("abandoning the snapshot at log index {}: the free memory has fallen below {} MiB",
               position_.index, min_free_bytes_ >> 20);
  end_snapshot();
}

void SnapshotScans::end_snapshot() {
  position_ = {};
  scans_.clear();
}

}  // namespace spotps::server

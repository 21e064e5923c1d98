#include "server/replication/replica.h"

#include <algorithm>

namespace spotps::server {
namespace {

// What applying a batch costs without any slice, in bytes of slices.
constexpr uint64_t kBatchOverheadBytes = 64;
// What inserting a row adds to the cost of updating it, in the same unit.
constexpr uint64_t kInsertionOverheadBytes = 32;

}  // namespace

Replica::Replica(protocol::ShardId shard, const RetainedLog& log,
                 std::shared_ptr<table::ShardRows> rows)
    : shard_(shard),
      log_(log),
      rows_(std::move(rows)),
      applied_{.index = log.get_state().get_created_index()},
      checkpoint_index_(applied_.index) {}

void Replica::set_placement(const pb::ShardMap::Replica* placement) {
  placement_ = placement != nullptr ? std::optional(*placement) : std::nullopt;
}

bool Replica::is_stalled() const {
  return !is_recovering_ && (lacks_slice_ || applied_.index < log_.get_base_index());
}

bool Replica::needs_snapshot() const {
  const auto is_committed = [&](const auto& entry) {
    return log_.find_commit_index(entry.first).has_value();
  };
  return is_stalled() && (is_current() || std::ranges::any_of(slices_, is_committed));
}

bool Replica::can_serve_pulls() const {
  // A synced replica that has not applied its join record yet is about to: it is of the first map.
  return placement_ && !is_recovering_ && !is_stalled() &&
         (placement_->synced() || applied_.index >= placement_->join_index());
}

bool Replica::is_awaiting_sync() const {
  return placement_ && !placement_->synced() && applied_.index >= placement_->join_index();
}

void Replica::add_slice(protocol::AttemptId attempt_id, protocol::Slice slice,
                        SegmentNumber segment) {
  if (is_stalled()) {
    // The slice stays for a while, and must not keep the other shards' part of its request alive.
    slice =
        std::move(protocol::decode_slices(base::Buffer::copy_from(slice.bytes.span()))->front());
  }
  const size_t size = slice.bytes.size();
  if (!slices_.try_emplace(attempt_id, StagedSlice{std::move(slice), segment}).second) return;
  staged_bytes_ += size;
  ++staged_slice_counts_[segment];
}

void Replica::prune_slice(protocol::AttemptId attempt_id) {
  if (const auto entry = slices_.find(attempt_id); entry != slices_.end()) prune_entry(entry);
}

void Replica::prune_slices() {
  for (auto entry = slices_.begin(); entry != slices_.end();) prune_entry(entry++);
}

void Replica::prune_entry(SliceMap::iterator entry) {
  if (!log_.is_decided(entry->first)) return;
  const std::optional<protocol::LogIndex> commit_index = log_.find_commit_index(entry->first);
  if (!commit_index || *commit_index <= applied_.index) erase_slice(entry, commit_index);
}

void Replica::erase_slice(SliceMap::iterator entry,
                          std::optional<protocol::LogIndex> commit_index) {
  if (commit_index && *commit_index > checkpoint_index_) {
    protocol::LogIndex& required_index = applied_segments_[entry->second.segment];
    required_index = std::max(required_index, *commit_index);
  }
  staged_bytes_ -= entry->second.slice.bytes.size();
  const auto slice_count = staged_slice_counts_.find(entry->second.segment);
  if (--slice_count->second == 0) staged_slice_counts_.erase(slice_count);
  slices_.erase(entry);
}

std::optional<uint64_t> Replica::check_next_batch() {
  const std::optional<uint64_t> batch_bytes = count_next_batch_bytes();
  if (!batch_bytes) return std::nullopt;
  return static_cast<uint64_t>(cost_per_byte_ * *batch_bytes);
}

std::optional<uint64_t> Replica::count_next_batch_bytes() {
  if (is_recovering_ || applied_.index < log_.get_base_index() ||
      applied_.index == log_.get_last_index()) {
    return std::nullopt;
  }
  uint64_t batch_bytes = kBatchOverheadBytes;
  lacks_slice_ = true;
  for (const LogEntry::Commit& commit : log_.get_entry(applied_.index + 1).commits) {
    const auto entry = slices_.find(commit.attempt_id);
    if (entry == slices_.end()) return std::nullopt;
    batch_bytes += entry->second.slice.bytes.size();
  }
  lacks_slice_ = false;
  return batch_bytes;
}

void Replica::apply_batches(uint64_t max_bytes) {
  uint64_t total_cost = 0;
  while (const std::optional<uint64_t> batch_bytes = count_next_batch_bytes()) {
    const uint64_t previous_row_count = rows_->count_rows();
    const LogEntry& batch = log_.get_entry(applied_.index + 1);
    for (const LogEntry::Commit& commit : batch.commits) {
      const auto entry = slices_.find(commit.attempt_id);
      rows_->apply_slice(entry->second.slice, commit.staleness_fraction);
      erase_slice(entry, batch.position.index);
    }
    // Pulls wait for min_clock, so closing a window whenever it advances meets the staleness bound.
    const protocol::Clock previous_min_clock = log_.get_entry(applied_.index).min_clock;
    if (batch.min_clock > previous_min_clock) {
      rows_->close_window(previous_min_clock, batch.min_clock);
    }
    applied_ = batch.position;
    const uint64_t cost =
        *batch_bytes + kInsertionOverheadBytes * (rows_->count_rows() - previous_row_count);
    cost_per_byte_ = static_cast<double>(cost) / *batch_bytes;
    total_cost += cost;
    if (total_cost >= max_bytes) break;
  }
}

void Replica::install_rows(std::shared_ptr<table::ShardRows> rows, protocol::LogPosition position) {
  SPOTPS_CHECK(position.index >= applied_.index && position.index <= log_.get_last_index());
  rows_ = std::move(rows);
  applied_ = position;
  lacks_slice_ = false;
  prune_slices();
}

void Replica::record_checkpoint(protocol::LogIndex index) {
  checkpoint_index_ = index;
  absl::erase_if(applied_segments_, [&](const auto& entry) { return entry.second <= index; });
}

void Replica::collect_staged_segments(SegmentSet& segments) const {
  for (const auto& [segment, slice_count] : staged_slice_counts_) segments.insert(segment);
}

void Replica::collect_applied_segments(SegmentSet& segments) const {
  for (const auto& [segment, required_index] : applied_segments_) segments.insert(segment);
}

}  // namespace spotps::server

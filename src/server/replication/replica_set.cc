#include "server/replication/replica_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>

#include "protocol/shard_map.h"
#include "server/replication/limited_runner.h"

namespace spotps::server {
namespace {

// Bounds the work that is queued ahead of a pull.
constexpr size_t kMaxRunningSweepCount = 3;
// Slices of this fraction of a table's size already share most of their cache misses.
constexpr uint64_t kTableBytesPerDeferredByte = 8;
// Less is not worth the wake-up of a thread.
constexpr uint64_t kMinDeferredBytes = uint64_t{32} << 10;
// Bounds the memory of the slices that a recovery reads ahead.
constexpr uint64_t kSweepBacklogBytes = uint64_t{16} << 20;
// Bounds the stages into which a request is split, because the search for a slice visits each.
constexpr size_t kMaxStalledPartCount = 64;
// Several times what apply_batches takes for a replica.
constexpr base::Duration kApplyDelayPerReplica = std::chrono::microseconds(10);

// Compute tasks can use rows after their job has ended.
struct RowsWithSchema {
  RowsWithSchema(std::shared_ptr<const table::TableSchema> shared_schema,
                 std::shared_ptr<table::MemoryPool> pool, uint64_t salt)
      : schema(std::move(shared_schema)), rows(*schema, std::move(pool), salt) {}

  std::shared_ptr<const table::TableSchema> schema;
  table::ShardRows rows;
};

// Calls on_reached once all of its executors have reached it. It does not wait for a window's step.
class SweepMarker final : public SweepTask {
 public:
  SweepMarker(size_t executor_count, base::Task on_reached)
      : unfinished_count_(executor_count), on_reached_(std::move(on_reached)) {}

  void add_to_sweep(size_t /*part_index*/, table::Sweep& /*sweep*/) override {}
  void finish_part() override {
    if (--unfinished_count_ == 0) on_reached_();
  }

 private:
  std::atomic<size_t> unfinished_count_;
  base::Task on_reached_;
};

struct RunningSweeps {
  std::vector<std::shared_ptr<ShardExecutor>> executors;
  std::atomic<size_t> next_index = 0;
  TaskRunner compute_runner;
};

// Each replica is a compute task of its own, so that pulls run in between.
void submit_next_sweep(const std::shared_ptr<RunningSweeps>& sweeps) {
  const size_t index = sweeps->next_index++;
  if (index >= sweeps->executors.size()) return;
  sweeps->compute_runner([sweeps, index] {
    sweeps->executors[index]->run_queued_tasks();
    submit_next_sweep(sweeps);
  });
}

}  // namespace

ReplicaSet::ReplicaSet(NodeContext& context, const RetainedLog& log, protocol::ServerId server_id,
                       std::function<void()> on_progress)
    : context_(context),
      log_(log),
      server_id_(server_id),
      on_progress_(std::move(on_progress)),
      step_runner_(make_limited_runner(context.get_compute_pool().submit_task,
                                       context.get_compute_pool().thread_count)),
      schema_(std::make_shared<table::TableSchema>(log.get_state().get_spec())),
      pool_(std::make_shared<table::MemoryPool>(context.get_options().table_segment_bytes)),
      memory_(context, pool_) {
  follow_shard_map();
  for (const auto& [shard, replica] : replicas_) replica->start_recovery();
}

Replica* ReplicaSet::find_replica(protocol::ShardId shard) const {
  const auto found = replicas_.find(shard);
  return found == replicas_.end() ? nullptr : found->second.get();
}

std::shared_ptr<table::ShardRows> ReplicaSet::make_empty_rows() {
  const auto owner = std::make_shared<RowsWithSchema>(schema_, pool_, context_.generate_random());
  return {owner, &owner->rows};
}

std::shared_ptr<ShardExecutor> ReplicaSet::make_executor(
    std::shared_ptr<table::ShardRows> rows) const {
  return std::make_shared<ShardExecutor>(std::move(rows), context_.get_compute_pool().submit_task,
                                         step_runner_);
}

void ReplicaSet::install_rows(Replica& replica, std::shared_ptr<table::ShardRows> rows,
                              protocol::LogPosition position) {
  if (!replica.is_recovering()) ++copied_shard_count_;
  replica.install_rows(make_executor(std::move(rows)), position);
  if (staged_.has_slices(replica.get_shard())) prune_all_stages(replica.get_shard());
}

bool ReplicaSet::needs_copy(const Replica& replica) const {
  if (!replica.is_stalled() || replica.is_log_only() || replica.has_slice_source()) return false;
  if (replica.is_current()) return true;
  const auto is_unapplied_commit = [&](const auto& attempt) {
    return log_.find_commit_index(attempt.first) > replica.get_applied_index() &&
           find_slice(attempt.second, replica.get_shard()) != nullptr;
  };
  return !replica.has_synced_partner() && staged_.has_slices(replica.get_shard()) &&
         std::ranges::any_of(staged_.get_attempts(), is_unapplied_commit);
}

bool ReplicaSet::are_all_synced() const {
  return std::ranges::all_of(replicas_,
                             [](const auto& entry) { return entry.second->is_synced(); });
}

bool ReplicaSet::has_lagging_replica() const {
  return std::ranges::any_of(replicas_, [&](const auto& entry) {
    return entry.second->get_applied_index() < log_.get_last_index() &&
           staged_.has_slices(entry.first);
  });
}

void ReplicaSet::follow_shard_map() {
  const auto& shards = log_.get_state().get_shard_map().shards();
  std::vector<protocol::ShardId> current_shards;
  bool has_obsolete_slices = false;
  for (protocol::ShardId shard = 0; shard < static_cast<protocol::ShardId>(shards.size());
       ++shard) {
    if (std::ranges::count(protocol::list_holders(shards[shard]), server_id_) == 0) {
      has_obsolete_slices |= replicas_.erase(shard) > 0 && staged_.has_slices(shard);
      continue;
    }
    std::shared_ptr<Replica>& replica = replicas_[shard];
    if (!replica)
      replica = std::make_shared<Replica>(shard, log_, make_executor(make_empty_rows()));
    replica->set_placement(shards[shard], server_id_);
    if (replica->is_current()) current_shards.push_back(shard);
  }
  current_shards_ = std::make_shared<std::vector<protocol::ShardId>>(std::move(current_shards));
  if (has_obsolete_slices) prune_all_stages();
}

void ReplicaSet::handle_batch(const pb::LogBatch& batch) {
  bool changes_map = false;
  for (const pb::LogRecord& record : batch.records()) {
    changes_map |= record.has_server_started() || record.has_shard_map_changed() ||
                   record.has_replicas_synced();
    if (record.has_term_started()) prune_all_stages();
    for (const protocol::AttemptId attempt_id : record.attempts_aborted().attempt_ids()) {
      prune_stages(attempt_id);
    }
  }
  if (changes_map) follow_shard_map();
  snapshot_scans_.follow_log();
}

void ReplicaSet::handle_base_state() {
  follow_shard_map();
  prune_all_stages();
}

bool ReplicaSet::is_blocked(const Replica& replica) const {
  // A retired replica receives stages only from the WAL.
  if (replica.is_recovering()) return replica.get_applied_index() < recovered_index_;
  return replica.is_current() && replica.is_stalled();
}

void ReplicaSet::add_stage(protocol::AttemptId attempt_id, DurableStage added) {
  add_stage_without_applying(attempt_id, std::move(added));
  // A replica may be stalled on this very stage.
  if (log_.find_commit_index(attempt_id)) apply_batches();
}

void ReplicaSet::add_stage_without_applying(protocol::AttemptId attempt_id, DurableStage added) {
  if (has_blocked_replica_) {
    add_stage_with_stalled_replicas(attempt_id, added);
  } else {
    staged_.add_stage(attempt_id, std::move(added));
  }
  prune_stages(attempt_id);
}

// A stalled replica's slice stays for a while, and must not keep the whole request alive.
void ReplicaSet::add_stage_with_stalled_replicas(protocol::AttemptId attempt_id,
                                                 const DurableStage& added) {
  std::vector<protocol::Slice> other_slices;
  std::vector<protocol::Slice> stalled_slices;
  std::vector<protocol::Slice> log_only_slices;
  for (const protocol::Slice& slice : added.stage->slices) {
    const Replica* const replica = find_replica(slice.shard);
    if (replica == nullptr || !is_blocked(*replica)) {
      other_slices.push_back(slice);
    } else {
      (replica->is_log_only() ? log_only_slices : stalled_slices).push_back(slice);
    }
  }
  const auto stage = std::make_shared<Stage>(std::move(other_slices));
  stage->reservation = added.stage->reservation;
  staged_.add_stage(attempt_id, {stage, added.segment});
  add_copied_slices(attempt_id, stalled_slices, added.segment, /*is_log_only=*/false);
  add_copied_slices(attempt_id, log_only_slices, added.segment, /*is_log_only=*/true);
}

void ReplicaSet::add_copied_slices(protocol::AttemptId attempt_id,
                                   std::span<const protocol::Slice> slices, SegmentNumber segment,
                                   bool is_log_only) {
  const size_t part_size = (slices.size() + kMaxStalledPartCount - 1) / kMaxStalledPartCount;
  while (!slices.empty()) {
    std::vector<protocol::Slice> copies;
    for (const protocol::Slice& slice : slices.first(std::min(part_size, slices.size()))) {
      copies.push_back(
          protocol::decode_slices(base::Buffer::copy_from(slice.bytes.span()))->front());
    }
    slices = slices.subspan(copies.size());
    staged_.add_stage(attempt_id,
                      {std::make_shared<Stage>(std::move(copies)), segment, is_log_only});
  }
}

void ReplicaSet::add_fetched_slice(protocol::AttemptId attempt_id, protocol::Slice slice) {
  staged_.add_stage(attempt_id, {std::make_shared<Stage>(std::vector{std::move(slice)})});
  prune_stages(attempt_id);
}

void ReplicaSet::limit_log_only_slices(uint64_t max_bytes) {
  const uint64_t slice_bytes = staged_.get_log_only_byte_count();
  const uint64_t replica_count = std::ranges::count_if(
      replicas_, [](const auto& entry) { return entry.second->is_log_only(); });
  if (replica_count == 0) return;
  // As many slices again can arrive during the copies.
  const uint64_t required_bytes =
      slice_bytes + replica_count * measure_replica_size().replica_memory_bytes();
  if (slice_bytes <= max_bytes && memory_.can_allocate(required_bytes)) return;
  spdlog::info("copying {} log-only replicas: there is no room for more than {} MiB of slices",
               replica_count, slice_bytes >> 20);
  for (const auto& [shard, replica] : replicas_) replica->end_log_only();
}

void ReplicaSet::prune_stages(protocol::AttemptId attempt_id,
                              std::optional<protocol::ShardId> required_shard) {
  const std::optional<protocol::LogIndex> commit_index = log_.find_commit_index(attempt_id);
  if (!commit_index && !log_.is_decided(attempt_id)) return;
  staged_.remove_stages(attempt_id, [&](const DurableStage& durable) {
    if (!commit_index) return true;
    if (required_shard && !std::ranges::binary_search(durable.stage->shards, *required_shard))
      return false;
    bool is_obsolete = true;
    for (const protocol::ShardId shard : durable.stage->shards) {
      Replica* const replica = find_replica(shard);
      if (replica == nullptr) continue;
      if (replica->get_applied_index() < *commit_index) {
        is_obsolete = false;
      } else {
        replica->record_applied_segment(durable.segment, *commit_index);
      }
    }
    return is_obsolete;
  });
}

void ReplicaSet::prune_all_stages(std::optional<protocol::ShardId> required_shard) {
  const auto& attempts = staged_.get_attempts();
  for (auto entry = attempts.begin(); entry != attempts.end();)
    prune_stages((entry++)->first, required_shard);
}

void ReplicaSet::apply_batches() {
  for (bool can_advance = true; can_advance && running_sweep_count_ < kMaxRunningSweepCount;) {
    can_advance = start_rounds();
    if (deferred_bytes_ >= max_deferred_bytes_) start_sweeps();
  }
  has_blocked_replica_ =
      std::ranges::any_of(replicas_, [&](const auto& entry) { return is_blocked(*entry.second); });
  memory_.replenish_pool();
  on_progress_();
}

void ReplicaSet::schedule_batches() {
  if (std::exchange(are_batches_scheduled_, true)) return;
  context_.post_after(std::ssize(replicas_) * kApplyDelayPerReplica, [this] {
    are_batches_scheduled_ = false;
    apply_batches();
  });
}

protocol::LogIndex ReplicaSet::get_max_applied_index(const Replica& replica) const {
  return std::min(replica.is_recovering() ? verified_index_ : log_.get_last_index(),
                  snapshot_scans_.get_stop_index(replica));
}

bool ReplicaSet::start_rounds() {
  // Without faults there is one group.
  std::map<std::pair<protocol::LogIndex, protocol::LogIndex>, std::vector<Replica*>> groups;
  for (const auto& [shard, replica] : replicas_) {
    const std::pair indexes(replica->get_applied_index(), get_max_applied_index(*replica));
    if (replica->has_next_batch() && indexes.first < indexes.second)
      groups[indexes].push_back(replica.get());
  }
  const uint64_t previous_deferred_bytes = deferred_bytes_;
  for (auto& [indexes, group] : groups) {
    const std::vector<protocol::ShardId> shards = remove_stalled_replicas(group);
    if (!group.empty()) start_round(group, shards);
  }
  return deferred_bytes_ > previous_deferred_bytes;
}

std::vector<protocol::ShardId> ReplicaSet::remove_stalled_replicas(
    std::vector<Replica*>& group) const {
  const LogEntry& batch = log_.get_entry(group.front()->get_applied_index() + 1);
  std::vector<protocol::ShardId> shards(group.size());
  std::ranges::transform(group, shards.begin(), &Replica::get_shard);
  const bool can_all_apply = can_apply_batch(batch, staged_, shards);
  std::erase_if(group, [&](Replica* replica) {
    const protocol::ShardId shard = replica->get_shard();
    const bool lacks_slice = !can_all_apply && !can_apply_batch(batch, staged_, {&shard, 1});
    replica->set_lacks_slice(lacks_slice);
    return lacks_slice;
  });
  shards.resize(group.size());
  std::ranges::transform(group, shards.begin(), &Replica::get_shard);
  return shards;
}

void ReplicaSet::start_round(const std::vector<Replica*>& group,
                             std::span<const protocol::ShardId> shards) {
  const protocol::LogIndex applied_index = group.front()->get_applied_index();
  const auto round = std::make_shared<ApplyRound>(log_, staged_, applied_index,
                                                  get_max_applied_index(*group.front()), shards,
                                                  context_.get_options().apply_quantum_bytes);
  deferred_bytes_ += round->get_shard_bytes();
  if (round->has_commits()) queued_bytes_ += round->get_shard_bytes() * group.size();
  for (Replica* const replica : group) {
    replica->record_round(*round);
    replica->get_executor()->queue_task(apply_rate_.sample_round(round), replica->get_shard());
    snapshot_scans_.start_scan_if_due(*replica);
  }
  // The round keeps the stages alive, so that a compute thread frees them.
  prune_applied_stages(applied_index + 1, round->get_end_position().index);
}

void ReplicaSet::start_sweeps() {
  if (std::exchange(deferred_bytes_, 0) == 0 || replicas_.empty()) return;
  ++running_sweep_count_;
  const uint64_t swept_bytes = queued_bytes_ - sweeping_bytes_;
  sweeping_bytes_ = queued_bytes_;
  const ComputePool& pool = context_.get_compute_pool();
  const auto sweeps = std::make_shared<RunningSweeps>();
  sweeps->compute_runner = pool.submit_task;
  const auto marker = std::make_shared<SweepMarker>(
      replicas_.size(), [this, swept_bytes, loop_runner = context_.get_loop_runner()] {
        loop_runner([this, swept_bytes] { finish_sweeps(swept_bytes); });
      });
  bool is_recovering = false;
  for (const auto& [shard, replica] : replicas_) {
    is_recovering |= replica->is_recovering();
    sweeps->executors.push_back(replica->get_executor());
    replica->get_executor()->queue_task(marker, shard);
  }
  // Half of the threads stay free for pulls, unless the previous sweeps are still running.
  const size_t thread_count = is_recovering ? pool.thread_count : (pool.thread_count + 1) / 2;
  for (size_t count = 0; count < thread_count; ++count) submit_next_sweep(sweeps);
  // The reads of a job with windows overtake updates, so they would miss the deferred ones.
  if (schema_->has_windowed_table()) return;
  const uint64_t table_bytes = pool_->get_used_bytes() / replicas_.size();
  max_deferred_bytes_ =
      std::min(std::max(table_bytes / kTableBytesPerDeferredByte, kMinDeferredBytes),
               context_.get_options().apply_quantum_bytes);
}

void ReplicaSet::prune_applied_stages(protocol::LogIndex first_index,
                                      protocol::LogIndex last_index) {
  // The highest index that all replicas with staged slices have applied.
  protocol::LogIndex common_index = last_index;
  for (const auto& [shard, replica] : replicas_) {
    if (!staged_.has_slices(shard)) continue;
    common_index = std::min(common_index, replica->get_applied_index());
  }
  for (protocol::LogIndex index = first_index; index <= last_index; ++index) {
    for (const LogEntry::Commit& commit : log_.get_entry(index).commits) {
      if (index > common_index) {
        prune_stages(commit.attempt_id);
      } else {
        staged_.remove_stages(commit.attempt_id, [](const DurableStage&) { return true; });
      }
    }
  }
}

bool ReplicaSet::has_sweep_backlog() const {
  return running_sweep_count_ >= kMaxRunningSweepCount || sweeping_bytes_ > kSweepBacklogBytes;
}

void ReplicaSet::finish_sweeps(uint64_t swept_bytes) {
  const bool had_backlog = has_sweep_backlog();
  queued_bytes_ -= swept_bytes;
  sweeping_bytes_ -= swept_bytes;
  --running_sweep_count_;
  if (had_backlog) return apply_batches();
  memory_.replenish_pool();
}

pb::ServerResources ReplicaSet::measure_replica_size() const {
  pb::ServerResources size;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  for (const auto& [shard, replica] : replicas_) {
    if (!replica->can_serve_pulls()) continue;
    const ShardExecutor::Sizes sizes = replica->get_executor()->get_sizes();
    memory_bytes += sizes.memory_bytes;
    disk_bytes += sizes.packed_bytes;
    size.add_shards(shard);
    size.add_shard_memory_bytes(sizes.memory_bytes);
    size.add_shard_disk_bytes(sizes.packed_bytes);
  }
  size.set_replica_memory_bytes(memory_bytes / std::max(size.shards_size(), 1));
  size.set_replica_disk_bytes(disk_bytes / std::max(size.shards_size(), 1));
  return size;
}

double ReplicaSet::estimate_replay_rate() const {
  const size_t thread_count =
      std::clamp<size_t>(replicas_.size(), 1, context_.get_compute_pool().thread_count);
  return apply_rate_.get_bytes_per_second().value_or(INFINITY) * static_cast<double>(thread_count);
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
    if (replica->is_awaiting_sync()) report.add_caught_up_shards(shard);
    if (replica->is_awaiting_sync() && replica->has_durable_join()) {
      pb::ReplicasSynced& synced = *report.mutable_synced();
      synced.set_server_id(server_id_);
      synced.set_incarnation(report.incarnation());
      synced.add_shards(shard);
      synced.add_durable_indexes(replica->get_checkpoint_index());
    }
    const ShardExecutor::Sizes sizes = replica->get_executor()->get_sizes();
    report.set_row_count(report.row_count() + sizes.row_count);
    report.set_table_bytes(report.table_bytes() + sizes.memory_bytes);
  }
  report.set_staged_bytes(staged_.get_byte_count());
  report.set_copied_shard_count(copied_shard_count_);
}

}  // namespace spotps::server

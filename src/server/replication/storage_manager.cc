#include "server/replication/storage_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "protocol/shard_map.h"
#include "server/job_directories.h"

namespace spotps::server {

StorageManager::StorageManager(NodeContext& context, ReplicaSet& replicas,
                               const std::string& job_directory,
                               std::function<void(Status)> on_log_conflict, base::Task on_measured)
    : context_(context),
      replicas_(replicas),
      job_directory_(job_directory),
      on_log_conflict_(std::move(on_log_conflict)),
      on_measured_(std::move(on_measured)),
      wal_(context, job_directory, replicas.get_log().get_state().get_spec().job_id()),
      checkpoints_(context.get_file_system(), job_directory,
                   replicas.get_log().get_state().get_spec().job_id()),
      start_time_(context.now()),
      sufficient_memory_time_(start_time_) {}

void StorageManager::start_recovery() {
  // The buffers of the recovery would fragment the heap between the rows.
  context_.get_options().set_heap_retention(false);
  replicas_.get_memory().measure_free_memory(/*required_bytes=*/0);
  const auto& convert_files = context_.get_options().convert_job_files;
  std::vector<protocol::ShardId> shards;
  for (const auto& [shard, replica] : replicas_.get_replicas()) shards.push_back(shard);
  const auto status = std::make_shared<Status>();
  context_.run_in_background(
      [this, &convert_files, log = replicas_.get_log(), shards, status] {
        base::FileSystem& file_system = context_.get_file_system();
        *status = check_job_not_ended(file_system, context_.get_options().data_directory,
                                      log.get_state().get_spec().job_id());
        if (!status->ok()) return Status();
        *status = convert_files ? convert_files(file_system, job_directory_, log, shards)
                                : check_format_versions(file_system, job_directory_);
        return status->code() == ErrorCode::kAborted ? Status() : *status;
      },
      [this, status] { status->ok() ? open_files() : on_log_conflict_(*status); });
}

void StorageManager::open_files() {
  wal_.open([this] { start_operations(); });
  const auto shards = std::make_shared<std::vector<protocol::ShardId>>();
  context_.run_in_background(
      [this, shards]() -> Status {
        ASSIGN_OR_RETURN(*shards, checkpoints_.open_directory());
        return {};
      },
      [this, shards] {
        stored_shards_.insert(shards->begin(), shards->end());
        unloaded_shards_ = stored_shards_;
        has_found_foreign_files_ = !std::ranges::all_of(
            *shards, [&](protocol::ShardId shard) { return is_recovering(shard); });
        are_checkpoints_listed_ = true;
        measure_capacity();
        start_operations();
      });
}

void StorageManager::advance_recovery() {
  bool is_loading = false;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_recovering()) continue;
    if (unloaded_shards_.contains(shard) && can_start_operation()) load_checkpoint(replica);
    is_loading |= unloaded_shards_.contains(shard) || busy_shards_.contains(shard);
  }
  if (is_loading) return;
  is_replaying_ = true;
  if (wal_.is_recovered() && !std::exchange(retains_heap_, true)) {
    context_.get_options().set_heap_retention(true);
  }
  bool has_recovering_replica = false;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_recovering()) continue;
    has_recovering_replica = true;
    replica->start_replay();
    if (wal_.is_recovered()) replica->finish_recovery();
  }
  if (has_recovering_replica) {
    replicas_.set_recovered_index(wal_.get_recovered_index());
    replicas_.apply_batches();
    replicas_.start_sweeps();
  }
  is_replay_waiting_ = !wal_.is_recovered() && save_replay_progress();
  continue_replay();
}

// Checkpoints are due once they release their own size. That threshold grows with each round, so
// an uninterrupted replay has few. As in a running job, twice the threshold stops the intake.
bool StorageManager::save_replay_progress() {
  SegmentSet segments;
  uint64_t row_bytes = 0;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    replica->collect_applied_segments(segments);
    row_bytes += replica->get_executor()->get_sizes().packed_bytes;
  }
  SegmentSet staged_segments;
  replicas_.get_staged_updates().collect_segments(staged_segments);
  for (const SegmentNumber segment : staged_segments) segments.erase(segment);
  const uint64_t replayed_bytes = wal_.count_closed_bytes(segments);
  const uint64_t due_bytes = std::max(min_replay_bytes_, row_bytes);
  if (!is_saving_replay_) {
    if (replayed_bytes < due_bytes) return false;
    for (const auto& [shard, replica] : replicas_.get_replicas()) replay_due_shards_.insert(shard);
  }
  start_due_checkpoints();
  is_saving_replay_ = !checkpoint_writes_.empty();
  if (is_saving_replay_) return replayed_bytes >= 2 * due_bytes;
  replay_due_shards_.clear();
  min_replay_bytes_ = 4 * due_bytes;
  release_wal_segments();
  return false;
}

void StorageManager::continue_replay() {
  if (!is_replaying_ || wal_.is_recovered() || replicas_.has_sweep_backlog()) return;
  if (is_replay_waiting_) return;
  wal_.recover_chunk(std::bind_front(&StorageManager::recover_entry, this),
                     [this] { start_operations(); });
}

bool StorageManager::is_recovering(protocol::ShardId shard) const {
  const Replica* const replica = replicas_.find_replica(shard);
  return replica != nullptr && replica->is_recovering();
}

void StorageManager::recover_entry(const WalEntry& entry, SegmentNumber segment) {
  if (!verify_position(entry.position)) return;
  replicas_.record_verified_index(entry.position.index);
  Result<std::vector<protocol::Slice>> slices = protocol::decode_slices(entry.payload);
  if (!slices.ok()) {
    context_.stop_with_error(make_error(ErrorCode::kDataLoss, "WAL segment {} in {}: {}", segment,
                                        job_directory_, slices.status().message()));
    return;
  }
  for (const protocol::Slice& slice : *slices) {
    if (is_recovering(slice.shard)) continue;
    foreign_wal_shards_.insert(slice.shard);
    foreign_segments_.insert(segment);
    has_found_foreign_files_ = true;
  }
  replicas_.add_stage(entry.attempt_id, {std::make_shared<Stage>(*std::move(slices)), segment});
}

void StorageManager::run_maintenance(uint32_t disk_server_count) {
  disk_server_count_ = disk_server_count;
  measure_capacity();
  replicas_.get_memory().measure_free_memory(admission_.estimate_attempt_bytes());
  if (!is_memory_exhausted()) sufficient_memory_time_ = context_.now();
  has_lacked_memory_ |= has_lasting_memory_shortage();
  release_wal_segments();
  start_operations();
}

bool StorageManager::has_verified_replicas(protocol::ShardId shard) const {
  const protocol::JobState& state = replicas_.get_log().get_state();
  const pb::ShardMap& map = state.get_shard_map();
  if (std::cmp_greater_equal(shard, map.shards_size()) ||
      !protocol::is_fully_synced(map, map.shards(shard))) {
    return false;
  }
  // Every server with a replica has acknowledged the stage of a committed unit.
  if (state.get_committed_unit_count() > initial_unit_count_) return true;
  // Until a commit, servers that run on each other's disks may have to return to their own.
  return is_recovered() && !has_found_foreign_files_ &&
         std::ranges::all_of(map.shards(shard).replicas(), [&](const auto& replica) {
           return replica.join_index() > initial_log_index_;
         });
}

bool StorageManager::has_foreign_files() const {
  return !is_recovered() || !foreign_segments_.empty() ||
         !std::ranges::all_of(stored_shards_, [&](protocol::ShardId shard) {
           return replicas_.find_replica(shard) != nullptr;
         });
}

uint64_t StorageManager::compute_staging_budget(uint64_t staged_bytes) const {
  const uint64_t max_bytes = context_.get_options().staged_bytes_budget;
  const auto lacks_rows = [](const auto& entry) {
    return entry.second->is_current() && !entry.second->can_serve_pulls();
  };
  if (std::ranges::none_of(replicas_.get_replicas(), lacks_rows)) return max_bytes;
  // Rows take less than twice as much memory as disk space.
  const uint64_t unloaded_bytes = is_recovered() ? 0 : 2 * file_bytes_;
  return std::min(max_bytes,
                  replicas_.get_memory().compute_catch_up_budget(staged_bytes, unloaded_bytes));
}

void StorageManager::fill_report(pb::ServerReport& report) const {
  // Checkpoints wait for the measurement of the disk too.
  base::Duration checkpoint_stall =
      context_.now() - measurement_start_time_.value_or(context_.now());
  for (const auto& [shard, write] : checkpoint_writes_) {
    checkpoint_stall = std::max(checkpoint_stall, context_.now() - write.progress_time);
  }
  report.set_checkpoint_stall_ms(checkpoint_stall / std::chrono::milliseconds(1));
  const MemoryBudget& memory = replicas_.get_memory();
  if (!free_disk_bytes_ || !memory.has_measurement()) return;
  pb::ServerResources& resources = *report.mutable_resources() = replicas_.measure_replica_size();
  resources.set_memory_capacity_bytes(
      base::subtract_saturating(memory.compute_capacity_bytes(report.staged_bytes()),
                                has_lacked_memory_ ? admission_.estimate_attempt_bytes() : 0));
  resources.set_disk_capacity_bytes(limits_.max_row_bytes);
  resources.set_free_memory_bytes(memory.get_free_bytes());
  resources.set_free_disk_bytes(*free_disk_bytes_);
  *resources.mutable_stage_budget() = admission_.get_budget(limits_.max_undecided_bytes);
  const std::string_view awaited_resource = admission_.get_awaited_resource();
  if (limits_.is_limited_by_capacity) resources.set_scarce_resource(std::string(kDiskResource));
  if (!awaited_resource.empty()) resources.set_scarce_resource(std::string(awaited_resource));
  if (row_bytes_ > limits_.max_row_bytes || is_disk_exhausted())
    resources.set_exhausted_resource(std::string(kDiskResource));
  if (is_memory_exhausted()) resources.set_exhausted_resource(std::string(kMemoryResource));
  if (has_lasting_memory_shortage()) {
    // Has the coordinator move replicas away.
    resources.set_memory_capacity_bytes(
        std::min(resources.memory_capacity_bytes(), report.table_bytes()));
  }
  if (is_disk_exhausted() && context_.now() - sufficient_space_time_ >= rpc::kReplyTimeout)
    report_full_disk(report);
}

bool StorageManager::is_memory_exhausted() const {
  return replicas_.get_memory().is_exhausted() ||
         (admission_.get_awaited_resource() == kMemoryResource &&
          admission_.get_wait_duration() >= rpc::kNodeTimeout);
}

// Until then, fewer attempts may end the shortage. A move would enlarge the other servers' stages.
bool StorageManager::has_lasting_memory_shortage() const {
  return context_.now() - sufficient_memory_time_ >= rpc::kReplyTimeout;
}

bool StorageManager::is_stage_waiting_for_disk() const {
  return admission_.get_awaited_resource() == kDiskResource;
}

// Has the coordinator move replicas away, also those that cannot be synced without a checkpoint.
void StorageManager::report_full_disk(pb::ServerReport& report) const {
  report.mutable_resources()->set_disk_capacity_bytes(std::min(row_bytes_, limits_.max_row_bytes));
  std::set stalled_shards(report.stalled_shards().begin(), report.stalled_shards().end());
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (replica->is_awaiting_sync() && !replica->has_durable_join()) stalled_shards.insert(shard);
  }
  report.mutable_stalled_shards()->Assign(stalled_shards.begin(), stalled_shards.end());
}

void StorageManager::measure_capacity() {
  if (!are_checkpoints_listed_ || measurement_start_time_) return;
  measurement_start_time_ = context_.now();
  disk_budget_.start_measurement();
  const auto space = std::make_shared<base::DiskSpace>();
  context_.run_in_background(
      [this, space]() -> Status {
        ASSIGN_OR_RETURN(*space, context_.get_file_system().measure_disk_space(job_directory_));
        return {};
      },
      [this, space] {
        const bool is_first = !free_disk_bytes_;
        capacity_bytes_ = space->used_bytes + space->free_bytes;
        free_disk_bytes_ = space->free_bytes;
        file_bytes_ = space->used_bytes;
        measurement_start_time_.reset();
        disk_budget_.finish_measurement(space->free_bytes, disk_server_count_);
        if (!is_disk_exhausted()) sufficient_space_time_ = context_.now();
        if (is_first) release_wal_segments();
        on_measured_();
      });
}

// The first record and each table's last chunk take a page more.
uint64_t StorageManager::estimate_file_bytes(const Replica& replica) const {
  const ShardExecutor::Sizes sizes = replica.get_executor()->get_sizes();
  const uint64_t table_count =
      std::min<uint64_t>(sizes.row_count, replicas_.get_schema()->get_table_count());
  return add_chunk_padding(sizes.packed_bytes, context_.get_options().snapshot_chunk_bytes) +
         (table_count + 2) * base::kPageBytes;
}

void StorageManager::update_wal_limits(uint64_t undecided_wal_bytes) {
  StorageSizes sizes{.undecided_wal_bytes = undecided_wal_bytes, .capacity_bytes = capacity_bytes_};
  sizes.other_server_bytes =
      free_disk_bytes_.value_or(0) / disk_server_count_ * (disk_server_count_ - 1);
  // Until the recovery ends, only the files tell how large the checkpoints may be.
  const uint64_t growth_bytes =
      admission_.get_reserved_disk_bytes() + (is_recovered() ? 0 : file_bytes_);
  std::map<protocol::ShardId, uint64_t> file_sizes;
  row_bytes_ = 0;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    const uint64_t packed_bytes = replica->get_executor()->get_sizes().packed_bytes;
    const uint64_t shard_bytes = std::max(packed_bytes, replica->get_incoming_bytes());
    file_sizes[shard] = std::max(shard_bytes, estimate_file_bytes(*replica));
    row_bytes_ += packed_bytes;
    sizes.row_bytes += shard_bytes;
    sizes.max_shard_bytes = std::max(sizes.max_shard_bytes, shard_bytes);
  }
  disk_budget_.set_shard_sizes(std::move(file_sizes), growth_bytes);
  limits_ = compute_wal_limits(context_.get_options(), sizes);
  if (limits_.is_limited_by_capacity && !std::exchange(has_logged_low_capacity_, true)) {
    spdlog::warn(
        "{} has only {} MiB of disk space for {} MiB of rows; checkpoints will be more frequent, "
        "which can slow the job",
        job_directory_, (capacity_bytes_ - sizes.other_server_bytes) >> 20, sizes.row_bytes >> 20);
  }
}

void StorageManager::release_wal_segments() {
  SegmentSet segments;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    replica->collect_applied_segments(segments);
  }
  const uint64_t applied_bytes = wal_.count_closed_bytes(segments);
  // One replica that is catching up retains whole segments, with the slices of all other shards.
  const StagedUpdates& staged = replicas_.get_staged_updates();
  if (replicas_.has_lagging_replica()) staged.collect_segments(segments);
  const uint64_t committed_bytes = wal_.count_closed_bytes(segments);
  // Undecided slices are carried across checkpoints by keeping their segments.
  staged.collect_segments(segments);
  std::erase_if(foreign_wal_shards_,
                [&](protocol::ShardId shard) { return has_verified_replicas(shard); });
  if (foreign_wal_shards_.empty()) foreign_segments_.clear();
  segments.insert(foreign_segments_.begin(), foreign_segments_.end());
  const uint64_t retained_bytes = wal_.count_closed_bytes(segments);

  update_wal_limits(retained_bytes - committed_bytes);
  select_wal_due_shards(applied_bytes, limits_.checkpoint_bytes);
  is_overloaded_ =
      applied_bytes > limits_.max_applied_bytes || committed_bytes > limits_.max_committed_bytes;
  // The disk budget counts spare files as used space.
  const bool needs_space = is_stage_waiting_for_disk() || disk_budget_.is_exhausted();
  wal_.limit_spare_bytes(
      needs_space ? 0 : base::subtract_saturating(limits_.max_applied_bytes, retained_bytes));
  wal_.set_segment_bytes(limits_.segment_bytes);
  wal_.release_segments(segments);
}

void StorageManager::select_wal_due_shards(uint64_t applied_bytes, uint64_t checkpoint_bytes) {
  wal_due_shards_.clear();
  if (applied_bytes <= checkpoint_bytes) return;
  std::vector<std::pair<uint64_t, protocol::ShardId>> candidates;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (busy_shards_.contains(shard)) continue;
    SegmentSet segments;
    replica->collect_applied_segments(segments);
    candidates.emplace_back(wal_.count_closed_bytes(segments), shard);
  }
  std::ranges::sort(candidates, std::greater());
  std::vector<uint64_t> retained_bytes;
  retained_bytes.reserve(candidates.size());
  for (const auto& [bytes, shard] : candidates) retained_bytes.push_back(bytes);
  // Replicas can retain different segments, and overload depends on all of them.
  if (busy_shards_.empty()) retained_bytes.front() = applied_bytes;
  const size_t due_count =
      count_due_checkpoints(retained_bytes, replicas_.get_replicas().size(), checkpoint_bytes);
  for (size_t index = 0; index < due_count; ++index)
    wal_due_shards_.insert(candidates[index].second);
}

bool StorageManager::can_start_operation() const {
  return busy_shards_.size() < context_.get_options().max_checkpoint_count;
}

void StorageManager::start_operations() {
  if (!are_checkpoints_listed_ || context_.is_stopped()) return;
  advance_recovery();
  for (const protocol::ShardId shard : stored_shards_) {
    if (replicas_.find_replica(shard)) continue;
    if (can_start_operation() && !busy_shards_.contains(shard) && has_verified_replicas(shard)) {
      remove_checkpoint(shard);
    }
  }
  start_due_checkpoints();
}

void StorageManager::start_due_checkpoints() {
  std::vector<std::shared_ptr<Replica>> due_replicas;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!busy_shards_.contains(shard) && is_checkpoint_due(*replica))
      due_replicas.push_back(replica);
  }
  std::ranges::stable_sort(due_replicas, {}, &Replica::get_checkpoint_index);
  for (std::shared_ptr<Replica>& replica : due_replicas) {
    if (!can_start_operation() || checkpoint_writes_.size() >= limits_.max_checkpoint_count) return;
    if (disk_budget_.try_start_checkpoint(replica->get_shard(), estimate_file_bytes(*replica)))
      start_checkpoint(std::move(replica));
  }
}

bool StorageManager::is_checkpoint_due(const Replica& replica) const {
  const uint64_t batch_count = replica.get_applied_index() - replica.get_checkpoint_index();
  if (batch_count == 0) return false;
  if (replica.is_recovering()) return replay_due_shards_.contains(replica.get_shard());
  if (replica.get_applied_index() < replica.get_min_checkpoint_index()) return false;
  if (replica.is_awaiting_sync() && !replica.has_durable_join()) return true;
  // After the seal nothing grows, and the export needs the disk.
  if (replicas_.get_log().get_state().get_phase() != pb::PHASE_RUNNING) return false;
  if (is_stage_waiting_for_disk()) {
    SegmentSet segments;
    replica.collect_applied_segments(segments);
    if (!segments.empty()) return true;
  }
  const ServerOptions& options = context_.get_options();
  const auto last_time = checkpoint_times_.find(replica.get_shard());
  const base::Duration age =
      context_.now() - (last_time == checkpoint_times_.end() ? start_time_ : last_time->second);
  return batch_count >= options.checkpoint_batch_count || age >= options.checkpoint_interval ||
         wal_due_shards_.contains(replica.get_shard());
}

void StorageManager::load_checkpoint(const std::shared_ptr<Replica>& replica) {
  const protocol::ShardId shard = replica->get_shard();
  busy_shards_.insert(shard);
  unloaded_shards_.erase(shard);
  const auto rows = replicas_.make_empty_rows();
  const auto position = std::make_shared<protocol::LogPosition>();
  context_.run_in_background(
      [this, shard, rows, position]() -> Status {
        ASSIGN_OR_RETURN(*position, checkpoints_.load_checkpoint(shard, *rows));
        return {};
      },
      [this, shard, replica, rows, position] {
        if (!verify_position(*position)) return;
        replica->record_checkpoint(position->index);
        replicas_.install_rows(*replica, rows, *position);
        disk_budget_.record_checkpoint_file(shard, estimate_file_bytes(*replica),
                                            /*keeps_spare=*/false);
        finish_operation(shard);
      });
}

bool StorageManager::verify_position(protocol::LogPosition position) {
  if (context_.is_stopped()) return false;
  if (!replicas_.get_log().conflicts_with(position)) return true;
  on_log_conflict_(make_error(ErrorCode::kDataLoss,
                              "the files of server {} in {} depend on log batch {} with hash {:x}, "
                              "which the log in etcd lacks: etcd was rolled back or replaced",
                              context_.get_options().name, job_directory_, position.index,
                              position.hash));
  return false;
}

void StorageManager::start_checkpoint(std::shared_ptr<Replica> replica) {
  const protocol::ShardId shard = replica->get_shard();
  busy_shards_.insert(shard);
  stored_shards_.insert(shard);
  wal_due_shards_.erase(shard);
  replay_due_shards_.erase(shard);
  checkpoint_times_[shard] = context_.now();
  CheckpointWrite& write = checkpoint_writes_[shard];
  write.progress_time = context_.now();
  write.position = replica->get_applied_position();
  write.scan =
      std::make_unique<ShardScan>(context_, replica->get_executor(), table::RowFormat::kServer);
  write.replica = std::move(replica);
  if (!idle_writers_.empty()) {
    write.writer = std::move(idle_writers_.back());
    idle_writers_.pop_back();
  }
  context_.run_in_background(
      [this, shard, &write] {
        return checkpoints_.start_checkpoint(shard, write.position, write.writer);
      },
      [this, &write] { read_next_chunk(write); });
}

void StorageManager::read_next_chunk(CheckpointWrite& write) {
  if (!replicas_.contains_replica(*write.replica)) {
    finish_operation(write.replica->get_shard());
    return;
  }
  write.progress_time = context_.now();
  write.scan->read_chunk(
      [this, &write](const ShardScan::Chunk& chunk) { write_chunk(write, chunk); });
}

void StorageManager::write_chunk(CheckpointWrite& write, const ShardScan::Chunk& chunk) {
  const protocol::ShardId shard = write.replica->get_shard();
  const bool keeps_spare = !limits_.is_limited_by_capacity;
  context_.run_in_background(
      [this, shard, &write, chunk, keeps_spare] {
        return checkpoints_.write_chunk(shard, chunk, write.writer, keeps_spare);
      },
      [this, shard, &write, is_last = chunk.is_last, keeps_spare] {
        disk_budget_.record_checkpoint_progress(shard, write.writer.get_offset());
        if (!is_last) return read_next_chunk(write);
        write.replica->record_checkpoint(write.position.index);
        disk_budget_.record_checkpoint_file(shard, write.writer.get_offset(), keeps_spare);
        idle_writers_.push_back(std::move(write.writer));
        finish_operation(shard);
      });
}

void StorageManager::remove_checkpoint(protocol::ShardId shard) {
  busy_shards_.insert(shard);
  context_.run_in_background([this, shard] { return checkpoints_.remove_checkpoint(shard); },
                             [this, shard] {
                               stored_shards_.erase(shard);
                               disk_budget_.remove_checkpoint_file(shard);
                               finish_operation(shard);
                             });
}

void StorageManager::finish_operation(protocol::ShardId shard) {
  checkpoint_writes_.erase(shard);
  disk_budget_.finish_checkpoint(shard);
  busy_shards_.erase(shard);
  start_operations();
}

}  // namespace spotps::server

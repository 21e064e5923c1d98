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
      wal_(context, job_directory, replicas.get_log().get_state().get_spec().job_id(),
           [this] { checkpoints_.continue_paced_writes(); }),
      checkpoints_(context, replicas, disk_budget_, wal_, job_directory,
                   std::bind_front(&StorageManager::verify_position, this),
                   [this] { handle_finished_operation(); }) {}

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
  checkpoints_.open([this] {
    has_found_foreign_files_ =
        !std::ranges::all_of(checkpoints_.get_stored_shards(),
                             [&](protocol::ShardId shard) { return is_recovering(shard); });
    measure_capacity();
    start_operations();
  });
}

void StorageManager::advance_recovery() {
  if (is_recovery_finished_) return;
  size_t unloaded_count = 0;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_recovering()) continue;
    if (checkpoints_.is_unloaded(shard) && checkpoints_.can_start_operation())
      checkpoints_.load_checkpoint(replica);
    if (checkpoints_.is_unloaded(shard) || (!is_replaying_ && checkpoints_.is_busy(shard)))
      ++unloaded_count;
  }
  if (wal_.is_open()) recovery_reporter_.update(unloaded_count, wal_.get_replay(), context_.now());
  if (unloaded_count > 0) return;
  is_replaying_ = true;
  is_recovery_finished_ = wal_.is_recovered();
  if (is_recovery_finished_) context_.get_options().set_heap_retention(true);
  bool has_recovering_replica = false;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_recovering()) continue;
    has_recovering_replica = true;
    replica->start_replay();
    if (wal_.is_recovered()) replica->finish_recovery();
  }
  if (has_recovering_replica) {
    replicas_.set_recovered_index(wal_.get_replay().get_recovered_index());
    replicas_.apply_batches();
    replicas_.start_sweeps();
    if (!wal_.get_replay().get_damaged_chunks().empty()) handle_wal_damage();
  }
  is_replay_waiting_ = !wal_.is_recovered() && save_replay_progress();
  continue_replay();
}

// A replica that lacks a damaged record keeps its later slices, so that it needs only the missing
// ones from another server. If they outgrow the memory, the rest stay on disk until it is copied.
void StorageManager::handle_wal_damage() {
  const SegmentSet& damaged_chunks = wal_.get_replay().get_damaged_chunks();
  foreign_segments_.insert(damaged_chunks.begin(), damaged_chunks.end());
  const uint64_t staged_bytes = replicas_.get_staged_updates().get_byte_count();
  const bool is_memory_full =
      staged_bytes > std::min(context_.get_options().staged_bytes_budget,
                              replicas_.get_memory().compute_catch_up_budget(staged_bytes, 0));
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    foreign_wal_shards_.insert(shard);
    if (is_memory_full && replica->is_recovering() && replica->lacks_slice() &&
        replica->get_applied_index() < wal_.get_replay().get_recovered_index() &&
        !replica->had_damaged_files()) {
      replica->record_damaged_files();
    }
  }
}

// The threshold grows with each round, so a long replay has few. A replay that may be
// interrupted again waits for each round, so that all its checkpoints are at one log index.
bool StorageManager::save_replay_progress() {
  if (!is_saving_replay_ && !wal_.get_replay().is_repeated() && !limits_.is_limited_by_capacity)
    return false;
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
  const uint64_t due_bytes =
      (replay_round_count_ + 1) * std::max(context_.get_options().wal_segment_bytes, row_bytes) / 8;
  if (!is_saving_replay_) {
    if (replayed_bytes < due_bytes) return false;
    for (const auto& [shard, replica] : replicas_.get_replicas()) replay_due_shards_.insert(shard);
  }
  start_due_checkpoints();
  is_saving_replay_ = checkpoints_.get_write_count() > 0;
  if (is_saving_replay_) return wal_.get_replay().is_repeated();
  replay_due_shards_.clear();
  ++replay_round_count_;
  release_wal_segments();
  return false;
}

void StorageManager::continue_replay() {
  if (!is_replaying_ || wal_.is_recovered() || replicas_.has_sweep_backlog()) return;
  if (is_replay_waiting_) return;
  wal_.get_replay().read_chunk(replicas_.get_memory().get_grantable_bytes() / 4,
                               std::bind_front(&StorageManager::recover_entry, this),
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
    context_.stop_with_error(make_error(ErrorCode::kDataLoss, "attempt {} in the WAL in {}: {}",
                                        entry.attempt_id, job_directory_,
                                        slices.status().message()));
    return;
  }
  const auto is_foreign = [this](const protocol::Slice& slice) {
    return !is_recovering(slice.shard) || replicas_.find_replica(slice.shard)->had_damaged_files();
  };
  for (const protocol::Slice& slice : *slices) {
    if (!is_foreign(slice)) continue;
    foreign_wal_shards_.insert(slice.shard);
    foreign_segments_.insert(segment);
    has_found_foreign_files_ = true;
  }
  // A replica without a loaded checkpoint copies its rows. Until then these slices would fill the
  // memory, and afterwards retain their segments until its first checkpoint, which needs the space.
  if (replicas_.get_log().is_decided(entry.attempt_id)) std::erase_if(*slices, is_foreign);
  if (slices->empty()) return;
  replicas_.add_stage_without_applying(entry.attempt_id,
                                       {std::make_shared<Stage>(*std::move(slices)), segment});
}

void StorageManager::run_maintenance(uint32_t disk_server_count) {
  disk_server_count_ = disk_server_count;
  measure_capacity();
  replicas_.get_memory().measure_free_memory(admission_.estimate_attempt_bytes());
  if (!is_memory_exhausted()) sufficient_memory_time_ = context_.now();
  has_lacked_memory_ |= has_lasting_memory_shortage();
  release_wal_segments();
  update_log_due_index();
  start_operations();
  context_.get_disk_meter().record_backlog(
      wal_.get_queued_bytes() + checkpoints_.get_pending_bytes(), wal_.get_stall_duration(),
      checkpoints_.get_write_count() > 0, context_.now());
}

void StorageManager::update_log_due_index() {
  const RetainedLog& log = replicas_.get_log();
  if (log.get_received_bytes() < log_due_bytes_) log_due_bytes_ = 0;  // It has a new base state.
  if (log.get_received_bytes() - log_due_bytes_ < context_.get_options().checkpoint_log_bytes)
    return;
  log_due_index_ = log.get_last_index();
  log_due_bytes_ = log.get_received_bytes();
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

// Otherwise this server's next replicas could wait for the space, and the space for their sync.
bool StorageManager::must_free_unused_files(protocol::ShardId shard) const {
  const protocol::JobState& state = replicas_.get_log().get_state();
  const pb::ShardMap& map = state.get_shard_map();
  if (!needs_space() || std::cmp_greater_equal(shard, map.shards_size())) return false;
  // The map lists a lost server as synced, and a restart may be able to read the checkpoint.
  const Replica* const local_replica = replicas_.find_replica(shard);
  if (local_replica != nullptr && local_replica->had_damaged_files() &&
      local_replica->get_applied_index() < local_replica->get_min_checkpoint_index()) {
    return false;
  }
  // Without a recorded name, this may be the very disk of the synced replica.
  if (context_.get_options().must_record_name &&
      state.get_committed_unit_count() == initial_unit_count_) {
    return false;
  }
  return std::ranges::any_of(map.shards(shard).replicas(), [&](const auto& replica) {
    return replica.synced() && replica.server_id() != replicas_.get_server_id();
  });
}

bool StorageManager::free_space_for_export() {
  if (!export_progress_time_) {
    // An export widens 16-bit rows.
    const uint64_t max_model_bytes = 2 * replicas_.measure_replica_size().replica_disk_bytes() *
                                     replicas_.get_log().get_state().get_spec().shard_count();
    if (free_disk_bytes_.value_or(UINT64_MAX) >= max_model_bytes) return true;
    export_progress_time_ = context_.now();
  }
  if (checkpoints_.get_write_count() > 0) {
    export_progress_time_ =
        std::max(*export_progress_time_, context_.now() - checkpoints_.get_stall_duration());
  }
  if (context_.now() - *export_progress_time_ >= rpc::kReassignmentDeadline / 2) return true;
  release_wal_segments();
  return checkpoints_.is_idle() && !wal_.is_recycling() &&
         std::ranges::none_of(replicas_.get_replicas(),
                              [&](const auto& entry) { return is_checkpoint_due(*entry.second); });
}

bool StorageManager::has_foreign_files() const {
  return !is_recovered() || !foreign_segments_.empty() ||
         !std::ranges::all_of(checkpoints_.get_stored_shards(), [&](protocol::ShardId shard) {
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
  const base::Duration checkpoint_stall =
      std::max(checkpoints_.get_stall_duration(),
               context_.now() - measurement_start_time_.value_or(context_.now()));
  report.set_checkpoint_stall_ms(checkpoint_stall / std::chrono::milliseconds(1));
  report.set_is_recovering(!is_recovered());
  recovery_reporter_.fill_report(report);
  const DiskMeter& disk_meter = context_.get_disk_meter();
  report.set_checkpoint_backlog_bytes(disk_meter.get_checkpoint_backlog_bytes());
  report.set_disk_bytes_per_second(static_cast<float>(disk_meter.get_bytes_per_second()));
  const MemoryBudget& memory = replicas_.get_memory();
  if (!free_disk_bytes_ || !memory.has_measurement()) return;
  pb::ServerResources& resources = *report.mutable_resources() = replicas_.measure_replica_size();
  resources.set_memory_capacity_bytes(
      base::subtract_saturating(memory.compute_capacity_bytes(report.staged_bytes()),
                                has_lacked_memory_ ? admission_.estimate_attempt_bytes() : 0));
  resources.set_disk_capacity_bytes(limits_.max_row_bytes);
  resources.set_checkpoint_space_bytes(limits_.unfinished_checkpoint_bytes);
  resources.set_free_memory_bytes(memory.get_free_bytes());
  resources.set_free_disk_bytes(*free_disk_bytes_);
  *resources.mutable_stage_budget() = admission_.get_budget(limits_.max_undecided_bytes);
  const std::string_view awaited_resource = admission_.get_awaited_resource();
  if (limits_.is_limited_by_capacity && (is_wal_space_exhausted_ || !report.overloaded()))
    resources.set_scarce_resource(std::string(kDiskResource));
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
  if (!checkpoints_.is_open() || measurement_start_time_) return;
  measurement_start_time_ = context_.now();
  disk_budget_.start_measurement();
  const auto space = std::make_shared<base::DiskSpace>();
  context_.run_with_retries(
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

void StorageManager::update_wal_limits(uint64_t undecided_wal_bytes) {
  StorageSizes sizes{.undecided_wal_bytes = undecided_wal_bytes, .capacity_bytes = capacity_bytes_};
  sizes.replay_bytes_per_second = replicas_.estimate_replay_rate();
  sizes.other_server_bytes =
      free_disk_bytes_.value_or(0) / disk_server_count_ * (disk_server_count_ - 1);
  // Until the recovery ends, only the files tell how large the checkpoints may be.
  const uint64_t growth_bytes =
      admission_.get_reserved_disk_bytes() + (is_recovered() ? 0 : file_bytes_);
  std::map<protocol::ShardId, uint64_t> file_sizes;
  row_bytes_ = 0;
  // The replica with the oldest checkpoint shows what each will have changed by its turn.
  double cost_fraction = 0;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    const uint64_t packed_bytes = replica->get_executor()->get_sizes().packed_bytes;
    const uint64_t shard_bytes = std::max(packed_bytes, replica->get_incoming_bytes());
    file_sizes[shard] = std::max(shard_bytes, checkpoints_.estimate_base_bytes(*replica));
    row_bytes_ += packed_bytes;
    sizes.row_bytes += shard_bytes;
    sizes.max_shard_bytes = std::max(sizes.max_shard_bytes, shard_bytes);
    sizes.garbage_bytes += checkpoints_.count_garbage_bytes(*replica);
    cost_fraction = std::max(cost_fraction,
                             static_cast<double>(checkpoints_.estimate_checkpoint_cost(*replica)) /
                                 static_cast<double>(packed_bytes + 1));
  }
  // Deltas of half of the rows' size are followed by a base.
  cost_fraction = std::min(3 * cost_fraction, 1.0);
  sizes.checkpoint_cost_bytes =
      static_cast<uint64_t>(cost_fraction * static_cast<double>(row_bytes_));
  disk_budget_.set_shard_sizes(std::move(file_sizes), growth_bytes);
  limits_ = compute_wal_limits(context_.get_options(), sizes);
  const bool is_capacity_low =
      limits_.max_applied_bytes + sizes.garbage_bytes <
      std::max(context_.get_options().checkpoint_wal_bytes, sizes.row_bytes / 4 * 3);
  if (is_capacity_low && !std::exchange(has_logged_low_capacity_, true)) {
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
  if (replicas_.has_lagging_replica())
    staged.collect_segments(segments, /*includes_log_only=*/false);
  const uint64_t committed_bytes = wal_.count_closed_bytes(segments);
  // Undecided slices are carried across checkpoints by keeping their segments.
  staged.collect_segments(segments);
  std::erase_if(foreign_wal_shards_, [&](protocol::ShardId shard) {
    return has_verified_replicas(shard) || must_free_unused_files(shard);
  });
  if (foreign_wal_shards_.empty()) foreign_segments_.clear();
  segments.insert(foreign_segments_.begin(), foreign_segments_.end());
  const uint64_t retained_bytes = wal_.count_closed_bytes(segments);

  update_wal_limits(retained_bytes - committed_bytes);
  select_wal_due_shards(applied_bytes);
  is_overloaded_ =
      applied_bytes > limits_.max_applied_bytes || committed_bytes > limits_.max_committed_bytes;
  is_wal_space_exhausted_ = committed_bytes > limits_.usable_bytes;
  // Beyond cycle_bytes, a slow checkpoint would soon stop the grants.
  checkpoints_.set_pacing(applied_bytes <= limits_.cycle_bytes && !is_overloaded());
  // The disk budget counts spare files as used space.
  wal_.limit_spare_bytes(
      needs_space() ? 0 : base::subtract_saturating(limits_.max_recycled_bytes, retained_bytes));
  wal_.set_segment_bytes(limits_.segment_bytes);
  wal_.release_segments(segments);
}

void StorageManager::select_wal_due_shards(uint64_t applied_bytes) {
  wal_due_shards_.clear();
  if (applied_bytes <= limits_.checkpoint_bytes) return;
  std::vector<std::pair<uint64_t, protocol::ShardId>> candidates;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (checkpoints_.is_busy(shard)) continue;
    SegmentSet segments;
    replica->collect_applied_segments(segments);
    candidates.emplace_back(wal_.count_closed_bytes(segments), shard);
  }
  std::ranges::sort(candidates, std::greater());
  std::vector<uint64_t> retained_bytes;
  retained_bytes.reserve(candidates.size());
  for (const auto& [bytes, shard] : candidates) retained_bytes.push_back(bytes);
  // Replicas can retain different segments, and overload depends on all of them.
  if (checkpoints_.is_idle()) retained_bytes.front() = applied_bytes;
  const size_t due_count = count_due_checkpoints(retained_bytes, replicas_.get_replicas().size(),
                                                 limits_.checkpoint_bytes, limits_.cycle_bytes);
  for (size_t index = 0; index < due_count; ++index)
    wal_due_shards_.insert(candidates[index].second);
}

void StorageManager::start_operations() {
  if (!checkpoints_.is_open() || context_.is_stopped()) return;
  advance_recovery();
  for (const protocol::ShardId shard : checkpoints_.get_stored_shards()) {
    if (checkpoints_.is_busy(shard) || !checkpoints_.can_start_operation()) continue;
    const bool is_held = replicas_.find_replica(shard) != nullptr;
    if ((!is_held && has_verified_replicas(shard)) ||
        (must_free_unused_files(shard) && !is_recovering(shard) &&
         (!is_held || checkpoints_.is_unused(shard)))) {
      checkpoints_.remove_checkpoint(shard);
    }
  }
  start_due_checkpoints();
}

// start_operations visits all replicas, so it is not repeated for each of many due checkpoints.
void StorageManager::handle_finished_operation() {
  if (is_recovery_finished_ && !context_.is_stopped()) start_queued_checkpoints();
  if (!is_recovery_finished_ || queued_shards_.empty()) start_operations();
}

void StorageManager::start_due_checkpoints() {
  std::vector<std::pair<protocol::LogIndex, protocol::ShardId>> due_shards;
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!checkpoints_.is_busy(shard) && is_checkpoint_due(*replica))
      due_shards.emplace_back(replica->get_checkpoint_index(), shard);
  }
  std::ranges::sort(due_shards);
  queued_shards_.clear();
  for (const auto& [checkpoint_index, shard] : due_shards) queued_shards_.push_back(shard);
  start_queued_checkpoints();
}

void StorageManager::start_queued_checkpoints() {
  const double max_garbage_fraction = needs_space() ? 0 : limits_.max_garbage_fraction;
  for (; !queued_shards_.empty() && checkpoints_.can_start_operation() &&
         checkpoints_.get_write_count() < limits_.max_checkpoint_count;
       queued_shards_.pop_front()) {
    const auto entry = replicas_.get_replicas().find(queued_shards_.front());
    if (entry == replicas_.get_replicas().end()) continue;
    const auto& [shard, replica] = *entry;
    if (checkpoints_.is_busy(shard) || !is_checkpoint_due(*replica)) continue;
    if (!checkpoints_.try_start_checkpoint(
            replica, max_garbage_fraction,
            /*keeps_spare=*/!limits_.is_limited_by_capacity && !export_progress_time_)) {
      continue;
    }
    wal_due_shards_.erase(shard);
    replay_due_shards_.erase(shard);
  }
}

bool StorageManager::is_checkpoint_due(const Replica& replica) const {
  const uint64_t batch_count = replica.get_applied_index() - replica.get_checkpoint_index();
  const bool frees_space = needs_space() && disk_budget_.get_delta_bytes(replica.get_shard()) > 0;
  if (batch_count == 0 && !frees_space) return false;
  if (replica.get_applied_index() < replica.get_min_checkpoint_index()) return false;
  if (replica.is_recovering()) return replay_due_shards_.contains(replica.get_shard());
  if (replica.is_awaiting_sync() && !replica.has_durable_join()) return true;
  if (frees_space) return true;
  const pb::JobPhase phase = replicas_.get_log().get_state().get_phase();
  if ((phase == pb::PHASE_RUNNING || phase == pb::PHASE_PAUSED) &&
      replica.get_checkpoint_index() < log_due_index_ &&
      replica.get_applied_index() >= log_due_index_) {
    return true;
  }
  const bool is_running = phase == pb::PHASE_RUNNING;
  if (export_progress_time_ || (is_running && is_stage_waiting_for_disk())) {
    SegmentSet segments;
    replica.collect_applied_segments(segments);
    if (!segments.empty()) return true;
  }
  // After the seal nothing grows, and the export needs the disk.
  if (!is_running) return false;
  const ServerOptions& options = context_.get_options();
  return batch_count >= options.checkpoint_batch_count ||
         checkpoints_.get_age(replica.get_shard()) >= options.checkpoint_interval ||
         wal_due_shards_.contains(replica.get_shard());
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

}  // namespace spotps::server

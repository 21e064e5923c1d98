#include "server/replication/checkpoint_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/saturating.h"

namespace spotps::server {
namespace {

// The padding of a chunk's record to whole pages, and its headers.
constexpr uint64_t kMaxChunkOverheadBytes = base::kPageBytes + 64;

// A delta scans all rows, and its load passes over them. This also bounds the number of deltas.
uint64_t get_fixed_delta_cost(uint64_t row_bytes) { return row_bytes / 32 + 1; }

}  // namespace

CheckpointManager::CheckpointManager(NodeContext& context, ReplicaSet& replicas,
                                     DiskBudget& disk_budget, const WriteAheadLog& wal,
                                     const std::string& job_directory,
                                     std::function<bool(protocol::LogPosition)> verify_position,
                                     std::function<void()> on_finished)
    : context_(context),
      replicas_(replicas),
      disk_budget_(disk_budget),
      wal_(wal),
      directory_(context.get_file_system(), job_directory,
                 replicas.get_log().get_state().get_spec().job_id()),
      verify_position_(std::move(verify_position)),
      on_finished_(std::move(on_finished)) {}

void CheckpointManager::open(base::Task on_opened) {
  const auto shards = std::make_shared<std::vector<protocol::ShardId>>();
  context_.run_in_background(
      [this, shards]() -> Status {
        ASSIGN_OR_RETURN(*shards, directory_.open_directory());
        return {};
      },
      [this, shards, on_opened = std::move(on_opened)]() mutable {
        stored_shards_.insert(shards->begin(), shards->end());
        unloaded_shards_ = stored_shards_;
        is_open_ = true;
        on_opened();
      });
}

bool CheckpointManager::can_start_operation() const {
  return busy_shards_.size() < context_.get_options().max_checkpoint_count;
}

base::Duration CheckpointManager::get_age(protocol::ShardId shard) const {
  const auto entry = write_start_times_.find(shard);
  return context_.now() - (entry == write_start_times_.end() ? start_time_ : entry->second);
}

base::Duration CheckpointManager::get_stall_duration() const {
  base::Duration duration{};
  for (const auto& [shard, write] : writes_)
    duration = std::max(duration, context_.now() - write.progress_time);
  return duration;
}

// The first record and each table's last chunk take a page more. There is at most one further chunk
// for each row, which is the tighter bound if rows are larger than half of scan_chunk_bytes.
uint64_t CheckpointManager::estimate_base_bytes(const Replica& replica) const {
  const ShardExecutor::Sizes sizes = replica.get_executor()->get_sizes();
  const uint64_t table_count =
      std::min<uint64_t>(sizes.row_count, replicas_.get_schema()->get_table_count());
  return std::min(add_chunk_padding(sizes.packed_bytes, context_.get_options().scan_chunk_bytes),
                  sizes.packed_bytes + sizes.row_count * kMaxChunkOverheadBytes) +
         (table_count + 2) * base::kPageBytes;
}

uint64_t CheckpointManager::estimate_checkpoint_cost(const Replica& replica) const {
  const ShardExecutor::Sizes sizes = replica.get_executor()->get_sizes();
  return std::min(sizes.packed_bytes,
                  sizes.changed_bytes + get_fixed_delta_cost(sizes.packed_bytes));
}

uint64_t CheckpointManager::count_garbage_bytes(const Replica& replica) const {
  const protocol::ShardId shard = replica.get_shard();
  return std::min(
      disk_budget_.get_delta_bytes(shard),
      base::subtract_saturating(disk_budget_.get_file_bytes(shard), estimate_base_bytes(replica)));
}

const CheckpointManager::Chain* CheckpointManager::find_chain(const Replica& replica) const {
  const auto entry = chains_.find(replica.get_shard());
  const bool is_tracked =
      entry != chains_.end() && entry->second.executor.lock() == replica.get_executor();
  return is_tracked ? &entry->second : nullptr;
}

void CheckpointManager::load_checkpoint(const std::shared_ptr<Replica>& replica) {
  const protocol::ShardId shard = replica->get_shard();
  busy_shards_.insert(shard);
  unloaded_shards_.erase(shard);
  const auto rows = replicas_.make_empty_rows();
  const auto result = std::make_shared<Result<LoadedCheckpoint>>(LoadedCheckpoint());
  context_.run_in_background(
      [this, shard, rows, result] {
        *result = directory_.load_checkpoint(shard, *rows);
        if (result->ok()) rows->restart_change_tracking();
        return result->status().code() == ErrorCode::kDataLoss ? Status() : result->status();
      },
      [this, shard, replica, rows, result] {
        const Result<LoadedCheckpoint>& loaded = *result;
        if (!loaded.ok()) {
          spdlog::warn("{}; shard {} must be copied from another server", loaded.status().message(),
                       shard);
          replica->record_damaged_files();
          return finish_operation(shard);
        }
        if (!verify_position_(loaded->position)) return;
        const uint64_t delta_cost = get_fixed_delta_cost(rows->get_packed_bytes());
        replica->record_checkpoint(loaded->position.index);
        replicas_.install_rows(*replica, rows, loaded->position);
        chains_[shard] = {replica->get_executor(),
                          loaded->row_bytes + loaded->delta_count * delta_cost};
        disk_budget_.record_base_file(shard, loaded->base_bytes, /*keeps_spare=*/false);
        disk_budget_.record_delta_file(shard, loaded->delta_bytes);
        finish_operation(shard);
      });
}

bool CheckpointManager::try_start_checkpoint(const std::shared_ptr<Replica>& replica,
                                             double max_garbage_fraction, bool keeps_spare) {
  const uint64_t row_bytes = replica->get_executor()->get_sizes().packed_bytes;
  const uint64_t max_bytes = estimate_base_bytes(*replica);
  const uint64_t cost = estimate_checkpoint_cost(*replica);
  const Chain* const chain = find_chain(*replica);
  const bool is_delta = chain != nullptr && cost < row_bytes && max_garbage_fraction > 0 &&
                        static_cast<double>(chain->row_bytes + cost) <=
                            static_cast<double>(row_bytes) * (1 + max_garbage_fraction) &&
                        disk_budget_.try_start_delta(replica->get_shard(), max_bytes);
  if (!is_delta && !disk_budget_.try_start_base(replica->get_shard(), max_bytes)) return false;
  start_write(replica, is_delta, keeps_spare);
  return true;
}

void CheckpointManager::start_write(const std::shared_ptr<Replica>& replica, bool is_delta,
                                    bool keeps_spare) {
  const protocol::ShardId shard = replica->get_shard();
  busy_shards_.insert(shard);
  stored_shards_.insert(shard);
  write_start_times_[shard] = context_.now();
  Write& write = writes_[shard];
  write.replica = replica;
  write.position = replica->get_applied_position();
  write.is_delta = is_delta;
  write.keeps_spare = keeps_spare;
  write.chain.executor = replica->get_executor();
  write.progress_time = context_.now();
  if (is_delta) {
    write.chain.row_bytes = chains_.at(shard).row_bytes +
                            get_fixed_delta_cost(replica->get_executor()->get_sizes().packed_bytes);
  }
  // The scan restarts the tracking, so only a base can follow a write that does not finish.
  chains_.erase(shard);
  write.scan = std::make_unique<ShardScan>(
      context_, replica->get_executor(), table::RowFormat::kServer,
      is_delta ? table::ScanPurpose::kDelta : table::ScanPurpose::kBase);
  if (!idle_writers_.empty()) {
    write.writer = std::move(idle_writers_.back());
    idle_writers_.pop_back();
  }
  context_.run_in_background(
      [this, shard, &write] {
        return write.is_delta ? directory_.start_delta(shard, write.position, write.writer)
                              : directory_.start_checkpoint(shard, write.position, write.writer);
      },
      [this, &write] { read_next_chunk(write); });
}

void CheckpointManager::read_next_chunk(Write& write) {
  write.scan->read_chunk([this, &write](const ShardScan::Chunk& chunk) {
    write.next_chunk = chunk;
    continue_write(write);
  });
}

void CheckpointManager::continue_write(Write& write) {
  if (write.is_writing) return;
  if (!replicas_.contains_replica(*write.replica))
    return finish_operation(write.replica->get_shard());
  write.progress_time = context_.now();
  if (!write.next_chunk || must_yield(write)) return;
  const ShardScan::Chunk chunk = *std::exchange(write.next_chunk, std::nullopt);
  if (chunk.is_last || !chunk.packed_rows.empty()) write_chunk(write, chunk);
  if (!chunk.is_last) read_next_chunk(write);
}

// A last chunk is not delayed, and so neither is the sync of a small replica. Without a synced
// partner, the job's commits may be waiting for this checkpoint.
bool CheckpointManager::must_yield(const Write& write) const {
  return is_pacing_enabled_ && write.replica->is_awaiting_sync() &&
         write.replica->has_synced_partner() && !write.next_chunk->is_last &&
         wal_.get_queued_bytes() > 0 &&
         !pacer_.can_start_chunk(context_.now(), wal_.get_written_bytes());
}

void CheckpointManager::continue_paced_writes() {
  std::vector<protocol::ShardId> shards;
  for (const auto& [shard, write] : writes_) {
    if (write.next_chunk) shards.push_back(shard);
  }
  for (const protocol::ShardId shard : shards) continue_write(writes_.at(shard));
}

void CheckpointManager::write_chunk(Write& write, const ShardScan::Chunk& chunk) {
  const protocol::ShardId shard = write.replica->get_shard();
  write.chain.row_bytes += chunk.packed_rows.size();
  write.is_writing = true;
  pending_bytes_ += chunk.packed_rows.size();
  pacer_.start_chunk(chunk.packed_rows.size(), wal_.get_written_bytes());
  context_.run_in_background(
      [this, shard, &write, chunk] {
        return directory_.write_chunk(shard, chunk, write.writer, write.keeps_spare);
      },
      [this, shard, &write, is_last = chunk.is_last, byte_count = chunk.packed_rows.size(),
       start_time = context_.now()] {
        write.is_writing = false;
        pending_bytes_ -= byte_count;
        context_.get_disk_meter().record_write(byte_count, /*is_checkpoint=*/true, start_time,
                                               context_.now());
        pacer_.finish_chunk(start_time, context_.now());
        disk_budget_.record_checkpoint_progress(shard, write.writer.get_offset());
        is_last ? finish_write(write) : continue_write(write);
      });
}

void CheckpointManager::finish_write(Write& write) {
  const protocol::ShardId shard = write.replica->get_shard();
  write.replica->record_checkpoint(write.position.index);
  chains_[shard] = write.chain;
  if (write.is_delta) {
    disk_budget_.record_delta_file(shard, write.writer.get_offset());
  } else {
    disk_budget_.record_base_file(shard, write.writer.get_offset(), write.keeps_spare);
  }
  idle_writers_.push_back(std::move(write.writer));
  finish_operation(shard);
}

void CheckpointManager::remove_checkpoint(protocol::ShardId shard) {
  busy_shards_.insert(shard);
  chains_.erase(shard);
  context_.run_with_retries([this, shard] { return directory_.remove_checkpoint(shard); },
                            [this, shard] {
                              stored_shards_.erase(shard);
                              disk_budget_.remove_checkpoint_files(shard);
                              finish_operation(shard);
                            });
}

void CheckpointManager::finish_operation(protocol::ShardId shard) {
  writes_.erase(shard);
  disk_budget_.finish_checkpoint(shard);
  busy_shards_.erase(shard);
  on_finished_();
}

}  // namespace spotps::server

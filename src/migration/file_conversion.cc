#include "migration/file_conversion.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/ordered_tasks.h"
#include "migration/legacy_checkpoint.h"
#include "server/storage/checkpoint_directory.h"
#include "server/storage/wal_directory.h"

namespace spotps::migration {
namespace {

constexpr const char* kLegacyDirectoryName = "earlier";
constexpr uint64_t kWalChunkBytes = 4 << 20;

// Where the blocks of one slice are. A WAL can exceed the server's memory.
struct BlockLocation {
  size_t path_index = 0;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
};

// Keeps the last segment open. Not thread-safe.
class BlockReader {
 public:
  BlockReader(base::FileSystem& file_system, std::span<const std::string> segment_paths)
      : file_system_(file_system), segment_paths_(segment_paths) {}

  Result<base::Buffer> read_blocks(const BlockLocation& location) {
    const std::string& path = segment_paths_[location.path_index];
    if (!file_ || path_index_ != location.path_index) {
      ASSIGN_OR_RETURN(file_, file_system_.open_file(path, base::OpenMode::kRead));
      path_index_ = location.path_index;
    }
    base::Buffer blocks(location.byte_count);
    RETURN_IF_ERROR(file_->read_at(location.offset, blocks.span()));
    if (base::hash_bytes(blocks.span()) == location.checksum) return blocks;
    return server::make_corruption_error(path, location.offset, "a slice fails its checksum");
  }

 private:
  base::FileSystem& file_system_;
  std::span<const std::string> segment_paths_;
  std::unique_ptr<base::File> file_;
  size_t path_index_ = 0;
};

// What the earlier release has stored of one shard.
struct ShardHistory {
  protocol::ShardId shard = 0;
  std::optional<CheckpointFile> checkpoint;
  absl::flat_hash_map<protocol::AttemptId, BlockLocation> committed_blocks;
  // The log index of the checkpoint, or of the job's creation.
  protocol::LogIndex start_index = 0;
  // The last batch with commits that can be replayed; at least start_index.
  protocol::LogIndex end_index = 0;
};

class FileConverter {
 public:
  FileConverter(base::FileSystem& file_system, const server::RetainedLog& log,
                std::span<const protocol::ShardId> shards)
      : file_system_(file_system), log_(log), job_id_(log.get_state().get_spec().job_id()) {
    for (const protocol::ShardId shard : shards) {
      histories_[shard] = {.shard = shard, .start_index = log.get_state().get_created_index()};
    }
  }

  Status read_directory(const std::string& directory) {
    ASSIGN_OR_RETURN(const auto checkpoints, list_checkpoints(file_system_, directory, job_id_));
    for (const CheckpointFile& checkpoint : checkpoints) {
      RETURN_IF_ERROR(verify_position(checkpoint.position, directory));
      const auto entry = histories_.find(checkpoint.shard);
      has_foreign_shards_ |= entry == histories_.end();
      if (entry == histories_.end() || checkpoint.position.index <= entry->second.start_index) {
        continue;
      }
      entry->second.checkpoint = checkpoint;
      entry->second.start_index = checkpoint.position.index;
    }
    server::WalDirectory wal(file_system_, directory, job_id_);
    ASSIGN_OR_RETURN(const auto segments, wal.open_directory());
    for (const server::SegmentNumber segment : segments) {
      RETURN_IF_ERROR(index_segment(wal, segment, directory));
    }
    return {};
  }

  // Returns the shards that lack a commit, and whose files another holder may need.
  Result<std::vector<protocol::ShardId>> write_checkpoints(const std::string& job_directory,
                                                           int thread_count) {
    server::CheckpointDirectory target(file_system_, job_directory, job_id_);
    RETURN_IF_ERROR(target.open_directory().status());
    ASSIGN_OR_RETURN(const auto existing, list_checkpoints(file_system_, job_directory, job_id_));
    std::vector<const ShardHistory*> pending_histories;
    std::vector<protocol::ShardId> incomplete_shards;
    for (auto& [shard, history] : histories_) {
      if (!find_end_index(history) && (history.checkpoint || !history.committed_blocks.empty())) {
        incomplete_shards.push_back(shard);
      }
      const auto converted = std::ranges::find(existing, shard, &CheckpointFile::shard);
      const protocol::LogIndex converted_index = converted == existing.end()
                                                     ? log_.get_state().get_created_index()
                                                     : converted->position.index;
      if (history.end_index > converted_index && history.start_index >= log_.get_base_index()) {
        pending_histories.push_back(&history);
      }
    }
    RETURN_IF_ERROR(base::run_parallel_tasks(
        pending_histories.size(), thread_count,
        [&](uint64_t index) { return convert_shard(*pending_histories[index], target); }));
    spdlog::info("converted {} shards of an earlier release; {} staged attempts were not committed",
                 pending_histories.size(), uncommitted_attempt_ids_.size());
    return incomplete_shards;
  }

  // Whether the files have rows or commits of a shard that this server does not hold.
  bool has_foreign_shards() const { return has_foreign_shards_; }

 private:
  Status verify_position(protocol::LogPosition position, const std::string& directory) const {
    if (!log_.conflicts_with(position)) return {};
    return make_error(ErrorCode::kAborted,
                      "the files in {} depend on log batch {} with hash {:x}, which the log in "
                      "etcd lacks: etcd was rolled back or replaced",
                      directory, position.index, position.hash);
  }

  Status index_segment(const server::WalDirectory& wal, server::SegmentNumber segment,
                       const std::string& directory) {
    segment_paths_.push_back(wal.get_segment_path(segment));
    for (std::optional<uint64_t> offset = 0; offset;) {
      ASSIGN_OR_RETURN(
          const server::WalChunk chunk,
          wal.read_chunk(segment, *offset, kWalChunkBytes, server::kFirstRecordFormatVersion));
      for (size_t index = 0; index < chunk.entries.size(); ++index) {
        RETURN_IF_ERROR(add_entry(chunk.entries[index], chunk.payload_offsets[index], directory));
      }
      offset = chunk.next_offset;
    }
    return {};
  }

  // An attempt of an earlier release that is not committed now never will be: its term has ended.
  Status add_entry(const server::WalEntry& entry, uint64_t payload_offset,
                   const std::string& directory) {
    RETURN_IF_ERROR(verify_position(entry.position, directory));
    if (log_.get_state().get_attempt_outcome(entry.attempt_id) ==
        protocol::AttemptOutcome::kAborted) {
      uncommitted_attempt_ids_.insert(entry.attempt_id);
    }
    if (!log_.find_commit_index(entry.attempt_id)) return {};
    const Result<std::vector<LegacySlice>> slices = split_legacy_slices(entry.payload);
    if (!slices.ok()) {
      return make_error(ErrorCode::kDataLoss, "attempt {} in the WAL in {}: {}", entry.attempt_id,
                        directory, slices.status().message());
    }
    for (const LegacySlice& slice : *slices) {
      const auto history = histories_.find(slice.shard);
      has_foreign_shards_ |= history == histories_.end();
      if (history == histories_.end()) continue;
      const BlockLocation location{
          .path_index = segment_paths_.size() - 1,
          .offset =
              payload_offset + static_cast<uint64_t>(slice.blocks.data() - entry.payload.data()),
          .byte_count = slice.blocks.size(),
          .checksum = base::hash_bytes(slice.blocks.span())};
      history->second.committed_blocks.try_emplace(entry.attempt_id, location);
    }
    return {};
  }

  // Sets history.end_index, and returns whether the log has no later commit.
  bool find_end_index(ShardHistory& history) const {
    history.end_index = history.start_index;
    if (history.start_index < log_.get_base_index()) return false;
    for (auto index = history.start_index + 1; index <= log_.get_last_index(); ++index) {
      const server::LogEntry& batch = log_.get_entry(index);
      for (const server::LogEntry::Commit& commit : batch.commits) {
        if (!history.committed_blocks.contains(commit.attempt_id)) return false;
      }
      if (!batch.commits.empty()) history.end_index = index;
    }
    return true;
  }

  Status replay_batch(const ShardHistory& history, protocol::LogIndex index, BlockReader& reader,
                      LegacyShard& rows) const {
    const server::LogEntry& batch = log_.get_entry(index);
    for (const server::LogEntry::Commit& commit : batch.commits) {
      ASSIGN_OR_RETURN(const base::Buffer bytes,
                       reader.read_blocks(history.committed_blocks.at(commit.attempt_id)));
      ASSIGN_OR_RETURN(const auto blocks, decode_legacy_blocks(bytes.span()));
      for (const LegacyBlock& block : blocks) {
        RETURN_IF_ERROR(rows.apply_block(block, commit.staleness_fraction));
      }
    }
    const protocol::Clock previous_min_clock = log_.get_entry(index - 1).min_clock;
    if (batch.min_clock > previous_min_clock)
      rows.close_window(previous_min_clock, batch.min_clock);
    return {};
  }

  Status convert_shard(const ShardHistory& history, server::CheckpointDirectory& target) const {
    LegacyShard rows(log_.get_state().get_spec());
    if (history.checkpoint) {
      RETURN_IF_ERROR(load_legacy_checkpoint(file_system_, *history.checkpoint, rows));
    }
    BlockReader reader(file_system_, segment_paths_);
    for (auto index = history.start_index + 1; index <= history.end_index; ++index) {
      if (const Status error = replay_batch(history, index, reader, rows); !error.ok()) {
        return make_error(error.code(), "cannot replay log batch {} on shard {}: {}", index,
                          history.shard, error.message());
      }
    }
    server::RecordWriter writer;
    RETURN_IF_ERROR(
        target.start_checkpoint(history.shard, log_.get_entry(history.end_index).position, writer));
    return rows.write_chunks([&](const table::ShardCursor::Chunk& chunk) {
      return target.write_chunk(history.shard, chunk, writer);
    });
  }

  base::FileSystem& file_system_;
  const server::RetainedLog& log_;
  const uint64_t job_id_;
  std::vector<std::string> segment_paths_;
  std::map<protocol::ShardId, ShardHistory> histories_;
  absl::flat_hash_set<protocol::AttemptId> uncommitted_attempt_ids_;
  bool has_foreign_shards_ = false;
};

// Nothing is written to job_directory before this is durable, so either all of its files are of an
// earlier release, or none.
Status move_legacy_files(base::FileSystem& file_system, const std::string& job_directory,
                         const std::string& target_directory) {
  Status version_status = server::check_format_versions(file_system, job_directory);
  if (version_status.code() != ErrorCode::kFailedPrecondition) return version_status;
  ASSIGN_OR_RETURN(auto names, file_system.list_directory(job_directory));
  std::erase(names, kLegacyDirectoryName);
  const auto get_path = [](const std::string& directory, const std::string& name) {
    return fmt::format("{}/{}", directory, name);
  };
  RETURN_IF_ERROR(file_system.create_directories(target_directory));
  for (const std::string& name : names) {
    const std::string path = get_path(job_directory, name);
    const bool is_unused = name.ends_with(".spare") || name.ends_with(".tmp");
    RETURN_IF_ERROR(is_unused ? file_system.remove_path(path)
                              : file_system.rename_path(path, get_path(target_directory, name)));
  }
  RETURN_IF_ERROR(file_system.sync_directory(target_directory));
  return file_system.sync_directory(job_directory);
}

}  // namespace

Status convert_job_files(base::FileSystem& file_system, const std::string& job_directory,
                         const server::RetainedLog& log, std::span<const protocol::ShardId> shards,
                         int thread_count) {
  const std::string legacy_directory = fmt::format("{}/{}", job_directory, kLegacyDirectoryName);
  RETURN_IF_ERROR(move_legacy_files(file_system, job_directory, legacy_directory + "/local"));
  const Result<std::vector<std::string>> names = file_system.list_directory(legacy_directory);
  if (names.status().code() == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(names.status());

  FileConverter converter(file_system, log, shards);
  for (const std::string& name : *names) {
    RETURN_IF_ERROR(converter.read_directory(fmt::format("{}/{}", legacy_directory, name)));
  }
  ASSIGN_OR_RETURN(const auto incomplete_shards,
                   converter.write_checkpoints(job_directory, thread_count));
  // They may be the only copy, if the server has been started under another name.
  if (incomplete_shards.empty() && converter.has_foreign_shards()) return {};
  // Any files that a crash leaves reach no further than the new checkpoints, so they are not
  // loaded.
  if (incomplete_shards.empty()) return file_system.remove_path(legacy_directory);
  spdlog::warn(
      "shards {} lack commits, and will be copied from other servers. If none has them, see "
      "\"Upgrade with an unfinished job\" in the manual; {} is kept for that until the job ends",
      fmt::join(incomplete_shards, ", "), legacy_directory);
  return {};
}

}  // namespace spotps::migration

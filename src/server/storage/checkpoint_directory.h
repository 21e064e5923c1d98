#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "server/storage/record_file.h"
#include "table/shard_rows.h"

namespace spotps::server {

// Returns the most that packed rows take in a checkpoint. A chunk has whole rows, so it is at least
// half full, and is padded to whole pages.
inline uint64_t add_chunk_padding(uint64_t packed_bytes, uint64_t chunk_bytes) {
  return packed_bytes + 2 * packed_bytes * base::kPageBytes / chunk_bytes;
}

struct LoadedCheckpoint {
  protocol::LogPosition position;
  uint64_t base_bytes = 0;
  uint64_t delta_bytes = 0;
  uint64_t delta_count = 0;
  uint64_t row_bytes = 0;  // In all of these files.
};

// The checkpoint files of one job. A shard has a base with all its rows, and deltas with those that
// have changed since the previous file. A replaced base can be kept for the next one to overwrite,
// which is faster than freeing and allocating blocks. Blocking, and thread-safe across shards.
class CheckpointDirectory {
 public:
  CheckpointDirectory(base::FileSystem& file_system, std::string path, uint64_t job_id);

  // Creates the directory if needed, removes unfinished and replaced files, and returns the shards
  // present. Precedes the other calls.
  Result<std::vector<protocol::ShardId>> open_directory();

  // Inserts the rows of the base and its deltas into the empty rows. Returns kDataLoss if a file is
  // corrupt.
  Result<LoadedCheckpoint> load_checkpoint(protocol::ShardId shard, table::ShardRows& rows);

  // A base is written by start_checkpoint and then write_chunk for each chunk of a scan. The
  // last chunk durably replaces the shard's files. The previous base is kept only with keeps_spare.
  Status start_checkpoint(protocol::ShardId shard, protocol::LogPosition position,
                          RecordWriter& writer);
  // The same for a delta. Requires that this object has loaded or written the shard's last file.
  Status start_delta(protocol::ShardId shard, protocol::LogPosition position, RecordWriter& writer);
  Status write_chunk(protocol::ShardId shard, const table::ShardCursor::Chunk& chunk,
                     RecordWriter& writer, bool keeps_spare = true);

  // Removes the shard's checkpoint, finished or not.
  Status remove_checkpoint(protocol::ShardId shard);

 private:
  // Numbers the directory's checkpoints from 1, so that a file's earlier records are invalid.
  using Generation = uint64_t;

  struct UnfinishedFile {
    std::string path;  // Empty if there is none.
    Generation generation = 0;
    protocol::LogPosition position;
    bool is_delta = false;
  };

  struct ShardFiles {
    Generation base_generation = 0;  // 0 if there is no base.
    std::set<Generation> delta_generations;
    protocol::LogPosition position;  // Of the last file that was loaded or written.
    UnfinishedFile unfinished;
  };

  ShardFiles& get_shard_files(protocol::ShardId shard);
  std::string get_file_path(protocol::ShardId shard, Generation generation,
                            std::string_view suffix) const;
  std::string get_temporary_path(Generation generation) const;
  uint64_t get_file_id(protocol::ShardId shard, Generation generation) const {
    return base::mix64(base::mix64(~job_id_) + shard) + generation;
  }
  Status remove_deltas_before(protocol::ShardId shard, Generation generation);
  Status load_delta(protocol::ShardId shard, Generation generation, table::ShardRows& rows,
                    LoadedCheckpoint& loaded);
  Status start_file(protocol::ShardId shard, protocol::LogPosition position, bool is_delta,
                    RecordWriter& writer);
  Status publish_file(protocol::ShardId shard, bool keeps_spare);

  base::FileSystem& file_system_;
  const std::string path_;
  const uint64_t job_id_;

  std::mutex mutex_;  // Guards the members below, but not the values in shard_files_.
  std::map<protocol::ShardId, ShardFiles> shard_files_;
  Generation last_generation_ = 0;
  std::vector<std::string> spare_paths_;
};

}  // namespace spotps::server

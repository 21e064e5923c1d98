#pragma once

#include <string>
#include <vector>

#include "base/file_system.h"
#include "migration/legacy_shard.h"

// Checkpoints of versions 2 and 3 have the names and the first record of current ones. Each other
// record is u32 table, u16 is_last, u16 has_key_location and a chunk of (u64 key, row) pairs, in
// order of row ID. With has_key_location, the chunk is instead the u64 generation of a file
// shard-<shard>-<generation>.keys, the u64 offset of a record of keys there, their u64 checksum,
// and the rows alone.

namespace spotps::migration {

struct CheckpointFile {
  std::string directory;
  uint64_t job_id = 0;
  protocol::ShardId shard = 0;
  uint64_t generation = 0;
  protocol::LogPosition position;
};

// Returns the finished checkpoints in directory, of any version.
Result<std::vector<CheckpointFile>> list_checkpoints(base::FileSystem& file_system,
                                                     const std::string& directory, uint64_t job_id);

// Returns kDataLoss, naming file and offset, if a file is corrupt.
Status load_legacy_checkpoint(base::FileSystem& file_system, const CheckpointFile& checkpoint,
                              LegacyShard& rows);

}  // namespace spotps::migration

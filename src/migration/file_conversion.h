#pragma once

#include <span>
#include <string>

#include "base/file_system.h"
#include "server/replication/retained_log.h"

namespace spotps::migration {

// Implements ServerOptions::convert_job_files. It can be repeated after a crash or a power loss at
// any point. Each of thread_count threads has one shard and one slice in memory.
//
// It moves the files of releases 0.1.0 and 0.2.0 to job_directory/earlier/local, replays each of
// shards as far as the files in job_directory/earlier/* allow, and writes a current checkpoint. It
// then deletes those files, unless a shard lacks a commit: the commits may be divided among the
// shard's holders, and only the old files can be combined, because slices name rows by their order
// in them.
Status convert_job_files(base::FileSystem& file_system, const std::string& job_directory,
                         const server::RetainedLog& log, std::span<const protocol::ShardId> shards,
                         int thread_count);

}  // namespace spotps::migration

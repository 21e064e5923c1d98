#pragma once

#include <set>
#include <string>
#include <vector>

#include "models/store/model.pb.h"
#include "object_store/directory.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Writes durable parts of every shard of the sealed job in directory, in parallel. Servers that can
// reach the directory write their own shards; all others pass through this process. A shard whose
// holder fails, lags or sends corrupt data is written again from another holder.
//
// Returns table::kValueNotFinite if a row is not finite, and kUnavailable if a shard cannot be read
// for options.outage_timeout.
Result<std::vector<pb::ModelTable>> export_shards(const SubmitterOptions& options,
                                                  const pb::JobReply& job,
                                                  object_store::Directory& directory);

// The same for job.latest_snapshot(). The result has a second entry for each table, after all first
// ones, with the rows that a model omits. A shard has one scan, so any failure is final.
//
// The shards of servers_without_storage, by address, pass through this process. A server that
// cannot write to directory is added.
Result<std::vector<pb::ModelTable>> export_snapshot_shards(
    const SubmitterOptions& options, const pb::JobReply& job, object_store::Directory& directory,
    std::set<std::string>& servers_without_storage);

}  // namespace spotps::submit

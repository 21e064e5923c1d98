#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "models/store/model.pb.h"
#include "object_store/directory.h"
#include "submit/run_job.h"

namespace spotps::submit {

// Called on several threads at once, for each part with rows as soon as it is durable.
using PartCallback = absl::FunctionRef<Status(const pb::TableSpec&, const pb::ModelPart&)>;

// Writes durable parts of every shard of the sealed job in directory, in parallel. Servers that can
// reach a directory in S3 upload their shards; all others pass through this process. A shard whose
// holder fails, lags or sends corrupt data is written again from another holder.
//
// Returns kFailedPrecondition if a row is not finite, and kUnavailable if a shard cannot be read
// for options.outage_timeout.
Result<std::vector<pb::ModelTable>> export_shards(const RunOptions& options,
                                                  const pb::JobReply& job,
                                                  object_store::Directory& directory,
                                                  PartCallback on_part);

}  // namespace spotps::submit

#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "models/store/model.pb.h"
#include "submit/run_job.h"

namespace spotps::submit {

// Called on several threads at once, for each part with rows as soon as it is durable.
using PartCallback = absl::FunctionRef<Status(const pb::ModelPart&)>;

// Reads a snapshot of every shard of the sealed job, in parallel, and writes durable parts in
// directory. A shard whose holder fails, lags or sends corrupt data is read again from another
// holder in the current shard map.
//
// Returns kFailedPrecondition if a row is not finite, and kUnavailable if a shard cannot be read
// for options.outage_timeout.
Result<std::vector<pb::ModelTable>> export_shards(const RunOptions& options,
                                                  const pb::JobReply& job,
                                                  const std::string& directory,
                                                  PartCallback on_part);

}  // namespace spotps::submit

#pragma once

#include <vector>

#include "models/store/model.pb.h"
#include "object_store/directory.h"
#include "submit/run_options.h"

namespace spotps::submit {

// Writes durable parts of every shard of the sealed job in directory, in parallel. Servers that can
// reach the directory write their own shards; all others pass through this process. A shard whose
// holder fails, lags or sends corrupt data is written again from another holder.
//
// Returns table::kValueNotFinite if a row is not finite, and kUnavailable if a shard cannot be read
// for options.outage_timeout.
Result<std::vector<pb::ModelTable>> export_shards(const RunOptions& options,
                                                  const pb::JobReply& job,
                                                  object_store::Directory& directory);

}  // namespace spotps::submit

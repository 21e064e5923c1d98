#pragma once

#include <optional>

#include "data/manifest.h"
#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::migration {

// Makes a plan of input list its files as release 0.2.0 did.
void restore_legacy_file_order(data::InputOptions& input);

// Returns the lost workload of a job of release 0.2.0, given a new plan of the job's command.
// Returns nullopt unless the result has the size and checksum that spec has recorded.
std::optional<pb::Workload> rebuild_legacy_workload(const pb::JobSpec& spec, pb::Workload new_plan);

}  // namespace spotps::migration

#pragma once

#include "models/workload.pb.h"
#include "submit/job_command.h"

namespace spotps::submit {

// Returns the workload of stored_spec. If the submitter's files are lost, it makes the file list
// and the converted input again from command, and fails unless they have the job's sources.
//
// If is_sealed, and the input is lost with the file list, the result's manifests have no files.
Result<pb::Workload> recover_workload(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed);

}  // namespace spotps::submit

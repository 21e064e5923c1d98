#pragma once

#include "models/workload.pb.h"
#include "submit/job_command.h"

// Release 0.1.0 stored no fingerprint of the command, and no source of a converted file. Its jobs
// are compared on their files, input options and warm start.
namespace spotps::submit {

// Returns whether command is the job's own, for all that the job has recorded. Sets the source of
// each converted file in workload that command lists unchanged. Returns kOtherJobUnfinished if such
// a source has changed, or if a new file leaves the answer open.
Result<bool> match_unmarked_job(const JobCommand& command, const pb::JobSpec& spec,
                                pb::Workload& workload);

}  // namespace spotps::submit

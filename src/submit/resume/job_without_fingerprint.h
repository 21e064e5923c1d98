#pragma once

#include "models/workload.pb.h"
#include "submit/planning/job_command.h"

// Release 0.1.0 stored no fingerprint of the command, and no source of a converted file.
namespace spotps::submit {

// Sets the source of each converted file in manifest that command lists unchanged.
Status add_conversion_sources(const JobCommand& command, pb::Manifest& manifest);

// Returns kOtherJobUnfinished unless command's --data selects the files of workload. It may also
// select new ones only if the job is in --output, which shows that the command is no later night's.
Status check_input_without_fingerprint(const JobCommand& command, const pb::Workload& workload);

}  // namespace spotps::submit

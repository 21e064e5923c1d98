#pragma once

#include <map>
#include <string>

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Checks that each option that is set applies to the model and is in range, and returns the model.
Result<pb::ModelKind> validate_job_options(const JobOptions& options);

// Identifies the input by its contents' metadata, so that a changed file is a changed setting.
std::string describe_input(const pb::Manifest& manifest);

// Returns the settings that a resumed job must match, by option name without the dashes.
std::map<std::string, std::string> describe_job_settings(const JobOptions& options,
                                                         const pb::Workload& workload);

// Returns kOtherJobUnfinished, naming each setting that differs, unless requested_spec may resume
// the job of running_spec. Both come from prepare_job.
Status check_same_settings(const pb::JobSpec& running_spec, const pb::JobSpec& requested_spec);

}  // namespace spotps::submit

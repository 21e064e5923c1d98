#pragma once

#include <map>
#include <string>

#include "submit/planning/plan_job.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Returns a job that loads the model of run.init_model_directory, and scores job.input with it. Of
// job, it reads only input and server_count. Two such jobs have equal settings only if they write
// the same lines from the same units.
Result<pb::JobSpec> plan_scoring_job(const JobOptions& job, const SubmitterOptions& run,
                                     const std::string& part_directory);

// Returns whether the settings of a stored job or publication are those of the job of spec.
bool has_scoring_settings(std::map<std::string, std::string> settings, const pb::JobSpec& spec);

}  // namespace spotps::submit

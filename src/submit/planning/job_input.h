#pragma once

#include <string>

#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Returns options with what the model requires of its input: the intercept's key is reserved, and a
// warm start reads the input as its model did. init_model_directory may be empty.
Result<JobOptions> add_model_input_options(JobOptions options,
                                           const std::string& init_model_directory);

}  // namespace spotps::submit

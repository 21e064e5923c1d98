#pragma once

#include <string>

#include "submit/submitter_options.h"

// Finds the model that --init-model names.
namespace spotps::submit {

// Returns whether a value of --init-model has wildcards.
bool is_model_pattern(const std::string& location);

bool has_warm_start(const pb::JobSpec& spec);

// If options have a pattern, sets init_model_directory to its last published match in name order,
// other than the job's own model. If there is none, but the job's own model will match, the job is
// the first of a series and has no warm start.
Status select_last_init_model(SubmitterOptions& options);

// Returns whether select_last_init_model would still select options.init_model_directory.
Result<bool> has_last_init_model(const SubmitterOptions& options);

// Returns the model that spec was planned with, although a later one may have been published since.
// Requires has_warm_start(spec).
Result<std::string> locate_planned_init_model(const SubmitterOptions& options,
                                              const pb::JobSpec& spec);

}  // namespace spotps::submit

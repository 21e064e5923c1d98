#pragma once

#include "models/store/stored_model.h"
#include "submit/run_job.h"

namespace spotps::submit {

// Checks that a model can start the job of spec, and sets the spec's load units, initial example
// count and the setting that identifies the model.
Status plan_warm_start(const pb::ModelMetadata& metadata, pb::JobSpec& spec);

// Runs the job's units of clock -1, which assign the rows of options.init_model_directory, and
// returns when all are committed. A stop on stop_token ends it with kAborted.
Status load_warm_start(const RunOptions& options, const pb::JobSpec& spec,
                       const std::stop_token& stop_token);

}  // namespace spotps::submit

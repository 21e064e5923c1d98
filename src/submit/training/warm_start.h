#pragma once

#include "models/store/stored_model.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Checks that a model can start the job of spec, and sets the spec's load units, initial example
// count and the setting that identifies the model.
Status plan_warm_start(const pb::ModelMetadata& metadata, pb::JobSpec& spec);

// Runs the job's units of clock -1 in this process, alongside any worker that can read the model,
// and returns when all are committed.
Status load_warm_start(const SubmitterOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit

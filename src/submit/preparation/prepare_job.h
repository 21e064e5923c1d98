#pragma once

#include "submit/submitter_options.h"

namespace spotps::submit {

// Checks a custom job's validation input and the warm-start model, and returns spec with those and
// the prices filled in. Needs no cluster. Writes only a converted copy of compressed validation
// input, in the output directory.
Result<pb::JobSpec> prepare_job(const SubmitterOptions& options, pb::JobSpec spec);

// For the spec of an earlier command. If it is a custom job that lacks the clocks which score
// --init-model, and a new job with the limits of options would have them, appends them.
Status add_init_model_comparison(const SubmitterOptions& options, pb::JobSpec& spec);

}  // namespace spotps::submit

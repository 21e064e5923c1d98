#pragma once

#include "submit/planning/plan_job.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Scores job.input on the cluster with the model of run.init_model_directory, and publishes the
// lines of a local `predict`. Resumes the cluster's job if that is the same, and succeeds at once
// if the output has its result. Returns the codes of job_errors.h.
Status run_scoring_job(const JobOptions& job, SubmitterOptions run, bool waits_in_queue);

}  // namespace spotps::submit

#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Samples the input, searches the hyperparameters, and plans the table and the units of lr, fm or
// mf. Requires workload's model and manifest.
Status plan_predictive_job(const JobOptions& options, const std::string& scratch_directory,
                           pb::Workload& workload, pb::JobSpec& spec);

}  // namespace spotps::submit

#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Samples the input, searches the hyperparameters, and plans the table and the units of lr, fm or
// mf. Requires workload's model and manifest. Sets weight_variance_ratio, if given, to the result
// of measure_weight_variance_ratio.
Status plan_predictive_job(const JobOptions& options, const std::string& scratch_directory,
                           pb::Workload& workload, pb::JobSpec& spec,
                           float* weight_variance_ratio = nullptr);

}  // namespace spotps::submit

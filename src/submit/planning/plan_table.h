#pragma once

#include "models/workload.pb.h"
#include "submit/planning/input_profile.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Chooses the hyperparameters of lr, fm or mf: sets workload's training settings and returns the
// model's table. Requires workload's model and manifest.
Result<pb::TableSpec> plan_table(const JobOptions& options, const SampledRows& sample,
                                 InputProfile profile, pb::Workload& workload);

}  // namespace spotps::submit

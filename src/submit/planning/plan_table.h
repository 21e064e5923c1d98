#pragma once

#include "submit/planning/search.h"

namespace spotps::submit {

// Sets the dampings of workload's training settings. coupling is measure_feature_coupling's.
void plan_damping(const JobOptions& options, const SampledRows& sample, double coupling,
                  pb::Workload& workload);

// Returns the table of lr, fm or mf, and completes workload's training settings.
Result<pb::TableSpec> plan_table(const JobOptions& options, const Hyperparameters& parameters,
                                 pb::Workload& workload);

}  // namespace spotps::submit

#pragma once

#include "submit/planning/search.h"

namespace spotps::submit {

constexpr double kMinFactorDamping = 1.0 / 8;  // For each feature of a row.

// Sets the dampings of workload's training settings. Requires a normalized sample.
void plan_damping(const JobOptions& options, const SampledRows& sample, pb::Workload& workload);

// Returns the table of lr, fm or mf, and completes workload's training settings.
Result<pb::TableSpec> plan_table(const JobOptions& options, const Hyperparameters& parameters,
                                 pb::Workload& workload);

}  // namespace spotps::submit

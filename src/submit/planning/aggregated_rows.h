#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"
#include "submit/planning/sampled_rows.h"

// See journal/bugs/dominant-counts-need-epochs.md.
namespace spotps::submit {

// If the input is an aggregated log with a dominant row, and one shuffled unit can hold it, splits
// the sample's rows as workers will and returns TrainingSettings::max_copy_weight. Otherwise
// returns 0. Requires a sample that is not normalized.
float split_aggregated_rows(const JobOptions& options, const pb::Workload& workload,
                            SampledRows& sample);

}  // namespace spotps::submit

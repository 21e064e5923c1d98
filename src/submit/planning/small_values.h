#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"
#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// Sets small_value_keys and small_value_scales of workload.training. Small values are learnt only
// if they are scaled up, but rounding residue then gets a huge weight. So a key is scaled up fully
// if it explains labels that the other keys do not, and not at all if it may be residue and the
// sample shows no loss from that. For any other key, each run's count limits the scaling.
// Requires a sample that is not normalized, and workload's model, manifest and scales.
void plan_small_values(const JobOptions& options, const SampledRows& sample,
                       pb::Workload& workload);

}  // namespace spotps::submit

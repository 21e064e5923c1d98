#pragma once

// Frequent keys' factors need longer steps in a large job than the search's sample can show. They
// take those first, and shorter ones at the end, which remove the noise. See docs/models.md.

#include "models/training/local_model.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Returns the multiple of the searched rate at the start of a cold job. It is 1 for an input that
// the sample covers, and for any model but fm.
float get_initial_factor_rate_ratio(const pb::Workload& workload);

// Returns that multiple for spec's job. It approaches 1 as the share of a warm start's earlier
// examples grows.
float get_job_factor_rate_ratio(const pb::JobSpec& spec, const pb::Workload& workload);

// Rescales the part of each key's factor accumulator that exceeds initial_rate_ratio times
// initial_accumulator. remaining_fraction is the share of the job's rows that follow this pass.
void apply_factor_schedule(float initial_rate_ratio, float initial_accumulator,
                           float remaining_fraction, size_t key_count, const ModelArrays& model);

}  // namespace spotps::models

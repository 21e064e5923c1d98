#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Adds a custom job's tables to spec, and limits its units in flight if they take gradients. With
// input, it also fills workload and sets the partitions and clocks.
Status plan_custom_job(const JobOptions& options, const std::string& scratch_directory,
                       pb::Workload& workload, pb::JobSpec& spec);

}  // namespace spotps::submit

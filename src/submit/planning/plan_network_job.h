#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Plans the network, the tables and the units of dcn. Requires workload's model kind and manifest.
Status plan_network_job(const JobOptions& options, const std::string& scratch_directory,
                        pb::Workload& workload, pb::JobSpec& spec);

}  // namespace spotps::submit

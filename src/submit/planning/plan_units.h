#pragma once

#include "models/workload.pb.h"
#include "submit/planning/input_profile.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Chooses the unit sizes and order of a job with input. Sets workload's layout, and the partitions,
// clocks and in-flight limit of spec. Requires workload's model, manifest and
// training settings, and spec's table.
Status plan_units(const JobOptions& options, const InputProfile& profile, pb::Workload& workload,
                  pb::JobSpec& spec);

// Returns the partition count that keeps options.worker_count workers busy.
uint32_t get_fleet_partition_count(const JobOptions& options);

}  // namespace spotps::submit

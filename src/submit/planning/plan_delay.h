#pragma once

// The policy on delay: the limit on rows in flight, the size of a clock and the clock window.

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Returns the value of TrainingSettings.in_flight_fraction. second_half_gain is the search's.
// Requires workload's model, manifest, dampings and epoch count.
double choose_in_flight_fraction(const pb::Workload& workload, double second_half_gain);

// Returns the fraction of a built-in job's rows that one clock should have. Requires workload's
// model, manifest and training settings.
double get_clock_fraction(const pb::Workload& workload);

// Sets the in-flight limit, its ramp and taper, and the staleness bound of a built-in job with
// input. Requires spec's tables, partition_count, clock_count and estimated_example_count.
void plan_delay(const JobOptions& options, const pb::Workload& workload, pb::JobSpec& spec);

// Returns whether the job runs one unit at a time unless it has --partitions, whatever its epochs.
bool is_small_job(const pb::Workload& workload);

}  // namespace spotps::submit

#pragma once

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Returns the rows of the shortest pass that plan_units plans for a large predictive job.
double get_min_pass_row_count(const JobOptions& options, const pb::Workload& workload);

// Divides the input of a built-in model into units. Sets workload's layout, and the partitions,
// clocks and in-flight limit of spec. Requires workload's model and manifest.
Status plan_units(const JobOptions& options, uint32_t epoch_count, RowOrder order,
                  pb::Workload& workload, pb::JobSpec& spec);

void log_divided_units(double row_count, double planned_row_count);

// Lets an integer job without input merge its units into runs.
void plan_formula_runs(uint32_t keys_per_unit, pb::JobSpec& spec);

// Returns the most rows that one unit may have.
double get_max_unit_row_count(const pb::Workload& workload);

}  // namespace spotps::submit

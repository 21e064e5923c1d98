#pragma once

#include "models/workload.h"
#include "submit/planning/input_profile.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// Returns the limit on a unit's row count that gives a small job enough units.
double get_unit_size_limit(double total_row_count, const pb::TableSpec& table);

// The defaults of lr and fm suit large units and long delays. This adjusts them for a job that has
// neither: fully for the smallest one, and not at all from 400,000 rows on.
void adapt_to_small_job(const JobOptions& options, const InputProfile& profile,
                        pb::TableSpec& table, pb::Workload& workload);

// Removes the table's min_staleness_fraction, and reverts the settings that depend on it.
// Idempotent.
void remove_min_staleness(pb::TableSpec& table);

}  // namespace spotps::submit

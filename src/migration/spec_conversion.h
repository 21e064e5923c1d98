#pragma once

#include <absl/functional/function_ref.h>

#include "base/errors.h"
#include "models/workload.pb.h"
#include "protocol/interval_set.h"
#include "protocol/job.pb.h"

namespace spotps::migration {

// Sets the column groups, the training settings and the limit on units in flight of a job whose
// update rule has been replaced.
using UpdateRuleTuner = absl::FunctionRef<Status(pb::Workload&, pb::JobSpec&)>;

// Returns the estimated mean, at least 1.
double get_unit_row_count(const pb::JobSpec& spec);

// Returns the current form of the spec of a job of release 0.1.0 or 0.2.0, with an unpacked
// workload. It is valid only if committed_units has the index of every unit that is committed under
// spec.
Result<pb::JobSpec> convert_job_spec(pb::JobSpec spec, const protocol::IntervalSet& committed_units,
                                     UpdateRuleTuner tune_update_rule);

}  // namespace spotps::migration

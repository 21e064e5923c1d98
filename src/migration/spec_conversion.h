#pragma once

#include "base/errors.h"
#include "protocol/interval_set.h"
#include "protocol/job.pb.h"

namespace spotps::migration {

// Returns the current form of the spec of a job of release 0.1.0 or 0.2.0, with an unpacked
// workload. It is valid only if committed_units has the index of every unit that is committed under
// spec.
Result<pb::JobSpec> convert_job_spec(pb::JobSpec spec,
                                     const protocol::IntervalSet& committed_units);

// Implements ServerOptions::convert_tables: changes the tables as convert_job_spec does, if spec is
// of an earlier release.
Status convert_tables(pb::JobSpec& spec);

}  // namespace spotps::migration

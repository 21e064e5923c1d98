#pragma once

#include "models/workload.pb.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Writes a snapshot of the running job of spec after first_delay, and then after every
// options.snapshot_interval, until a stop is requested. It keeps the last two. A failed snapshot is
// logged, removed, and tried again sooner.
void write_snapshots(const SubmitterOptions& options, const pb::JobSpec& spec,
                     const pb::Workload& workload, base::Duration first_delay);

}  // namespace spotps::submit

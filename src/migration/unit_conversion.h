#pragma once

#include "models/workload.pb.h"
#include "protocol/interval_set.h"
#include "protocol/job.pb.h"

namespace spotps::migration {

// Replaces the unit layout of an earlier release's job with input, and adds splits to spec. The
// units whose indexes are not in committed_units together keep exactly their positions.
//
// Each unit also keeps its own, unless the layout has windows or strata. There, consecutive units
// are far apart in the input, and each clock would read a whole window.
void convert_units(const protocol::IntervalSet& committed_units, pb::Workload& workload,
                   pb::JobSpec& spec);

}  // namespace spotps::migration

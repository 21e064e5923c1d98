#pragma once

#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::submit {

// Rounds the clocks of spec up to a multiple of epoch_count, and returns those of one epoch.
int64_t align_clocks_to_epochs(uint32_t epoch_count, pb::JobSpec& spec);

// Divides the input into splits, and completes workload's layout so that each consists of whole
// units. The result does not depend on the fleet. Requires the manifest, the layout's epoch_count
// and shuffle_block_size, and the partitions and training clocks of spec. See
// journal/splits-input.md.
void plan_splits(pb::Workload& workload, pb::JobSpec& spec);

}  // namespace spotps::submit

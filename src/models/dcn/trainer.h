#pragma once

#include <memory>

#include "models/unit_trainer.h"
#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::models::dcn {

// Returns a trainer that pushes each Run's summed gradient at the pulled values; the servers'
// optimizers take the steps. workload must outlive it.
Result<std::unique_ptr<UnitTrainer>> make_trainer(const pb::JobSpec& spec,
                                                  const pb::Workload& workload);

}  // namespace spotps::models::dcn

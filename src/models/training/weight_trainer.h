#pragma once

#include "models/model.h"

namespace spotps::models {

// Returns the trainer of lr, fm and mf. workload must outlive it.
Result<std::unique_ptr<UnitTrainer>> make_weight_trainer(const pb::JobSpec& spec,
                                                         const pb::Workload& workload);

}  // namespace spotps::models

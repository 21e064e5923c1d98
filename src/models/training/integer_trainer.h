#pragma once

// The integer test mode; docs/models.md has the formulas.

#include "models/model.h"

namespace spotps::models {

constexpr size_t kIntegerDimension = 2;

// workload must outlive the trainer.
std::unique_ptr<UnitTrainer> make_integer_trainer(const pb::Workload& workload);

}  // namespace spotps::models

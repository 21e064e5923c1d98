#pragma once

// The integer test mode; docs/models.md has the formulas.

#include "models/model.h"

namespace spotps::models {

// The table of IntegerFormula.dense_row_count. Its updates are integers that are exact in
// kIntegerDenseBitCount bits, and float32 holds their sums exactly up to this many units.
constexpr uint32_t kIntegerDenseDimension = 4096;
constexpr uint32_t kIntegerDenseBitCount = 4;
constexpr int64_t kMaxIntegerDenseUnitCount = int64_t{1} << 21;

constexpr size_t kIntegerDimension = 2;

// workload must outlive the trainer.
std::unique_ptr<UnitTrainer> make_integer_trainer(const pb::Workload& workload);

}  // namespace spotps::models

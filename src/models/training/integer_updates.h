#pragma once

// The updates of the integer test mode; docs/models.md has the formulas.

#include <cstdint>
#include <vector>

#include "models/training/unit_examples.h"

namespace spotps::models {

constexpr size_t kIntegerDimension = 2;

// Replaces keys and updates with keys_per_unit keys, which may repeat, and a row for each.
void generate_integer_updates(const pb::IntegerFormula& formula, uint32_t partition, int64_t clock,
                              uint64_t attempt_id, std::vector<uint64_t>& keys,
                              std::vector<int64_t>& updates);

// Replaces updates with the occurrences of each of examples.keys in all rows and in clicked rows.
void count_feature_occurrences(const UnitExamples& examples, std::vector<int64_t>& updates);

}  // namespace spotps::models

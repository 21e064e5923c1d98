#pragma once

#include <span>
#include <vector>

#include "models/training/unit_examples.h"

namespace spotps::models {

// Returns each row's score on the first principal component of the unit's features, each divided by
// the root mean square of its nonzero values. The scores have an arbitrary sign and a mean square
// of 1, or are not finite if the features do not vary or overflow. The estimate is accurate only
// if that component dominates the others. nonzero_counts has each key's count of nonzero values.
std::vector<float> estimate_principal_scores(const UnitExamples& examples,
                                             std::span<const float> nonzero_counts);

}  // namespace spotps::models

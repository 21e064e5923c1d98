#pragma once

#include <memory>

#include "data/synthetic/row_generator.h"

namespace spotps::data {

// Sets the scales and the bias of spec. Training and held-out rows get the same values.
void calibrate_interaction_model(pb::SyntheticSpec& spec);

// Rows of 32 independent, skewed fields with 1 million keys in all. Rank-4 terms of six
// pairs of fields have 80% of the planted logit's variance.
std::unique_ptr<RowGenerator> make_interaction_generator(const pb::SyntheticSpec& spec);

}  // namespace spotps::data

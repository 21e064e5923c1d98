#pragma once

#include <vector>

#include "models/training/unit_examples.h"

namespace spotps::models {

// Smaller differences in magnitude often carry information, as in TF-IDF.
inline constexpr double kMaxScaleRatio = 3;

// Divides the labels, the row weights and each key's values by their scales, so that one set of
// rates suits any units of measurement. Replaces key_scales with the divisor of each key, or clears
// it if every value is 1.
void normalize_examples(const pb::TrainingSettings& training, UnitExamples& examples,
                        std::vector<float>& key_scales);

// Returns the largest magnitude with which a key that occurs once has the scale value_scale.
float get_max_value_of_input_scale(const pb::TrainingSettings& training);

}  // namespace spotps::models

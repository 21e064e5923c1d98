#pragma once

#include <algorithm>
#include <vector>

#include "models/training/unit_examples.h"
#include "models/value_ranges.h"

namespace spotps::models {

// Returns the weight with which a row is trained. Requires a label that is not normalized.
inline float limit_row_weight(const pb::WeightLimits& limits, float label, float weight) {
  const float limit =
      label > limits.label_threshold() ? limits.high_label_limit() : limits.low_label_limit();
  return limit > 0 ? std::min(weight, limit) : weight;
}

// Applies limit_row_weight to each row.
void limit_row_weights(const pb::WeightLimits& limits, UnitExamples& examples);

// Clamps the values. Then divides the labels, the row weights and each key's values by their
// scales, so that one set of rates suits any units of measurement. Replaces key_scales with the
// divisor of each key, or clears it if every value is 1.
void normalize_examples(const pb::TrainingSettings& training, const ValueRanges& ranges,
                        UnitExamples& examples, std::vector<float>& key_scales);

// Returns the largest magnitude with which a key that occurs once has the scale value_scale.
float get_max_value_of_input_scale(const pb::TrainingSettings& training);

}  // namespace spotps::models

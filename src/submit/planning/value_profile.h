#pragma once

#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// The defaults describe input whose values are all 1.
struct ValueProfile {
  bool has_real_values = false;
  // The median magnitude of a feature's nonzero values, but at most 1. Positive.
  double typical_magnitude = 1;
  // The 95th percentile of the values' magnitudes, from typical_magnitude to 1.
  double large_magnitude = 1;
  double root_mean_square = 1;  // Positive.
  // The largest eigenvalue of the normalized Gram matrix of the frequent real-valued features: 1 if
  // they are independent with mean 0, and k if k of them move together or share a large mean.
  double coupling = 1;
  // The part of coupling that the features' means alone would cause.
  double mean_coupling = 0;
  // The share of the nonzero values whose key has few of them in the sample and is not binary.
  double rare_value_fraction = 0;
};

// Returns whether large_magnitude is well above typical_magnitude.
bool has_varying_magnitudes(const ValueProfile& profile);

// Returns whether the magnitudes vary and many of them belong to rare keys, as in TF-IDF vectors.
bool has_rare_values(const ValueProfile& profile);

ValueProfile profile_values(const SampledRows& sample);

}  // namespace spotps::submit

#pragma once

#include "submit/planning/sampled_rows.h"
#include "submit/planning/value_profile.h"

namespace spotps::submit {

// Estimates from short runs of rows across the input.
struct InputProfile {
  double label_mean = 0;    // Strictly between 0 and 1 for binary labels.
  double label_stddev = 1;  // Positive.
  // Consecutive rows mostly have the same label, so a contiguous unit would not be a fair sample.
  bool is_grouped_by_label = false;
  // How many features two rows share, beyond chance, if they share one: 1 for independent features,
  // and about k if k fields repeat one value. From 1 to 25.
  double redundancy = 1;
  uint32_t median_row_length = 0;
  // Rows above this length are outliers, which redundancy ignores.
  uint32_t long_row_length = 0;
  double long_row_feature_fraction = 0;
  // The share of a row's features, at the end of the input, that are frequent there and absent
  // from an earlier part. 0 for input that is not read in order.
  double late_feature_fraction = 0;
  ValueProfile values;
};

// Returns the factor, from 1 to 10, by which features that move together reduce the tolerable work
// in flight.
double get_coupling_sensitivity(const InputProfile& profile);

// Returns the factor, from 1 to 4, by which frequent keys that appear late need more clocks. They
// get no ramp and little damping, so they overshoot until the first of their updates is read.
double get_drift_sensitivity(const InputProfile& profile);

InputProfile profile_input(const SampledRows& sample, pb::LabelType label_type);

}  // namespace spotps::submit

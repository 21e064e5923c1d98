#pragma once

#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// Returns the largest share of a row's features that occur or vary together, in [0, 1]: about g / L
// if g of L fields are duplicates. It is the top eigenvalue of the frequent features' normalized
// covariance. Requires normalized values.
double measure_feature_coupling(const SampledRows& sample);

// Returns the share of the rows that have a frequent key: the mean of the keys' shares, weighted by
// their squares. The intercept does not count.
double measure_dominant_frequency(const SampledRows& sample);

}  // namespace spotps::submit

#pragma once

#include <vector>

#include "submit/planning/search.h"

// A sample has too few rows of a rare key to show what the job learns about it. This extrapolates
// the effect of the weights' rate to the whole job. journal/bugs/search-ignores-rare-keys.md has
// the formulas.
namespace spotps::submit {

// The keys with similar counts in the sample.
struct KeyClass {
  double feature_count = 0;    // In a row. Keys that always occur together count as one.
  double copy_count = 1;       // The number of keys that always occur together.
  double curvature = 0;        // Of one occurrence.
  double job_count = 0;        // The expected occurrences of a key in one epoch of the job.
  double weight_variance = 0;  // Of the true weights. 0 for keys that the sample learns.
};

struct KeyClasses {
  std::vector<KeyClass> classes;
  double mean_loss = 0;  // Of the sample's rows, without the rare keys.
};

// Trains the frequent keys with parameters, and measures how the residuals of each rare key's rows
// correlate. Requires a normalized sample with binary labels.
KeyClasses measure_key_classes(const SampledRows& sample, const pb::Workload& workload,
                               const Hyperparameters& parameters);

// Returns parameters with a higher learning rate, and its initial accumulator, if that clearly
// lowers the expected loss of the whole job. Otherwise returns them unchanged.
Hyperparameters raise_rate_for_rare_keys(const KeyClasses& keys, Hyperparameters parameters);

}  // namespace spotps::submit

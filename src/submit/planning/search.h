#pragma once

#include <algorithm>

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"
#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// For normalized labels, weights and values.
struct Hyperparameters {
  float learning_rate = 0;
  float initial_accumulator = 0;
  float factor_learning_rate = 0;
  float factor_initial_accumulator = 0;
  float max_factor_stddev = 0;
  float factor_decay = 0;
  float cooldown_row_count = 0;
  uint32_t epoch_count = 1;
  RowOrder order = RowOrder::kTime;
  // The held-out loss in the middle of the job over that at its end, minus 1. Extrapolated from the
  // sample as 1 / sqrt(rows).
  double second_half_gain = 1;

  // Of the initial factors. Noise that is larger than their steps would remain in the model.
  float get_factor_stddev() const { return std::min(factor_learning_rate / 2, max_factor_stddev); }
};

// Chooses what options leaves unset: trains candidates sequentially on the sample, in parallel, and
// scores them on its validation rows or, if it has none, on rows that it holds out. Deterministic.
// A warm start with real labels mostly keeps the rates of options.initial_model.
// Requires a normalized sample, and workload's model, manifest and scales.
Hyperparameters search_hyperparameters(const JobOptions& options, const pb::Workload& workload,
                                       const SampledRows& sample);

// Returns the held-out loss of the search's first candidate. Same requirements.
double measure_default_loss(const JobOptions& options, const pb::Workload& workload,
                            const SampledRows& sample);

}  // namespace spotps::submit

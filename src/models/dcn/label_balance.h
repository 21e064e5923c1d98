#pragma once

// The dense layers are unstable if one label's rows are far heavier than the other's. Such a job
// trains on equally heavy labels, which multiplies the odds of every row by one known factor. See
// journal/bugs/dcn-heavy-label-is-rejected.md.

#include <array>
#include <span>

#include "models/dcn/run.h"

namespace spotps::models::dcn {

// Sets label_weight_scales if the weights make one label far rarer than its rows are. The arguments
// have an element for the label 0 and one for 1. Requires a single label that is never
// fractional, and rows that are not split.
void plan_label_balance(std::array<double, 2> row_counts, std::array<double, 2> weight_sums,
                        pb::TrainingSettings& training);

// Returns the divisor of the weight of a row with this label.
inline float get_weight_scale(const pb::TrainingSettings& training, float label) {
  return training.label_weight_scales().empty() ? training.weight_scale()
                                                : training.label_weight_scales(label > 0.5);
}

// Returns the job's network, with the logit offset for the divided weights.
pb::DcnSettings make_trained_settings(const pb::Workload& workload);

// Takes the logits and the loss sum of that network for the run. Reports the model's predictions to
// unit, and returns the run's metrics with the model's loss.
UnitMetrics report_run(const pb::TrainingSettings& training, const Run& run,
                       std::span<const float> logits, double loss_sum, Unit& unit);

}  // namespace spotps::models::dcn

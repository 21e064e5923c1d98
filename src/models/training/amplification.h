#pragma once

// How a pass accounts for the passes that are in flight with it. See docs/models.md.

#include <cmath>
#include <span>

#include "models/training/local_model.h"

namespace spotps::models {

// The mean second derivative of a row's loss along a unit gradient step of all its weights, and of
// all its factors.
struct RowCurvatures {
  float weights = 0;
  float factors = 0;
};

// Sets the amplification of each key of model. occurrence_counts has the sum of each key's squared
// values in the pass; its last element is the intercept's.
void set_amplifications(const LearnerSettings& settings, RowCurvatures curvatures,
                        double concurrent_pass_count, std::span<const float> occurrence_counts,
                        const LocalModel& model);

// Returns c, the share of the concurrent changes that a push replaces. damped_rate is the group's
// learning rate times its damping per feature.
inline float compute_contraction(float damped_rate, const GroupState& state) {
  const float curvature = damped_rate * state.amplified_curvature;
  return curvature / (state.amplification * (curvature + std::sqrt(state.accumulator)));
}

}  // namespace spotps::models

#pragma once

// The logistic model from which the click generators draw their labels.

#include <cmath>
#include <span>

#include "data/manifest.pb.h"

namespace spotps::data {

inline constexpr int kCalibrationRowCount = 32768;

// The planted logit's terms before scaling.
struct LogitTerms {
  double linear = 0;
  double pairwise = 0;
  double offset = 0;  // Is not scaled.
};

inline double compute_click_probability(const pb::SyntheticSpec& spec, const LogitTerms& terms) {
  const double logit = spec.bias() + spec.linear_scale() * terms.linear +
                       spec.pairwise_scale() * terms.pairwise + terms.offset;
  return 1 / (1 + std::exp(-logit));
}

// Sets the scales and the bias of spec so that, over samples, the scaled terms have the given
// standard deviations and the mean probability is click_rate.
void fit_planted_model(std::span<const LogitTerms> samples, double linear_deviation,
                       double pairwise_deviation, pb::SyntheticSpec& spec);

}  // namespace spotps::data

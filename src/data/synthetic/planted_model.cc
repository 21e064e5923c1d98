#include "data/synthetic/planted_model.h"

#include <algorithm>

namespace spotps::data {
namespace {

// Returns the factor that gives term the standard deviation, and subtracts its mean from bias.
double fit_scale(std::span<const LogitTerms> samples, double LogitTerms::*term, double deviation,
                 double& bias) {
  double mean = 0;
  for (const LogitTerms& terms : samples) mean += terms.*term / samples.size();
  double variance = 0;
  for (const LogitTerms& terms : samples) {
    variance += std::pow(terms.*term - mean, 2) / samples.size();
  }
  const double scale = variance < 1 ? 0 : deviation / std::sqrt(variance);
  bias -= scale * mean;
  return scale;
}

}  // namespace

void fit_planted_model(std::span<const LogitTerms> samples, double linear_deviation,
                       double pairwise_deviation, pb::SyntheticSpec& spec) {
  double bias = std::log(spec.click_rate() / (1 - spec.click_rate()));
  spec.set_linear_scale(fit_scale(samples, &LogitTerms::linear, linear_deviation, bias));
  spec.set_pairwise_scale(fit_scale(samples, &LogitTerms::pairwise, pairwise_deviation, bias));
  spec.set_bias(bias);
  for (int iteration = 0; iteration < 8; ++iteration) {  // Newton's method.
    double excess = 0;
    double derivative = 0;
    for (const LogitTerms& terms : samples) {
      const double probability = compute_click_probability(spec, terms);
      excess += probability - spec.click_rate();
      derivative += probability * (1 - probability);
    }
    spec.set_bias(spec.bias() - std::clamp(excess / derivative, -1.0, 1.0));
  }
}

}  // namespace spotps::data

#include "submit/planning/value_profile.h"

#include <Eigen/SparseCore>
#include <algorithm>
#include <cmath>

namespace spotps::submit {
namespace {

using Eigen::ArrayXd;
using Eigen::VectorXd;

constexpr double kMinMagnitude = 1e-6;
constexpr double kMinFrequentKeyCount = 32;  // Occurrences in the sample.

// Sums over each key's occurrences.
struct KeyMoments {
  ArrayXd counts;
  ArrayXd nonzero_counts;
  ArrayXd sums;
  ArrayXd square_sums;
};

KeyMoments compute_key_moments(const SampledRows& sample) {
  const ArrayXd zeros = ArrayXd::Zero(sample.key_count);
  KeyMoments moments = {zeros, zeros, zeros, zeros};
  for (size_t offset = 0; offset < sample.values.size(); ++offset) {
    const uint32_t key = sample.key_indexes[offset];
    const double value = sample.values[offset];
    moments.counts[key] += 1;
    moments.nonzero_counts[key] += value != 0;
    moments.sums[key] += value;
    moments.square_sums[key] += value * value;
  }
  return moments;
}

// Of the magnitudes other than 0. Requires that there is one.
double find_quantile(std::vector<float> values, double fraction) {
  std::erase(values, 0.0F);
  const auto quantile = values.begin() + static_cast<ptrdiff_t>(fraction * values.size());
  std::ranges::nth_element(values, quantile, {}, [](float value) { return std::abs(value); });
  return std::abs(*quantile);
}

// The median, over the nonzero values, of the root mean square of their key's nonzero values.
double find_median_magnitude(const SampledRows& sample, const KeyMoments& moments) {
  const ArrayXd magnitudes = (moments.square_sums / moments.nonzero_counts).sqrt();
  std::vector<float> occurrences;
  occurrences.reserve(sample.key_indexes.size());
  for (size_t offset = 0; offset < sample.values.size(); ++offset) {
    if (sample.values[offset] != 0) occurrences.push_back(magnitudes[sample.key_indexes[offset]]);
  }
  return find_quantile(std::move(occurrences), 0.5);
}

// Each feature is divided by its root mean square, as AdaGrad sees it. Rare keys are left out,
// because they correlate by chance, and so are keys whose value hardly varies.
ArrayXd compute_square_scales(const KeyMoments& moments) {
  constexpr double kMinRelativeVariance = 1e-4;
  const ArrayXd relative_variances =
      1 - moments.sums.square() / (moments.counts * moments.square_sums);
  return (moments.counts >= kMinFrequentKeyCount && relative_variances > kMinRelativeVariance)
      .select(moments.square_sums.inverse(), 0);
}

// Power iteration.
double estimate_coupling(const SampledRows& sample, const ArrayXd& square_scales) {
  constexpr int kIterationCount = 5;
  const Eigen::Map<const Eigen::SparseMatrix<float, Eigen::RowMajor>> features(
      sample.get_row_count(), sample.key_count, sample.values.size(),
      reinterpret_cast<const int*>(sample.row_offsets.data()),
      reinterpret_cast<const int*>(sample.key_indexes.data()), sample.values.data());
  VectorXd scores = VectorXd::Ones(sample.get_row_count());
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const ArrayXd products = features.cast<double>().transpose() * scores.normalized();
    scores = features.cast<double>() * (products * square_scales).matrix();
  }
  return std::max(scores.norm(), 1.0);
}

}  // namespace

bool has_varying_magnitudes(const ValueProfile& profile) {
  constexpr double kMinMagnitudeRatio = 1.5;
  return profile.large_magnitude >= kMinMagnitudeRatio * profile.typical_magnitude;
}

bool has_rare_values(const ValueProfile& profile) {
  constexpr double kMinRareValueFraction = 0.2;
  return has_varying_magnitudes(profile) && profile.rare_value_fraction >= kMinRareValueFraction;
}

ValueProfile profile_values(const SampledRows& sample) {
  if (sample.values.empty()) return {};
  const KeyMoments moments = compute_key_moments(sample);
  // A feature that is written as 0 is the same as an absent one.
  const double nonzero_count = moments.nonzero_counts.sum();
  if (nonzero_count == 0) return {.has_real_values = true};
  const double mean_square = moments.square_sums.sum() / nonzero_count;
  const double median = std::clamp(find_median_magnitude(sample, moments), kMinMagnitude, 1.0);
  const ArrayXd square_scales = compute_square_scales(moments);
  const double rare_count = (moments.nonzero_counts < kMinFrequentKeyCount &&
                             moments.square_sums != moments.nonzero_counts)
                                .select(moments.nonzero_counts, 0)
                                .sum();
  return {.has_real_values = true,
          .typical_magnitude = median,
          .large_magnitude = std::clamp(find_quantile(sample.values, 0.95), median, 1.0),
          .root_mean_square = std::max(std::sqrt(mean_square), kMinMagnitude),
          .coupling = estimate_coupling(sample, square_scales),
          .mean_coupling = (moments.sums.square() * square_scales).sum() / sample.get_row_count(),
          .rare_value_fraction = rare_count / nonzero_count};
}

}  // namespace spotps::submit

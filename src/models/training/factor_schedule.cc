#include "models/training/factor_schedule.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {
namespace {

constexpr double kMaxRateRatio = 3;

// Returns the input's size over that of the search's sample; at least 1, and 1 for any model but
// fm.
double get_size_ratio(const pb::Workload& workload) {
  constexpr double kSampleFeatureCount = 1 << 23;
  if (workload.model().kind() != pb::MODEL_FM) return 1;
  const pb::Manifest& manifest = workload.manifest();
  const double feature_count =
      static_cast<double>(manifest.estimated_row_count()) * manifest.mean_feature_count();
  return std::max(feature_count / kSampleFeatureCount, 1.0);
}

double get_cold_rate_ratio(const pb::Workload& workload) {
  return std::min(std::sqrt(get_size_ratio(workload)), kMaxRateRatio);
}

}  // namespace

FactorMultipliers get_factor_multipliers(const pb::Workload& workload) {
  const double excess_ratio = std::max(get_size_ratio(workload) / std::pow(kMaxRateRatio, 2), 1.0);
  // The rate follows the accumulator as in the search, until the last steps have the searched rate.
  return {.learning_rate = std::sqrt(std::min(std::sqrt(excess_ratio), kMaxRateRatio)),
          .initial_accumulator = excess_ratio,
          .initial_stddev = 1 / std::sqrt(get_cold_rate_ratio(workload))};
}

float get_initial_factor_rate_ratio(const pb::JobSpec& spec, const pb::Workload& workload) {
  const auto earlier_count = static_cast<double>(spec.initial_example_count());
  const double total_count = earlier_count + static_cast<double>(spec.estimated_example_count());
  return static_cast<float>(
      std::lerp(get_cold_rate_ratio(workload), 1.0, earlier_count / std::max(total_count, 1.0)));
}

void apply_factor_schedule(float initial_rate_ratio, float initial_accumulator,
                           float remaining_fraction, size_t key_count, const ModelArrays& model) {
  if (initial_rate_ratio == 1) return;
  const float rate_ratio =
      std::lerp(1 / std::sqrt(initial_rate_ratio), initial_rate_ratio, remaining_fraction);
  const float multiplier = 1 / (rate_ratio * rate_ratio);
  const float threshold = initial_rate_ratio * initial_accumulator;
  for (size_t key = 0; key < key_count; ++key) {
    float& accumulator = model.get_states(key)[1].accumulator;
    accumulator =
        std::min(accumulator, threshold) + multiplier * std::max(accumulator - threshold, 0.0F);
  }
}

}  // namespace spotps::models

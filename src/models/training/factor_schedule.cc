#include "models/training/factor_schedule.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {

float get_initial_factor_rate_ratio(const pb::Workload& workload) {
  constexpr double kSampleFeatureCount = 1 << 23;
  constexpr double kMaxRateRatio = 6;
  if (workload.model().kind() != pb::MODEL_FM) return 1;
  const pb::Manifest& manifest = workload.manifest();
  const double feature_count =
      static_cast<double>(manifest.estimated_row_count()) * manifest.mean_feature_count();
  return static_cast<float>(
      std::clamp(std::sqrt(feature_count / kSampleFeatureCount), 1.0, kMaxRateRatio));
}

float get_job_factor_rate_ratio(const pb::JobSpec& spec, const pb::Workload& workload) {
  const auto earlier_count = static_cast<float>(spec.initial_example_count());
  const float total_count = earlier_count + static_cast<float>(spec.estimated_example_count());
  return std::lerp(get_initial_factor_rate_ratio(workload), 1.0F,
                   earlier_count / std::max(total_count, 1.0F));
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

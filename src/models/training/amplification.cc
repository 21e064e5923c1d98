#include "models/training/amplification.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::models {
namespace {

// The largest share of its own residual that a row's amplified step corrects. 2 would be unstable.
constexpr float kMaxRowGain = 0.5F;
// The fields of this many keys are gathered, so that their arithmetic vectorizes.
constexpr size_t kBatchSize = 64;

}  // namespace

SPOTPS_VECTORIZED [[gnu::flatten]] void set_amplifications(const LearnerSettings& settings,
                                                           RowCurvatures curvatures,
                                                           double concurrent_pass_count,
                                                           std::span<const float> occurrence_counts,
                                                           const LocalModel& model) {
  const auto get_history = [&](float accumulator) {
    return std::max(accumulator - settings.initial_accumulator, 0.0F);
  };
  const float count_per_history =
      occurrence_counts.back() /
      (get_history(model.get_states(occurrence_counts.size() - 1)->accumulator) + 1);
  const auto other_pass_count = static_cast<float>(concurrent_pass_count - 1);
  const float weight_limit = kMaxRowGain / (settings.learning_rate * curvatures.weights);
  const float factor_limit =
      settings.factor_count > 0 ? kMaxRowGain / (settings.factor_learning_rate * curvatures.factors)
                                : 0;
  for (size_t first_key = 0; first_key < occurrence_counts.size(); first_key += kBatchSize) {
    const size_t count = std::min(kBatchSize, occurrence_counts.size() - first_key);
    std::array<float, kBatchSize> max_amplifications;
    for (size_t group = 0; group < model.group_count; ++group) {
      std::array<float, kBatchSize> values;
      for (size_t index = 0; index < count; ++index) {
        base::prefetch_line(model.get_states(first_key + index + kBatchSize));
        values[index] = model.get_states(first_key + index)[group].accumulator;
      }
      // Other passes have the key at its past frequency. Any more occurrences are this pass's own,
      // as with a user's adjacent rows.
      for (size_t index = 0; group == 0 && index < count; ++index) {
        const float expected_count = get_history(values[index]) * count_per_history;
        const float shared_fraction =
            std::min(1.0F, expected_count / occurrence_counts[first_key + index]);
        max_amplifications[index] = 1 + other_pass_count * shared_fraction;
      }
      const float limit = group == 0 ? weight_limit : factor_limit;
      for (size_t index = 0; index < count; ++index) {
        const float amplification = std::max(limit * std::sqrt(values[index]), 1.0F);
        values[index] = std::min(amplification, max_amplifications[index]);
      }
      for (size_t index = 0; index < count; ++index) {
        model.get_states(first_key + index)[group].amplification = values[index];
      }
    }
  }
}

}  // namespace spotps::models

#include "models/training/amplification.h"

#include <algorithm>

namespace spotps::models {
namespace {

// The largest share of its own residual that a row's amplified step corrects. 2 would be unstable.
constexpr float kMaxRowGain = 0.5F;

}  // namespace

void set_amplifications(const LearnerSettings& settings, RowCurvatures curvatures,
                        double concurrent_pass_count, std::span<const float> occurrence_counts,
                        const LocalModel& model) {
  const auto get_history = [&](size_t key) {
    return std::max(model.get_states(key)->accumulator - settings.initial_accumulator, 0.0F);
  };
  const float count_per_history =
      occurrence_counts.back() / (get_history(occurrence_counts.size() - 1) + 1);
  const auto other_pass_count = static_cast<float>(concurrent_pass_count - 1);
  const float weight_limit = kMaxRowGain / (settings.learning_rate * curvatures.weights);
  const float factor_limit =
      settings.factor_count > 0 ? kMaxRowGain / (settings.factor_learning_rate * curvatures.factors)
                                : 0;
  for (size_t key = 0; key < occurrence_counts.size(); ++key) {
    // Other passes have the key at its past frequency. Any more occurrences are this pass's own, as
    // with a user's adjacent rows.
    const float expected_count = get_history(key) * count_per_history;
    const float shared_fraction = std::min(1.0F, expected_count / occurrence_counts[key]);
    const auto set_amplification = [&](GroupState& state, float limit) {
      state.amplification = std::clamp(limit * std::sqrt(state.accumulator), 1.0F,
                                       1 + other_pass_count * shared_fraction);
    };
    set_amplification(model.get_states(key)[0], weight_limit);
    if (settings.factor_count > 0) set_amplification(model.get_states(key)[1], factor_limit);
  }
}

}  // namespace spotps::models

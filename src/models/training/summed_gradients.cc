#include "models/training/summed_gradients.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "models/model.h"
#include "models/training/local_pass.h"

namespace spotps::models {
namespace {

constexpr float kStepSize = 0x1p-16F;
// These jobs were planned for a tenth of the gradient along the directions that all keys share.
constexpr float kCenteringRatio = 10;
constexpr double kFactorCenteringRatio = 16;

struct KeyStatistics {
  float count = 0;
  float square_sum = 0;
};

std::vector<KeyStatistics> compute_key_statistics(const UnitExamples& examples) {
  std::vector<KeyStatistics> statistics(examples.keys.size());
  for (size_t offset = 0; offset < examples.get_feature_count(); ++offset) {
    const float value = examples.values.empty() ? 1 : examples.values[offset];
    statistics[examples.key_indexes[offset]].count += value != 0 ? 1 : 0;
    statistics[examples.key_indexes[offset]].square_sum += value * value;
  }
  statistics.back().count = statistics.back().square_sum = examples.get_row_count();
  return statistics;
}

}  // namespace

SummedGradients::SummedGradients(const pb::JobSpec& spec, const pb::Workload& workload)
    : table_(spec.tables(kModelTable)),
      training_(workload.training()),
      has_squared_loss_(get_model(workload.model().kind()).has_real_labels()),
      model_({.has_squared_loss = has_squared_loss_,
              .has_accumulators = false,
              .factor_count = workload.model().factor_count(),
              .learning_rate = kStepSize,
              .factor_learning_rate = kStepSize,
              .factor_decay = training_.factor_decay(),
              .mean_row_length = static_cast<float>(workload.manifest().mean_feature_count())}) {
  if (!has_squared_loss_) training_.set_label_stddev(1);
}

Result<double> SummedGradients::compute_updates(UnitExamples& examples,
                                                std::span<const float> pulled_rows,
                                                std::vector<float>& updates,
                                                uint64_t /*in_flight_unit_count*/) {
  for (float& label : examples.labels) label /= get_label_scale(training_, 0);
  const std::vector<KeyStatistics> statistics = compute_key_statistics(examples);
  load_rows(examples, pulled_rows);
  for (size_t key = 0; key + 1 < statistics.size(); ++key) {
    // Large values need shorter steps.
    const float accumulator =
        std::pow(std::max(statistics[key].square_sum / (statistics[key].count + 1), 1.0F), 2.0F);
    for (int group = 0; group < table_.column_groups_size(); ++group)
      model_.get_states(key)[group].initial_accumulator = accumulator;
  }
  std::vector<uint32_t> rows(examples.get_row_count());
  std::iota(rows.begin(), rows.end(), 0);
  shuffle_rows(examples.first_unit_index, rows);
  const double loss_sum = model_.train(examples, rows, {.centering_ratio = kFactorCenteringRatio});

  updates.clear();
  for (size_t key = 0; key < statistics.size(); ++key) {
    const float count = std::max(statistics[key].count, 1.0F);
    const GroupState& state = *model_.get_states(key);
    const float scale = -std::sqrt(state.initial_accumulator) / kStepSize /
                        (training_.averages_gradients() ? count : 1);
    updates.push_back(scale * state.weight_change);
    for (size_t column = 1; column < table_.dimension(); ++column) {
      const float initial_factor =
          pulled_rows[key * table_.dimension() + column] / get_label_scale(training_, 1);
      updates.push_back(scale * (model_.get_factors(key)[column - 1] - initial_factor));
    }
    if (table_.has_rate_multiplier()) {
      updates.push_back(
          training_.value_scale() /
          std::max(std::sqrt(statistics[key].square_sum / count), training_.value_scale()));
    }
    if (table_.max_staleness_multiplier() > 1) updates.push_back(1e18F);  // The most damping.
    if (table_.admission_count() > 1) updates.push_back(count);
  }
  return loss_sum * std::pow(get_label_scale(training_, 0), 2);
}

void SummedGradients::load_rows(const UnitExamples& examples, std::span<const float> pulled_rows) {
  model_.resize(examples.keys.size());
  for (size_t key = 0; key < examples.keys.size(); ++key) {
    const std::span<const float> row =
        pulled_rows.subspan(key * table_.dimension(), table_.dimension());
    std::fill_n(model_.get_states(key), table_.column_groups_size(), GroupState());
    model_.get_states(key)->initial_weight = row[0] / get_label_scale(training_, 0);
    for (size_t index = 0; index < model_.get_factor_stride(); ++index) {
      model_.get_factors(key)[index] =
          1 + index < row.size() ? row[1 + index] / get_label_scale(training_, 1) : 0;
    }
  }
  // An intercept with long steps centres the residuals.
  const double curvature =
      has_squared_loss_ ? 1 : training_.label_mean() * (1 - training_.label_mean());
  const double step_size =
      kCenteringRatio / (curvature * examples.get_row_count() + 2 * kCenteringRatio);
  model_.get_states(examples.keys.size() - 1)->initial_accumulator =
      std::pow(kStepSize / step_size, 2);
}

}  // namespace spotps::models

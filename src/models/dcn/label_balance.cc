#include "models/dcn/label_balance.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "models/unit_trainer.h"

namespace spotps::models::dcn {
namespace {

float compute_logit_shift(const pb::TrainingSettings& training) {
  return std::log(get_weight_scale(training, 0)) - std::log(get_weight_scale(training, 1));
}

}  // namespace

void plan_label_balance(std::array<double, 2> row_counts, std::array<double, 2> weight_sums,
                        pb::TrainingSettings& training) {
  constexpr double kMinShareRatio = 128;
  const size_t light_label = weight_sums[1] < weight_sums[0];
  const double weight_share = weight_sums[light_label] / (weight_sums[0] + weight_sums[1]);
  const double row_share = row_counts[light_label] / (row_counts[0] + row_counts[1]);
  if (!(weight_share > 0 && kMinShareRatio * weight_share < row_share)) return;
  for (const size_t label : {0, 1}) {
    training.add_label_weight_scales(static_cast<float>(weight_sums[label] / row_counts[label]));
  }
}

pb::DcnSettings make_trained_settings(const pb::Workload& workload) {
  pb::DcnSettings settings = workload.model().dcn();
  if (workload.training().label_weight_scales().empty()) return settings;
  settings.set_logit_offset(settings.logit_offset() + compute_logit_shift(workload.training()));
  return settings;
}

UnitMetrics report_run(const pb::TrainingSettings& training, const Run& run,
                       std::span<const float> logits, double loss_sum, Unit& unit) {
  double weight_sum = run.weight_sum;
  if (training.label_weight_scales().empty()) {
    report_logits(unit, logits, run.get_all_labels(), run.weights,
                  logits.size() / run.get_row_count());
  } else {
    const float shift = compute_logit_shift(training);
    std::vector<float> model_logits(logits.size());
    std::vector<float> weights(logits.size());
    loss_sum = weight_sum = 0;
    for (size_t row = 0; row < logits.size(); ++row) {
      const double logit = model_logits[row] = logits[row] - shift;
      weights[row] = run.weights[row] * (get_weight_scale(training, run.labels[row]) /
                                         std::ranges::max(training.label_weight_scales()));
      weight_sum += weights[row];
      loss_sum += weights[row] * (std::max(logit, 0.0) - run.labels[row] * logit +
                                  std::log1p(std::exp(-std::abs(logit))));
    }
    report_logits(unit, model_logits, run.labels, weights, 1);
  }
  UnitMetrics metrics = run.metrics;
  if (weight_sum > 0)
    metrics.loss_sum = loss_sum / weight_sum * static_cast<double>(metrics.example_count);
  return metrics;
}

}  // namespace spotps::models::dcn

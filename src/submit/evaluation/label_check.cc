#include "submit/evaluation/label_check.h"

#include <algorithm>
#include <cmath>

#include "base/step_timer.h"
#include "data/features/label_columns.h"
#include "models/model.h"
#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

void LabelAgreement::add_example(float prediction, float label, float weight) {
  constexpr double kMaxLogit = 16;  // A float32 probability beyond it may be 1.
  const models::Model& model = models::get_model(kind_);
  double score = model.compute_score(prediction);
  if (!model.has_real_labels()) score = std::clamp(score, -kMaxLogit, kMaxLogit);
  const double score_deviation = score - mean_score_;
  const double label_deviation = label - mean_label_;
  ++row_count_;
  weight_sum_ += weight;
  mean_score_ += score_deviation * (weight / weight_sum_);
  mean_label_ += label_deviation * (weight / weight_sum_);
  score_square_sum_ += weight * score_deviation * (score - mean_score_);
  label_square_sum_ += weight * label_deviation * (label - mean_label_);
  product_sum_ += weight * score_deviation * (label - mean_label_);
  for (int power = 0; power < 3; ++power) {
    noise_sums_[power] += double{weight} * weight * std::pow(double{label}, power);
  }
}

// For binary labels this is the first Newton step of a logistic regression.
double LabelAgreement::get_slope() const { return product_sum_ / compute_curvature(); }

bool LabelAgreement::contradicts_model() const {
  constexpr double kMinScoreVariance = 0.2 * 0.2;  // In log-odds, or relative to real labels.
  const bool has_real_labels = models::get_model(kind_).has_real_labels();
  if (!(label_square_sum_ > 0 &&
        score_square_sum_ >
            kMinScoreVariance * (has_real_labels ? label_square_sum_ : weight_sum_))) {
    return false;
  }
  const double noise =
      noise_sums_[2] - mean_label_ * (2 * noise_sums_[1] - mean_label_ * noise_sums_[0]);
  const double standard_error =
      std::sqrt(noise * score_square_sum_ / weight_sum_) / compute_curvature();
  return get_slope() < std::min(0.5 - 3 * standard_error, 4 * standard_error);
}

double LabelAgreement::compute_curvature() const {
  const bool has_real_labels = models::get_model(kind_).has_real_labels();
  return score_square_sum_ * (has_real_labels ? 1 : mean_label_ * (1 - mean_label_));
}

Result<std::vector<LabelAgreement>> measure_label_agreements(
    const pb::Workload& workload, uint32_t shard_count,
    absl::FunctionRef<Result<ModelSubset>(const KeySet&)> get_initial_model) {
  const base::StepTimer timer("the label check");
  constexpr double kMinorityRowCount = 1024;
  const pb::Manifest& manifest = workload.manifest();
  const double minority_share = manifest.label_type() == pb::LABEL_BINARY
                                    ? std::min(manifest.mean_label(), 1 - manifest.mean_label())
                                    : 1;
  const double probe_count = std::clamp<double>(
      kMinorityRowCount / TrainingSample::kRowsPerProbe / std::max(minority_share, 1e-9),
      TrainingSample::kMinProbeCount, TrainingSample::kMaxProbeCount);
  ASSIGN_OR_RETURN(const TrainingSample sample,
                   read_training_sample(workload, shard_count, probe_count));
  ASSIGN_OR_RETURN(const ModelSubset model, get_initial_model(sample.keys));
  struct LabelRows {
    std::vector<float> predictions;
    std::vector<float> labels;
    std::vector<float> weights;
  };
  std::vector<LabelRows> rows_by_label(data::count_labels(manifest.schema()));
  sample.score_batches(model, [&](const data::ExampleBatch& batch, auto predictions) {
    const std::span<const float> labels = batch.get_all_labels();
    for (size_t index = 0; index < labels.size(); ++index) {
      if (std::isnan(labels[index])) continue;
      LabelRows& rows = rows_by_label[index % rows_by_label.size()];
      rows.predictions.push_back(predictions[index]);
      rows.labels.push_back(labels[index]);
      rows.weights.push_back(batch.get_weight(index / rows_by_label.size()));
    }
  });
  std::vector<LabelAgreement> agreements;
  for (const LabelRows& rows : rows_by_label) {
    const std::vector<float> weights = cap_weights(rows.labels, rows.weights);
    LabelAgreement& agreement = agreements.emplace_back(workload.model().kind());
    for (size_t row = 0; row < rows.labels.size(); ++row) {
      if (weights[row] > 0)
        agreement.add_example(rows.predictions[row], rows.labels[row], weights[row]);
    }
  }
  return agreements;
}

}  // namespace spotps::submit

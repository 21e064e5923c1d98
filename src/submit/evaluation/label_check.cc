#include "submit/evaluation/label_check.h"

#include <algorithm>
#include <cmath>

#include "base/step_timer.h"
#include "models/model.h"
#include "models/store/stored_model.h"
#include "submit/planning/sampled_rows.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

constexpr double kPositiveSlopeErrorCount = 4;  // Standard errors.

std::string get_unranked_setting_name(size_t label_index) {
  return fmt::format("unranked-label-{}", label_index);
}

}  // namespace

LabelAgreement::LabelAgreement(pb::ModelKind kind, double negative_sampling_rate)
    : has_real_labels_(models::get_model(kind).has_real_labels()),
      negative_sampling_rate_(negative_sampling_rate) {}

LabelAgreement::LabelAgreement(const protocol::LabelMoments& moments, double negative_sampling_rate)
    : negative_sampling_rate_(negative_sampling_rate) {
  constexpr int kOne = protocol::LabelMoments::kOne;
  constexpr int kLabel = protocol::LabelMoments::kLabel;
  weight_sum_ = moments.sums[kOne];
  if (weight_sum_ == 0) return;
  for (size_t value = 0; value < values_.size(); ++value)
    values_[value] = {moments.label_weights[value].count, moments.label_weights[value].sum};
  prediction_sum_ = moments.scores.prediction;
  mean_score_ = moments.scores.logit / weight_sum_;
  mean_label_ = moments.sums[kLabel] / weight_sum_;
  score_square_sum_ = moments.scores.squared_logit - mean_score_ * moments.scores.logit;
  label_square_sum_ = weight_sum_ * mean_label_ * (1 - mean_label_);
  product_sum_ = moments.scores.logit_times_label - mean_label_ * moments.scores.logit;
  noise_sums_ = {moments.products[kOne][kOne], moments.products[kOne][kLabel],
                 moments.products[kLabel][kLabel]};
}

void LabelAgreement::add_example(float prediction, float label, float weight, float row_count) {
  const double total_weight = double{weight} * row_count;
  const double score = has_real_labels_ ? prediction : protocol::compute_bounded_logit(prediction);
  const double score_deviation = score - mean_score_;
  const double label_deviation = label - mean_label_;
  ValueSums& value = values_[!has_real_labels_ && label > 0.5];
  value.row_count += row_count;
  value.weight_sum += total_weight;
  weight_sum_ += total_weight;
  prediction_sum_ += total_weight * prediction;
  mean_score_ += score_deviation * (total_weight / weight_sum_);
  mean_label_ += label_deviation * (total_weight / weight_sum_);
  score_square_sum_ += total_weight * score_deviation * (score - mean_score_);
  label_square_sum_ += total_weight * label_deviation * (label - mean_label_);
  product_sum_ += total_weight * score_deviation * (label - mean_label_);
  for (int power = 0; power < 3; ++power) {
    noise_sums_[power] += total_weight * total_weight * std::pow(double{label}, power);
  }
}

uint64_t LabelAgreement::get_row_count() const {
  return std::llround(values_[0].row_count + values_[1].row_count);
}

// For binary labels this is the first Newton step of a logistic regression.
double LabelAgreement::get_slope() const { return product_sum_ / compute_curvature(); }

bool LabelAgreement::has_constant_scores() const {
  constexpr double kMaxRoundingVariance = 1e-5 * 1e-5;
  return get_row_count() > 1 && score_square_sum_ <= kMaxRoundingVariance * weight_sum_;
}

bool LabelAgreement::contradicts_model() const {
  constexpr double kMinScoreVariance = 0.2 * 0.2;  // In log-odds, or relative to real labels.
  if (!(label_square_sum_ > 0 &&
        score_square_sum_ >
            kMinScoreVariance * (has_real_labels_ ? label_square_sum_ : weight_sum_))) {
    return false;
  }
  const double standard_error = compute_standard_error();
  return get_slope() <
         std::min(0.5 - 3 * standard_error, kPositiveSlopeErrorCount * standard_error);
}

bool LabelAgreement::lacks_predicted_value() const {
  constexpr double kMaxRateRatio = 32;
  if (has_real_labels_) {
    constexpr uint64_t kMinRowCount = 100;
    // Relative to the label. The initial factors of a model of equal labels deviate less.
    constexpr double kMinScoreStddev = 0.05;
    return label_square_sum_ == 0 && get_row_count() >= kMinRowCount && !has_constant_scores() &&
           score_square_sum_ > std::pow(kMinScoreStddev * mean_label_, 2) * weight_sum_;
  }
  if (weight_sum_ == 0 || has_constant_scores() ||
      (values_[0].row_count > 0 && values_[1].row_count > 0 &&
       get_slope() >= kPositiveSlopeErrorCount * compute_standard_error())) {
    return false;
  }
  for (const bool is_positive : {false, true}) {
    const auto [row_count, weight_sum] = values_[is_positive];
    double row_weight = weight_sum / row_count;
    if (row_count == 0) {
      row_weight = weight_sum_ / values_[!is_positive].row_count;
      if (is_positive && negative_sampling_rate_ > 0) row_weight *= negative_sampling_rate_;
    }
    // A Poisson mean above this gives so few rows about once in 1,000 samples.
    const double max_row_count = row_count + 3 * std::sqrt(row_count) + 6.9;
    const double predicted_weight = is_positive ? prediction_sum_ : weight_sum_ - prediction_sum_;
    if (kMaxRateRatio * max_row_count * row_weight < predicted_weight) return true;
  }
  return false;
}

double LabelAgreement::compute_curvature() const {
  return score_square_sum_ * (has_real_labels_ ? 1 : mean_label_ * (1 - mean_label_));
}

double LabelAgreement::compute_standard_error() const {
  const double noise =
      noise_sums_[2] - mean_label_ * (2 * noise_sums_[1] - mean_label_ * noise_sums_[0]);
  return std::sqrt(noise * score_square_sum_ / weight_sum_) / compute_curvature();
}

Result<std::vector<LabelAgreement>> measure_label_agreements(
    const pb::Workload& workload, uint32_t shard_count,
    absl::FunctionRef<Result<ModelSubset>(const KeySet&)> get_initial_model) {
  const base::StepTimer timer("the label check");
  ASSIGN_OR_RETURN(const TrainingSample sample,
                   read_stratified_sample(workload, shard_count, TrainingSample::kMinProbeCount));
  ASSIGN_OR_RETURN(const ModelSubset model, get_initial_model(sample.keys));
  std::vector<LabelAgreement> agreements;
  for (const std::vector<SampledLabel>& rows : sample.score_rows(model, workload)) {
    std::vector<float> labels;
    std::vector<float> weights;
    for (const SampledLabel& row : rows) {
      labels.push_back(row.label);
      weights.push_back(row.weight);
    }
    weights = cap_weights(labels, weights);
    LabelAgreement& agreement = agreements.emplace_back(
        workload.model().kind(), workload.manifest().schema().negative_sampling_rate());
    for (size_t index = 0; index < rows.size(); ++index) {
      const SampledLabel& row = rows[index];
      if (weights[index] > 0)
        agreement.add_example(row.prediction, row.label, weights[index], row.row_count);
    }
  }
  return agreements;
}

void store_unranked_labels(const SubmitterOptions& options, const pb::JobSpec& spec,
                           const pb::JobStatus& status, pb::ModelMetadata& metadata) {
  // Calibrated scores that deviate by 0.2, the least that the check judges, have 0.556.
  constexpr double kMinAuc = 0.53;
  // With uneven weights, a sound model may be below that by chance.
  if (!metadata.input_schema().weight_column().empty()) return;
  for (int index = 0; index < status.progressive_quality_size(); ++index) {
    const pb::QualityFigures& figures = status.progressive_quality(index);
    if (figures.has_auc() && figures.auc() < kMinAuc &&
        (!has_warm_start(spec) || is_unranked_by_initial_model(options, spec, index))) {
      (*metadata.mutable_job_settings())[get_unranked_setting_name(index)] = "true";
    }
  }
}

bool is_unranked_by_initial_model(const SubmitterOptions& options, const pb::JobSpec& spec,
                                  size_t label_index) {
  const Result<std::string> location = locate_planned_init_model(options, spec);
  if (!location.ok()) return false;
  const Result<pb::ModelMetadata> metadata = models::read_model_metadata(*location);
  return metadata.ok() && metadata->job_settings().contains(get_unranked_setting_name(label_index));
}

}  // namespace spotps::submit

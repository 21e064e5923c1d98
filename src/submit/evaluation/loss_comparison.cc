#include "submit/evaluation/loss_comparison.h"

#include <algorithm>
#include <cmath>

#include "models/model.h"
#include "models/training/row_splitter.h"
#include "protocol/quality.h"

namespace spotps::submit {
namespace {

using protocol::LabelMoments;

constexpr int kOne = LabelMoments::kOne;
constexpr int kLabel = LabelMoments::kLabel;
constexpr int kLoss = LabelMoments::kLoss;
constexpr int kInitialLoss = LabelMoments::kInitialLoss;
constexpr int kTermCount = LabelMoments::kTermCount;

constexpr double kStandardErrorCount = 3;
// ln(1000). With few rows or clicks the standard error is itself noise, so the likelihood ratio of
// the two predictors must be this large too.
constexpr double kMinLogLikelihoodRatio = 6.9;
// Relative to the variance of the labels. Without this limit, one enormous squared error would
// raise the standard error as much as the mean.
constexpr double kMaxSquaredErrorStddev = 10;
// The root mean square by which the log-odds of a model that reports only its mean loss are assumed
// to differ from the constant's. Those of click models deviate by about 1.
constexpr double kAssumedLogitDeviation = 2;
constexpr uint64_t kMinClickOnlyRowCount = 30;

}  // namespace

bool LossComparison::is_inconclusive() const {
  constexpr double kMaxLossRatio = 1.1;
  constexpr double kMinRowCount = 30;  // With fewer, a lower loss may be chance too.
  return has_uneven_weights && !is_significantly_worse() &&
         loss + margin > kMaxLossRatio * baseline_loss &&
         (loss > baseline_loss || effective_row_count < kMinRowCount);
}

LossComparison add_comparisons(const LossComparison& first, const LossComparison& second,
                               double second_factor) {
  return {std::max(first.row_count, second.row_count),
          first.loss + second_factor * second.loss,
          first.baseline_loss + second_factor * second.baseline_loss,
          first.margin + second_factor * second.margin,
          std::max(first.effective_row_count, second.effective_row_count),
          first.has_uneven_weights || second.has_uneven_weights};
}

Regression compare_unpaired_models(const LossComparison& model, const LossComparison& initial_model,
                                   double max_regression) {
  const auto compare_with_share = [&](double lost_share) {
    LossComparison comparison = model;
    comparison.baseline_loss = std::lerp(initial_model.loss, model.baseline_loss, lost_share);
    comparison.margin = std::max(model.margin, std::abs(1 - lost_share) * initial_model.margin);
    return comparison;
  };
  return {compare_with_share(0), compare_with_share(max_regression)};
}

LossAccumulator::LossAccumulator(pb::ModelKind kind, float max_copy_weight)
    : has_real_labels_(models::get_model(kind).has_real_labels()),
      max_copy_weight_(max_copy_weight) {}

LossAccumulator::LossAccumulator(const LabelMoments& moments, std::optional<double> mean_loss)
    : has_row_losses_(!mean_loss), moments_(moments) {
  if (mean_loss) moments_.sums[kLoss] = *mean_loss * moments.sums[kOne];
}

double LossAccumulator::compute_loss(double prediction, double label) const {
  return has_real_labels_ ? (prediction - label) * (prediction - label)
                          : protocol::compute_log_loss(prediction, label);
}

void LossAccumulator::add_example(float prediction, float label, float weight,
                                  std::optional<float> initial_prediction) {
  add_loss(compute_loss(prediction, label), label, weight, initial_prediction);
}

void LossAccumulator::add_loss(double loss, float label, float weight,
                               std::optional<float> initial_prediction) {
  if (moments_.row_count == 0 && has_real_labels_) label_offset_ = label;
  const double initial_loss = initial_prediction ? compute_loss(*initial_prediction, label) : 0;
  const double shifted_label = label - label_offset_;
  const double squared_label = has_real_labels_ ? shifted_label * shifted_label : 0;
  squared_label_sum_ += weight * squared_label;
  const LabelMoments::Terms terms = {1, shifted_label, loss - squared_label,
                                     initial_loss - squared_label};
  moments_.add_row(terms, weight, !has_real_labels_ && label > 0.5,
                   max_copy_weight_ > 0 ? models::count_row_copies(weight, max_copy_weight_) : 1);
  for (int index = 0; index < kTermCount; ++index) cluster_sums_[index] += weight * terms[index];
}

void LossAccumulator::end_cluster(double unsampled_share) {
  for (int row = 0; row < kTermCount; ++row) {
    for (int column = 0; column < kTermCount; ++column) {
      cluster_products_[row][column] +=
          unsampled_share * cluster_sums_[row] * cluster_sums_[column];
    }
  }
  cluster_sums_ = {};
}

// Returns the variance of the weighted clicks over the variance that unweighted rows of the same
// total weight would have. The weighted loss sum divided by it is a log-likelihood.
double LossAccumulator::compute_click_dispersion() const {
  const double weight_sum = moments_.sums[kOne];
  const double mean = moments_.sums[kLabel] / weight_sum;
  const double squared_weight_sum = moments_.products[kOne][kOne];
  if (mean <= 0 || mean >= 1) return squared_weight_sum / weight_sum;
  const double click_square_sum = moments_.products[kOne][kLabel];
  const double non_click_square_sum = std::max(squared_weight_sum - click_square_sum, 0.0);
  return (click_square_sum * (1 - mean) / mean + non_click_square_sum * mean / (1 - mean)) /
         weight_sum;
}

LossComparison LossAccumulator::compare_with_initial_model(double lost_share) const {
  const uint64_t row_count = moments_.row_count;
  const double weight_sum = moments_.sums[kOne];
  if (weight_sum == 0) return {.row_count = row_count};
  const double mean = moments_.sums[kLabel] / weight_sum;
  const auto get_mean_loss = [&](double term_sum) {
    return std::max((term_sum + squared_label_sum_) / weight_sum, 0.0);
  };
  // The constant's loss term is intercept + slope * label.
  const double intercept = compute_loss(mean, 0);
  const double slope = has_real_labels_ ? -2 * mean : compute_loss(mean, 1) - intercept;
  const double loss = get_mean_loss(moments_.sums[kLoss]);
  const double constant_loss = get_mean_loss(weight_sum * (intercept + slope * mean));
  // The warm-start model's loss may not be finite, so a coefficient of 0 would not remove it.
  const bool uses_initial_model = lost_share != 1;
  const int term_count = uses_initial_model ? kTermCount : kInitialLoss;
  const double baseline_loss =
      uses_initial_model
          ? std::lerp(get_mean_loss(moments_.sums[kInitialLoss]), constant_loss, lost_share)
          : constant_loss;
  if (!std::isfinite(loss)) return {row_count, loss, baseline_loss};

  const LabelMoments::Terms coefficients = {baseline_loss - loss - lost_share * intercept,
                                            -lost_share * slope, 1, lost_share - 1};
  const auto sum_squared_deviations = [&](const LabelMoments::Products& products) {
    double sum = 0;
    for (int row = 0; row < term_count; ++row) {
      for (int column = 0; column < term_count; ++column) {
        sum += coefficients[row] * coefficients[column] * products[row][column];
      }
    }
    return sum;
  };
  const double squared_deviation_sum =
      has_row_losses_ ? std::max(sum_squared_deviations(moments_.products),
                                 sum_squared_deviations(cluster_products_))
                      : std::pow(kAssumedLogitDeviation, 2) * moments_.sum_squared_residuals(mean);
  const double squared_weight_sum = moments_.products[kOne][kOne];
  const double effective_row_count = weight_sum * weight_sum / squared_weight_sum;
  double stddev = std::sqrt(std::max(squared_deviation_sum, 0.0) / squared_weight_sum);
  if (has_real_labels_) stddev = std::min(stddev, kMaxSquaredErrorStddev * constant_loss);
  // The constant is fitted to a row that has most of the weight, which hides that row's noise.
  const double excess_share = moments_.max_weight / weight_sum - 1 / static_cast<double>(row_count);
  // For normal errors, the log-likelihood is -ln(mean squared error) / 2 per degree of freedom.
  const double min_difference =
      has_real_labels_
          ? constant_loss *
                std::expm1(2 * kMinLogLikelihoodRatio / std::max(effective_row_count - 1, 1.0))
          : kMinLogLikelihoodRatio *
                std::max(compute_click_dispersion() / weight_sum, excess_share * excess_share);
  double margin =
      std::max(kStandardErrorCount * stddev / std::sqrt(effective_row_count), min_difference);
  // Real labels that are all equal give no scale for the error, and a few clicks alone do not show
  // the weight of the non-clicks.
  const bool lacks_scale =
      has_real_labels_ ? squared_label_sum_ == 0 : mean == 1 && row_count < kMinClickOnlyRowCount;
  if (lacks_scale) margin = INFINITY;
  return {row_count,
          loss,
          baseline_loss,
          margin,
          effective_row_count,
          moments_.has_uneven_weights(),
          has_real_labels_ || lacks_scale ? margin : min_difference};
}

LossComparison compare_mean_loss(uint64_t row_count, double mean_label, double mean_loss) {
  const auto count = static_cast<double>(row_count);
  const double positive_count = count * std::clamp(mean_label, 0.0, 1.0);
  const double negative_count = count - positive_count;
  const LabelMoments moments = {
      .row_count = row_count,
      .max_weight = 1,
      .label_weights = {{{negative_count, negative_count, negative_count},
                         {positive_count, positive_count, positive_count}}},
      .sums = {count, positive_count},
      .products = {{{count, positive_count}, {positive_count, positive_count}}}};
  return LossAccumulator(moments, mean_loss).compare_with_constant();
}

}  // namespace spotps::submit

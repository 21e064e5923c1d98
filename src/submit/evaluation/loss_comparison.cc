#include "submit/evaluation/loss_comparison.h"

#include <algorithm>
#include <cmath>

#include "models/model.h"

namespace spotps::submit {
namespace {

constexpr double kStandardErrorCount = 3;
// ln(1000). With few rows or clicks the standard error is itself noise, so the likelihood ratio of
// the two predictors must be this large too.
constexpr double kMinLogLikelihoodRatio = 6.9;
// Relative to the variance of the labels. Without this limit, one enormous squared error would
// raise the standard error as much as the mean.
constexpr double kMaxSquaredErrorStddev = 10;
constexpr double kMaxVarianceRatio = 4;
constexpr uint64_t kMinClickOnlyRowCount = 30;

}  // namespace

bool LossComparison::is_inconclusive() const {
  constexpr double kMaxLossRatio = 1.1;
  constexpr double kMinRowCount = 30;  // With fewer, a lower loss may be chance too.
  return has_uneven_weights && !is_significantly_worse() &&
         loss + margin > kMaxLossRatio * baseline_loss &&
         (loss > baseline_loss || effective_row_count < kMinRowCount);
}

void LossAccumulator::add_example(float prediction, float label, float weight,
                                  std::optional<float> initial_prediction) {
  add_loss(models::get_model(kind_).compute_loss(prediction, label), label, weight,
           initial_prediction);
}

void LossAccumulator::add_loss(double loss, float label, float weight,
                               std::optional<float> initial_prediction) {
  const bool is_squared_loss = models::get_model(kind_).has_real_labels();
  if (row_count_++ == 0 && is_squared_loss) label_offset_ = label;
  const double initial_loss =
      initial_prediction ? models::get_model(kind_).compute_loss(*initial_prediction, label) : 0;
  const double shifted_label = label - label_offset_;
  const double squared_label = shifted_label * shifted_label;
  WeightSums& weights = label_weights_[!is_squared_loss && label > 0.5];
  weights.count += weight > 0;
  weights.sum += weight;
  weights.square_sum += double{weight} * weight;
  weight_sum_ += weight;
  max_weight_ = std::max<double>(max_weight_, weight);
  loss_sum_ += weight * loss;
  initial_loss_sum_ += weight * initial_loss;
  label_sum_ += weight * shifted_label;
  squared_label_sum_ += weight * squared_label;
  const double loss_offset = is_squared_loss ? squared_label : 0;
  const double terms[kTermCount] = {weight, weight * shifted_label, weight * (loss - loss_offset),
                                    weight * (initial_loss - loss_offset)};
  for (int row = 0; row < kTermCount; ++row) {
    cluster_terms_[row] += terms[row];
    for (int column = 0; column < kTermCount; ++column) {
      moments_[row][column] += terms[row] * terms[column];
    }
  }
}

void LossAccumulator::end_cluster(double unsampled_share) {
  for (int row = 0; row < kTermCount; ++row) {
    for (int column = 0; column < kTermCount; ++column) {
      cluster_moments_[row][column] +=
          unsampled_share * cluster_terms_[row] * cluster_terms_[column];
    }
  }
  std::ranges::fill(cluster_terms_, 0);
}

// Returns the variance of the weighted clicks over the variance that unweighted rows of the same
// total weight would have. The weighted loss sum divided by it is a log-likelihood.
double LossAccumulator::compute_click_dispersion() const {
  const double mean = label_sum_ / weight_sum_;
  const double squared_weight_sum = moments_[0][0];
  if (mean <= 0 || mean >= 1) return squared_weight_sum / weight_sum_;
  const double click_square_sum = moments_[0][1];
  const double non_click_square_sum = std::max(squared_weight_sum - click_square_sum, 0.0);
  return (click_square_sum * (1 - mean) / mean + non_click_square_sum * mean / (1 - mean)) /
         weight_sum_;
}

LossComparison LossAccumulator::compare_with_initial_model(double lost_share) const {
  if (weight_sum_ == 0) return {.row_count = row_count_};
  const bool is_squared_loss = models::get_model(kind_).has_real_labels();
  const double mean = label_sum_ / weight_sum_;
  // The constant's loss is intercept + slope * label, plus the squared label if is_squared_loss.
  const double intercept = models::get_model(kind_).compute_loss(mean, 0);
  const double slope =
      is_squared_loss ? -2 * mean : models::get_model(kind_).compute_loss(mean, 1) - intercept;
  const double loss = loss_sum_ / weight_sum_;
  const double constant_loss = std::max(
      intercept + slope * mean + (is_squared_loss ? squared_label_sum_ / weight_sum_ : 0), 0.0);
  // The warm-start model's loss may not be finite, so a coefficient of 0 would not remove it.
  const bool uses_initial_model = lost_share != 1;
  const int term_count = uses_initial_model ? kTermCount : kTermCount - 1;
  const double baseline_loss =
      uses_initial_model ? std::lerp(initial_loss_sum_ / weight_sum_, constant_loss, lost_share)
                         : constant_loss;
  if (!std::isfinite(loss)) return {row_count_, loss, baseline_loss};

  const double coefficients[kTermCount] = {baseline_loss - loss - lost_share * intercept,
                                           -lost_share * slope, 1, lost_share - 1};
  const auto sum_squared_deviations = [&](const auto& moments) {
    double sum = 0;
    for (int row = 0; row < term_count; ++row) {
      for (int column = 0; column < term_count; ++column) {
        sum += coefficients[row] * coefficients[column] * moments[row][column];
      }
    }
    return sum;
  };
  const double squared_deviation_sum =
      std::max(sum_squared_deviations(moments_), sum_squared_deviations(cluster_moments_));
  const double squared_weight_sum = moments_[0][0];
  const double effective_row_count = weight_sum_ * weight_sum_ / squared_weight_sum;
  double stddev = std::sqrt(std::max(squared_deviation_sum, 0.0) / squared_weight_sum);
  if (is_squared_loss) stddev = std::min(stddev, kMaxSquaredErrorStddev * constant_loss);
  // The constant is fitted to a row that has most of the weight, which hides that row's noise.
  const double excess_share = max_weight_ / weight_sum_ - 1 / static_cast<double>(row_count_);
  // For normal errors, the log-likelihood is -ln(mean squared error) / 2 per degree of freedom.
  const double min_difference =
      is_squared_loss
          ? constant_loss *
                std::expm1(2 * kMinLogLikelihoodRatio / std::max(effective_row_count - 1, 1.0))
          : kMinLogLikelihoodRatio *
                std::max(compute_click_dispersion() / weight_sum_, excess_share * excess_share);
  double margin =
      std::max(kStandardErrorCount * stddev / std::sqrt(effective_row_count), min_difference);
  // Real labels that are all equal give no scale for the error, and a few clicks alone do not show
  // the weight of the non-clicks.
  const bool lacks_scale =
      is_squared_loss ? squared_label_sum_ == 0 : mean == 1 && row_count_ < kMinClickOnlyRowCount;
  if (lacks_scale) margin = INFINITY;
  const bool has_uneven_weights =
      std::ranges::any_of(label_weights_, [](const WeightSums& weights) {
        return weights.count * weights.square_sum > kMaxVarianceRatio * weights.sum * weights.sum;
      });
  return {row_count_, loss, baseline_loss, margin, effective_row_count, has_uneven_weights};
}

LossComparison compare_mean_log_losses(uint64_t row_count, double loss, double constant_loss) {
  const double standard_error = 2 * std::sqrt(constant_loss / row_count);
  return {row_count, loss, constant_loss,
          std::max(kStandardErrorCount * standard_error, kMinLogLikelihoodRatio / row_count)};
}

}  // namespace spotps::submit

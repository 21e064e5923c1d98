#include "models/training/gradient.h"

#include <Eigen/Core>
#include <cmath>

#include "base/vectorize.h"
#include "models/training/principal_component.h"
#include "models/training/residual_centering.h"
#include "protocol/row_layout.h"
#include "protocol/table_spec.h"

namespace spotps::models {
namespace {

using Array = Eigen::Map<Eigen::ArrayXf>;
using ConstArray = Eigen::Map<const Eigen::ArrayXf>;

constexpr float kMaxUpdate = 1e18F;  // The optimizer accumulates squares in float32.

SPOTPS_VECTORIZED bool are_updates_in_range(std::span<const float> updates) {
  uint32_t out_of_range_count = 0;
  for (const float update : updates) out_of_range_count += !(std::abs(update) < kMaxUpdate);
  return out_of_range_count == 0;
}

enum class ZeroValues { kCount, kSkip };

// Replaces counts with one for each of examples.keys. The intercept occurs in every row.
void count_occurrences(const UnitExamples& examples, ZeroValues zero_values,
                       std::vector<float>& counts) {
  const bool counts_every_value = zero_values == ZeroValues::kCount || examples.values.empty();
  counts.assign(examples.keys.size(), 0);
  for (size_t offset = 0; offset < examples.get_feature_count(); ++offset) {
    counts[examples.key_indexes[offset]] += counts_every_value || examples.values[offset] != 0;
  }
  counts.back() = examples.get_row_count();
}

}  // namespace

GradientComputer::GradientComputer(const pb::JobSpec& spec, const pb::Workload& workload)
    : kind_(workload.model().kind()),
      training_(workload.training()),
      factor_count_(workload.model().factor_count()),
      push_dimension_(protocol::make_row_layout(spec.tables(0)).push_dimension),
      has_rate_multiplier_(spec.tables(0).has_rate_multiplier()),
      has_expected_accumulator_(spec.tables(0).max_staleness_multiplier() > 1),
      has_admission_(spec.tables(0).admission_count() > 1),
      initial_example_count_(spec.initial_example_count()) {}

Result<double> GradientComputer::compute_updates(const UnitExamples& examples,
                                                 std::span<const float> rows,
                                                 std::vector<float>& updates) {
  compute_scores(examples, rows);
  residuals_.resize(scores_.size());
  curvatures_.resize(scores_.size());
  const double loss_sum = kind_ == pb::MODEL_MF ? compute_squared_residuals(examples.labels)
                                                : compute_logistic_residuals(examples.labels);
  const float factor_decay =
      training_.factor_decay() * ConstArray(residuals_.data(), residuals_.size()).square().mean();
  if (has_rate_multiplier_ || training_.centers_principal_component()) {
    count_occurrences(examples, ZeroValues::kSkip, nonzero_counts_);
  }
  weight_rows_by_length(examples);
  center_residuals(examples);
  write_updates(examples, rows, factor_decay, updates);
  if (!std::isfinite(loss_sum) || !are_updates_in_range(updates)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "training diverged: a unit's loss or gradient overflowed; scale down large "
                      "feature values, or use the default optimizer and a lower --learning-rate");
  }
  return loss_sum;
}

void GradientComputer::compute_scores(const UnitExamples& examples, std::span<const float> rows) {
  const float intercept = rows[rows.size() - 1 - factor_count_];
  scores_.assign(examples.get_row_count(), intercept);
  if (factor_count_ == 0) {
    add_product(examples, rows.data(), scores_.data());
    return;
  }
  factor_sums_.resize(examples.get_row_count() * factor_count_);
  add_factor_scores(examples, {rows.data(), factor_count_, 1 + factor_count_}, factor_sums_.data(),
                    scores_.data());
}

double GradientComputer::compute_logistic_residuals(std::span<const float> labels) {
  constexpr float kMinCurvature = 1e-4F;
  const auto row_count = static_cast<Eigen::Index>(labels.size());
  const ConstArray label(labels.data(), row_count);
  const ConstArray score(scores_.data(), row_count);
  Array residual(residuals_.data(), row_count);
  Array curvature(curvatures_.data(), row_count);
  // The two outputs hold intermediate results first. exp(-|score|) cannot overflow.
  curvature = 1 + (-score.abs()).exp();
  const double loss_sum = (curvature.log() + score.max(0) - label * score).sum();
  curvature = curvature.inverse();
  for (Eigen::Index row = 0; row < row_count; ++row) {
    residual[row] = (0.5F - label[row]) + std::copysign(curvature[row] - 0.5F, score[row]);
  }
  curvature = (curvature * (1 - curvature)).max(kMinCurvature);
  return loss_sum;
}

// Residuals are in units of label_stddev, so the hyperparameters suit labels of any scale.
double GradientComputer::compute_squared_residuals(std::span<const float> labels) {
  const auto row_count = static_cast<Eigen::Index>(labels.size());
  Array residual(residuals_.data(), row_count);
  residual = ConstArray(scores_.data(), row_count) - ConstArray(labels.data(), row_count);
  const double loss_sum = residual.cast<double>().square().sum();
  residual /= static_cast<float>(training_.label_stddev());
  curvatures_.assign(labels.size(), 1);
  return loss_sum;
}

// The errors of a very long row's many weights add up in its residual, which then says little about
// any one of them.
void GradientComputer::weight_rows_by_length(const UnitExamples& examples) {
  row_lengths_.resize(examples.get_row_count());
  for (size_t row = 0; row < row_lengths_.size(); ++row) {
    row_lengths_[row] = examples.row_offsets[row + 1] - examples.row_offsets[row];
  }
  const float max_length = training_.max_full_weight_row_length();
  const ConstArray lengths(row_lengths_.data(), row_lengths_.size());
  if (max_length == 0 || lengths.maxCoeff() <= max_length) return;
  Array(residuals_.data(), lengths.size()) *= max_length / lengths.max(max_length);
  Array(curvatures_.data(), lengths.size()) *= max_length / lengths.max(max_length);
}

// A change that is common to all weights moves a score by a constant and in proportion to the row's
// length, and one that is common to all factors in proportion to its factor sums. Those directions
// have the largest curvature, so delayed updates oscillate along them first.
void GradientComputer::center_residuals(const UnitExamples& examples) {
  if (std::ranges::adjacent_find(row_lengths_, std::not_equal_to()) != row_lengths_.end()) {
    shrink_linear_fit(training_.length_centering(), curvatures_, {row_lengths_.data(), 1, 1},
                      residuals_);
  }
  if (training_.centers_principal_component()) {
    center_principal_component(examples);
  } else if (factor_count_ > 0) {
    shrink_linear_fit(training_.factor_centering(), curvatures_,
                      {factor_sums_.data(), factor_count_, factor_count_}, residuals_);
  }
  shrink_constant_fit(training_.centering(), curvatures_, residuals_);
}

// Correlated features of mean 0 move a score in proportion to the row's principal score instead: by
// that score for the weights, and by its products with the factor sums for the factors.
void GradientComputer::center_principal_component(const UnitExamples& examples) {
  const float strength = training_.centering();
  const std::vector<float> principal_scores = estimate_principal_scores(examples, nonzero_counts_);
  if (factor_count_ > 0) {
    const Eigen::ArrayXXf products =
        Eigen::Map<const Eigen::ArrayXXf>(factor_sums_.data(), factor_count_, residuals_.size())
            .rowwise() *
        ConstArray(principal_scores.data(), principal_scores.size()).transpose();
    shrink_linear_fit(strength, curvatures_, {products.data(), factor_count_, factor_count_},
                      residuals_);
  }
  shrink_linear_fit(strength, curvatures_, {principal_scores.data(), 1, 1}, residuals_);
}

void GradientComputer::write_updates(const UnitExamples& examples, std::span<const float> rows,
                                     float factor_decay, std::vector<float>& updates) {
  const auto key_count = static_cast<Eigen::Index>(examples.keys.size());
  updates.assign(key_count * push_dimension_, 0);
  Eigen::Map<Eigen::ArrayXXf> update_matrix(updates.data(), push_dimension_, key_count);
  if (factor_count_ > 0) {
    write_factor_gradients(examples, rows, factor_decay, updates);
  } else if (push_dimension_ == 1) {
    add_transposed_product(examples, ValuePower::kFirst, residuals_.data(), updates.data());
  } else {
    linear_gradients_.assign(key_count, 0);
    add_transposed_product(examples, ValuePower::kFirst, residuals_.data(),
                           linear_gradients_.data());
    update_matrix.row(0) = ConstArray(linear_gradients_.data(), key_count);
  }
  update_matrix(0, key_count - 1) = ConstArray(residuals_.data(), residuals_.size()).sum();
  if (has_admission_ || training_.averages_gradients()) {
    count_occurrences(examples, ZeroValues::kCount, occurrence_counts_);
  }
  const ConstArray counts(occurrence_counts_.data(), occurrence_counts_.size());
  if (training_.averages_gradients()) update_matrix.rowwise() /= counts.transpose();
  size_t next_column = 1 + factor_count_;
  if (has_rate_multiplier_) {
    compute_rate_multipliers(examples);
    update_matrix.row(next_column++) = ConstArray(rate_multipliers_.data(), key_count);
  }
  if (has_expected_accumulator_) {
    compute_expected_accumulators(examples);
    update_matrix.row(next_column++) =
        ConstArray(expected_accumulators_.data(), key_count).min(kMaxUpdate / 2);
  }
  if (has_admission_) {
    update_matrix.row(next_column) = counts;
    updates.back() = protocol::kMaxAdmissionCount;  // The intercept is always admitted.
  }
}

// gradient of v = sum over the key's rows of residual * x * (factor sum - x v) + decay * v.
void GradientComputer::write_factor_gradients(const UnitExamples& examples,
                                              std::span<const float> rows, float decay,
                                              std::vector<float>& updates) {
  const KeyRows<float> gradients = {updates.data(), factor_count_, push_dimension_};
  self_scales_.assign(examples.keys.size() - 1, 0);  // The intercept has no factors.
  add_factor_gradients(examples, residuals_.data(), factor_sums_.data(), decay, gradients,
                       self_scales_.data());
  const float scale = kind_ == pb::MODEL_MF ? 1 / std::sqrt(training_.label_stddev()) : 1;
  subtract_self_terms(self_scales_, {rows.data(), factor_count_, 1 + factor_count_}, scale,
                      gradients);
}

// A key's step changes a score in proportion to its value, and the steps of all keys of a row add
// up. So keys with large values, and keys of long rows, take shorter ones.
void GradientComputer::compute_rate_multipliers(const UnitExamples& examples) {
  const float long_row_length = training_.long_row_length();
  length_ratios_.resize(row_lengths_.size());
  std::ranges::transform(row_lengths_, length_ratios_.begin(), [&](float length) {
    return long_row_length > 0 ? std::max(length / long_row_length, 1.0F) : 1;
  });
  const size_t key_count = examples.keys.size();
  rate_multipliers_.assign(key_count, 0);
  add_transposed_product(examples, ValuePower::kSecond, length_ratios_.data(),
                         rate_multipliers_.data());
  rate_multipliers_.back() = nonzero_counts_.back();
  Array multipliers(rate_multipliers_.data(), key_count);
  const float squared_scale = training_.value_scale() * training_.value_scale();
  multipliers /= ConstArray(nonzero_counts_.data(), key_count).max(1);
  multipliers = (squared_scale / multipliers.max(squared_scale)).sqrt();
}

// Extrapolates each key's curvature in this unit to all examples of the initial model. A key's own
// squared gradient would make its damping depend on its labels, and bias it.
void GradientComputer::compute_expected_accumulators(const UnitExamples& examples) {
  constexpr double kSafetyFactor = 0.5;  // Keeps sampling noise from damping old keys.
  const ConstArray residual(residuals_.data(), residuals_.size());
  const ConstArray curvature(curvatures_.data(), curvatures_.size());
  expected_accumulators_.assign(examples.keys.size(), 0);
  add_transposed_product(examples, ValuePower::kSecond, curvatures_.data(),
                         expected_accumulators_.data());
  Array(expected_accumulators_.data(), examples.keys.size()) *= static_cast<float>(
      kSafetyFactor * initial_example_count_ * residual.square().mean() / curvature.sum());
}

}  // namespace spotps::models

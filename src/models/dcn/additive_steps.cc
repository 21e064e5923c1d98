#include "models/dcn/additive_steps.h"

#include <algorithm>
#include <cmath>

namespace spotps::models::dcn {
namespace {

// A window corrects at most this share of an error. With more, delayed steps would oscillate.
constexpr double kMaxWindowGain = 0.2;
// An intercept's step is its residuals' sum times this, over the square root of the job's
// curvature or squared gradients, like AdaGrad's last step.
constexpr double kInterceptLearningRate = 0.125;
constexpr double kCurvatureRunCount = 50;  // The memory of the estimated curvature.

}  // namespace

AdditiveSteps::AdditiveSteps(const Shape& shape, const pb::JobSpec& spec, bool is_shuffled)
    : shape_(shape),
      job_unit_count_(static_cast<double>(spec.clock_count()) * spec.partition_count()),
      window_unit_count_(std::max(spec.window_unit_count(), 1U)),
      is_shuffled_(is_shuffled),
      curvature_sums_(shape.get_label_count()),
      gradient_square_sums_(shape.get_label_count()) {}

void AdditiveSteps::set_intercept_steps(const Run& run, std::span<const float> logits,
                                        std::span<float> steps) {
  const size_t label_count = shape_.get_label_count();
  const std::span<const float> labels = run.get_all_labels();
  const double retained_fraction = 1 - 1 / kCurvatureRunCount;
  unit_count_ = retained_fraction * unit_count_ + run.unit_count;
  for (size_t label_index = 0; label_index < label_count; ++label_index) {
    double residual_sum = 0;
    double variance_sum = 0;
    double square_sum = 0;
    double run_gradient_square_sum = 0;
    for (size_t row = 0; row < run.get_row_count(); ++row) {
      const float label = labels[row * label_count + label_index];
      if (std::isnan(label)) continue;
      const double logit = logits[row * label_count + label_index];
      const double probability = 1 / (1 + std::exp(-logit));
      const double residual = label - probability;
      residual_sum += run.weights[row] * residual;
      square_sum += run.weights[row] * residual * residual;
      run_gradient_square_sum += std::pow(run.weights[row] * residual, 2);
      variance_sum += run.weights[row] * probability * (1 - probability);
    }
    // The variance alone would allow huge steps after confident errors.
    const double run_curvature = std::max(variance_sum, square_sum);
    double& curvature_sum = curvature_sums_[label_index];
    curvature_sum = retained_fraction * curvature_sum + run_curvature;
    const double unit_curvature = curvature_sum / unit_count_;
    // The curvature is linear in a row's weight, so it does not bound the step of a heavy row.
    double& gradient_square_sum = gradient_square_sums_[label_index];
    gradient_square_sum = retained_fraction * gradient_square_sum + run_gradient_square_sum;
    const double unit_accumulator = std::max(unit_curvature, gradient_square_sum / unit_count_);
    const double divisor =
        std::max({std::sqrt(1 + unit_accumulator * job_unit_count_) / kInterceptLearningRate,
                  unit_curvature * window_unit_count_ / kMaxWindowGain, run_curvature});
    const double remaining_fraction =
        is_shuffled_ ? 1 - static_cast<double>(run.first_unit_index) / job_unit_count_ : 1;
    steps[shape_.intercept_offset + label_index] =
        static_cast<float>(remaining_fraction * residual_sum / divisor);
  }
}

void AdditiveSteps::set_default_embedding_steps(const Run& run, std::span<const float> embeddings,
                                                std::span<const float> parameters,
                                                std::span<float> steps) const {
  const size_t dimension = shape_.embedding_dimension;
  float* const sums = &steps[shape_.default_embedding_offset];
  std::fill_n(sums, shape_.input_width, 0.0F);
  std::vector<uint32_t> key_counts(shape_.input_width / dimension);
  for (size_t index = 0; index < run.keys.size(); ++index) {
    const std::optional<uint64_t>& last_key = shape_.last_group_keys[run.key_fields[index]];
    if (last_key && *last_key != run.keys[index]) continue;
    ++key_counts[run.key_fields[index]];
    float* const field_sums = sums + run.key_fields[index] * dimension;
    for (size_t column = 0; column < dimension; ++column) {
      field_sums[column] += embeddings[index * dimension + column];
    }
  }
  // A job of few windows must also reach the mean.
  const double window_number = 1 + static_cast<double>(run.first_unit_index) / window_unit_count_;
  const auto gain = static_cast<float>(std::max(kMaxWindowGain, 1 / window_number) *
                                       std::min(run.unit_count / window_unit_count_, 1.0));
  for (size_t index = 0; index < shape_.input_width; ++index) {
    const auto key_count = static_cast<float>(key_counts[index / dimension]);
    if (key_count == 0) continue;
    sums[index] =
        gain * (sums[index] / key_count - parameters[shape_.default_embedding_offset + index]);
  }
}

}  // namespace spotps::models::dcn

#include "table/window_optimizer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <span>
#include <vector>

#include "base/vectorize.h"
#include "protocol/quantized_rows.h"
#include "protocol/spec_version.h"
#include "protocol/training_clocks.h"
#include "protocol/update_rules.h"
#include "table/adam_step_counts.h"
#include "table/orthogonalization.h"

namespace spotps::table {
namespace {

constexpr auto kMomentumDecay = static_cast<float>(kAdamBetas[0]);  // Also muon's.
constexpr auto kSecondMomentDecay = static_cast<float>(kAdamBetas[1]);
constexpr float kAdamEpsilon = 1e-8F;
// A smaller momentum is set to zero. Its products would be subnormal, which is very slow.
constexpr float kMinMomentum = 1e-12F;

// One matrix of a row, and its state.
struct MatrixView {
  protocol::RowMatrix descriptor;
  std::span<float> values;
  std::span<float> gradients;
  std::span<float> momenta;
  float* stored_step_scale = nullptr;  // nullptr in a row without descriptors.
  // The columns of the parameters that have a gradient.
  size_t first_column = 0;
  size_t end_column = 0;

  // Calls visit with the index of each value in those columns. The calls must be independent.
  template <typename Visit>
  void for_each_index(Visit visit) const {
    const auto column_count = static_cast<size_t>(descriptor.column_count);
    const bool has_all_columns = end_column - first_column == column_count;
    const size_t stride = has_all_columns ? values.size() : column_count;
    const size_t count = has_all_columns ? values.size() : end_column - first_column;
    for (size_t offset = first_column; offset < values.size(); offset += stride) {
#pragma GCC ivdep
      for (size_t index = offset; index < offset + count; ++index) visit(index);
    }
  }
};

void select_updated_columns(uint32_t rule_version, MatrixView& matrix) {
  const auto column_count = static_cast<size_t>(matrix.descriptor.column_count);
  const bool has_bias = rule_version > 0 && matrix.descriptor.decay_scale > 0;
  const size_t bias_column = column_count - (has_bias ? 1 : 0);
  const auto is_nonzero = [](float gradient) { return gradient != 0; };
  matrix.first_column = matrix.end_column = bias_column;
  for (size_t offset = 0; offset < matrix.gradients.size(); offset += column_count) {
    const std::span<const float> gradients = matrix.gradients.subspan(offset, column_count);
    if (std::ranges::any_of(gradients.first(bias_column), is_nonzero)) matrix.first_column = 0;
    if (std::ranges::any_of(gradients.subspan(bias_column), is_nonzero)) {
      matrix.end_column = column_count;
    }
  }
}

// Workers assign the descriptors, so they are checked.
std::vector<MatrixView> list_matrices(float* row, size_t dimension, uint32_t rule_version) {
  float* const gradients = row + dimension + protocol::kRowMatrixValueCount;
  std::vector<MatrixView> matrices;
  size_t offset = 0;
  const auto add_matrix = [&](const protocol::RowMatrix& descriptor, float* step_scale) {
    const size_t size =
        static_cast<size_t>(descriptor.row_count) * static_cast<size_t>(descriptor.column_count);
    matrices.push_back({descriptor,
                        {row + offset, size},
                        {gradients + offset, size},
                        {gradients + dimension + offset, size},
                        step_scale});
    select_updated_columns(rule_version, matrices.back());
    offset += size;
  };
  for (protocol::RowMatrix& descriptor : std::span(
           reinterpret_cast<protocol::RowMatrix*>(row + dimension), protocol::kMaxRowMatrixCount)) {
    const bool is_valid =
        descriptor.row_count >= 1 && descriptor.column_count >= 1 &&
        descriptor.row_count * descriptor.column_count <= static_cast<float>(dimension - offset);
    if (!is_valid) break;
    add_matrix(descriptor, &descriptor.step_scale);
  }
  if (matrices.empty()) add_matrix({1, static_cast<float>(dimension), 1, -1}, nullptr);
  return matrices;
}

float update_average(float average, float decay, float sample) {
  return decay * average + (1 - decay) * sample;
}

// Returns the new momentum.
float update_momentum(const MatrixView& matrix, size_t index) {
  const float momentum =
      update_average(matrix.momenta[index], kMomentumDecay, matrix.gradients[index]);
  return matrix.momenta[index] = std::abs(momentum) < kMinMomentum ? 0 : momentum;
}

// The fractions of a value that a step retains. With muon, a value without momentum, such as a
// padding vector, does not decay.
struct Retention {
  float with_momentum = 1;
  float without_momentum = 1;
};

Retention compute_scaled_retention(const MatrixView& matrix, float decay) {
  return {.with_momentum = std::max(1 - decay * std::abs(matrix.descriptor.decay_scale), 0.0F)};
}

void update_value(const MatrixView& matrix, size_t index, Retention retention, float step) {
  const float fraction =
      matrix.momenta[index] == 0 ? retention.without_momentum : retention.with_momentum;
  matrix.values[index] = matrix.values[index] * fraction - step;
}

SPOTPS_VECTORIZED [[gnu::flatten]] void take_muon_step(const MatrixView matrix, float learning_rate,
                                                       float decay, uint32_t rule_version) {
  const std::span<float> directions = matrix.gradients;
  matrix.for_each_index([&](size_t index) {
    directions[index] =
        update_average(update_momentum(matrix, index), kMomentumDecay, directions[index]);
  });
  orthogonalize_matrix(directions, static_cast<size_t>(matrix.descriptor.row_count),
                       static_cast<size_t>(matrix.descriptor.column_count), rule_version);
  const Retention retention = compute_scaled_retention(matrix, decay);
  const float step_size = learning_rate * matrix.descriptor.step_scale;
  matrix.for_each_index(
      [&](size_t index) { update_value(matrix, index, retention, step_size * directions[index]); });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void take_adam_step(const MatrixView matrix,
                                                       float* second_moments,
                                                       std::array<float, 2> bias_corrections,
                                                       float learning_rate, Retention retention) {
  matrix.for_each_index([&](size_t index) {
    const float gradient = matrix.gradients[index];
    second_moments[index] =
        update_average(second_moments[index], kSecondMomentDecay, gradient * gradient);
    update_value(matrix, index, retention,
                 learning_rate / bias_corrections[0] * update_momentum(matrix, index) /
                     (std::sqrt(second_moments[index] / bias_corrections[1]) + kAdamEpsilon));
  });
}

// Returns the columns of the matrix's weights, and those of its bias, which may be none.
std::array<MatrixView, 2> split_parameters(const MatrixView& matrix) {
  std::array<MatrixView, 2> parameters = {matrix, matrix};
  const auto column_count = static_cast<size_t>(matrix.descriptor.column_count);
  parameters[0].first_column = 0;
  parameters[0].end_column = parameters[1].first_column =
      column_count - (matrix.descriptor.decay_scale > 0 ? 1 : 0);
  parameters[1].end_column = column_count;
  return parameters;
}

// In a row of an earlier release, each parameter that has been trained takes the row's count.
AdamStepCounts read_step_counts(const MatrixView& matrix, const float* second_moments,
                                float row_bias_correction) {
  if (const auto counts = decode_step_counts(*matrix.stored_step_scale)) return *counts;
  AdamStepCounts counts = {};
  const std::array<MatrixView, 2> parameters = split_parameters(matrix);
  for (size_t index = 0; index < counts.size(); ++index) {
    float max_moment = 0;
    parameters[index].for_each_index(
        [&](size_t offset) { max_moment = std::max(max_moment, second_moments[offset]); });
    if (max_moment > 0) counts[index] = find_step_count(row_bias_correction);
  }
  return counts;
}

// Steps each parameter that has a gradient with the bias corrections of its own step count.
void take_adamw_step(const MatrixView& matrix, float* second_moments, float row_bias_correction,
                     float learning_rate, Retention retention) {
  AdamStepCounts counts = read_step_counts(matrix, second_moments, row_bias_correction);
  const std::array<MatrixView, 2> parameters = split_parameters(matrix);
  for (size_t index = 0; index < counts.size(); ++index) {
    const MatrixView& parameter = parameters[index];
    if (std::max(parameter.first_column, matrix.first_column) >=
        std::min(parameter.end_column, matrix.end_column)) {
      continue;
    }
    counts[index] = std::min(counts[index] + 1, kMaxAdamStepCount);
    take_adam_step(parameter, second_moments, compute_bias_corrections(counts[index]),
                   learning_rate, retention);
  }
  *matrix.stored_step_scale = encode_step_counts(counts);
}

void take_exact_step(const MatrixView& matrix) {
  matrix.for_each_index([&](size_t index) {
    matrix.values[index] += matrix.gradients[index];
    matrix.momenta[index] += matrix.gradients[index];
    matrix.gradients[index] = 0;
  });
}

template <typename Element>
SPOTPS_VECTORIZED [[gnu::flatten]] void add_wire_values(protocol::WireValues<Element> updates,
                                                        std::span<float> sums) {
  for (size_t index = 0; index < sums.size(); ++index) sums[index] += updates[index];
}

}  // namespace

WindowOptimizer::WindowOptimizer(const pb::JobSpec& job, const pb::TableSpec& table)
    : layout_(protocol::make_row_layout(table)),
      rule_version_(job.rule_version()),
      optimizer_(table.optimizer()),
      learning_rate_(table.column_groups(0).learning_rate()),
      weight_decay_(table.column_groups(0).weight_decay()),
      window_count_(protocol::get_window_count(job)),
      estimated_example_count_(static_cast<double>(job.estimated_example_count())),
      initial_example_count_(static_cast<double>(job.initial_example_count())) {}

std::span<float> WindowOptimizer::get_gradient_sums(std::byte* row) const {
  return {reinterpret_cast<float*>(row + layout_.state_offset) + protocol::kRowMatrixValueCount,
          layout_.dimension};
}

void WindowOptimizer::add_gradient(std::byte* row, const std::byte* wire_values) const {
  const std::span<float> sums = get_gradient_sums(row);
  if (layout_.wire_value_bytes == sizeof(float)) {
    add_wire_values<float>({wire_values}, sums);
  } else {
    add_wire_values<uint16_t>({wire_values}, sums);
  }
  protocol::write_row_metadata(layout_, {}, row);
}

void WindowOptimizer::add_quantized_gradient(std::byte* row, const protocol::Block& block,
                                             size_t key_index) const {
  layout_.get_quantized_rows(block.operation, block.bit_count)
      .add_row(block.values + key_index * block.row_bytes, block.get_first_seed() + key_index,
               get_gradient_sums(row).data());
  protocol::write_row_metadata(layout_, {}, row);
}

double WindowOptimizer::compute_window_fraction(double reported_example_count) const {
  const bool uses_reported_count =
      estimated_example_count_ == 0 && rule_version_ >= protocol::kFirstReportedExampleRuleVersion;
  const double example_count =
      uses_reported_count ? reported_example_count : estimated_example_count_;
  const double run_fraction =
      example_count > 0 ? example_count / (example_count + initial_example_count_) : 1;
  return run_fraction / std::max(window_count_, protocol::kMinWindowCount);
}

void WindowOptimizer::take_step(std::byte* row, int64_t previous_window_number,
                                int64_t window_number, double reported_example_count) const {
  const std::vector<MatrixView> matrices =
      list_matrices(reinterpret_cast<float*>(row), layout_.dimension, rule_version_);
  const auto has_gradient = [](const MatrixView& matrix) {
    return matrix.first_column != matrix.end_column;
  };
  if (std::ranges::none_of(matrices, has_gradient)) return;
  if (optimizer_ == pb::OPTIMIZER_WINDOWED_ADD) {
    for (const MatrixView& matrix : matrices) {
      if (has_gradient(matrix)) take_exact_step(matrix);
    }
  } else if (optimizer_ == pb::OPTIMIZER_ADAM) {
    const std::span<float, 2> bias_corrections(
        reinterpret_cast<float*>(row + layout_.metadata_offset) - 2, 2);
    const float previous_correction = bias_corrections[1];
    bias_corrections[0] = update_average(bias_corrections[0], kMomentumDecay, 1);
    bias_corrections[1] = update_average(bias_corrections[1], kSecondMomentDecay, 1);
    const bool is_adamw = rule_version_ >= protocol::kFirstAdamwRuleVersion;
    const float decay = learning_rate_ * weight_decay_;
    const float retained_fraction = std::max(1 - decay, 0.0F);
    for (const MatrixView& matrix : matrices) {
      float* const second_moments = matrix.momenta.data() + layout_.dimension;
      const Retention retention = is_adamw ? Retention{retained_fraction, retained_fraction}
                                           : compute_scaled_retention(matrix, decay);
      if (is_adamw && matrix.stored_step_scale != nullptr) {
        take_adamw_step(matrix, second_moments, previous_correction, learning_rate_, retention);
      } else if (has_gradient(matrix)) {
        take_adam_step(matrix, second_moments, {bias_corrections[0], bias_corrections[1]},
                       learning_rate_, retention);
      }
      if (has_gradient(matrix)) std::ranges::fill(matrix.gradients, 0.0F);
    }
  } else {
    // A step that closes several windows has less noise, and is longer.
    const double step_fraction =
        compute_window_fraction(reported_example_count) * (window_number - previous_window_number);
    const double remaining_fraction =
        std::clamp(1 - static_cast<double>(previous_window_number) / window_count_, 0.0, 1.0);
    for (const MatrixView& matrix : matrices) {
      if (!has_gradient(matrix)) continue;
      if (matrix.descriptor.step_scale == protocol::kAdditiveStepScale) {
        take_exact_step(matrix);
        continue;
      }
      take_muon_step(matrix, remaining_fraction * learning_rate_ * std::sqrt(step_fraction),
                     remaining_fraction * weight_decay_ * step_fraction, rule_version_);
      std::ranges::fill(matrix.gradients, 0.0F);
    }
  }
}

}  // namespace spotps::table

#include "table/window_optimizer.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <span>
#include <vector>

#include "base/vectorize.h"
#include "protocol/quantized_rows.h"
#include "protocol/training_clocks.h"
#include "protocol/update_rules.h"
#include "table/orthogonalization.h"

namespace spotps::table {
namespace {

constexpr float kMomentumDecay = 0.9F;
constexpr float kSecondMomentDecay = 0.999F;
constexpr float kAdamEpsilon = 1e-8F;
// A smaller momentum is set to zero. Its products would be subnormal, which is very slow.
constexpr float kMinMomentum = 1e-12F;

// One matrix of a row, and its state.
struct MatrixView {
  protocol::RowMatrix descriptor;
  std::span<float> values;
  std::span<float> gradients;
  std::span<float> momenta;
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

// Returns the matrices that have a gradient. Workers assign the descriptors, so they are checked.
std::vector<MatrixView> list_updated_matrices(float* row, size_t dimension, uint32_t rule_version) {
  float* const gradients = row + dimension + protocol::kRowMatrixValueCount;
  std::vector<MatrixView> matrices;
  size_t offset = 0;
  const auto add_matrix = [&](const protocol::RowMatrix& descriptor) {
    const size_t size =
        static_cast<size_t>(descriptor.row_count) * static_cast<size_t>(descriptor.column_count);
    matrices.push_back({descriptor,
                        {row + offset, size},
                        {gradients + offset, size},
                        {gradients + dimension + offset, size}});
    select_updated_columns(rule_version, matrices.back());
    offset += size;
  };
  for (const protocol::RowMatrix& descriptor :
       std::span(reinterpret_cast<const protocol::RowMatrix*>(row + dimension),
                 protocol::kMaxRowMatrixCount)) {
    const bool is_valid =
        descriptor.row_count >= 1 && descriptor.column_count >= 1 &&
        descriptor.row_count * descriptor.column_count <= static_cast<float>(dimension - offset);
    if (!is_valid) break;
    add_matrix(descriptor);
  }
  if (matrices.empty()) add_matrix({1, static_cast<float>(dimension), 1, -1});
  std::erase_if(matrices,
                [](const MatrixView& matrix) { return matrix.first_column == matrix.end_column; });
  return matrices;
}

float update_average(float average, float decay, float sample) {
  return decay * average + (1 - decay) * sample;
}

float compute_retained_fraction(const MatrixView& matrix, float decay) {
  return std::max(1 - decay * std::abs(matrix.descriptor.decay_scale), 0.0F);
}

// Returns the new momentum.
float update_momentum(const MatrixView& matrix, size_t index) {
  const float momentum =
      update_average(matrix.momenta[index], kMomentumDecay, matrix.gradients[index]);
  return matrix.momenta[index] = std::abs(momentum) < kMinMomentum ? 0 : momentum;
}

// A value without momentum, such as a padding vector, does not decay.
void update_value(const MatrixView& matrix, size_t index, float retained_fraction, float step) {
  matrix.values[index] =
      matrix.values[index] * (matrix.momenta[index] == 0 ? 1 : retained_fraction) - step;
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
  const float retained_fraction = compute_retained_fraction(matrix, decay);
  const float step_size = learning_rate * matrix.descriptor.step_scale;
  matrix.for_each_index([&](size_t index) {
    update_value(matrix, index, retained_fraction, step_size * directions[index]);
  });
}

SPOTPS_VECTORIZED [[gnu::flatten]] void take_adam_step(const MatrixView matrix,
                                                       float* second_moments,
                                                       std::array<float, 2> bias_corrections,
                                                       float learning_rate, float decay) {
  const float retained_fraction = compute_retained_fraction(matrix, decay);
  matrix.for_each_index([&](size_t index) {
    const float gradient = matrix.gradients[index];
    second_moments[index] =
        update_average(second_moments[index], kSecondMomentDecay, gradient * gradient);
    update_value(matrix, index, retained_fraction,
                 learning_rate / bias_corrections[0] * update_momentum(matrix, index) /
                     (std::sqrt(second_moments[index] / bias_corrections[1]) + kAdamEpsilon));
  });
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

double compute_window_fraction(const pb::JobSpec& job) {
  const auto example_count = static_cast<double>(job.estimated_example_count());
  const double run_fraction =
      example_count > 0 ? example_count / (example_count + job.initial_example_count()) : 1;
  return run_fraction / std::max(protocol::get_window_count(job), protocol::kMinWindowCount);
}

}  // namespace

WindowOptimizer::WindowOptimizer(const pb::JobSpec& job, const pb::TableSpec& table)
    : layout_(protocol::make_row_layout(table)),
      rule_version_(job.rule_version()),
      optimizer_(table.optimizer()),
      learning_rate_(table.column_groups(0).learning_rate()),
      weight_decay_(table.column_groups(0).weight_decay()),
      window_count_(protocol::get_window_count(job)),
      window_fraction_(compute_window_fraction(job)) {}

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

void WindowOptimizer::take_step(std::byte* row, int64_t previous_window_number,
                                int64_t window_number) const {
  const std::vector<MatrixView> matrices =
      list_updated_matrices(reinterpret_cast<float*>(row), layout_.dimension, rule_version_);
  if (matrices.empty()) return;
  if (optimizer_ == pb::OPTIMIZER_WINDOWED_ADD) {
    std::ranges::for_each(matrices, take_exact_step);
  } else if (optimizer_ == pb::OPTIMIZER_ADAM) {
    const std::span<float, 2> bias_corrections(
        reinterpret_cast<float*>(row + layout_.metadata_offset) - 2, 2);
    bias_corrections[0] = update_average(bias_corrections[0], kMomentumDecay, 1);
    bias_corrections[1] = update_average(bias_corrections[1], kSecondMomentDecay, 1);
    for (const MatrixView& matrix : matrices) {
      take_adam_step(matrix, matrix.momenta.data() + layout_.dimension,
                     {bias_corrections[0], bias_corrections[1]}, learning_rate_,
                     learning_rate_ * weight_decay_);
      std::ranges::fill(matrix.gradients, 0.0F);
    }
  } else {
    // A step that closes several windows has less noise, and is longer.
    const double step_fraction = window_fraction_ * (window_number - previous_window_number);
    const double remaining_fraction =
        std::clamp(1 - static_cast<double>(previous_window_number) / window_count_, 0.0, 1.0);
    for (const MatrixView& matrix : matrices) {
      take_muon_step(matrix, remaining_fraction * learning_rate_ * std::sqrt(step_fraction),
                     remaining_fraction * weight_decay_ * step_fraction, rule_version_);
      std::ranges::fill(matrix.gradients, 0.0F);
    }
  }
}

}  // namespace spotps::table

#include "models/training/local_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <vector>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "models/training/amplification.h"

namespace spotps::models {
namespace {

constexpr float kFullWeightLengthRatio = 2;

constexpr size_t kLaneCount = 8;
constexpr size_t kMaxVectorCount = kMaxFactorCount / kLaneCount;

using Lanes [[gnu::vector_size(kLaneCount * sizeof(float)), gnu::aligned(4)]] = float;
// The first four fields of a GroupState.
using StateLanes [[gnu::vector_size(4 * sizeof(float)), gnu::aligned(4)]] = float;

Lanes& view_lanes(float& first) { return reinterpret_cast<Lanes&>(first); }
StateLanes& view_lanes(GroupState& state) { return reinterpret_cast<StateLanes&>(state); }

float sum_lanes(const Lanes& lanes) {
  StateLanes sums = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) +
                    __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1);
  return sums[0] + sums[1];
}

// The loss of one row and its derivatives by the score.
struct LossTerms {
  float loss;
  float residual;
  float curvature;
};

LossTerms compute_loss_terms(bool has_squared_loss, float score, float label) {
  if (has_squared_loss) return {(score - label) * (score - label), score - label, 1};
  const float odds = std::exp(-std::abs(score));
  const float larger_probability = 1 / (1 + odds);
  return {.loss = std::log(1 + odds) + 0.5F * std::abs(score) + (0.5F - label) * score,
          .residual = (0.5F - label) + std::copysign(larger_probability - 0.5F, score),
          .curvature = odds * larger_probability * larger_probability};
}

// A row's score, and the change to it that the concurrent passes are assumed to make.
struct Score {
  float value = 0;
  float displacement = 0;
};

// What one row contributes to the step of each of its keys.
struct StepTerms {
  float residual;   // Times the row's weight.
  float curvature;  // Times the row's weight and length.
  float slowdown;   // A step size is learning_rate / (sqrt(H) + slowdown * H).
};

// One group's quantities for each feature of the current row.
struct RowSteps {
  explicit RowSteps(size_t max_row_length)
      : squared_slopes(max_row_length + 1 + kLaneCount, 1),
        accumulators(squared_slopes),
        step_sizes(squared_slopes) {}

  void compute_step_sizes(size_t count, float learning_rate, float squared_residual,
                          float slowdown) {
    for (size_t index = 0; index < count; index += kLaneCount) {
      const Lanes slopes = view_lanes(squared_slopes[index]);
      Lanes steps = view_lanes(accumulators[index]) + squared_residual * slopes;
      for (size_t lane = 0; lane < kLaneCount; ++lane) steps[lane] = std::sqrt(steps[lane]);
      steps = learning_rate / (steps + slowdown * steps * steps);
      view_lanes(step_sizes[index]) = steps;
    }
  }

  float sum_squared_slopes(size_t count) const {
    return std::accumulate(squared_slopes.data(), squared_slopes.data() + count, 0.0F);
  }

  std::vector<float> squared_slopes;  // The squared norm of the score's derivative by the group.
  std::vector<float> accumulators;
  std::vector<float> step_sizes;
};

size_t find_max_row_length(const UnitExamples& examples) {
  uint32_t max_length = 0;
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    max_length = std::max(max_length, examples.row_offsets[row + 1] - examples.row_offsets[row]);
  }
  return max_length;
}

// A key's factors take kVectorCount vectors, or any number if that is kMaxVectorCount. Every change
// is additive, so a key may repeat within a row.
template <bool kHasValues, size_t kVectorCount>
class RowLearner {
 public:
  RowLearner(const LearnerSettings& settings, const LocalModel& model, const UnitExamples& examples,
             size_t max_row_length)
      : settings_(settings),
        examples_(examples),
        states_(model.get_states(0)),
        intercept_(*model.get_states(examples.keys.size() - 1)),
        factors_(reinterpret_cast<Lanes*>(model.get_factors(0))),
        displacements_(reinterpret_cast<Lanes*>(model.get_factor_displacements(0))),
        vector_count_(model.get_factor_stride() / kLaneCount),
        weight_steps_(max_row_length),
        factor_steps_(kHasFactors ? max_row_length : 0) {}

  // Only evaluates if schedule is nullptr.
  double run_pass(std::span<const uint32_t> rows, const PassSchedule* schedule) {
    const bool is_amplified = schedule != nullptr && schedule->concurrent_pass_count > 1;
    const float max_correction = settings_.has_squared_loss ? HUGE_VALF : 1;
    double loss_sum = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      const Row row = get_row(rows[index]);
      const float weight = examples_.get_weight(rows[index]);
      if (weight == 0) continue;
      Lanes factor_sums[std::max<size_t>(kVectorCount, 1)];
      Score score = compute_linear_score(row);
      if constexpr (kHasFactors) score.value += compute_pairwise_score(row, factor_sums);
      LossTerms terms = compute_loss_terms(settings_.has_squared_loss, score.value,
                                           examples_.labels[rows[index]]);
      prefetch_rows(rows.subspan(index), is_amplified);  // Overlaps the latency of terms.
      loss_sum += weight * terms.loss;
      if (schedule == nullptr) continue;
      const float decay = kHasFactors ? compute_decay(terms.residual, weight) : 0;
      if constexpr (kHasFactors) {
        score.displacement += gather_factor_slopes(row, factor_sums, is_amplified);
      }
      if (is_amplified) {
        terms.residual +=
            std::clamp(terms.curvature * score.displacement, -max_correction, max_correction);
      }
      const StepTerms step = make_step_terms(
          row, terms, weight, schedule->later_row_count + static_cast<double>(rows.size() - index));
      update_weights(row, step);
      if constexpr (kHasFactors) {
        const double centering = schedule->centering_ratio / static_cast<double>(rows.size());
        update_factors(row, center_residual(step, factor_sums, centering), factor_sums, decay,
                       is_amplified);
      }
    }
    return loss_sum;
  }

  // Returns the means over a sample of rows.
  RowCurvatures measure_curvatures(std::span<const uint32_t> rows) {
    constexpr size_t kMaxSampleSize = 256;
    const size_t sample_size = std::min(rows.size(), kMaxSampleSize);
    RowCurvatures means;
    for (size_t index = 0; index < sample_size; ++index) {
      const uint32_t row_index = rows[index * rows.size() / sample_size];
      const Row row = get_row(row_index);
      float score = compute_linear_score(row).value;
      if constexpr (kHasFactors) {
        Lanes factor_sums[kVectorCount];
        score += compute_pairwise_score(row, factor_sums);
        gather_factor_slopes(row, factor_sums, false);
      }
      const float curvature = compute_loss_terms(settings_.has_squared_loss, score, 0).curvature *
                              examples_.get_weight(row_index) * get_length_weight(row) /
                              static_cast<float>(sample_size);
      means.weights += curvature * weight_steps_.sum_squared_slopes(row.length + 1);
      if constexpr (kHasFactors)
        means.factors += curvature * factor_steps_.sum_squared_slopes(row.length);
    }
    return means;
  }

 private:
  static constexpr bool kHasFactors = kVectorCount > 0;

  struct Row {
    const uint32_t* key_indexes;
    const float* values;
    size_t length;

    float get_value(size_t index) const { return kHasValues ? values[index] : 1; }
  };

  Row get_row(size_t row) const {
    const size_t offset = examples_.row_offsets[row];
    return {examples_.key_indexes.data() + offset,
            kHasValues ? examples_.values.data() + offset : nullptr,
            examples_.row_offsets[row + 1] - offset};
  }
  size_t get_vector_count() const {
    return kVectorCount == kMaxVectorCount ? vector_count_ : kVectorCount;
  }
  GroupState* get_states(Row row, size_t index) const {
    return states_ + size_t{row.key_indexes[index]} * (kHasFactors ? 2 : 1);
  }
  Lanes* get_factors(Row row, size_t index) const {
    return factors_ + row.key_indexes[index] * get_vector_count();
  }
  Lanes* get_displacements(Row row, size_t index) const {
    return displacements_ + row.key_indexes[index] * get_vector_count();
  }
  // The errors of a long row's many weights add up in its residual, so it counts less.
  float get_length_weight(Row row) const {
    const auto length = static_cast<float>(row.length + 1);
    return std::min(kFullWeightLengthRatio * (settings_.mean_row_length + 1) / length, 1.0F);
  }

  // Prefetches the features of one later row, and the parameters of a nearer one.
  void prefetch_rows(std::span<const uint32_t> rows, bool is_amplified) const {
    constexpr size_t kFeatureDistance = 12;
    constexpr size_t kParameterDistance = 2;
    if (rows.size() <= 2 * kFeatureDistance) return;
    base::prefetch_line(&examples_.row_offsets[rows[2 * kFeatureDistance]]);
    base::prefetch_line(&examples_.labels[rows[kFeatureDistance]]);
    const Row far_row = get_row(rows[kFeatureDistance]);
    for (size_t index = 0; index < far_row.length; index += base::kCacheLineBytes / sizeof(float)) {
      base::prefetch_line(far_row.key_indexes + index);
      if constexpr (kHasValues) base::prefetch_line(far_row.values + index);
    }
    const Row near_row = get_row(rows[kParameterDistance]);
#pragma GCC unroll 4
    for (size_t index = 0; index < near_row.length; ++index) {
      base::prefetch_line(get_states(near_row, index));
      if constexpr (kHasFactors) base::prefetch_line(get_factors(near_row, index));
      if (kHasFactors && is_amplified) base::prefetch_line(get_displacements(near_row, index));
    }
  }

  // Also gathers the weights' accumulators.
  Score compute_linear_score(Row row) {
    float* const accumulators = weight_steps_.accumulators.data();
    float* const squared_slopes = weight_steps_.squared_slopes.data();
    // Two sums of each kind halve the dependency chains.
    StateLanes sums[2] = {};
    StateLanes amplified_sums[2] = {};
    const auto add_term = [&](size_t index, GroupState& state, float value, size_t chain) {
      const StateLanes lanes = view_lanes(state);
      const StateLanes amplified = lanes * state.amplification;
      accumulators[index] = state.initial_accumulator + amplified[1];
      if constexpr (kHasValues) squared_slopes[index] = value * value;
      sums[chain] += lanes * value;
      amplified_sums[chain] += amplified * value;
    };
    size_t index = 0;
#pragma GCC unroll 2
    for (; index + 2 <= row.length; index += 2) {
      add_term(index, *get_states(row, index), row.get_value(index), 0);
      add_term(index + 1, *get_states(row, index + 1), row.get_value(index + 1), 1);
    }
    if (index < row.length) add_term(index, *get_states(row, index), row.get_value(index), 0);
    add_term(row.length, intercept_, 1, 1);
    const StateLanes total = sums[0] + sums[1];
    return {total[0] + total[3], (amplified_sums[0] + amplified_sums[1] - total)[0]};
  }

  float compute_pairwise_score(Row row, Lanes* factor_sums) const {
    Lanes interactions = {};
    for (size_t vector = 0; vector < get_vector_count(); ++vector) factor_sums[vector] = Lanes{};
    for (size_t index = 0; index < row.length; ++index) {
      const Lanes* const factors = get_factors(row, index);
      Lanes products = {};
      for (size_t vector = 0; vector < get_vector_count(); ++vector) {
        const Lanes term = factors[vector] * row.get_value(index);
        products = vector == 0 ? term * factor_sums[0] : products + term * factor_sums[vector];
        factor_sums[vector] += term;
      }
      interactions += products;
    }
    return sum_lanes(interactions);
  }

  // Returns the factors' part of the score's displacement.
  float gather_factor_slopes(Row row, const Lanes* factor_sums, bool is_amplified) {
    Lanes displacement = {};
    float* const accumulators = factor_steps_.accumulators.data();
    float* const squared_slopes = factor_steps_.squared_slopes.data();
    for (size_t index = 0; index < row.length; ++index) {
      const Lanes* const factors = get_factors(row, index);
      const float value = row.get_value(index);
      Lanes squares = {};
      Lanes products = {};
      for (size_t vector = 0; vector < get_vector_count(); ++vector) {
        const Lanes slopes = factor_sums[vector] - factors[vector] * value;
        squares = vector == 0 ? slopes * slopes : squares + slopes * slopes;
        if (is_amplified) products += slopes * get_displacements(row, index)[vector];
      }
      displacement += products * value;
      squared_slopes[index] = sum_lanes(squares) * value * value;
      accumulators[index] = get_states(row, index)[1].get_accumulator();
    }
    return sum_lanes(displacement);
  }

  StepTerms make_step_terms(Row row, LossTerms terms, float weight,
                            float remaining_row_count) const {
    const auto length = static_cast<float>(row.length + 1);
    weight *= get_length_weight(row);
    return {
        .residual = weight * terms.residual,
        .curvature = weight * terms.curvature * length,
        .slowdown = remaining_row_count < settings_.cooldown_row_count && settings_.has_accumulators
                        ? (settings_.cooldown_row_count / remaining_row_count - 1) /
                              std::sqrt(intercept_.get_accumulator())
                        : 0};
  }

  // A change that is common to all factors moves a score in proportion to the factor sums, and
  // concurrent passes would each make it. A running regression of the residual on those sums
  // removes all but one pass's share.
  StepTerms center_residual(StepTerms step, const Lanes* factor_sums, float rate) {
    if (rate == 0) return step;
    Lanes fits = {};
    Lanes squares = {};
    for (size_t vector = 0; vector < get_vector_count(); ++vector) {
      fits += centering_coefficients_[vector] * factor_sums[vector];
      squares += factor_sums[vector] * factor_sums[vector];
    }
    step.residual -= step.curvature * sum_lanes(fits);
    const float curvature = step.curvature * sum_lanes(squares);
    mean_centering_curvature_ += (curvature - mean_centering_curvature_) / ++centered_row_count_;
    const float divisor = mean_centering_curvature_ / rate + curvature;
    if (divisor < std::numeric_limits<float>::epsilon()) return step;
    for (size_t vector = 0; vector < get_vector_count(); ++vector) {
      centering_coefficients_[vector] += step.residual / divisor * factor_sums[vector];
    }
    return step;
  }

  float compute_decay(float residual, float weight) {
    if (settings_.factor_decay == 0) return 0;
    weight_sum_ += weight;
    squared_residual_sum_ += weight * residual * residual;
    return weight * settings_.factor_decay *
           static_cast<float>(squared_residual_sum_ / weight_sum_);
  }

  void update_weights(Row row, StepTerms step) {
    const float squared_residual = settings_.has_accumulators ? step.residual * step.residual : 0;
    weight_steps_.compute_step_sizes(row.length + 1, settings_.learning_rate, squared_residual,
                                     step.slowdown);
    const float* const step_sizes = weight_steps_.step_sizes.data();
    const StateLanes increments = {0, squared_residual, step.curvature, 0};
    const StateLanes gradients = {step.residual, 0, 0, 0};
#pragma GCC unroll 4
    for (size_t index = 0; index < row.length; ++index) {
      const float value = row.get_value(index);
      view_lanes(*get_states(row, index)) +=
          (increments * value - gradients * step_sizes[index]) * value;
    }
    view_lanes(intercept_) += increments - gradients * step_sizes[row.length];
  }

  void update_factors(Row row, StepTerms step, const Lanes* factor_sums, float decay,
                      bool is_amplified) {
    // The factors share the mean of their accumulators.
    const float squared_residual =
        settings_.has_accumulators ? step.residual * step.residual / settings_.factor_count : 0;
    factor_steps_.compute_step_sizes(row.length, settings_.factor_learning_rate, squared_residual,
                                     step.slowdown);
    const float* const step_sizes = factor_steps_.step_sizes.data();
    const float* const squared_slopes = factor_steps_.squared_slopes.data();
    const StateLanes increments = {0, squared_residual, step.curvature, 0};
    for (size_t index = 0; index < row.length; ++index) {
      Lanes* const factors = get_factors(row, index);
      const float value = row.get_value(index);
      const float scale = step_sizes[index] * step.residual * value;
      const float growth =
          decay == 0 ? scale * value : scale * value - std::min(step_sizes[index] * decay, 1.0F);
      GroupState& state = get_states(row, index)[1];
      const float other_pass_count = state.amplification - 1;
      for (size_t vector = 0; vector < get_vector_count(); ++vector) {
        const Lanes change = growth * factors[vector] - scale * factor_sums[vector];
        factors[vector] += change;
        if (is_amplified) get_displacements(row, index)[vector] += other_pass_count * change;
      }
      view_lanes(state) += increments * squared_slopes[index];
    }
  }

  const LearnerSettings settings_;
  const UnitExamples& examples_;
  GroupState* const states_;
  GroupState& intercept_;
  Lanes* const factors_;
  Lanes* const displacements_;
  const size_t vector_count_;
  RowSteps weight_steps_;
  RowSteps factor_steps_;
  Lanes centering_coefficients_[std::max<size_t>(kVectorCount, 1)] = {};
  float mean_centering_curvature_ = 0;
  float centered_row_count_ = 0;
  double squared_residual_sum_ = 0;
  double weight_sum_ = 0;
};

template <bool kHasValues, size_t kVectorCount>
SPOTPS_VECTORIZED [[gnu::flatten]] double run_pass(const LearnerSettings& settings,
                                                   const LocalModel& model,
                                                   const UnitExamples& examples,
                                                   std::span<const uint32_t> rows,
                                                   const PassSchedule* schedule) {
  if (rows.empty()) return 0;
  return RowLearner<kHasValues, kVectorCount>(settings, model, examples,
                                              find_max_row_length(examples))
      .run_pass(rows, schedule);
}

template <bool kHasValues>
auto select_pass(size_t factor_stride) {
  if (factor_stride == 0) return run_pass<kHasValues, 0>;
  if (factor_stride == 2 * kLaneCount) return run_pass<kHasValues, 2>;
  return run_pass<kHasValues, kMaxVectorCount>;
}

auto select_pass(const UnitExamples& examples, size_t factor_stride) {
  return examples.values.empty() ? select_pass<false>(factor_stride)
                                 : select_pass<true>(factor_stride);
}

template <bool kHasValues>
RowCurvatures measure_curvatures(const LearnerSettings& settings, const LocalModel& model,
                                 const UnitExamples& examples, std::span<const uint32_t> rows) {
  const size_t max_row_length = find_max_row_length(examples);
  if (settings.factor_count == 0) {
    return RowLearner<kHasValues, 0>(settings, model, examples, max_row_length)
        .measure_curvatures(rows);
  }
  return RowLearner<kHasValues, kMaxVectorCount>(settings, model, examples, max_row_length)
      .measure_curvatures(rows);
}

// An occurrence counts as the square of its value, as it does in the key's accumulator.
void count_occurrences(const UnitExamples& examples, std::vector<float>& counts) {
  counts.assign(examples.keys.size(), 0);
  for (size_t offset = 0; offset < examples.get_feature_count(); ++offset) {
    const float value = examples.values.empty() ? 1 : examples.values[offset];
    counts[examples.key_indexes[offset]] += value * value;
  }
  counts.back() = static_cast<float>(examples.get_row_count());
}

}  // namespace

LocalModel::LocalModel(const LearnerSettings& settings)
    : settings_(settings),
      group_count_(settings.factor_count > 0 ? 2 : 1),
      factor_stride_(base::round_up(settings.factor_count, kLaneCount)) {
  SPOTPS_CHECK(settings.factor_count <= kMaxFactorCount);
}

void LocalModel::resize(size_t key_count) {
  const size_t factor_bytes = key_count * factor_stride_ * sizeof(float);
  const size_t byte_count = factor_bytes + key_count * group_count_ * sizeof(GroupState);
  if (memory_.size() < byte_count) memory_ = base::allocate_for_random_access(byte_count);
  factors_ = reinterpret_cast<float*>(memory_.data());
  states_ = reinterpret_cast<GroupState*>(memory_.data() + factor_bytes);
}

void LocalModel::amplify_keys(const UnitExamples& examples, std::span<const uint32_t> rows,
                              double concurrent_pass_count) {
  const size_t key_count = examples.keys.size();
  const size_t displacement_bytes = key_count * factor_stride_ * sizeof(float);
  if (displacement_memory_.size() < displacement_bytes) {
    displacement_memory_ = base::allocate_for_random_access(displacement_bytes);
  }
  std::fill_n(get_factor_displacements(0), key_count * factor_stride_, 0);
  const RowCurvatures curvatures = examples.values.empty()
                                       ? measure_curvatures<false>(settings_, *this, examples, rows)
                                       : measure_curvatures<true>(settings_, *this, examples, rows);
  count_occurrences(examples, occurrence_counts_);
  set_amplifications(settings_, curvatures, concurrent_pass_count, occurrence_counts_, *this);
}

double LocalModel::train(const UnitExamples& examples, std::span<const uint32_t> rows,
                         const PassSchedule& schedule) {
  if (schedule.concurrent_pass_count > 1 && !rows.empty()) {
    amplify_keys(examples, rows, schedule.concurrent_pass_count);
  }
  return select_pass(examples, factor_stride_)(settings_, *this, examples, rows, &schedule);
}

double LocalModel::evaluate(const UnitExamples& examples, std::span<const uint32_t> rows) const {
  return select_pass(examples, factor_stride_)(settings_, *this, examples, rows, nullptr);
}

}  // namespace spotps::models

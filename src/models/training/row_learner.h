#pragma once

// The inner loops of LocalModel. Only local_model.cc includes this file.

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <vector>

#include "base/lanes.h"
#include "base/prefetch.h"
#include "models/training/amplification.h"
#include "models/training/local_model.h"
#include "models/training/row_unpacker.h"

namespace spotps::models {

using base::kLaneCount;
using base::Lanes;
using base::sum_lanes;
using base::view_lanes;

constexpr size_t kMaxVectorCount = kMaxFactorCount / kLaneCount;

// A key's factors take kVectorCount vectors, or any number if that is kMaxVectorCount.
template <size_t kCount>
struct FactorShape {
  using Vector = Lanes;
  static constexpr size_t kVectorCount = kCount;
};

struct WideFactorShape {
  using Vector = base::WideLanes;
  static constexpr size_t kVectorCount = 1;
};

struct PassTotals {
  double loss_sum = 0;
  double decay_sum = 0;
};

// Adds weighted losses. Their logarithms are taken in batches, which vectorize.
class LossSum {
 public:
  // Adds weight * (linear_loss + log(1 + odds)). Requires odds in [0, 1].
  void add_loss(float weight, float linear_loss, float odds) {
    sum_ += weight * linear_loss;
    weights_[count_] = weight;
    odds_[count_] = odds;
    if (++count_ == kBatchSize) compute_sum();
  }

  double compute_sum() {
    for (size_t index = 0; index < count_; ++index) {
      const float ratio = odds_[index] / (2 + odds_[index]);
      float series = 2.0F / 11;  // Of 2 * atanh(ratio) / ratio.
      for (const float coefficient : {2.0F / 9, 2.0F / 7, 2.0F / 5, 2.0F / 3, 2.0F}) {
        series = series * (ratio * ratio) + coefficient;
      }
      weights_[index] *= series * ratio;
    }
    return sum_ += std::reduce(weights_.begin(), weights_.begin() + std::exchange(count_, 0));
  }

 private:
  static constexpr size_t kBatchSize = 64;

  std::array<float, kBatchSize> weights_ = {};
  std::array<float, kBatchSize> odds_ = {};
  size_t count_ = 0;
  double sum_ = 0;
};

// Every change is additive, so a key may repeat within a row.
template <bool kHasValues, typename Shape, bool kHasDisplacements>
class RowLearner {
 public:
  RowLearner(const LearnerSettings& settings, const ModelArrays& model,
             const UnitExamples& examples, RowUnpacker& unpacker)
      : settings_(settings),
        model_(model),
        examples_(examples),
        unpacker_(unpacker),
        intercept_(*model.get_states(examples.keys.size() - 1)),
        weight_steps_(find_max_row_length(examples)),
        factor_steps_(weight_steps_),
        own_scales_(weight_steps_.step_sizes) {}

  // Only evaluates if schedule is nullptr.
  PassTotals run_pass(std::span<const uint32_t> rows, const PassSchedule* schedule) {
    const float max_correction = settings_.has_squared_loss ? HUGE_VALF : 1;
    PassTotals totals;
    const Row* next_row = nullptr;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (index % kBlockRowCount == 0) {
        const size_t count = std::min(kBlockRowCount + kParameterDistance, rows.size() - index);
        next_row = unpacker_.unpack_rows(rows.subspan(index, count)).data();
      }
      const Row& later_row = next_row[std::min(kParameterDistance, rows.size() - index - 1)];
      const Row row = *next_row++;
      const float weight = examples_.get_weight(row.index);
      if (weight == 0) {
        if (schedule != nullptr && model_.row_scalars != nullptr) model_.row_scalars[row.index] = 0;
        continue;
      }
      FactorVectors factor_sums;
      const Score score = compute_score(row, factor_sums);
      if (model_.row_scores != nullptr) model_.row_scores[row.index] = score.value;
      LossTerms terms = compute_loss_terms(score.value, examples_.labels[row.index]);
      // The prefetches overlap a long dependency chain.
      prefetch_rows(rows.subspan(index), later_row);
      const bool is_long = kHasFactors && get_length_weight(row) < 1;
      if (is_long && !settings_.has_squared_loss) {
        terms.linear_loss = std::min(terms.linear_loss, kMaxLongRowLoss);
      }
      losses_.add_loss(weight, terms.linear_loss, terms.odds);
      if (schedule == nullptr) {
        for (const size_t key : std::span(later_row.key_offsets, later_row.length))
          prefetch_key(key);
        continue;
      }
      const float decay = kHasFactors ? compute_decay(terms.residual, weight) : 0;
      totals.decay_sum += decay;
      if constexpr (kHasFactors) compute_factor_slopes(row, factor_sums);
      terms.residual +=
          std::clamp(terms.curvature * score.displacement, -max_correction, max_correction);
      const StepTerms step = make_step_terms(
          row, terms, weight, schedule->later_row_count + static_cast<double>(rows.size() - index));
      if (is_long) damp_repeated_keys(row, step);
      compute_steps(row, step, decay);
      update_keys(row, step, factor_sums, later_row.key_offsets);
      if (model_.row_scalars == nullptr) continue;
      model_.row_scalars[row.index] = step.residual;
      for (size_t vector = 0; vector < get_vector_count(); ++vector) {
        get_row_factor_sums(row)[vector] = factor_sums[vector];
      }
    }
    totals.loss_sum = losses_.compute_sum();
    return totals;
  }

  // Returns the means over a sample of rows.
  RowCurvatures measure_curvatures(std::span<const uint32_t> rows) {
    constexpr size_t kMaxSampleSize = 256;
    const size_t sample_size = std::min(rows.size(), kMaxSampleSize);
    RowCurvatures means;
    for (size_t index = 0; index < sample_size; ++index) {
      const Row row = unpacker_.unpack_rows(rows.subspan(index * rows.size() / sample_size, 1))[0];
      FactorVectors factor_sums;
      const float curvature =
          compute_loss_terms(compute_score(row, factor_sums).value, 0).curvature *
          examples_.get_weight(row.index) * get_length_weight(row) /
          static_cast<float>(sample_size);
      means.weights += curvature * weight_steps_.sum_squared_slopes(row.length + 1);
      if constexpr (kHasFactors) {
        compute_factor_slopes(row, factor_sums);
        means.factors += curvature * factor_steps_.sum_squared_slopes(row.length);
      }
    }
    return means;
  }

 private:
  using Vector = typename Shape::Vector;

  static constexpr size_t kVectorCount = Shape::kVectorCount;
  static constexpr bool kHasFactors = kVectorCount > 0;
  static constexpr float kFullWeightLengthRatio = 2;
  // The score of a long row grows with the square of its length. A reported log-loss is limited to
  // about this too.
  static constexpr float kMaxLongRowLoss = 16;
  static constexpr size_t kBlockRowCount = 32;
  // Parameters are prefetched this many rows ahead.
  static constexpr size_t kParameterDistance = kHasFactors ? 2 : 4;

  using FactorVectors = Vector[std::max<size_t>(kVectorCount, 1)];
  using Row = UnpackedRow;

  // A row's score, and the change to it that the concurrent passes are assumed to make.
  struct Score {
    float value;
    float displacement;
  };

  // The loss of one row and its derivatives by the score.
  struct LossTerms {
    float linear_loss;  // The loss is this plus log(1 + odds).
    float odds;
    float residual;
    float curvature;
  };

  // What one row contributes to the step of each of its keys.
  struct StepTerms {
    float residual;   // Times the row's weight.
    float curvature;  // Times the row's weight and length.
    float square;     // What the accumulators get of the residual.
    float factor_square;
    float slowdown;  // A step size is learning_rate / (sqrt(H) + slowdown * H).
  };

  // One group's quantities for each feature of the current row.
  struct RowSteps {
    explicit RowSteps(size_t max_row_length)
        : squared_slopes(max_row_length + 1 + kLaneCount, 1),
          accumulators(squared_slopes),
          step_sizes(squared_slopes) {}

    template <bool kHasSlopes>
    void compute_step_sizes(size_t index, float learning_rate, float squared_residual,
                            float slowdown) {
      Lanes steps = view_lanes(accumulators[index]);
      if constexpr (kHasSlopes) {
        steps += squared_residual * view_lanes(squared_slopes[index]);
      } else {
        steps += squared_residual;
      }
      // A null key's accumulator is infinite, and its product with 0 would be NaN.
      const Lanes slowdowns = (slowdown + 1e-20F) * steps;
      for (size_t lane = 0; lane < kLaneCount; ++lane) steps[lane] = std::sqrt(steps[lane]);
      view_lanes(step_sizes[index]) = learning_rate / (steps + slowdowns);
    }

    float sum_squared_slopes(size_t count) const {
      return std::accumulate(squared_slopes.data(), squared_slopes.data() + count, 0.0F);
    }

    std::vector<float> squared_slopes;  // The squared norm of the score's derivative by the group.
    std::vector<float> accumulators;
    std::vector<float> step_sizes;
  };

  static size_t find_max_row_length(const UnitExamples& examples) {
    uint32_t max_length = 0;
    for (size_t row = 0; row < examples.get_row_count(); ++row) {
      max_length = std::max(max_length, examples.row_offsets[row + 1] - examples.row_offsets[row]);
    }
    return max_length;
  }

  static Lanes& view_state(GroupState& state) { return reinterpret_cast<Lanes&>(state); }

  static void add_to_state(const Lanes& terms, GroupState& state) {
    const Lanes lanes = view_state(state);
    view_state(state) =
        lanes + terms * __builtin_shufflevector(lanes, lanes, 3, 3, 3, 3, 7, 7, 7, 7);
  }

  static float get_value(Row row, size_t index) { return kHasValues ? row.values[index] : 1; }

  // Calls visit_feature(index, lane) for each feature. Without factors, that includes the intercept
  // and the padding to whole vectors, which cost less than the mispredicted end of a loop.
  template <typename Visitor>
  static void visit_features(Row row, Visitor visit_feature) {
    if constexpr (kHasFactors) {
      size_t index = 0;
      for (; index + 4 <= row.length; index += 4) {
#pragma GCC unroll 4
        for (size_t offset = 0; offset < 4; ++offset) visit_feature(index + offset, 0);
      }
      for (; index < row.length; ++index) visit_feature(index, 0);
    } else {
      for (size_t index = 0; index <= row.length; index += kLaneCount) {
#pragma GCC unroll 8
        for (size_t lane = 0; lane < kLaneCount; ++lane) visit_feature(index + lane, lane);
      }
    }
  }

  size_t get_vector_count() const {
    return kVectorCount == kMaxVectorCount ? model_.factor_stride / kLaneCount : kVectorCount;
  }
  // In these two, key is an element of key_offsets.
  GroupState* get_states(size_t key) const {
    static_assert(sizeof(GroupState) == kKeyOffsetScale);
    return reinterpret_cast<GroupState*>(reinterpret_cast<std::byte*>(model_.states) +
                                         key * (kHasFactors ? 2 : 1));
  }
  Vector* get_vectors(float* array, size_t key) const {
    return reinterpret_cast<Vector*>(reinterpret_cast<std::byte*>(array) +
                                     key * (sizeof(Vector) / kKeyOffsetScale) * get_vector_count());
  }
  Vector* get_row_factor_sums(Row row) const {
    return get_vectors(model_.row_factor_sums, size_t{row.index} * kKeyOffsetScale);
  }
  // Includes the intercept.
  static float get_full_length(Row row) { return static_cast<float>(row.length + 1); }
  // The errors of a long row's many weights add up in its residual, so it counts less.
  float get_length_weight(Row row) const {
    const float max_length = kFullWeightLengthRatio * (settings_.mean_row_length + 1);
    return get_full_length(row) <= max_length ? 1 : max_length / get_full_length(row);
  }

  // Prefetches the features of a row of the next block, and the terms of row.
  void prefetch_rows(std::span<const uint32_t> rows, Row row) const {
    constexpr size_t kFeatureDistance = kBlockRowCount + 2 * kParameterDistance;
    constexpr size_t kOffsetDistance = kFeatureDistance + 12;
    if (rows.size() <= kOffsetDistance) return;
    unpacker_.prefetch_offsets(rows[kOffsetDistance]);
    unpacker_.prefetch_features(rows[kFeatureDistance]);
    base::prefetch_line(rows.data() + 2 * kOffsetDistance);
    base::prefetch_line(&examples_.labels[row.index]);
    if (model_.row_scalars == nullptr) return;
    base::prefetch_line(&model_.row_scalars[row.index]);
    if (kHasFactors) base::prefetch_line(get_row_factor_sums(row));
  }

  void prefetch_key(size_t key) const {
    base::prefetch_line(get_states(key));
    if constexpr (kHasFactors) base::prefetch_line(get_vectors(model_.factors, key));
    if constexpr (kHasDisplacements)
      base::prefetch_line(get_vectors(model_.factor_displacements, key));
  }

  float sum_factors(const FactorVectors& vectors) const {
    Vector sums = vectors[0];
    for (size_t vector = 1; vector < get_vector_count(); ++vector) sums += vectors[vector];
    return sum_lanes(sums);
  }

  // Also gathers the accumulators.
  Score compute_score(Row row, FactorVectors& factor_sums) {
    float* const accumulators = weight_steps_.accumulators.data();
    float* const factor_accumulators = factor_steps_.accumulators.data();
    float* const squared_slopes = weight_steps_.squared_slopes.data();
    const bool has_row_terms = model_.row_scalars != nullptr;
    FactorVectors displacement_sums;
    FactorVectors interactions;
    FactorVectors displacements;
    for (size_t vector = 0; vector < get_vector_count(); ++vector) {
      factor_sums[vector] = displacement_sums[vector] = interactions[vector] =
          displacements[vector] = Vector{};
      if (has_row_terms) factor_sums[vector] = get_row_factor_sums(row)[vector];
    }
    // Several sums shorten the dependency chain.
    Lanes sums[4] = {kHasFactors ? view_state(intercept_) : Lanes{}};
    visit_features(row, [&](size_t index, size_t lane) {
      const size_t key = row.key_offsets[index];
      const float value = get_value(row, index);
      GroupState* const states = get_states(key);
      sums[lane % 4] += view_state(states[0]) * value;
      accumulators[index] = states[0].accumulator;
      if constexpr (kHasValues) squared_slopes[index] = value * value;
      if constexpr (kHasFactors) {
        factor_accumulators[index] = states[1].accumulator;
        for (size_t vector = 0; vector < get_vector_count(); ++vector) {
          const Vector term = get_vectors(model_.factors, key)[vector] * value;
          interactions[vector] += term * factor_sums[vector];
          factor_sums[vector] += term;
          if constexpr (kHasDisplacements) {
            const Vector displacement =
                get_vectors(model_.factor_displacements, key)[vector] * value;
            displacements[vector] -= term * displacement;
            displacement_sums[vector] += displacement;
          }
        }
      }
    });
    if constexpr (kHasFactors) accumulators[row.length] = intercept_.accumulator;
    if constexpr (kHasFactors && kHasValues) squared_slopes[row.length] = 1;

    const Lanes total = kHasFactors ? sums[0] : (sums[0] + sums[1]) + (sums[2] + sums[3]);
    Score score = {total[0] + total[1] + (has_row_terms ? model_.row_scalars[row.index] : 0),
                   total[4] - total[0]};
    if constexpr (kHasFactors) score.value += sum_factors(interactions);
    if constexpr (kHasDisplacements) {
      for (size_t vector = 0; vector < get_vector_count(); ++vector) {
        displacements[vector] += factor_sums[vector] * displacement_sums[vector];
      }
      score.displacement += sum_factors(displacements);
    }
    return score;
  }

  // The relative error is below 1e-5. A call to the math library would save and restore
  // every vector register.
  static float compute_negative_exp(float magnitude) {
    constexpr float kRoundingOffset = 0x1.8p23F;  // A sum with it has an integer in its low bits.
    const float exponent = -std::min(magnitude, 80.0F);
    const float rounded = exponent * std::numbers::log2e_v<float> + kRoundingOffset;
    const float rest = exponent - (rounded - kRoundingOffset) * std::numbers::ln2_v<float>;
    const float square = rest * rest;
    const float series =
        (1 + rest) + square * (1.0F / 2 + rest * (1.0F / 6)) +
        square * square * (1.0F / 24 + rest * (1.0F / 120) + square * (1.0F / 720));
    return series * std::bit_cast<float>((std::bit_cast<uint32_t>(rounded) + 127) << 23);
  }

  LossTerms compute_loss_terms(float score, float label) const {
    if (settings_.has_squared_loss) return {(score - label) * (score - label), 0, score - label, 1};
    const float odds = compute_negative_exp(std::abs(score));
    const float larger_probability = 1 / (1 + odds);
    return {.linear_loss = 0.5F * std::abs(score) + (0.5F - label) * score,
            .odds = odds,
            .residual = (0.5F - label) + std::copysign(larger_probability - 0.5F, score),
            .curvature = odds * larger_probability * larger_probability};
  }

  void compute_factor_slopes(Row row, const FactorVectors& factor_sums) {
    for (size_t first_index = 0; first_index < row.length; first_index += kLaneCount) {
      alignas(sizeof(Lanes)) Lanes squares[kLaneCount];
      for (size_t offset = 0; offset < kLaneCount; ++offset) {
        const size_t index = first_index + offset;
        const Vector* const factors = get_vectors(model_.factors, row.key_offsets[index]);
        const float value = get_value(row, index);
        Vector sums = {};
        for (size_t vector = 0; vector < get_vector_count(); ++vector) {
          const Vector slopes = factor_sums[vector] - factors[vector] * value;
          sums = vector == 0 ? slopes * slopes : sums + slopes * slopes;
        }
        base::fold_lanes(sums * (value * value), squares[offset]);
      }
      base::reduce_each(squares, [](auto& left, const auto& right) { left += right; });
      view_lanes(factor_steps_.squared_slopes[first_index]) = squares[0];
    }
  }

  StepTerms make_step_terms(Row row, LossTerms terms, float weight,
                            float remaining_row_count) const {
    weight *= get_length_weight(row);
    const float residual = weight * terms.residual;
    const float square = settings_.has_accumulators ? residual * residual : 0;
    return {.residual = residual,
            .curvature = weight * terms.curvature * get_full_length(row),
            .square = square,
            // The factors share the mean of their accumulators.
            .factor_square = kHasFactors ? square * (1.0F / settings_.factor_count) : 0,
            .slowdown = remaining_row_count < settings_.cooldown_row_count
                            ? (settings_.cooldown_row_count / remaining_row_count - 1) /
                                  std::sqrt(intercept_.accumulator)
                            : 0};
  }

  float compute_decay(float residual, float weight) {
    if (settings_.factor_decay == 0) return 0;
    weight_sum_ += weight;
    squared_residual_sum_ += weight * residual * residual;
    return weight * settings_.factor_decay *
           static_cast<float>(squared_residual_sum_ / weight_sum_);
  }

  // A key that occurs n times takes n steps from the same state. This sizes them by the square of
  // their summed gradient, so that together they stay within AdaGrad's bound on one step.
  [[gnu::noinline]] void damp_repeated_keys(Row row, StepTerms step) {
    sorted_features_.clear();
    for (uint32_t index = 0; index < row.length; ++index) {
      sorted_features_.emplace_back(row.key_offsets[index], index);
    }
    std::ranges::sort(sorted_features_);
    for (size_t begin = 0, end = 0; begin < row.length; begin = end) {
      const uint32_t key = sorted_features_[begin].first;
      while (end < row.length && sorted_features_[end].first == key) ++end;
      if (end - begin == 1) continue;
      const auto extra_count = static_cast<float>((end - begin) * (end - begin) - 1);
      for (const auto& [_, index] : std::span(sorted_features_).subspan(begin, end - begin)) {
        weight_steps_.accumulators[index] +=
            extra_count * step.square * weight_steps_.squared_slopes[index];
        factor_steps_.accumulators[index] +=
            extra_count * step.factor_square * factor_steps_.squared_slopes[index];
      }
    }
  }

  void compute_steps(Row row, StepTerms step, float decay) {
    for (size_t index = 0; index <= row.length; index += kLaneCount) {
      weight_steps_.template compute_step_sizes<kHasValues>(index, settings_.learning_rate,
                                                            step.square, step.slowdown);
      if constexpr (kHasFactors) {
        factor_steps_.template compute_step_sizes<true>(index, settings_.factor_learning_rate,
                                                        step.factor_square, step.slowdown);
        Lanes& step_sizes = view_lanes(factor_steps_.step_sizes[index]);
        const Lanes fractions = step_sizes * decay;
        const Lanes decay_fractions = fractions < 1 ? fractions : Lanes{} + 1;
        step_sizes *= step.residual;
        const Lanes squared_values =
            kHasValues ? view_lanes(weight_steps_.squared_slopes[index]) : Lanes{} + 1;
        view_lanes(own_scales_[index]) = step_sizes * squared_values - decay_fractions;
      }
    }
  }

  // Also prefetches later_keys. That is faster than a burst of prefetches.
  void update_keys(Row row, StepTerms step, const FactorVectors& factor_sums,
                   const uint32_t* later_keys) {
    const float square = step.square;
    const float factor_square = step.factor_square;
    const float* const own_scales = own_scales_.data();
    const float* const step_sizes = weight_steps_.step_sizes.data();
    const float* const factor_scales = factor_steps_.step_sizes.data();
    const float* const squared_slopes = factor_steps_.squared_slopes.data();
    const Lanes increments = {0, 0, square, 0, 0, step.curvature, square, 0};
    const Lanes factor_increments = {0, 0, factor_square, 0, 0, step.curvature, factor_square, 0};
    const Lanes gradients = {step.residual, 0, 0, 0, step.residual, 0, 0, 0};
    visit_features(row, [&](size_t index, size_t /*lane*/) {
      const size_t key = row.key_offsets[index];
      const float value = get_value(row, index);
      GroupState* const states = get_states(key);
      prefetch_key(later_keys[index]);
      add_to_state((increments * value - gradients * step_sizes[index]) * value, states[0]);
      if constexpr (kHasFactors) {
        const Vector other_pass_counts = states[1].amplification - (Vector{} + 1);
        add_to_state(factor_increments * squared_slopes[index], states[1]);
        const float scale = factor_scales[index] * value;
        const float own_scale = own_scales[index];
        Vector* const factors = get_vectors(model_.factors, key);
        for (size_t vector = 0; vector < get_vector_count(); ++vector) {
          const Vector change = own_scale * factors[vector] - scale * factor_sums[vector];
          factors[vector] += change;
          if constexpr (kHasDisplacements) {
            get_vectors(model_.factor_displacements, key)[vector] += other_pass_counts * change;
          }
        }
      }
    });
    if (kHasFactors) add_to_state(increments - gradients * step_sizes[row.length], intercept_);
  }

  const LearnerSettings settings_;
  const ModelArrays model_;
  const UnitExamples& examples_;
  RowUnpacker& unpacker_;  // As a member, it would keep the others out of registers.
  GroupState& intercept_;
  RowSteps weight_steps_;
  RowSteps factor_steps_;          // compute_steps multiplies their step_sizes by the residual.
  std::vector<float> own_scales_;  // The multiple of a key's factors that its step adds to them.
  std::vector<std::pair<uint32_t, uint32_t>> sorted_features_;  // Key offsets and indexes.
  LossSum losses_;
  double squared_residual_sum_ = 0;
  double weight_sum_ = 0;
};

}  // namespace spotps::models

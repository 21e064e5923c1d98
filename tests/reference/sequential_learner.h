#pragma once

// Textbook AdaGrad, one example at a time. It shares no code with the product's models.

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/lanes.h"
#include "base/vectorize.h"
#include "reference/key_dictionary.h"

namespace spotps::reference {

struct Hyperparameters {
  float learning_rate = 0;
  float initial_accumulator = 0;
  float factor_learning_rate = 0;
  float factor_initial_accumulator = 0;
  float factor_initial_stddev = 0;
  float factor_decay = 0;  // The L2 penalty on the factors, for each occurrence.
};

struct Examples {
  std::vector<float> labels;
  std::vector<float> weights;
  std::vector<uint32_t> offsets = {0};
  std::vector<uint64_t> keys;
  std::vector<uint32_t> row_numbers;
  std::vector<float> values;
};

// Logistic regression, or a factorization machine with kFactorCount factors.
class SequentialLearner {
 public:
  SequentialLearner(const Hyperparameters& settings, bool has_factors, bool has_squared_loss,
                    double mean_label, size_t max_key_count)
      : settings_(settings),
        has_factors_(has_factors),
        row_width_(has_factors ? kFactors + kFactorCount : size_t{kFactorAccumulator}),
        has_squared_loss_(has_squared_loss),
        rows_(max_key_count * row_width_) {
    const double rate = std::clamp(mean_label, 1e-4, 1 - 1e-4);
    intercept_[kWeight] = has_squared_loss ? mean_label : std::log(rate / (1 - rate));
  }

  SPOTPS_VECTORIZED [[gnu::flatten]] void train(const Examples& examples) {
    for (size_t example = 0; example < examples.labels.size(); ++example) {
      const size_t begin = examples.offsets[example];
      const size_t end = examples.offsets[example + 1];
      for (size_t feature = begin; feature < end; ++feature) {
        prefetch_row(examples, feature + kPrefetchDistance);
        if (has_factors_) initialize_factors(examples.keys[feature], get_row(examples, feature));
      }
      FactorSums sums = {};
      const float residual =
          examples.weights[example] * (predict(examples, example, sums) - examples.labels[example]);
      update_weight(residual, intercept_);
      for (size_t feature = begin; feature < end; ++feature) {
        float* const row = get_row(examples, feature);
        update_weight(residual * examples.values[feature], row);
        if (has_factors_) update_factors(residual, examples.values[feature], sums, row);
      }
    }
  }

  float predict(const Examples& examples, size_t example) const {
    FactorSums sums = {};
    return predict(examples, example, sums);
  }

 private:
  enum Column { kWeight, kAccumulator, kFactorAccumulator, kFactors };
  static constexpr size_t kFactorCount = 16;
  static constexpr size_t kVectorCount = kFactorCount / base::kLaneCount;
  static constexpr size_t kPrefetchDistance = 64;

  using FactorSums = base::Lanes[kVectorCount];

  static base::Lanes& get_factors(float* row, size_t vector) {
    return base::view_lanes(row[kFactors + vector * base::kLaneCount]);
  }

  // Also adds the example's factors to sums, which must be 0.
  float predict(const Examples& examples, size_t example, FactorSums& sums) const {
    float score = intercept_[kWeight];
    base::Lanes pair_terms = {};
    for (size_t feature = examples.offsets[example]; feature < examples.offsets[example + 1];
         ++feature) {
      float* const row = get_row(examples, feature);
      const float value = examples.values[feature];
      score += row[kWeight] * value;
      if (!has_factors_) continue;
      for (size_t vector = 0; vector < kVectorCount; ++vector) {
        const base::Lanes terms = get_factors(row, vector) * value;
        sums[vector] += terms;
        pair_terms -= terms * terms;
      }
    }
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      pair_terms += sums[vector] * sums[vector];
    }
    score += base::sum_lanes(pair_terms) / 2;
    return has_squared_loss_ ? score : 1 / (1 + std::exp(-score));
  }

  float* get_row(const Examples& examples, size_t feature) const {
    return &rows_[examples.row_numbers[feature] * row_width_];
  }

  void prefetch_row(const Examples& examples, size_t feature) const {
    if (feature >= examples.row_numbers.size()) return;
    __builtin_prefetch(get_row(examples, feature));
    __builtin_prefetch(get_row(examples, feature) + row_width_ - 1);
  }

  void initialize_factors(uint64_t key, float* row) const {
    if (row[kFactorAccumulator] != 0) return;
    row[kFactorAccumulator] = settings_.factor_initial_accumulator;
    for (size_t index = 0; index < kFactorCount; ++index) {
      const float uniform = (base::mix64(base::mix64(key) + index) >> 40) * 0x1p-24F;
      row[kFactors + index] = (uniform - 0.5F) * std::sqrt(12.0F) * settings_.factor_initial_stddev;
    }
  }

  void update_weight(float gradient, float* row) const {
    row[kAccumulator] += gradient * gradient;
    row[kWeight] -= settings_.learning_rate * gradient /
                    std::sqrt(settings_.initial_accumulator + row[kAccumulator]);
  }

  void update_factors(float residual, float value, const FactorSums& sums, float* row) const {
    FactorSums gradients;
    base::Lanes squares = {};
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      const base::Lanes factors = get_factors(row, vector);
      gradients[vector] =
          residual * value * (sums[vector] - value * factors) + settings_.factor_decay * factors;
      squares += gradients[vector] * gradients[vector];
    }
    row[kFactorAccumulator] += base::sum_lanes(squares) / kFactorCount;
    const float step_size = settings_.factor_learning_rate / std::sqrt(row[kFactorAccumulator]);
    for (size_t vector = 0; vector < kVectorCount; ++vector) {
      get_factors(row, vector) -= step_size * gradients[vector];
    }
  }

  Hyperparameters settings_;
  bool has_factors_;
  size_t row_width_;
  bool has_squared_loss_;
  LazyArray<float> rows_;
  float intercept_[2] = {};
};

}  // namespace spotps::reference

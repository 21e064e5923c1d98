#pragma once

// Textbook AdaGrad, one example at a time. It shares no code with the product's models.

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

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

// Logistic regression if factor_count is 0, else a factorization machine.
class SequentialLearner {
 public:
  SequentialLearner(const Hyperparameters& settings, size_t factor_count, bool has_squared_loss,
                    double mean_label, size_t max_key_count)
      : settings_(settings),
        factor_count_(factor_count),
        row_width_(factor_count == 0 ? size_t{kFactorAccumulator} : kFactors + factor_count),
        has_squared_loss_(has_squared_loss),
        rows_(max_key_count * row_width_),
        sums_(factor_count),
        gradients_(factor_count) {
    const double rate = std::clamp(mean_label, 1e-4, 1 - 1e-4);
    intercept_[kWeight] = has_squared_loss ? mean_label : std::log(rate / (1 - rate));
  }

  void train(const Examples& examples) {
    for (size_t example = 0; example < examples.labels.size(); ++example) {
      const size_t begin = examples.offsets[example];
      const size_t end = examples.offsets[example + 1];
      for (size_t feature = begin; feature < end; ++feature) {
        prefetch_row(examples, feature + kPrefetchDistance);
        if (factor_count_ > 0)
          initialize_factors(examples.keys[feature], get_row(examples, feature));
      }
      const float residual =
          examples.weights[example] * (predict(examples, example) - examples.labels[example]);
      update_weight(residual, intercept_);
      for (size_t feature = begin; feature < end; ++feature) {
        float* const row = get_row(examples, feature);
        update_weight(residual * examples.values[feature], row);
        if (factor_count_ > 0) update_factors(residual, examples.values[feature], row);
      }
    }
  }

  // Also leaves the example's factor sums in sums_.
  float predict(const Examples& examples, size_t example) {
    float score = intercept_[kWeight];
    std::ranges::fill(sums_, 0);
    std::vector<float>& squares = gradients_;
    std::ranges::fill(squares, 0);
    for (size_t feature = examples.offsets[example]; feature < examples.offsets[example + 1];
         ++feature) {
      const float* const row = get_row(examples, feature);
      const float value = examples.values[feature];
      score += row[kWeight] * value;
      for (size_t index = 0; index < factor_count_; ++index) {
        const float term = row[kFactors + index] * value;
        sums_[index] += term;
        squares[index] += term * term;
      }
    }
    for (size_t index = 0; index < factor_count_; ++index) {
      score += (sums_[index] * sums_[index] - squares[index]) / 2;
    }
    return has_squared_loss_ ? score : 1 / (1 + std::exp(-score));
  }

 private:
  enum Column { kWeight, kAccumulator, kFactorAccumulator, kFactors };
  static constexpr size_t kPrefetchDistance = 64;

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
    for (size_t index = 0; index < factor_count_; ++index) {
      const float uniform = (base::mix64(base::mix64(key) + index) >> 40) * 0x1p-24F;
      row[kFactors + index] = (uniform - 0.5F) * std::sqrt(12.0F) * settings_.factor_initial_stddev;
    }
  }

  void update_weight(float gradient, float* row) const {
    row[kAccumulator] += gradient * gradient;
    row[kWeight] -= settings_.learning_rate * gradient /
                    std::sqrt(settings_.initial_accumulator + row[kAccumulator]);
  }

  void update_factors(float residual, float value, float* row) {
    float* const factors = row + kFactors;
    float square_sum = 0;
    for (size_t index = 0; index < factor_count_; ++index) {
      const float gradient = residual * value * (sums_[index] - value * factors[index]) +
                             settings_.factor_decay * factors[index];
      gradients_[index] = gradient;
      square_sum += gradient * gradient;
    }
    row[kFactorAccumulator] += square_sum / factor_count_;
    const float step_size = settings_.factor_learning_rate / std::sqrt(row[kFactorAccumulator]);
    for (size_t index = 0; index < factor_count_; ++index) {
      factors[index] -= step_size * gradients_[index];
    }
  }

  Hyperparameters settings_;
  size_t factor_count_;
  size_t row_width_;
  bool has_squared_loss_;
  LazyArray<float> rows_;
  float intercept_[2] = {};
  std::vector<float> sums_;
  std::vector<float> gradients_;
};

}  // namespace spotps::reference

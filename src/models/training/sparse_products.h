#pragma once

// Products of a unit's sparse feature matrix X (rows by distinct keys) with dense operands. These
// loops touch every feature, so they dominate the gradient's cost.

#include <cstddef>
#include <span>

#include "models/training/unit_examples.h"

namespace spotps::models {

// Selects X, or X with each element squared.
enum class ValuePower { kFirst, kSecond };

// row_values += X key_values.
void add_product(const UnitExamples& examples, const float* key_values, float* row_values);

// key_values += transpose(X) row_values.
void add_transposed_product(const UnitExamples& examples, ValuePower power, const float* row_values,
                            float* key_values);

// A matrix with one row for each key: a weight, factor_count factors, and possibly other elements.
template <typename Element>
struct KeyRows {
  Element* elements = nullptr;
  size_t factor_count = 0;
  size_t stride = 0;
};

// For each row of X: factor_sums = sum of x v, with factor_count elements, and
// scores += sum of x w + (|sum of x v|^2 - sum of x^2 |v|^2) / 2.
void add_factor_scores(const UnitExamples& examples, KeyRows<const float> parameters,
                       float* factor_sums, float* scores);

// For each key, over its rows: weight += residual * x, factors += residual * x * factor sum, and
// self_scales += residual * x^2 - decay.
void add_factor_gradients(const UnitExamples& examples, const float* residuals,
                          const float* factor_sums, float decay, KeyRows<float> gradients,
                          float* self_scales);

// For each key: gradient's factors = scale * (gradient's factors - self_scale * parameter's
// factors).
void subtract_self_terms(std::span<const float> self_scales, KeyRows<const float> parameters,
                         float scale, KeyRows<float> gradients);

}  // namespace spotps::models

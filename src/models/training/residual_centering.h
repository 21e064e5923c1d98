#pragma once

// Each function subtracts from residuals the fraction `strength` of a curvature-weighted
// least-squares fit, which shortens the update along that direction and moves no optimum. They
// require positive curvatures, one for each residual.

#include <cstddef>
#include <span>

namespace spotps::models {

// Row i has the `count` regressors that start at values[i * stride].
struct Regressors {
  const float* values = nullptr;
  size_t count = 0;
  size_t stride = 0;
};

// Fits a constant.
void shrink_constant_fit(float strength, std::span<const float> curvatures,
                         std::span<float> residuals);

// Fits the regressors' deviations from their weighted means.
void shrink_linear_fit(float strength, std::span<const float> curvatures, Regressors regressors,
                       std::span<float> residuals);

}  // namespace spotps::models

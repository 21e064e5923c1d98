#include "models/training/residual_centering.h"

#include <Eigen/Cholesky>
#include <Eigen/Core>

namespace spotps::models {
namespace {

using Vector = Eigen::Map<Eigen::VectorXf>;
using ConstVector = Eigen::Map<const Eigen::VectorXf>;

// A fit of parameter_count parameters to few rows absorbs their signal too, so it is weakened.
float get_effective_strength(float strength, size_t row_count, size_t parameter_count) {
  return strength * row_count / (row_count + parameter_count);
}

}  // namespace

void shrink_constant_fit(float strength, std::span<const float> curvatures,
                         std::span<float> residuals) {
  const ConstVector curvature(curvatures.data(), curvatures.size());
  Vector residual(residuals.data(), residuals.size());
  const float fit = residual.sum() / curvature.sum();
  residual -= get_effective_strength(strength, residuals.size(), 1) * fit * curvature;
}

void shrink_linear_fit(float strength, std::span<const float> curvatures, Regressors regressors,
                       std::span<float> residuals) {
  constexpr float kRelativeRidge = 1e-3F;
  const ConstVector curvature(curvatures.data(), curvatures.size());
  Vector residual(residuals.data(), residuals.size());
  // One column for each regressor, so that every loop below runs along the rows.
  Eigen::MatrixXf centered = Eigen::Map<const Eigen::MatrixXf, 0, Eigen::OuterStride<>>(
                                 regressors.values, regressors.count, residuals.size(),
                                 Eigen::OuterStride<>(regressors.stride))
                                 .transpose();
  const Eigen::RowVectorXf means = curvature.transpose() * centered / curvature.sum();
  centered.rowwise() -= means;
  Eigen::MatrixXf covariance = Eigen::MatrixXf::Zero(regressors.count, regressors.count);
  for (Eigen::Index column = 0; column < centered.cols(); ++column) {
    const Eigen::VectorXf weighted = centered.col(column).cwiseProduct(curvature);
    const Eigen::Index lower_count = centered.cols() - column;
    covariance.col(column).tail(lower_count) =
        centered.rightCols(lower_count).transpose() * weighted;
  }
  const float trace = covariance.trace();
  if (!std::isnormal(trace)) return;
  covariance /= trace;
  covariance.diagonal().array() += kRelativeRidge / regressors.count;
  const Eigen::VectorXf coefficients =
      covariance.llt().solve(centered.transpose() * residual / trace);
  residual -= get_effective_strength(strength, residuals.size(), regressors.count) *
              curvature.cwiseProduct(centered * coefficients);
}

}  // namespace spotps::models

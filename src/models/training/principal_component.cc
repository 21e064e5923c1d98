#include "models/training/principal_component.h"

#include <Eigen/Core>
#include <cmath>

#include "base/hash.h"
#include "models/training/sparse_products.h"

namespace spotps::models {
namespace {

using Eigen::ArrayXf;

// For each key, over its nonzero values. 0 if it has none.
ArrayXf compute_inverse_mean_squares(const UnitExamples& examples,
                                     std::span<const float> nonzero_counts) {
  const ArrayXf ones = ArrayXf::Ones(examples.get_row_count());
  ArrayXf square_sums = ArrayXf::Zero(examples.keys.size());
  add_transposed_product(examples, ValuePower::kSecond, ones.data(), square_sums.data());
  const Eigen::Map<const ArrayXf> counts(nonzero_counts.data(), nonzero_counts.size());
  return (square_sums > 0).select(counts / square_sums, 0);
}

}  // namespace

// Power iteration. It starts from pseudorandom scores, so the result is independent of the labels.
std::vector<float> estimate_principal_scores(const UnitExamples& examples,
                                             std::span<const float> nonzero_counts) {
  constexpr int kIterationCount = 3;
  const ArrayXf inverse_mean_squares = compute_inverse_mean_squares(examples, nonzero_counts);
  std::vector<float> scores(examples.get_row_count());
  for (size_t row = 0; row < scores.size(); ++row) scores[row] = base::mix64(row) % 256;
  Eigen::Map<ArrayXf> score_array(scores.data(), scores.size());
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    score_array -= score_array.mean();
    ArrayXf loadings = ArrayXf::Zero(examples.keys.size());
    add_transposed_product(examples, ValuePower::kFirst, scores.data(), loadings.data());
    loadings *= inverse_mean_squares;
    score_array.setZero();
    add_product(examples, loadings.data(), scores.data());
    score_array /= std::sqrt(score_array.square().mean());
  }
  return scores;
}

}  // namespace spotps::models

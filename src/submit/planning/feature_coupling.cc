#include "submit/planning/feature_coupling.h"

#include <Eigen/SparseCore>
#include <cmath>
#include <vector>

#include "base/hash.h"

namespace spotps::submit {
namespace {

constexpr size_t kMaxRowCount = 8192;
// Rarer keys occur together by chance.
constexpr uint32_t kMinOccurrenceCount = 16;
constexpr int kIterationCount = 24;

using Matrix = Eigen::SparseMatrix<double, Eigen::RowMajor>;

// Has a column for each frequent key of rows.
Matrix make_feature_matrix(const models::UnitExamples& examples, const std::vector<size_t>& rows) {
  const auto visit_features = [&](auto visit) {
    for (size_t index = 0; index < rows.size(); ++index) {
      for (size_t offset = examples.row_offsets[rows[index]];
           offset < examples.row_offsets[rows[index] + 1]; ++offset) {
        const float value = examples.values.empty() ? 1 : examples.values[offset];
        if (value != 0) visit(index, examples.key_indexes[offset], value);
      }
    }
  };
  std::vector<uint32_t> counts(examples.keys.size());
  std::vector<int> columns(examples.keys.size(), -1);
  int column_count = 0;
  visit_features([&](size_t /*row*/, uint32_t key, float /*value*/) {
    if (++counts[key] == kMinOccurrenceCount) columns[key] = column_count++;
  });
  std::vector<Eigen::Triplet<double>> entries;
  visit_features([&](size_t row, uint32_t key, float value) {
    if (columns[key] >= 0) entries.emplace_back(row, columns[key], value);
  });
  Matrix matrix(std::ssize(rows), column_count);
  matrix.setFromTriplets(entries.begin(), entries.end());
  return matrix;
}

}  // namespace

double measure_feature_coupling(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  std::vector<size_t> rows(std::min(sample.input_row_count, kMaxRowCount));
  Eigen::VectorXd row_weights(rows.size());
  for (Eigen::Index index = 0; index < row_weights.size(); ++index) {
    const size_t row = rows[index] = index * sample.input_row_count / rows.size();
    row_weights[index] = 1.0 / (1 + examples.row_offsets[row + 1] - examples.row_offsets[row]);
  }
  const Matrix features = make_feature_matrix(examples, rows);
  const Eigen::VectorXd square_sums =
      (features.cwiseAbs2().transpose() * Eigen::VectorXd::Ones(features.rows())).cwiseMax(1e-30);
  Eigen::VectorXd direction = Eigen::VectorXd::NullaryExpr(features.cols(), [](Eigen::Index index) {
    return static_cast<int32_t>(base::mix64(index)) * 0x1p-31;
  });
  double eigenvalue = 0;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    Eigen::VectorXd scores = features * direction;
    scores.array() -= scores.dot(row_weights) / row_weights.sum();
    direction =
        (features.transpose() * scores.cwiseProduct(row_weights)).cwiseQuotient(square_sums);
    eigenvalue = std::sqrt(direction.cwiseAbs2().dot(square_sums));
    if (!std::isnormal(eigenvalue)) return 0;
    direction /= eigenvalue;
  }
  return std::min(eigenvalue, 1.0);
}

double measure_dominant_frequency(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  Eigen::ArrayXd counts = Eigen::ArrayXd::Zero(std::ssize(examples.keys));
  for (size_t offset = 0; offset < examples.row_offsets[sample.input_row_count]; ++offset) {
    ++counts[examples.key_indexes[offset]];
  }
  const double divisor = counts.square().sum() * static_cast<double>(sample.input_row_count);
  return divisor > 0 ? counts.cube().sum() / divisor : 1;
}

}  // namespace spotps::submit

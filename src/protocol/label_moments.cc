#include "protocol/label_moments.h"

#include <algorithm>
#include <cmath>

namespace spotps::protocol {
namespace {

enum class Field { kWeightSums, kTermSums, kTermProducts, kScoreSums };

// Calls visit(field, sum) for the elements of each repeated field of the message, in their order.
void visit_sums(auto& moments, auto visit) {
  for (auto& weights : moments.label_weights) {
    for (auto* sum : {&weights.count, &weights.sum, &weights.square_sum})
      visit(Field::kWeightSums, *sum);
  }
  for (int row = 0; row < LabelMoments::kInitialLoss; ++row) {
    visit(Field::kTermSums, moments.sums[row]);
    for (int column = 0; column < LabelMoments::kInitialLoss; ++column)
      visit(Field::kTermProducts, moments.products[row][column]);
  }
  auto& scores = moments.scores;
  for (auto* sum :
       {&scores.prediction, &scores.logit, &scores.squared_logit, &scores.logit_times_label}) {
    visit(Field::kScoreSums, *sum);
  }
}

}  // namespace

double compute_bounded_logit(double probability) {
  constexpr double kMaxLogit = 16;
  return std::clamp(std::log(probability / (1 - probability)), -kMaxLogit, kMaxLogit);
}

void LabelMoments::add_row(const Terms& terms, double weight, bool is_positive, double copy_count) {
  const double copy_weight = weight / copy_count;
  ++row_count;
  max_weight = std::max(max_weight, copy_weight);
  WeightSums& weights = label_weights[is_positive];
  weights.count += weight > 0 ? copy_count : 0;
  weights.sum += weight;
  weights.square_sum += weight * copy_weight;
  for (int row = 0; row < kTermCount; ++row) {
    sums[row] += weight * terms[row];
    for (int column = 0; column < kTermCount; ++column) {
      products[row][column] += (weight * terms[row]) * (copy_weight * terms[column]);
    }
  }
}

void LabelMoments::add_score(double probability, double label, double weight) {
  const double logit = compute_bounded_logit(probability);
  scores.prediction += weight * probability;
  scores.logit += weight * logit;
  scores.squared_logit += weight * logit * logit;
  scores.logit_times_label += weight * logit * label;
}

void LabelMoments::add_message(const pb::LabelMoments& message) {
  row_count += message.row_count();
  max_weight = std::max(max_weight, message.max_weight());
  const std::array fields = {&message.weight_sums(), &message.term_sums(), &message.term_products(),
                             &message.score_sums()};
  std::array<int, fields.size()> offsets = {};
  visit_sums(*this, [&](Field field, double& sum) {
    const auto index = static_cast<size_t>(field);
    if (offsets[index] < fields[index]->size()) sum += fields[index]->Get(offsets[index]++);
  });
}

pb::LabelMoments LabelMoments::make_message() const {
  pb::LabelMoments message;
  message.set_row_count(row_count);
  message.set_max_weight(max_weight);
  const std::array fields = {message.mutable_weight_sums(), message.mutable_term_sums(),
                             message.mutable_term_products(), message.mutable_score_sums()};
  visit_sums(*this, [&](Field field, double sum) { fields[static_cast<size_t>(field)]->Add(sum); });
  return message;
}

bool LabelMoments::has_uneven_weights() const {
  constexpr double kMaxVarianceRatio = 4;
  return std::ranges::any_of(label_weights, [](const WeightSums& weights) {
    return weights.count * weights.square_sum > kMaxVarianceRatio * weights.sum * weights.sum;
  });
}

double LabelMoments::sum_squared_residuals(double center) const {
  return std::max(products[kLabel][kLabel] -
                      center * (2 * products[kOne][kLabel] - center * products[kOne][kOne]),
                  0.0);
}

}  // namespace spotps::protocol

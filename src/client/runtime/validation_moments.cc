#include "client/runtime/validation_moments.h"

#include <cmath>
#include <numeric>

#include "protocol/quality.h"

namespace spotps::client {
namespace {

std::vector<protocol::LabelMoments> sum_rows(const Examples& examples,
                                             std::span<const float> probabilities,
                                             double weight_scale) {
  std::vector<protocol::LabelMoments> moments(examples.label_count);
  for (size_t index = 0; index < examples.labels.size(); ++index) {
    const double label = examples.labels[index];
    if (std::isnan(label)) continue;
    const double weight = weight_scale * examples.weights[index / examples.label_count];
    protocol::LabelMoments& label_moments = moments[index % examples.label_count];
    double loss = 0;
    if (!probabilities.empty()) {
      loss = protocol::compute_log_loss(probabilities[index], label);
      label_moments.add_score(probabilities[index], label, weight);
    }
    label_moments.add_row({1, label, loss}, weight, label > 0.5);
  }
  return moments;
}

}  // namespace

pb::Quality measure_validation_moments(const Examples& examples,
                                       std::span<const float> probabilities,
                                       const UnitMetrics& metrics) {
  constexpr double kLabelSumTolerance = 1e-4;  // A program may sum in float32.
  const double weight_sum = std::accumulate(examples.weights.begin(), examples.weights.end(), 0.0);
  // set_metrics gives a unit the weight of its example_count, whatever its rows' weights.
  const double weight_scale =
      probabilities.empty() && weight_sum > 0
          ? metrics.mean_weight * static_cast<double>(metrics.example_count) / weight_sum
          : 1;
  const std::vector<protocol::LabelMoments> moments =
      sum_rows(examples, probabilities, weight_scale);
  const double label_sum = moments.front().sums[protocol::LabelMoments::kLabel];
  pb::Quality message;
  if (probabilities.empty() && metrics.label_sum != 0 &&
      std::abs(metrics.mean_weight * metrics.label_sum - label_sum) >
          kLabelSumTolerance * std::abs(label_sum)) {
    return message;
  }
  message.set_moment_example_count(metrics.example_count);
  for (const protocol::LabelMoments& label_moments : moments)
    *message.add_moments() = label_moments.make_message();
  return message;
}

}  // namespace spotps::client

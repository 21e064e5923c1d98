#include "models/training/normalization.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {
namespace {

// Smaller differences in magnitude often carry information, as in TF-IDF.
constexpr double kMaxScaleRatio = 3;

// A key's scale is the input's, unless the root mean square of its nonzero values is far from that.
// A few small values say little about the others, so their count limits how far they are scaled up.
void compute_key_scales(const pb::TrainingSettings& training, const UnitExamples& examples,
                        std::vector<float>& key_scales) {
  struct Moments {
    double square_sum = 0;
    double count = 0;
  };
  std::vector<Moments> moments(examples.keys.size());
  examples.visit_features([&](size_t offset, size_t key_index) {
    const double value = examples.values[offset];
    Moments& key_moments = moments[key_index];
    key_moments.square_sum += value * value;
    key_moments.count += value != 0;
  });
  for (const Moments& key_moments : moments) {
    const double count = std::max(key_moments.count, 1.0);
    const double magnitude = std::sqrt(key_moments.square_sum / count);
    key_scales.push_back(
        std::clamp<double>(training.value_scale(), magnitude / kMaxScaleRatio,
                           std::max(magnitude * kMaxScaleRatio, training.value_scale() / count)));
  }
  key_scales.back() = 1;  // The intercept.
}

}  // namespace

float get_max_value_of_input_scale(const pb::TrainingSettings& training) {
  return static_cast<float>(kMaxScaleRatio * training.value_scale());
}

void normalize_examples(const pb::TrainingSettings& training, UnitExamples& examples,
                        std::vector<float>& key_scales) {
  for (float& label : examples.labels) label /= static_cast<float>(training.label_stddev());
  if (examples.weights.empty() && training.weight_scale() != 1) {
    examples.weights.assign(examples.get_row_count(), 1);
  }
  for (float& weight : examples.weights) weight /= training.weight_scale();
  key_scales.clear();
  if (examples.values.empty()) return;
  compute_key_scales(training, examples, key_scales);
  examples.visit_features(
      [&](size_t offset, size_t key_index) { examples.values[offset] /= key_scales[key_index]; });
}

}  // namespace spotps::models

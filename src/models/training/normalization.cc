#include "models/training/normalization.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {
namespace {

// The square of a weighted gradient must stay finite, even when many are added.
constexpr float kMaxRowWeight = 1e12F;

// A few small values say little about the others, so their count limits how far they are scaled up,
// unless the job's sample has only small values of the key too.
double get_min_key_scale(const pb::TrainingSettings& training, uint64_t key, double count) {
  const auto& keys = training.small_value_keys();
  const auto entry = std::lower_bound(keys.begin(), keys.end(), key);
  const double scale = training.value_scale() / count;
  if (entry == keys.end() || *entry != key || count == 1) return scale;
  const double listed_scale = training.small_value_scales(entry - keys.begin());
  return listed_scale == training.value_scale() ? listed_scale : std::min(scale, listed_scale);
}

// A key's scale is the input's, unless the root mean square of its nonzero values is far from that.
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
  for (size_t index = 0; index < moments.size(); ++index) {
    const double count = std::max(moments[index].count, 1.0);
    const double magnitude = std::sqrt(moments[index].square_sum / count);
    const double min_scale = get_min_key_scale(training, examples.keys[index], count);
    key_scales.push_back(std::clamp<double>(training.value_scale(), magnitude / kMaxScaleRatio,
                                            std::max(magnitude * kMaxScaleRatio, min_scale)));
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
  for (float& weight : examples.weights) {
    weight = std::min(weight / training.weight_scale(), kMaxRowWeight);
  }
  key_scales.clear();
  if (examples.values.empty()) return;
  compute_key_scales(training, examples, key_scales);
  examples.visit_features(
      [&](size_t offset, size_t key_index) { examples.values[offset] /= key_scales[key_index]; });
}

}  // namespace spotps::models

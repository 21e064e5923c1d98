#include "models/training/normalization.h"

#include <algorithm>
#include <cmath>

namespace spotps::models {
namespace {

// The square of a weighted gradient must stay finite, even when many are added.
constexpr float kMaxRowWeight = 1e12F;

// Smaller differences in magnitude often carry information, as in TF-IDF.
constexpr double kMaxScaleRatio = 3;
// Accumulators are stored in float32, in the squared units of the raw values.
constexpr double kMinKeyScale = 1e-17;

struct KeyValues {
  ValueRange range;
  uint32_t count = 0;  // Of the clamped values that are not 0.
  double square_sum = 0;
};

// A few small values say little about the others, so their count limits how far they are scaled up.
double get_min_key_scale(const pb::TrainingSettings& training, uint64_t key, double count) {
  const auto& keys = training.small_value_keys();
  const auto entry = std::lower_bound(keys.begin(), keys.end(), key);
  const double scale = training.value_scale() / count;
  if (entry == keys.end() || *entry != key || count == 1) return scale;
  const double listed_scale = training.small_value_scales(entry - keys.begin());
  return listed_scale == training.value_scale() ? listed_scale : std::min(scale, listed_scale);
}

// A key's scale is the input's, unless the root mean square of its nonzero values is far from that.
// A listed key has the same one in every run.
float compute_key_scale(const pb::TrainingSettings& training, uint64_t key,
                        const KeyValues& values) {
  double magnitude = values.range.magnitude;
  double min_scale = kMinKeyScale;
  if (magnitude == 0) {
    const double count = std::max(values.count, 1U);
    magnitude = std::sqrt(values.square_sum / count);
    min_scale = get_min_key_scale(training, key, count);
  }
  return std::clamp<double>(training.value_scale(), magnitude / kMaxScaleRatio,
                            std::max(magnitude * kMaxScaleRatio, min_scale));
}

}  // namespace

float get_max_value_of_input_scale(const pb::TrainingSettings& training) {
  return static_cast<float>(kMaxScaleRatio * training.value_scale());
}

void limit_row_weights(const pb::WeightLimits& limits, UnitExamples& examples) {
  const float min_limit = std::min(limits.low_label_limit(), limits.high_label_limit());
  if (min_limit > 0 && min_limit < 1) examples.weights.resize(examples.get_row_count(), 1);
  for (size_t row = 0; row < examples.weights.size(); ++row) {
    examples.weights[row] = limit_row_weight(limits, examples.labels[row], examples.weights[row]);
  }
}

void normalize_examples(const pb::TrainingSettings& training, const ValueRanges& ranges,
                        UnitExamples& examples, std::vector<float>& key_scales) {
  for (float& label : examples.labels) label /= static_cast<float>(training.label_stddev());
  if (examples.weights.empty() && training.weight_scale() != 1) {
    examples.weights.assign(examples.get_row_count(), 1);
  }
  for (float& weight : examples.weights) {
    weight = std::min(weight / training.weight_scale(), kMaxRowWeight);
  }
  key_scales.clear();
  if (!ranges.keeps_ones()) examples.values.resize(examples.get_feature_count(), 1);
  if (examples.values.empty()) return;
  std::vector<KeyValues> key_values;
  key_values.reserve(examples.keys.size());
  for (const uint64_t key : examples.keys) key_values.push_back({ranges.find_range(key)});
  // The pointers are captured by value, so that they stay in registers.
  float* const values = examples.values.data();
  examples.visit_features([values, entries = key_values.data()](size_t offset, size_t key_index) {
    KeyValues& entry = entries[key_index];
    float value = values[offset];
    if (!entry.range.contains(value)) [[unlikely]] {
      values[offset] = value = entry.range.clamp_value(value);
    }
    entry.square_sum += double{value} * value;
    entry.count += value != 0;
  });
  key_scales.reserve(key_values.size());
  for (size_t index = 0; index < key_values.size(); ++index) {
    key_scales.push_back(compute_key_scale(training, examples.keys[index], key_values[index]));
  }
  key_scales.back() = 1;  // The intercept.
  examples.visit_features([values, scales = key_scales.data()](size_t offset, size_t key_index) {
    values[offset] /= scales[key_index];
  });
}

}  // namespace spotps::models

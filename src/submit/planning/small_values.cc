#include "submit/planning/small_values.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "models/model.h"
#include "models/training/local_pass.h"
#include "models/training/normalization.h"
#include "submit/planning/search.h"

namespace spotps::submit {
namespace {

constexpr size_t kMaxKeyCount = 1024;  // Bounds the size of the JobSpec.
// A scale below these may be that of rounding errors: of doubles up to 1e3 and 1e7, and of float32
// values up to 1e3.
constexpr double kMinScale = 1e-12;
constexpr double kDoubleResidueScale = 1e-8;
constexpr double kFloatResidueScale = 1e-4;

using KeyScales = std::map<uint64_t, float>;

struct SmallKey {
  uint32_t index = 0;
  double scale = 0;
  std::vector<float> values;  // The nonzero ones, ascending.
  // With the residuals of a linear model of the keys that are not small.
  double squared_correlation = 0;
};

void set_key_scales(const KeyScales& scales, pb::TrainingSettings& training) {
  for (const auto& [key, scale] : scales) {
    training.add_small_value_keys(key);
    training.add_small_value_scales(scale);
  }
}

// Every nonzero row weight of the copy is 1, since a few heavy rows would decide each comparison.
// Replaces workload.training with the copy's scales.
SampledRows make_normalized_copy(const SampledRows& sample, const KeyScales& scales,
                                 pb::Workload& workload) {
  const models::UnitExamples& examples = sample.examples;
  SampledRows copy = {.examples = {.labels = examples.labels,
                                   .weights = examples.weights,
                                   .row_offsets = examples.row_offsets,
                                   .values = examples.values,
                                   .keys = examples.keys},
                      .input_row_count = sample.input_row_count};
  copy.examples.key_indexes.reset(examples.get_feature_count());
  std::copy_n(examples.key_indexes.data(), examples.get_feature_count(),
              copy.examples.key_indexes.data());
  for (float& weight : copy.examples.weights) weight = weight > 0 ? 1 : 0;
  pb::TrainingSettings& training = *workload.mutable_training();
  training = measure_scales(copy, workload.manifest().label_type());
  set_key_scales(scales, training);
  std::vector<float> key_scales;
  models::normalize_examples(training, copy.examples, key_scales);
  return copy;
}

// Returns the keys whose values are far below value_scale, the most frequent first. Sets only their
// index and scale.
std::vector<SmallKey> find_small_keys(const SampledRows& sample, double value_scale) {
  constexpr uint32_t kMinCount = 32;
  constexpr double kMaxScaleFraction = 1.0 / 64;
  const models::UnitExamples& examples = sample.examples;
  if (examples.values.empty()) return {};
  std::vector<uint32_t> counts(examples.keys.size());
  std::vector<double> square_sums(examples.keys.size());
  for (size_t offset = 0; offset < examples.row_offsets[sample.input_row_count]; ++offset) {
    const double value = examples.values[offset];
    counts[examples.key_indexes[offset]] += value != 0;
    square_sums[examples.key_indexes[offset]] += value * value;
  }
  std::vector<SmallKey> keys;
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (counts[index] < kMinCount) continue;
    const double scale = models::kMaxScaleRatio * std::sqrt(square_sums[index] / counts[index]);
    if (scale <= kMaxScaleFraction * value_scale) keys.push_back({.index = index, .scale = scale});
  }
  std::ranges::stable_sort(keys, std::greater(),
                           [&](const SmallKey& key) { return counts[key.index]; });
  return keys;
}

// Returns the weighted residual of each input row in a linear model's last epoch.
std::vector<float> compute_residuals(pb::Workload workload, const SampledRows& raw_sample,
                                     const KeyScales& scales) {
  constexpr int kEpochCount = 3;
  const SampledRows sample = make_normalized_copy(raw_sample, scales, workload);
  const models::Model& kind = models::get_model(workload.model().kind());
  const auto row_length = static_cast<float>(workload.manifest().mean_feature_count());
  const size_t key_count = sample.examples.keys.size();
  models::LocalModel model({.has_squared_loss = kind.has_real_labels(),
                            .learning_rate = 0.5F / std::sqrt(1 + row_length),
                            .mean_row_length = row_length});
  std::vector<uint32_t> rows(sample.input_row_count);
  std::iota(rows.begin(), rows.end(), 0);
  model.resize(key_count, rows.size());
  for (size_t key = 0; key < key_count; ++key) *model.get_states(key) = {.accumulator = 1};
  model.get_states(key_count - 1)->initial_weight =
      kind.compute_score(workload.training().label_mean()) / workload.training().label_stddev();
  for (int epoch = 0; epoch < kEpochCount; ++epoch) {
    std::fill_n(model.row_scalars, rows.size(), 0);
    models::shuffle_rows(epoch, rows);
    model.train(sample.examples, rows, {});
  }
  return {model.row_scalars, model.row_scalars + rows.size()};
}

// Sets the values and squared_correlation of keys.
void measure_keys(const pb::Workload& workload, const SampledRows& sample,
                  std::vector<SmallKey>& keys) {
  const models::UnitExamples& examples = sample.examples;
  KeyScales input_scales;
  std::vector<uint32_t> small_key_indexes(examples.keys.size(), UINT32_MAX);
  for (uint32_t index = 0; index < keys.size(); ++index) {
    small_key_indexes[keys[index].index] = index;
    input_scales[examples.keys[keys[index].index]] = workload.training().value_scale();
  }
  const std::vector<float> residuals = compute_residuals(workload, sample, input_scales);
  const auto row_count = static_cast<double>(residuals.size());
  const double mean_residual = std::accumulate(residuals.begin(), residuals.end(), 0.0) / row_count;
  double residual_square_sum = 0;
  std::vector<double> product_sums(keys.size());
  for (size_t row = 0; row < residuals.size(); ++row) {
    const double residual = residuals[row] - mean_residual;
    residual_square_sum += residual * residual;
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      const uint32_t index = small_key_indexes[examples.key_indexes[offset]];
      if (index == UINT32_MAX || examples.values[offset] == 0) continue;
      keys[index].values.push_back(examples.values[offset]);
      product_sums[index] += examples.values[offset] * residual;
    }
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    std::ranges::sort(keys[index].values);
    double sum = 0;
    double square_sum = 0;
    for (const double value : keys[index].values) {
      sum += value;
      square_sum += value * value;
    }
    // For a constant key, the difference and the product sum are both rounding errors.
    const double divisor =
        std::max(square_sum - sum * sum / row_count, square_sum / row_count) * residual_square_sum;
    if (divisor > 0) keys[index].squared_correlation = std::pow(product_sums[index], 2) / divisor;
  }
}

// Whether most values are small multiples of unit times a power of two, like the difference of two
// roundings of one number. The tolerance allows for text with 6 significant digits.
bool has_few_significant_bits(const SmallKey& key, double unit = 1) {
  constexpr double kMinFraction = 0.9;
  const auto is_multiple = [unit](double value) {
    int exponent = 0;
    const double multiple = 64 * std::frexp(value / unit, &exponent);
    return std::abs(multiple - std::rint(multiple)) < 4e-4;
  };
  return std::ranges::count_if(key.values, is_multiple) > kMinFraction * key.values.size();
}

// Rounding residue keeps this property when it is multiplied by a constant.
bool has_few_distinct_values(const SmallKey& key) {
  constexpr size_t kMaxCount = 1024;
  size_t count = 1;
  for (size_t index = 1; index < key.values.size(); ++index) {
    count += key.values[index] != key.values[index - 1];
  }
  return count <= std::min(kMaxCount, key.values.size() / 4);
}

// Residue has both signs, or is one rounding step at several exponents. A rate or a count that an
// ID determines, which adds nothing to the sample either, is neither.
bool resembles_rescaled_residue(const SmallKey& key) {
  const auto [min_value, max_value] =
      std::ranges::minmax(key.values, {}, [](float value) { return std::abs(value); });
  const auto is_power_of_two = [unit = min_value](double value) {
    return std::abs(std::remainder(std::log2(value / unit), 1)) < 1e-4;
  };
  const bool has_both_signs = key.values.front() < 0 && key.values.back() > 0;
  return has_both_signs
             ? has_few_significant_bits(key, min_value)
             : max_value != min_value && std::ranges::all_of(key.values, is_power_of_two);
}

// Residue of a quantity that the input omits can explain labels too.
bool resembles_informative_residue(const SmallKey& key) {
  constexpr double kMinSquaredCorrelation = 0.005;
  return key.scale < kMinScale || has_few_significant_bits(key) ||
         (key.scale < kDoubleResidueScale &&
          (has_few_distinct_values(key) || key.squared_correlation < kMinSquaredCorrelation));
}

}  // namespace

void plan_small_values(const JobOptions& options, const SampledRows& sample,
                       pb::Workload& workload) {
  constexpr double kMinStandardScore = 4;
  constexpr double kMaxLostFraction = 4e-4;  // Of the residuals' variance.
  constexpr double kMaxLossRatio = 1.001;
  const float value_scale = workload.training().value_scale();
  std::vector<SmallKey> keys = find_small_keys(sample, value_scale);
  if (keys.empty()) return;
  measure_keys(workload, sample, keys);

  const double noise_variance = 1 / static_cast<double>(sample.input_row_count);
  KeyScales scales;
  struct ResidueKey {
    uint64_t key = 0;
    double lost_fraction = 0;
    bool is_rescaled = false;
  };
  std::vector<ResidueKey> residue_keys;
  for (const SmallKey& small_key : keys) {
    const uint64_t key = sample.examples.keys[small_key.index];
    const bool is_informative =
        small_key.squared_correlation > kMinStandardScore * kMinStandardScore * noise_variance;
    if (is_informative && !resembles_informative_residue(small_key)) {
      if (scales.size() < kMaxKeyCount) scales[key] = static_cast<float>(small_key.scale);
    } else if (small_key.scale < kDoubleResidueScale) {
      residue_keys.push_back({key});  // No run's count would scale it up far enough to learn it.
    } else if (!is_informative) {
      const bool is_residue =
          small_key.scale < kFloatResidueScale || has_few_significant_bits(small_key);
      if (!is_residue && !resembles_rescaled_residue(small_key)) continue;
      residue_keys.push_back({key, small_key.squared_correlation - noise_variance, !is_residue});
    }
  }
  residue_keys.resize(std::min(residue_keys.size(), kMaxKeyCount - scales.size()));

  const auto measure_loss = [&](const KeyScales& candidate_scales) {
    pb::Workload trial_workload = workload;
    const SampledRows copy = make_normalized_copy(sample, candidate_scales, trial_workload);
    return measure_default_loss(options, trial_workload, copy);
  };
  const auto try_add_residue_keys = [&] {
    KeyScales all_scales = scales;
    double lost_fraction = 0;  // Many weak keys can matter together.
    for (const ResidueKey& residue_key : residue_keys) {
      all_scales[residue_key.key] = value_scale;
      lost_fraction += residue_key.lost_fraction;
    }
    // The correlations do not show a key that matters only in pairs.
    const bool is_harmless = !residue_keys.empty() && lost_fraction <= kMaxLostFraction &&
                             (workload.model().factor_count() == 0 ||
                              measure_loss(all_scales) <= kMaxLossRatio * measure_loss(scales));
    if (is_harmless) scales = std::move(all_scales);
    return is_harmless;
  };
  if (!try_add_residue_keys() &&
      std::erase_if(residue_keys, [](const ResidueKey& key) { return key.is_rescaled; }) > 0) {
    try_add_residue_keys();
  }
  set_key_scales(scales, *workload.mutable_training());
}

}  // namespace spotps::submit

#include "submit/planning/sampled_rows.h"

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "base/heap_prefault.h"
#include "base/step_timer.h"
#include "data/input_segments.h"
#include "data/label_grouping.h"
#include "models/input_sample.h"
#include "models/training/normalization.h"

namespace spotps::submit {
namespace {

constexpr size_t kProbeCount = 128;
constexpr size_t kTypicalOccurrenceCount = 8;  // Of a key.
constexpr size_t kBytesPerFeature = 10;  // Its index, and its share of the keys and the models.
constexpr double kMinUserFraction = 1.0 / 16;  // Bounds the rows that are read.

size_t count_features(const pb::Manifest& manifest, double max_row_count) {
  return static_cast<size_t>(std::min<double>(max_row_count, manifest.estimated_row_count()) *
                             manifest.mean_feature_count());
}

void append_rows_of_users(const data::ExampleBatch& batch, double user_fraction,
                          models::ExampleCollector& collector, models::UnitExamples& examples) {
  if (user_fraction == 1) return collector.append_batch(batch, examples);
  const auto slice = [](std::span<const float> values, size_t offset, size_t count) {
    return values.empty() ? values : values.subspan(offset, count);
  };
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const uint32_t offset = batch.row_offsets[row];
    const uint32_t length = batch.row_offsets[row + 1] - offset;
    if (length == 0 ||
        static_cast<double>(base::mix64(batch.keys[offset])) * 0x1p-64 >= user_fraction)
      continue;
    const uint32_t row_offsets[] = {0, length};
    collector.append_batch({.labels = batch.labels.subspan(row, 1),
                            .row_offsets = row_offsets,
                            .keys = batch.keys.subspan(offset, length),
                            .values = slice(batch.values, offset, length),
                            .weights = slice(batch.weights, row, 1)},
                           examples);
  }
}

// Returns whether the probes are grouped by a label after the first.
Result<bool> append_probes(const pb::Manifest& manifest, double row_count, double user_fraction,
                           models::ExampleCollector& collector, models::UnitExamples& examples) {
  data::LabelGroupingTest grouping_test;
  RETURN_IF_ERROR(models::read_probes(
      manifest, kProbeCount, std::max<size_t>(row_count / user_fraction / kProbeCount, 2),
      [&](const data::ExampleBatch& probe) {
        append_rows_of_users(probe, user_fraction, collector, examples);
        if (probe.get_label_count() > 1) grouping_test.add_batch(probe);
      }));
  return grouping_test.has_grouped_further_label();
}

// Returns the root mean square of the nonzero values, each limited to 1.
float measure_value_scale(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  if (examples.values.empty()) return 1;
  double square_sum = 0;
  double count = 0;
  for (const double value :
       std::span(examples.values).first(examples.row_offsets[sample.input_row_count])) {
    square_sum += std::min(value * value, 1.0);
    count += value != 0;
  }
  const auto scale = static_cast<float>(std::sqrt(square_sum / std::max(count, 1.0)));
  return std::isnormal(scale * scale) ? scale : 1;
}

// Returns the geometric mean of the highest fifth of row_weights, separately for the labels on each
// side of their mean. A quantile would jump between similar inputs.
pb::WeightLimits measure_typical_weights(std::span<const float> labels,
                                         std::span<const float> row_weights) {
  constexpr size_t kCappedDivisor = 5;
  double label_sum = 0;
  double label_count = 0;
  for (size_t row = 0; row < labels.size(); ++row) {
    if (row_weights[row] == 0) continue;
    label_sum += labels[row];
    ++label_count;
  }
  const auto mean_label = static_cast<float>(label_sum / std::max(label_count, 1.0));
  std::array<std::vector<float>, 2> side_weights;
  for (size_t row = 0; row < labels.size(); ++row) {
    const float weight = row_weights[row];
    if (weight > 0) side_weights[labels[row] > mean_label].push_back(weight);
  }
  std::array<float, 2> max_weights = {};
  for (size_t side = 0; side < side_weights.size(); ++side) {
    std::vector<float>& weights = side_weights[side];
    if (weights.empty()) continue;
    const auto quantile = weights.end() - 1 - std::ssize(weights) / kCappedDivisor;
    std::nth_element(weights.begin(), quantile, weights.end());
    const double log_sum = std::accumulate(
        quantile, weights.end(), 0.0,
        [&](double sum, double weight) { return sum + std::log(weight / *quantile); });
    max_weights[side] = *quantile * std::exp(log_sum / (weights.end() - quantile));
  }
  pb::WeightLimits limits;
  limits.set_label_threshold(mean_label);
  limits.set_low_label_limit(max_weights[0]);
  limits.set_high_label_limit(max_weights[max_weights[1] > 0]);
  return limits;
}

// Returns the highest limit that leaves no term over 1 / divisor of the sum of the limited terms.
double find_share_limit(std::vector<double> terms, size_t divisor) {
  if (terms.size() < divisor) return 0;
  std::ranges::partial_sort(terms, terms.begin() + divisor, std::greater());
  double unlimited_sum = std::accumulate(terms.begin() + divisor, terms.end(), 0.0);
  double limit = HUGE_VAL;
  for (size_t count = 1; count <= divisor; ++count) {
    unlimited_sum += terms[divisor - count];
    limit = std::min(limit, unlimited_sum / static_cast<double>(count));
  }
  return limit;
}

double compute_mean_label(std::span<const float> labels, std::span<const float> weights) {
  return std::inner_product(weights.begin(), weights.end(), labels.begin(), 0.0, std::plus(),
                            std::multiplies<double>()) /
         std::accumulate(weights.begin(), weights.end(), 0.0);
}

// Returns the divisor of weights with which squared gradients add up to the curvature, as they do
// without weights.
double compute_weight_scale(std::span<const float> labels, std::span<const float> weights,
                            double mean_label, size_t first_row = 0, size_t stride = 1) {
  double squared_gradient_sum = 0;
  double curvature = 0;
  for (size_t row = first_row; row < weights.size(); row += stride) {
    const double term = weights[row] * std::pow(labels[row] - mean_label, 2);
    squared_gradient_sum += weights[row] * term;
    curvature += term;
  }
  return squared_gradient_sum / curvature;
}

// Sets weight_scale and uncapped_scale_ratio. A few rows must not set the scale, so it is that of
// the capped weights.
void measure_weight_scale(const SampledRows& sample, pb::TrainingSettings& training) {
  // The updates of a row with a higher scaled weight can overflow.
  constexpr double kMaxScaledWeight = 1e9;
  constexpr size_t kGroupRowCount = 4096;  // Stands for the rows of a frequent key.
  constexpr size_t kMinGroupCount = 3;     // One row must not set the groups' median.
  const models::UnitExamples& examples = sample.examples;
  training.set_weight_scale(1);
  if (examples.weights.empty() || sample.input_row_count == 0) return;
  const auto uncapped_weights = std::span(examples.weights).first(sample.input_row_count);
  const std::vector<float> capped_weights =
      cap_weights(std::span(examples.labels).first(sample.input_row_count), uncapped_weights);
  const double mean = compute_mean_label(examples.labels, capped_weights);
  const auto compute_scale = [&](std::span<const float> weights, size_t first_row, size_t stride) {
    return compute_weight_scale(examples.labels, weights, mean, first_row, stride);
  };
  // It only divides the weights, so it may be subnormal like them.
  const auto scale = static_cast<float>(std::max(
      compute_scale(capped_weights, 0, 1), std::ranges::max(uncapped_weights) / kMaxScaledWeight));
  if (scale > 0 && std::isfinite(scale)) training.set_weight_scale(scale);

  const size_t group_count = std::max(sample.input_row_count / kGroupRowCount, kMinGroupCount);
  std::vector<double> ratios;
  for (size_t group = 0; group < group_count; ++group) {
    const double ratio = compute_scale(uncapped_weights, group, group_count) /
                         compute_scale(capped_weights, group, group_count);
    ratios.push_back(ratio > 1 ? std::min(ratio, kMaxScaledWeight) : 1);  // Also 1 for NaN.
  }
  const auto median = ratios.begin() + (std::ssize(ratios) - 1) / 2;
  std::ranges::nth_element(ratios, median);
  if (*median > 1) training.set_uncapped_scale_ratio(*median);
}

}  // namespace

std::vector<float> cap_weights(std::span<const float> labels, std::span<const float> row_weights) {
  const pb::WeightLimits limits = measure_typical_weights(labels, row_weights);
  std::vector<float> capped_weights(labels.size());
  for (size_t row = 0; row < capped_weights.size(); ++row) {
    capped_weights[row] = models::limit_row_weight(limits, labels[row], row_weights[row]);
  }
  return capped_weights;
}

Result<SampledRows> sample_rows(const pb::Manifest& manifest, const SampleOptions& options) {
  const base::StepTimer timer("sampling rows");
  const double row_count = options.feature_count / std::max(manifest.mean_feature_count(), 2.0);
  double user_fraction = 1;
  if (options.keeps_whole_users) {
    user_fraction =
        std::clamp(row_count / (manifest.estimated_row_count() + 1.0), kMinUserFraction, 1.0);
  }
  SampledRows sample;
  models::UnitExamples& examples = sample.examples;
  const size_t input_feature_count = count_features(manifest, row_count);
  const size_t feature_count =
      input_feature_count +
      (options.validation ? count_features(*options.validation, row_count / 2) : 0);
  // All probes of remote files are read at once.
  base::prefault_heap(
      feature_count * kBytesPerFeature +
      (data::has_remote_files(manifest) ? input_feature_count * sizeof(uint64_t) : 0));
  examples.key_indexes.reset(feature_count);
  models::ExampleCollector collector;
  collector.reserve_keys(feature_count / kTypicalOccurrenceCount);
  collector.start_examples(examples);
  ASSIGN_OR_RETURN(sample.has_grouped_further_label,
                   append_probes(manifest, row_count, user_fraction, collector, examples));
  // A first column with few values gives a sample of quite another size, and a biased one.
  if (user_fraction < 1 && std::abs(examples.get_row_count() - row_count) > row_count / 2) {
    user_fraction = 1;
    collector.start_examples(examples);
    ASSIGN_OR_RETURN(sample.has_grouped_further_label,
                     append_probes(manifest, row_count, user_fraction, collector, examples));
  }
  sample.input_row_count = examples.get_row_count();
  if (options.validation) {
    const Status status =
        append_probes(*options.validation, row_count / 2, user_fraction, collector, examples)
            .status();
    if (!status.ok()) return make_error(status.code(), "--validation: {}", status.message());
  }
  RETURN_IF_ERROR(collector.finish_examples(options.has_intercept, examples));
  return sample;
}

bool is_grouped_by_label(const SampledRows& sample) {
  const auto labels = std::span(sample.examples.labels).first(sample.input_row_count);
  const double mean =
      std::reduce(labels.begin(), labels.end(), 0.0) / std::max<size_t>(labels.size(), 1);
  double excess_sum = 0;  // Independent labels differ by twice the variance.
  for (size_t row = 1; row < labels.size(); ++row) {
    excess_sum += std::pow(labels[row] - labels[row - 1], 2) - std::pow(labels[row] - mean, 2);
  }
  return excess_sum < 0 || sample.has_grouped_further_label;
}

double measure_minority_fraction(const SampledRows& sample) {
  double positive_count = 0;
  double negative_count = 0;
  for (size_t row = 0; row < sample.input_row_count; ++row) {
    if (sample.examples.get_weight(row) == 0) continue;
    // A fractional label is an exact probability, and shows both values.
    positive_count += sample.examples.labels[row] > 0;
    negative_count += sample.examples.labels[row] < 1;
  }
  return std::min(positive_count, negative_count) / std::max<size_t>(sample.input_row_count, 1);
}

void merge_singleton_keys(SampledRows& sample) {
  // A row rarely has one of these twice, so their initial factors stay independent.
  constexpr uint32_t kMergedKeyCount = 1 << 14;
  models::UnitExamples& examples = sample.examples;
  const std::span features(examples.key_indexes.data(), examples.get_feature_count());
  std::vector<uint8_t> counts(examples.keys.size());
  for (const uint32_t key : features) counts[key] += counts[key] < 2;
  if (std::ranges::count(counts, 1) <= kMergedKeyCount) return;
  std::vector<uint64_t> keys(kMergedKeyCount);
  std::vector<uint32_t> new_indexes(counts.size());
  for (uint32_t key = 0; key < counts.size(); ++key) {
    new_indexes[key] = counts[key] == 1 ? key % kMergedKeyCount : keys.size();
    if (counts[key] != 1) keys.push_back(examples.keys[key]);
  }
  for (uint32_t& key : features) key = new_indexes[key];
  examples.keys = std::move(keys);
  sample.merged_key_count = kMergedKeyCount;
}

pb::WeightLimits plan_weight_limits(const SampledRows& sample, uint64_t row_count,
                                    bool has_accumulators) {
  constexpr size_t kShareDivisor = 16;
  constexpr double kMinRatio = 16;
  const auto labels = std::span(sample.examples.labels).first(sample.input_row_count);
  std::vector<float> weights = sample.examples.weights;
  weights.resize(labels.size(), 1);
  pb::WeightLimits limits = measure_typical_weights(labels, weights);
  std::vector<double> squares;  // Of each weight over the typical one.
  for (size_t row = 0; row < labels.size(); ++row) {
    if (weights[row] == 0) continue;
    const double typical_weight = models::limit_row_weight(limits, labels[row], HUGE_VALF);
    squares.push_back(std::pow(weights[row] / typical_weight, 2));
  }
  const double max_square = find_share_limit(squares, kShareDivisor);
  double ratio = std::sqrt(max_square * std::max(row_count / (labels.size() + 1.0), 1.0));
  if (!has_accumulators && max_square > 0) {
    // A step then grows with the weight. Heavier rows have at most 1/16 of the total weight.
    const double square_sum = kShareDivisor * max_square;
    double sum = 0;
    for (const double square : squares) sum += std::sqrt(std::min(square, max_square));
    ratio = std::min(ratio, kShareDivisor * square_sum / sum);
  }
  // A tail without a gap is part of the objective, as the counts of an aggregated log are.
  const size_t tail_length = std::min(kShareDivisor, squares.size());
  std::ranges::partial_sort(squares, squares.begin() + tail_length, std::greater());
  for (size_t rank = tail_length; rank-- > 1;) {
    if (squares[rank - 1] > kMinRatio * kMinRatio * squares[rank]) break;
    ratio = std::max(ratio, std::sqrt(squares[rank - 1]) * (1 + FLT_EPSILON));
  }
  ratio = std::max(ratio, kMinRatio);
  limits.set_low_label_limit(std::min<double>(ratio * limits.low_label_limit(), FLT_MAX));
  limits.set_high_label_limit(std::min<double>(ratio * limits.high_label_limit(), FLT_MAX));
  return limits;
}

float measure_weight_variance_ratio(const SampledRows& sample, const pb::WeightLimits& limits) {
  struct WeightSums {
    double row_count = 0;
    double sum = 0;
    double square_sum = 0;
  };
  const models::UnitExamples& examples = sample.examples;
  std::array<WeightSums, 2> label_sums;
  for (size_t row = 0; row < std::min(sample.input_row_count, examples.weights.size()); ++row) {
    const float label = examples.labels[row];
    const double weight = examples.weights[row];
    if (weight == 0 || weight >= models::limit_row_weight(limits, label, HUGE_VALF)) continue;
    WeightSums& sums = label_sums[label > limits.label_threshold()];
    ++sums.row_count;
    sums.sum += weight;
    sums.square_sum += weight * weight;
  }
  double ratio = 0;
  for (const auto& [row_count, sum, square_sum] : label_sums) {
    if (row_count > 0) ratio = std::max(ratio, row_count * square_sum / (sum * sum));
  }
  return static_cast<float>(ratio);
}

std::vector<float> limit_weight_shares(const SampledRows& sample) {
  std::vector<float> weights = sample.examples.weights;
  if (weights.empty()) return weights;
  const auto limit_rows = [&](size_t begin, size_t end) {
    const auto labels = std::span(sample.examples.labels).subspan(begin, end - begin);
    const auto row_weights = std::span(weights).subspan(begin, end - begin);
    const std::vector<float> capped_weights = cap_weights(labels, row_weights);
    const double max_weight = find_share_limit({row_weights.begin(), row_weights.end()}, 256);
    for (size_t row = 0; row < labels.size(); ++row) {
      row_weights[row] = std::clamp<double>(max_weight, capped_weights[row], row_weights[row]);
    }
  };
  limit_rows(0, sample.input_row_count);
  limit_rows(sample.input_row_count, weights.size());
  return weights;
}

float measure_uncapped_weight_scale(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  if (examples.weights.empty()) return 1;
  const auto weights = std::span(examples.weights).first(sample.input_row_count);
  const auto scale = static_cast<float>(
      compute_weight_scale(examples.labels, weights, compute_mean_label(examples.labels, weights)));
  return scale > 0 && std::isfinite(scale) ? scale : 1;
}

pb::TrainingSettings measure_scales(const SampledRows& sample, pb::LabelType label_type) {
  const models::UnitExamples& examples = sample.examples;
  const std::vector<float> weights = limit_weight_shares(sample);
  const auto sum_rows = [&](auto get_term) {
    double sum = 0;
    for (size_t row = 0; row < sample.input_row_count; ++row) {
      sum += (weights.empty() ? 1 : weights[row]) * static_cast<double>(get_term(row));
    }
    return sum;
  };
  const auto divide = [](double dividend, double divisor) {
    return divisor > 0 ? dividend / divisor : 0;
  };
  const double weight_sum = sum_rows([](size_t) { return 1; });
  const double mean =
      divide(sum_rows([&](size_t row) { return examples.labels[row]; }), weight_sum);
  const auto get_square = [&](size_t row) { return std::pow(examples.labels[row] - mean, 2); };
  const double square_sum = sum_rows(get_square);

  pb::TrainingSettings training;
  if (label_type == pb::LABEL_BINARY) {
    // Half a row of the missing label keeps the log-odds finite.
    const double margin = 0.5 / static_cast<double>(sample.input_row_count + 1);
    training.set_label_mean(mean > 0 && mean < 1 ? mean : std::clamp(mean, margin, 1 - margin));
    training.set_label_stddev(1);
  } else {
    training.set_label_mean(mean);
    const auto stddev = static_cast<float>(std::sqrt(divide(square_sum, weight_sum)));
    training.set_label_stddev(std::isnormal(stddev) ? stddev : 1);
  }
  measure_weight_scale(sample, training);
  training.set_value_scale(measure_value_scale(sample));
  return training;
}

}  // namespace spotps::submit

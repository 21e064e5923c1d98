#include "submit/planning/rare_keys.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/hash.h"
#include "models/model.h"
#include "models/training/local_pass.h"

namespace spotps::submit {
namespace {

// A key's class is the bit width of its count minus 1, so class 0 has the keys that occur once.
constexpr size_t kClassCount = 33;
constexpr uint32_t kMaxRareCount = 32;
// Rows within this share of the sample may be one session, which the rest of the job does not
// repeat.
constexpr double kMinPairDistance = 1.0 / 16;
constexpr double kStandardErrorCount = 2;
// The extrapolation is approximate, so it must gain this share of the loss.
constexpr double kMinRelativeGain = 0.002;
constexpr float kMaxLearningRate = 2;

struct KeyTotals {
  uint32_t count = 0;
  // Of the occurrences that are at least kMinPairDistance apart.
  uint32_t distant_count = 0;
  uint32_t last_row = 0;
  float gradient_sum = 0;
  float squared_gradient_sum = 0;
};

struct ClassTotals {
  double key_count = 0;
  double occurrence_count = 0;
  double squared_gradient_sum = 0;
  // Over the pairs of distant occurrences of one key.
  double pair_count = 0;
  double product_sum = 0;
  double squared_product_sum = 0;
  // Over the distant occurrences after a key's first.
  double repetition_count = 0;
  double inverse_copy_count_sum = 0;
};

using AllClassTotals = std::array<ClassTotals, kClassCount>;

size_t get_class_index(const KeyTotals& key) { return std::bit_width(key.count - 1); }

// Omits each row that repeats an earlier one's keys, apart from those that occur once. The equal
// residuals of a duplicate would look like the signal of its rare keys.
std::vector<uint32_t> list_distinct_rows(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  absl::flat_hash_set<uint64_t> hashes(sample.input_row_count);
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < sample.input_row_count; ++row) {
    uint64_t hash = 0;
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      const uint32_t index = examples.key_indexes[offset];
      if (index >= sample.merged_key_count) hash += base::mix64(index);
    }
    if (hashes.insert(hash).second) rows.push_back(row);
  }
  return rows;
}

// A merged key stands for keys that occur once.
std::vector<KeyTotals> count_keys(const SampledRows& sample, std::span<const uint32_t> rows) {
  const models::UnitExamples& examples = sample.examples;
  std::vector<KeyTotals> keys(examples.keys.size());
  for (const uint32_t row : rows) {
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      const uint32_t index = examples.key_indexes[offset];
      keys[index].count = index < sample.merged_key_count ? 1 : keys[index].count + 1;
    }
  }
  return keys;
}

// Returns the loss sum, and leaves each row's weighted residual in model.row_scalars.
double train_frequent_keys(const SampledRows& sample, const pb::Workload& workload,
                           const Hyperparameters& parameters, std::span<const KeyTotals> keys,
                           models::LocalModel& model) {
  model.resize(keys.size(), sample.input_row_count);
  for (size_t index = 0; index < keys.size(); ++index) {
    *model.get_states(index) = {.accumulator = keys[index].count <= kMaxRareCount
                                                   ? HUGE_VALF
                                                   : parameters.initial_accumulator};
  }
  *model.get_states(keys.size() - 1) = {
      .initial_weight = static_cast<float>(models::get_model(workload.model().kind())
                                               .compute_score(workload.training().label_mean())),
      .accumulator = parameters.initial_accumulator};
  std::vector<uint32_t> rows(sample.input_row_count);
  std::iota(rows.begin(), rows.end(), 0);
  if (parameters.order == RowOrder::kShuffle) models::shuffle_rows(0, rows);
  return model.train(sample.examples, rows, {});
}

// repetitions has the previous row and the class of each rare key that recurs in one row. Keys with
// the same previous row are copies of each other.
void add_copy_counts(std::span<std::pair<uint32_t, size_t>> repetitions, AllClassTotals& classes) {
  std::ranges::sort(repetitions);
  for (size_t begin = 0, end = 0; begin < repetitions.size(); begin = end) {
    while (end < repetitions.size() && repetitions[end].first == repetitions[begin].first) ++end;
    for (const auto& [previous_row, class_index] : repetitions.subspan(begin, end - begin)) {
      ++classes[class_index].repetition_count;
      classes[class_index].inverse_copy_count_sum += 1.0 / static_cast<double>(end - begin);
    }
  }
}

AllClassTotals sum_gradients(const SampledRows& sample, std::span<const uint32_t> rows,
                             const float* residuals, std::span<KeyTotals> keys) {
  const models::UnitExamples& examples = sample.examples;
  AllClassTotals classes;
  std::vector<std::pair<uint32_t, size_t>> repetitions;
  for (const uint32_t row : rows) {
    repetitions.clear();
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      KeyTotals& key = keys[examples.key_indexes[offset]];
      const float gradient =
          residuals[row] * (examples.values.empty() ? 1 : examples.values[offset]);
      ClassTotals& totals = classes[get_class_index(key)];
      ++totals.occurrence_count;
      totals.key_count += 1.0 / key.count;
      totals.squared_gradient_sum += gradient * gradient;
      if (key.count == 1 || key.count > kMaxRareCount) continue;
      if (key.distant_count > 0) {
        if (row < key.last_row + kMinPairDistance * sample.input_row_count) continue;
        repetitions.emplace_back(key.last_row, get_class_index(key));
      }
      totals.pair_count += key.distant_count++;
      totals.product_sum += gradient * key.gradient_sum;
      totals.squared_product_sum += gradient * gradient * key.squared_gradient_sum;
      key.last_row = row;
      key.gradient_sum += gradient;
      key.squared_gradient_sum += gradient * gradient;
    }
    add_copy_counts(repetitions, classes);
  }
  return classes;
}

// Two gradients of one key have the covariance curvature^2 * variance. Returns the value nearest to
// prior_variance that the pairs allow.
double estimate_weight_variance(const ClassTotals& pairs, double copy_count,
                                double prior_variance) {
  if (pairs.pair_count == 0 || pairs.squared_gradient_sum == 0) return prior_variance;
  const double expected_square_sum =
      pairs.pair_count * std::pow(pairs.squared_gradient_sum / pairs.occurrence_count, 2);
  const double error =
      kStandardErrorCount *
      std::sqrt(copy_count * std::max(pairs.squared_product_sum, expected_square_sum));
  return std::max(
             std::min(std::max(prior_variance * expected_square_sum, pairs.product_sum - error),
                      pairs.product_sum + error),
             0.0) /
         expected_square_sum;
}

// Returns the part of a row's loss that the errors of the weights cause at the end of the job.
double compute_excess_loss(const KeyClasses& keys, const Hyperparameters& parameters) {
  constexpr int kStepCount = 64;
  double loss = 0;
  for (const KeyClass& key : keys.classes) {
    const double rate =
        parameters.learning_rate * key.copy_count * std::sqrt(parameters.epoch_count);
    // The root of the accumulator grows by this factor in each step of the integration.
    const double growth = std::pow(
        1 + key.curvature * key.job_count / parameters.initial_accumulator, 0.5 / kStepCount);
    double root = std::sqrt(parameters.initial_accumulator);
    double variance = key.weight_variance;
    for (int step = 0; step < kStepCount; ++step, root *= growth) {
      variance = std::lerp(rate / (2 * root), variance, std::exp(-4 * rate * root * (growth - 1)));
    }
    loss += key.feature_count * key.curvature * variance / 2;
  }
  return loss;
}

}  // namespace

KeyClasses measure_key_classes(const SampledRows& sample, const pb::Workload& workload,
                               const Hyperparameters& parameters) {
  const auto row_count = static_cast<double>(sample.input_row_count);
  const double size_ratio =
      static_cast<double>(workload.manifest().estimated_row_count()) / row_count;
  const std::vector<uint32_t> rows = list_distinct_rows(sample);
  const auto mean_row_length = static_cast<float>(workload.manifest().mean_feature_count());
  std::vector<KeyTotals> keys = count_keys(sample, rows);
  models::LocalModel model(
      {.learning_rate = parameters.learning_rate, .mean_row_length = mean_row_length});
  KeyClasses result = {.mean_loss = train_frequent_keys(sample, workload, parameters, keys, model) /
                                    row_count};
  const AllClassTotals classes = sum_gradients(sample, rows, model.row_scalars, keys);
  for (size_t index = 0; index < kClassCount; ++index) {
    const ClassTotals& totals = classes[index];
    if (totals.squared_gradient_sum == 0) continue;
    // The keys that occur twice represent those that occur once.
    const ClassTotals& pairs = classes[std::max<size_t>(index, 1)];
    const double copy_count =
        pairs.repetition_count > 0 ? pairs.repetition_count / pairs.inverse_copy_count_sum : 1;
    // For the keys that occur once, this is the Good-Turing estimate.
    const double sample_count = index == 0 ? 2 * pairs.pair_count / totals.key_count
                                           : totals.occurrence_count / totals.key_count;
    const bool is_rare = index <= std::bit_width(kMaxRareCount - 1);
    result.classes.push_back(
        {.feature_count = totals.occurrence_count / row_count / copy_count,
         .copy_count = copy_count,
         .curvature = totals.squared_gradient_sum / totals.occurrence_count,
         .job_count = sample_count * size_ratio,
         .weight_variance =
             is_rare ? estimate_weight_variance(pairs, copy_count, 1 / (1 + mean_row_length)) : 0});
  }
  return result;
}

Hyperparameters raise_rate_for_rare_keys(const KeyClasses& keys, Hyperparameters parameters) {
  Hyperparameters best = parameters;
  double best_loss = compute_excess_loss(keys, parameters) - kMinRelativeGain * keys.mean_loss;
  Hyperparameters candidate = parameters;
  while (candidate.learning_rate < kMaxLearningRate) {
    for (const float initial_accumulator : {1.0F, parameters.initial_accumulator}) {
      candidate.initial_accumulator = initial_accumulator;
      const double loss = compute_excess_loss(keys, candidate);
      if (!(loss < best_loss)) continue;
      best_loss = loss;
      best = candidate;
    }
    candidate.learning_rate *= std::sqrt(std::numbers::sqrt2_v<float>);
  }
  return best;
}

}  // namespace spotps::submit

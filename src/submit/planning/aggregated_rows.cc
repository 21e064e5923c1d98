#include "submit/planning/aggregated_rows.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/hash.h"
#include "models/training/local_pass.h"
#include "models/training/row_splitter.h"
#include "submit/planning/plan_units.h"

namespace spotps::submit {
namespace {

// The copies of a row must be shuffled among all other rows, those of the other label above all.
bool allows_single_unit(const JobOptions& options, const pb::Workload& workload,
                        const SampledRows& sample) {
  constexpr double kMinSampledFraction = 0.9;  // The input's row count is an estimate.
  const auto row_count = static_cast<double>(workload.manifest().estimated_row_count());
  return options.order != RowOrder::kTime && !options.unit_size && !options.partition_count &&
         options.compute_time_ms == 0 && row_count <= get_max_unit_row_count(workload) &&
         static_cast<double>(sample.input_row_count) >= kMinSampledFraction * row_count;
}

uint64_t hash_features(const models::UnitExamples& examples, size_t row) {
  uint64_t hash = 0;
  for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
       ++offset) {
    const float value = examples.values.empty() ? 1 : examples.values[offset];
    hash += base::mix64(base::mix64(examples.key_indexes[offset]) + std::bit_cast<uint32_t>(value));
  }
  return hash;
}

// Over the rows that have the same features. The index is 1 for the positive label.
struct LabelSums {
  std::array<double, 2> weights = {};
  std::array<size_t, 2> row_counts = {};

  void add_row(float label, float weight) {
    weights[0] += weight * (1 - label);
    weights[1] += weight * label;
    row_counts[label > 0.5] += weight > 0;
  }
};

// A count stands for many events, so few rows are equal, and features with a high weight occur with
// both labels. A heavy importance weight stands for one event, which many steps would overfit. Its
// features may have the other label by chance, but not those of most heavy rows.
bool has_dominant_count(const SampledRows& sample, float min_weight) {
  constexpr double kMinDominantShare = 1.0 / 256;
  constexpr double kMinEventCount = 16;
  constexpr double kMinMixedShare = 0.4;
  const models::UnitExamples& examples = sample.examples;
  const auto weights = std::span(examples.weights).first(sample.input_row_count);
  const size_t heaviest_row = std::ranges::max_element(weights) - weights.begin();
  const double weight_sum = std::reduce(weights.begin(), weights.end(), 0.0);
  if (weights[heaviest_row] < kMinDominantShare * weight_sum) return false;
  absl::flat_hash_map<uint64_t, LabelSums> groups;
  LabelSums totals;
  for (size_t row = 0; row < weights.size(); ++row) {
    groups[hash_features(examples, row)].add_row(examples.labels[row], weights[row]);
    totals.add_row(examples.labels[row], weights[row]);
  }
  const double min_event_weight = kMinEventCount * min_weight;
  const LabelSums& heaviest = groups.at(hash_features(examples, heaviest_row));
  for (const size_t label : {0, 1}) {
    const auto row_count = static_cast<double>(std::max<size_t>(heaviest.row_counts[label], 1));
    if (heaviest.weights[label] < min_event_weight * row_count) return false;
  }
  const double minority_share = std::ranges::min(totals.weights) / weight_sum;
  size_t distinct_row_count = 0;
  double heavy_count = 0;  // Of the groups whose mean row would have kMinEventCount of each label.
  double mixed_count = 0;  // Of those that have both labels.
  for (const auto& [hash, sums] : groups) {
    distinct_row_count += size_t{sums.row_counts[0] > 0} + size_t{sums.row_counts[1] > 0};
    const auto row_count = static_cast<double>(sums.row_counts[0] + sums.row_counts[1]);
    if ((sums.weights[0] + sums.weights[1]) * minority_share <= min_event_weight * row_count)
      continue;
    ++heavy_count;
    mixed_count += std::ranges::min(sums.weights) > 0;
  }
  return mixed_count >= kMinMixedShare * heavy_count &&
         2 * distinct_row_count > totals.row_counts[0] + totals.row_counts[1];
}

// Appends the shuffled copies of the rows [begin, end) to copies.
void append_copies(const models::UnitExamples& examples, size_t begin, size_t end,
                   float max_copy_weight, models::UnitExamples& copies) {
  const auto count_copies = [&](size_t row) {
    return models::count_row_copies(examples.weights[row], max_copy_weight);
  };
  std::vector<uint32_t> rows;
  for (size_t row = begin; row < end; ++row) rows.insert(rows.end(), count_copies(row), row);
  models::shuffle_rows(begin, rows);
  for (const uint32_t row : rows) {
    copies.labels.push_back(examples.labels[row]);
    copies.weights.push_back(examples.weights[row] / static_cast<float>(count_copies(row)));
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      copies.key_indexes.push_back(examples.key_indexes[offset]);
      if (!examples.values.empty()) copies.values.push_back(examples.values[offset]);
    }
    copies.row_offsets.push_back(copies.key_indexes.size());
  }
}

}  // namespace

float split_aggregated_rows(const JobOptions& options, const pb::Workload& workload,
                            SampledRows& sample) {
  constexpr double kMaxAddedRowCount = 1 << 19;
  const models::UnitExamples& examples = sample.examples;
  if (examples.weights.empty() || sample.input_row_count == 0 ||
      workload.manifest().label_type() != pb::LABEL_BINARY ||
      !allows_single_unit(options, workload, sample)) {
    return 0;
  }
  float min_weight = HUGE_VALF;
  for (const float weight : std::span(examples.weights).first(sample.input_row_count)) {
    if (weight > 0) min_weight = std::min(min_weight, weight);
  }
  if (!has_dominant_count(sample, min_weight)) return 0;

  // Bounds the added rows and their features.
  const auto choose_copy_weight = [&](size_t begin, size_t end) {
    double weight_sum = 0;
    double feature_sum = 0;
    for (size_t row = begin; row < end; ++row) {
      const double weight = examples.weights[row];
      weight_sum += weight;
      feature_sum += weight * (examples.row_offsets[row + 1] - examples.row_offsets[row]);
    }
    constexpr double kMaxAddedFeatureCount = 1 << 22;
    return static_cast<float>(std::max<double>(
        {min_weight, weight_sum / kMaxAddedRowCount, feature_sum / kMaxAddedFeatureCount}));
  };
  const float max_copy_weight = choose_copy_weight(0, sample.input_row_count);
  models::UnitExamples copies;
  copies.clear_rows();
  append_copies(examples, 0, sample.input_row_count, max_copy_weight, copies);
  const size_t input_row_count = std::exchange(sample.input_row_count, copies.get_row_count());
  append_copies(examples, input_row_count, examples.get_row_count(),
                choose_copy_weight(input_row_count, examples.get_row_count()), copies);
  copies.keys = examples.keys;
  sample.examples = std::move(copies);
  return max_copy_weight;
}

}  // namespace spotps::submit

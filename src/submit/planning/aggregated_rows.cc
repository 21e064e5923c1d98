#include "submit/planning/aggregated_rows.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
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

// A count stands for many events, so the heaviest row's features also occur often with the other
// label, and few rows are equal. A heavy importance weight stands for one event, which many steps
// would overfit.
bool has_dominant_count(const SampledRows& sample, float min_weight) {
  constexpr double kMinDominantShare = 1.0 / 256;
  constexpr float kMinEventCount = 16;
  const models::UnitExamples& examples = sample.examples;
  const auto weights = std::span(examples.weights).first(sample.input_row_count);
  const size_t heaviest_row = std::ranges::max_element(weights) - weights.begin();
  if (weights[heaviest_row] <
      kMinDominantShare * std::reduce(weights.begin(), weights.end(), 0.0)) {
    return false;
  }
  const uint64_t heaviest_hash = hash_features(examples, heaviest_row);
  absl::flat_hash_set<std::pair<uint64_t, float>> distinct_rows;
  double positive_weight = 0;
  double negative_weight = 0;
  for (size_t row = 0; row < weights.size(); ++row) {
    const uint64_t hash = hash_features(examples, row);
    distinct_rows.emplace(hash, examples.labels[row]);
    if (hash != heaviest_hash) continue;
    positive_weight += weights[row] * examples.labels[row];
    negative_weight += weights[row] * (1 - examples.labels[row]);
  }
  return std::min(positive_weight, negative_weight) >= kMinEventCount * min_weight &&
         2 * distinct_rows.size() > weights.size();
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

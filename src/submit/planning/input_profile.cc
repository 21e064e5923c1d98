#include "submit/planning/input_profile.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/hash.h"

namespace spotps::submit {
namespace {

// In shuffled input the mean squared difference of adjacent labels is twice the variance.
bool is_grouped_by_label(const SampledRows& sample, double label_variance) {
  double excess_sum = 0;
  for (size_t probe = 1; probe < sample.probe_offsets.size(); ++probe) {
    for (size_t row = sample.probe_offsets[probe - 1] + 1; row < sample.probe_offsets[probe];
         ++row) {
      excess_sum += std::pow(sample.labels[row] - sample.labels[row - 1], 2) - label_variance;
    }
  }
  return excess_sum < 0;
}

void measure_row_lengths(const SampledRows& sample, InputProfile& profile) {
  constexpr uint32_t kMinLongRowLength = 48;
  std::vector<uint32_t> lengths(sample.row_offsets.size());  // With an extra 0.
  std::adjacent_difference(sample.row_offsets.begin(), sample.row_offsets.end(), lengths.begin());
  std::ranges::sort(lengths);
  profile.median_row_length = lengths[lengths.size() / 2];
  profile.long_row_length = std::max(2 * profile.median_row_length, kMinLongRowLength);
  for (const double length : lengths) {
    if (length <= profile.long_row_length) continue;
    profile.long_row_feature_fraction += length / sample.key_indexes.size();
  }
}

// Visits the rows in random order. For one random feature of each row, compares the row's overlap
// with the last row that had this feature and its overlap with an unrelated row.
double estimate_redundancy(const SampledRows& sample, size_t max_row_length) {
  constexpr double kMaxRedundancy = 25;
  constexpr size_t kMinComparisonCount = 200;
  std::vector<uint32_t> rows(sample.labels.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::erase_if(rows, [&](size_t row) { return sample.get_row(row).size() > max_row_length; });
  std::ranges::sort(rows, {}, base::mix64);
  const size_t key_count = sample.key_count;
  std::vector<int64_t> last_rows(key_count, -1);
  std::vector<uint32_t> counts(key_count);  // Occurrences in the current row.
  const auto compute_overlap = [&](size_t row) {
    double overlap = 0;
    for (const uint32_t key : sample.get_row(row)) overlap += counts[key];
    return overlap;
  };
  double excess_overlap_sum = 0;
  double weight_sum = 0;
  size_t comparison_count = 0;
  for (size_t index = 1; index < rows.size(); ++index) {
    for (const uint32_t key : sample.get_row(rows[index - 1])) last_rows[key] = rows[index - 1];
    const std::span<const uint32_t> keys = sample.get_row(rows[index]);
    const int64_t related_row =
        keys.empty() ? -1 : last_rows[keys[base::mix64(~index) % keys.size()]];
    if (related_row < 0) continue;
    for (const uint32_t key : keys) ++counts[key];
    excess_overlap_sum +=
        keys.size() * (compute_overlap(related_row) - compute_overlap(rows[index - 1]));
    weight_sum += keys.size();
    ++comparison_count;
    for (const uint32_t key : keys) counts[key] = 0;
  }
  return comparison_count < kMinComparisonCount
             ? 1
             : std::clamp(excess_overlap_sum / weight_sum, 1.0, kMaxRedundancy);
}

// A key is late if so many probes have it that its absence from all earlier ones is not chance.
double estimate_late_feature_fraction(const SampledRows& sample) {
  constexpr double kMaxLogProbability = -9;
  struct KeyHistory {
    uint32_t occurrence_count = 0;
    uint16_t probe_count = 0;
    uint8_t first_probe = 0;
    uint8_t last_probe = 0;
  };
  static_assert(kSampleProbeCount <= 256);
  std::vector<KeyHistory> histories(sample.key_count);
  const size_t probe_count = sample.probe_offsets.size() - 1;
  for (size_t probe = 0; probe < probe_count; ++probe) {
    const size_t end = sample.row_offsets[sample.probe_offsets[probe + 1]];
    for (size_t offset = sample.row_offsets[sample.probe_offsets[probe]]; offset < end; ++offset) {
      KeyHistory& history = histories[sample.key_indexes[offset]];
      if (history.occurrence_count++ == 0) history.first_probe = probe;
      history.probe_count += history.probe_count == 0 || history.last_probe != probe;
      history.last_probe = probe;
    }
  }
  double fraction = 0;
  for (const KeyHistory& history : histories) {
    if (history.probe_count < 3) continue;
    const double remaining_fraction = 1 - static_cast<double>(history.first_probe) / probe_count;
    if (history.probe_count * std::log(remaining_fraction) > kMaxLogProbability) continue;
    fraction += history.occurrence_count / remaining_fraction / sample.key_indexes.size();
  }
  return fraction;
}

}  // namespace

double get_drift_sensitivity(const InputProfile& profile) {
  constexpr double kSensitivityPerLateFraction = 10;
  constexpr double kMaxSensitivity = 4;
  return std::min(1 + kSensitivityPerLateFraction * profile.late_feature_fraction, kMaxSensitivity);
}

// The damping that the common direction of coupled features needs stalls the other directions. A
// long row couples all its features.
double get_coupling_sensitivity(const InputProfile& profile) {
  constexpr double kMaxHarmlessCoupling = 8;
  constexpr double kMaxLongRowSensitivity = 4;
  constexpr double kMaxSensitivity = 10;
  return std::clamp(profile.values.coupling / kMaxHarmlessCoupling,
                    std::lerp(1.0, kMaxLongRowSensitivity, profile.long_row_feature_fraction),
                    kMaxSensitivity);
}

InputProfile profile_input(const SampledRows& sample, pb::LabelType label_type) {
  const double row_count = sample.labels.size();
  const double label_sum = std::accumulate(sample.labels.begin(), sample.labels.end(), 0.0);
  const double mean = label_sum / std::max(row_count, 1.0);
  double variance = 0;
  for (const float label : sample.labels) variance += std::pow(label - mean, 2) / row_count;

  InputProfile profile;
  const bool is_binary = label_type == pb::LABEL_BINARY;
  profile.label_mean = is_binary ? (label_sum + 0.5) / (row_count + 1) : mean;
  if (std::isnormal(static_cast<float>(variance))) profile.label_stddev = std::sqrt(variance);
  profile.is_grouped_by_label = is_grouped_by_label(sample, variance);
  measure_row_lengths(sample, profile);
  profile.redundancy = estimate_redundancy(sample, profile.long_row_length);
  if (is_binary && !profile.is_grouped_by_label) {
    profile.late_feature_fraction = estimate_late_feature_fraction(sample);
  }
  profile.values = profile_values(sample);
  return profile;
}

}  // namespace spotps::submit

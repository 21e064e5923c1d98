#include "submit/planning/group_drift.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "models/dcn/feature_mapper.h"
#include "models/input_sample.h"
#include "submit/planning/field_sample.h"
#include "submit/planning/sampled_rows.h"

namespace spotps::submit {
namespace {

constexpr size_t kBucketCount = 1 << 12;  // Rare keys hardly count, so keys may share one.
constexpr size_t kSplitCount = 32;        // The actual split of some rows, and then random ones.

struct DriftSample {
  std::vector<float> labels;
  std::vector<float> weights;
  std::vector<uint32_t> row_offsets = {0};
  std::vector<uint16_t> buckets;  // For each feature.
  std::vector<FieldValues> grouped_fields;
};

struct RowRange {
  size_t begin;
  size_t end;

  size_t get_size() const { return end - begin; }
  RowRange get_first_quarter() const { return {begin, begin + get_size() / 4}; }
  RowRange get_last_quarter() const { return {end - get_size() / 4, end}; }
};

Result<DriftSample> read_drift_sample(const pb::Manifest& manifest, const pb::DcnSettings& network,
                                      std::span<const uint32_t> grouped_fields) {
  constexpr size_t kProbeCount = 512;
  constexpr double kFeatureCount = 1 << 22;
  constexpr double kMaxRowCount = 1 << 18;
  const models::dcn::FeatureMapper mapper(network);
  DriftSample sample = {.grouped_fields = std::vector<FieldValues>(grouped_fields.size())};
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      sample.labels.push_back(batch.labels[row]);
      sample.weights.push_back(std::isnan(batch.get_labels(row)[0]) ? 0 : batch.get_weight(row));
      for (FieldValues& values : sample.grouped_fields) values.push_back(0);
      for (size_t offset = batch.row_offsets[row]; offset < batch.row_offsets[row + 1]; ++offset) {
        const uint64_t hash = base::mix64(batch.keys[offset]);
        sample.buckets.push_back(hash % kBucketCount);
        const auto match = std::ranges::find(grouped_fields, mapper.find_field(batch, offset));
        if (match == grouped_fields.end()) continue;
        sample.grouped_fields[match - grouped_fields.begin()].back() += hash;
      }
      sample.row_offsets.push_back(sample.buckets.size());
    }
  };
  const double row_count =
      std::min(kFeatureCount / (manifest.mean_feature_count() + 1), kMaxRowCount);
  RETURN_IF_ERROR(models::read_probes(manifest, kProbeCount,
                                      std::max<size_t>(row_count / kProbeCount, 2), add_batch,
                                      {.includes_fields = true}));
  sample.weights = cap_weights(sample.labels, sample.weights);
  return sample;
}

// Returns the runs of blocks that have the same median value, so that stray rows end no group.
std::vector<RowRange> list_groups(FieldValues values) {
  constexpr size_t kBlockCount = 512;
  const size_t block_size = values.size() / kBlockCount + 1;
  std::vector<RowRange> groups;
  uint32_t group_value = 0;
  for (size_t begin = 0; begin < values.size(); begin += block_size) {
    const auto block =
        std::span(values).subspan(begin, std::min(block_size, values.size() - begin));
    const auto median = block.begin() + std::ssize(block) / 2;
    std::ranges::nth_element(block, median);
    if (groups.empty() || *median != group_value) groups.push_back({begin, begin});
    group_value = *median;
    groups.back().end += block.size();
  }
  return groups;
}

// A permutation test of whether pairs of row ranges differ in the labels of their keys.
class RangeContrast {
 public:
  void add_pair(const DriftSample& sample, RowRange first, RowRange second) {
    // Keys in a smaller share of the rows count in proportion to it, since they are mostly noise.
    constexpr double kFrequentFraction = 1.0 / 16;
    double weight_sum = 0;
    double label_sum = 0;
    for (const RowRange range : {first, second}) {
      for (size_t row = range.begin; row < range.end; ++row) {
        weight_sum += sample.weights[row];
        label_sum += sample.weights[row] * sample.labels[row];
      }
    }
    if (first.get_size() == 0 || second.get_size() == 0 || weight_sum == 0) return;
    const auto row_count = static_cast<double>(first.get_size() + second.get_size());
    const double first_fraction = static_cast<double>(first.get_size()) / row_count;
    std::vector<std::array<float, kSplitCount>> sums(kBucketCount);
    std::vector<uint32_t> counts(kBucketCount);
    for (const RowRange range : {first, second}) {
      for (size_t row = range.begin; row < range.end; ++row) {
        const double residual = sample.weights[row] * (sample.labels[row] - label_sum / weight_sum);
        std::array<float, kSplitCount> terms;
        for (size_t split = 0; split < kSplitCount; ++split) {
          const bool is_first =
              split == 0 ? row < first.end
                         : static_cast<uint32_t>(base::mix64(row * kSplitCount + split)) <
                               first_fraction * 0x1p32;
          terms[split] = static_cast<float>(residual * (is_first - first_fraction));
        }
        for (size_t offset = sample.row_offsets[row]; offset < sample.row_offsets[row + 1];
             ++offset) {
          auto& bucket_sums = sums[sample.buckets[offset]];
          std::ranges::transform(bucket_sums, terms, bucket_sums.begin(), std::plus());
          ++counts[sample.buckets[offset]];
        }
      }
    }
    const double variance = first_fraction * (1 - first_fraction);  // Of is_first.
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      const double factor = 1 / (variance * (counts[bucket] + kFrequentFraction * row_count));
      for (size_t split = 0; split < kSplitCount; ++split) {
        statistics_[split] += factor * sums[bucket][split] * sums[bucket][split];
      }
    }
    effective_row_count_ += variance * row_count;
  }

  // Returns the excess over a random split, in standard deviations; NaN without a varying label.
  double compute_z_score() const {
    const double mean = compute_random_mean();
    double square_sum = 0;
    for (size_t split = 1; split < kSplitCount; ++split) {
      square_sum += std::pow(statistics_[split] - mean, 2);
    }
    return (statistics_[0] - mean) / std::sqrt(square_sum / (kSplitCount - 2));
  }

  // Returns an estimate of the squared difference of the labels that is independent of the sizes.
  double compute_squared_difference() const {
    return (statistics_[0] - compute_random_mean()) / effective_row_count_;
  }

 private:
  double compute_random_mean() const {
    return std::reduce(statistics_.begin() + 1, statistics_.end()) / (kSplitCount - 1);
  }

  std::array<double, kSplitCount> statistics_ = {};
  double effective_row_count_ = 0;
};

}  // namespace

Result<bool> drifts_through_groups(const pb::Manifest& manifest, const pb::DcnSettings& network,
                                   std::span<const uint32_t> grouped_fields) {
  constexpr double kMinZScore = 6;  // The statistic has the long tail of a sum of a few squares.
  // The ratio is 1/4 for a random walk, 1/9 for a trend, and 1 or more if each group starts again.
  constexpr double kMaxBoundaryRatio = 0.5;
  ASSIGN_OR_RETURN(const DriftSample sample, read_drift_sample(manifest, network, grouped_fields));
  return std::ranges::all_of(sample.grouped_fields, [&](const FieldValues& values) {
    const std::vector<RowRange> groups = list_groups(values);
    RangeContrast within;
    RangeContrast across;
    for (size_t index = 0; index < groups.size(); ++index) {
      within.add_pair(sample, groups[index].get_first_quarter(), groups[index].get_last_quarter());
      if (index == 0) continue;
      across.add_pair(sample, groups[index - 1].get_last_quarter(),
                      groups[index].get_first_quarter());
    }
    return within.compute_z_score() > kMinZScore &&
           across.compute_squared_difference() <
               kMaxBoundaryRatio * within.compute_squared_difference();
  });
}

}  // namespace spotps::submit

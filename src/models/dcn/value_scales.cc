#include "models/dcn/value_scales.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "models/dcn/feature_mapper.h"
#include "models/dcn/shape.h"
#include "models/input_sample.h"
#include "models/value_ranges.h"

namespace spotps::models::dcn {
namespace {

constexpr size_t kProbeCount = 128;
constexpr double kSampledFeatureCount = 1 << 21;
// A LIBSVM key with fewer sampled values shares the default scale.
constexpr size_t kMinIndexValueCount = 16;
// Smaller differences from the default scale often carry information, as in TF-IDF.
constexpr float kMinScaleRatio = 3;
// A key without a stored scale may have been trained with the default one, so noise must not
// change it.
constexpr float kMinLateScaleRatio = 10;
// Bounds the size of the job's specification. A real column gets a scale beyond it too.
constexpr size_t kMaxScaledKeyCount = 4096;

// Returns the keys whose scale an earlier job has measured: those that have one, and those with a
// range that the default scale fits. Release 0.5.0 gave a late column only a range.
absl::flat_hash_set<uint64_t> list_measured_keys(const pb::ModelSettings& settings) {
  constexpr float kMaxMagnitudeRatio = 1000;
  const pb::DcnSettings& network = settings.dcn();
  absl::flat_hash_set<uint64_t> keys(network.scaled_keys().begin(), network.scaled_keys().end());
  for (const pb::ValueRange& range : settings.value_ranges().listed()) {
    const auto [low, high] = std::minmax({range.magnitude(), network.default_value_scale()});
    if (high < kMaxMagnitudeRatio * low) keys.insert(range.key());
  }
  return keys;
}

float find_median(std::vector<float>& values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

Status add_value_scales(const pb::Manifest& manifest, const pb::ModelSettings& initial_settings,
                        std::span<const uint64_t> reset_keys, pb::DcnSettings& settings) {
  const uint64_t first_field = count_fields(initial_settings.dcn());
  if (first_field == 0) settings.set_default_value_scale(1);
  const absl::flat_hash_set<uint64_t> column_keys = list_real_column_keys(manifest.schema());
  const bool has_indexes = manifest.schema().format() == pb::FORMAT_LIBSVM;
  if (first_field == count_fields(settings) && column_keys.empty() && !has_indexes) return {};
  const auto is_reset = [&](uint64_t key) { return std::ranges::binary_search(reset_keys, key); };
  for (int index = settings.scaled_keys_size(); index-- > 0;) {
    if (!is_reset(settings.scaled_keys(index))) continue;
    settings.mutable_scaled_keys()->ExtractSubrange(index, 1, nullptr);
    settings.mutable_value_scales()->ExtractSubrange(index, 1, nullptr);
  }
  const FeatureMapper mapper(settings);
  const absl::flat_hash_set<uint64_t> measured_keys = list_measured_keys(initial_settings);
  absl::flat_hash_map<uint64_t, std::vector<float>> magnitudes;
  absl::flat_hash_set<uint64_t> late_keys;  // Of trained fields, and without a known scale.
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    for (size_t offset = 0; offset < batch.values.size(); ++offset) {
      const uint32_t field = mapper.find_field(batch, offset);
      const uint64_t key = batch.keys[offset];
      if (mapper.is_mean_field(field) || batch.values[offset] == 0) continue;
      if (field < first_field && !is_reset(key)) {
        if (batch.values[offset] == 1 || measured_keys.contains(key)) continue;
        late_keys.insert(key);
      }
      magnitudes[key].push_back(std::abs(batch.values[offset]));
    }
  };
  const double row_count = kSampledFeatureCount / (manifest.mean_feature_count() + 1);
  RETURN_IF_ERROR(read_probes(manifest, kProbeCount, std::max<size_t>(row_count / kProbeCount, 2),
                              add_batch, {.includes_fields = true}));

  // In other formats, each key with values is a column.
  const size_t min_count = has_indexes ? kMinIndexValueCount : 1;
  std::vector<float> rare_magnitudes;
  std::vector<std::tuple<size_t, uint64_t, float>> frequent_keys;  // Count, key and scale.
  for (auto& [key, values] : magnitudes) {
    if (values.size() >= min_count) {
      frequent_keys.emplace_back(values.size(), key, find_median(values));
    } else {
      rare_magnitudes.insert(rare_magnitudes.end(), values.begin(), values.end());
    }
  }
  if (first_field == 0 && !rare_magnitudes.empty()) {
    settings.set_default_value_scale(find_median(rare_magnitudes));
  }
  std::ranges::sort(frequent_keys, std::greater());
  for (const auto& [count, key, scale] : frequent_keys) {
    const auto [low_scale, high_scale] = std::minmax({scale, settings.default_value_scale()});
    if (high_scale < (late_keys.contains(key) ? kMinLateScaleRatio : kMinScaleRatio) * low_scale)
      continue;
    if (std::cmp_greater_equal(settings.scaled_keys_size(), kMaxScaledKeyCount) &&
        !column_keys.contains(key))
      continue;
    settings.add_scaled_keys(key);
    settings.add_value_scales(scale);
  }
  return {};
}

}  // namespace spotps::models::dcn

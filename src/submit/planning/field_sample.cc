#include "submit/planning/field_sample.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.h"
#include "data/sample_ranges.h"
#include "models/dcn/feature_mapper.h"
#include "models/dcn/shape.h"
#include "models/input_sample.h"

namespace spotps::submit {
namespace {

void add_labels(std::span<const float> labels, std::vector<FieldSample::LabelSums>& sums) {
  sums.resize(labels.size());
  for (size_t index = 0; index < labels.size(); ++index) {
    if (std::isnan(labels[index])) continue;
    ++sums[index].row_count;
    sums[index].label_sum += labels[index];
  }
}

// Returns whether any label has another mean in the rows that are not in filled.
bool has_distinct_empty_rows(const FieldSample& sample, const FieldSample::FilledRows& filled) {
  constexpr double kStandardErrorCount = 3;
  for (size_t index = 0; index < filled.labels.size(); ++index) {
    const FieldSample::LabelSums& totals = sample.labels[index];
    const double empty_count = totals.row_count - filled.labels[index].row_count;
    if (empty_count == 0) continue;
    const double mean_label = totals.label_sum / totals.row_count;
    const double residual_sum =
        filled.labels[index].label_sum - mean_label * filled.labels[index].row_count;
    // One label more or less is no evidence.
    const double max_residual_sum =
        1 + kStandardErrorCount * std::sqrt(empty_count * mean_label * (1 - mean_label));
    if (std::abs(residual_sum) > max_residual_sum) return true;
  }
  return false;
}

}  // namespace

Result<FieldSample> sample_fields(const pb::Manifest& manifest, const pb::DcnSettings& network) {
  constexpr size_t kRowsPerProbe = 128;
  constexpr size_t kMaxCellCount = 1 << 23;  // Bounds the memory with thousands of fields.
  const models::dcn::FeatureMapper mapper(network);
  const size_t field_count = models::dcn::count_fields(network);
  FieldSample sample = {std::vector<FieldValues>(field_count),
                        std::vector<FieldSample::FilledRows>(field_count)};
  std::vector<size_t> last_row_numbers(field_count);  // Of the last filled row, counted from 1.
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      for (FieldValues& values : sample.fields) values.push_back(0);
      add_labels(batch.get_labels(row), sample.labels);
      const size_t row_number = sample.fields.front().size();
      for (size_t offset = batch.row_offsets[row]; offset < batch.row_offsets[row + 1]; ++offset) {
        const uint32_t field = mapper.find_field(batch, offset);
        if (field >= field_count) continue;
        sample.fields[field].back() += base::mix64(batch.keys[offset]);
        if (!batch.values.empty() && batch.values[offset] != 1) continue;
        if (std::exchange(last_row_numbers[field], row_number) == row_number) continue;
        FieldSample::FilledRows& filled = sample.filled_rows[field];
        filled.has_several_keys |= filled.row_count > 0 && filled.last_key != batch.keys[offset];
        ++filled.row_count;
        add_labels(batch.get_labels(row), filled.labels);
        filled.last_key = batch.keys[offset];
      }
    }
  };
  RETURN_IF_ERROR(models::read_probes(
      manifest, FieldSample::kProbeCount,
      std::clamp<size_t>(kMaxCellCount / FieldSample::kProbeCount / field_count, 2, kRowsPerProbe),
      add_batch, {.includes_fields = true}));
  return sample;
}

void set_filled_fields(const FieldSample& sample, const pb::Manifest& manifest,
                       const pb::DcnSettings& initial_network, pb::DcnSettings& network) {
  constexpr double kMaxEmptyFraction = 1.0 / 16;
  constexpr double kMaxEmptyRowCount = 4096;
  const auto sampled_count = static_cast<double>(sample.fields.front().size());
  if (sampled_count == 0) return;
  const double max_fraction = std::min(
      kMaxEmptyFraction, kMaxEmptyRowCount / static_cast<double>(manifest.estimated_row_count()));
  // A model of release 0.5.0 has no filled_field_indexes to inherit.
  const uint64_t inherited_count = initial_network.first_additive_group_number() == 0
                                       ? 0
                                       : models::dcn::count_fields(initial_network);
  const bool has_only_file_starts = data::samples_only_file_starts(manifest);
  network.clear_filled_field_indexes();
  for (uint32_t field = 0; field < sample.fields.size(); ++field) {
    const FieldSample::FilledRows& filled = sample.filled_rows[field];
    if (field < inherited_count &&
        std::ranges::count(initial_network.filled_field_indexes(), field) == 0) {
      continue;
    }
    // The default embedding of a constant field is that of its key, so the network could not learn
    // empty cells that follow the sample.
    if (has_only_file_starts && !filled.has_several_keys) continue;
    if (sampled_count - filled.row_count <= max_fraction * sampled_count &&
        !has_distinct_empty_rows(sample, filled)) {
      network.add_filled_field_indexes(field);
    }
  }
}

}  // namespace spotps::submit

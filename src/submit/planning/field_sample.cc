#include "submit/planning/field_sample.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.h"
#include "models/dcn/feature_mapper.h"
#include "models/dcn/shape.h"
#include "models/input_sample.h"

namespace spotps::submit {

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
      sample.label_sum += batch.labels[row];
      const size_t row_number = sample.fields.front().size();
      for (size_t offset = batch.row_offsets[row]; offset < batch.row_offsets[row + 1]; ++offset) {
        const uint32_t field = mapper.find_field(batch, offset);
        if (field >= field_count) continue;
        sample.fields[field].back() += base::mix64(batch.keys[offset]);
        if (!batch.values.empty() && batch.values[offset] != 1) continue;
        if (std::exchange(last_row_numbers[field], row_number) == row_number) continue;
        ++sample.filled_rows[field].row_count;
        sample.filled_rows[field].label_sum += batch.labels[row];
        sample.filled_rows[field].last_key = batch.keys[offset];
      }
    }
  };
  RETURN_IF_ERROR(models::read_probes(
      manifest, FieldSample::kProbeCount,
      std::clamp<size_t>(kMaxCellCount / FieldSample::kProbeCount / field_count, 2, kRowsPerProbe),
      add_batch, {.includes_fields = true}));
  return sample;
}

void set_filled_fields(const FieldSample& sample, uint64_t row_count, pb::DcnSettings& network) {
  constexpr double kMaxEmptyFraction = 1.0 / 16;
  constexpr double kMaxEmptyRowCount = 4096;
  constexpr double kStandardErrorCount = 3;
  const auto sampled_count = static_cast<double>(sample.fields.front().size());
  if (sampled_count == 0) return;
  const double mean_label = sample.label_sum / sampled_count;
  network.clear_filled_field_indexes();
  for (uint32_t field = 0; field < sample.fields.size(); ++field) {
    const FieldSample::FilledRows& filled = sample.filled_rows[field];
    const double empty_count = sampled_count - filled.row_count;
    const double max_fraction =
        std::min(kMaxEmptyFraction, kMaxEmptyRowCount / static_cast<double>(row_count));
    const double residual_sum = filled.label_sum - mean_label * filled.row_count;
    // One label more or less is no evidence.
    const double max_residual_sum =
        1 + kStandardErrorCount * std::sqrt(empty_count * mean_label * (1 - mean_label));
    if (empty_count <= max_fraction * sampled_count && std::abs(residual_sum) <= max_residual_sum) {
      network.add_filled_field_indexes(field);
    }
  }
}

}  // namespace spotps::submit

#include "submit/evaluation/training_sample.h"

#include <array>
#include <cmath>

#include "base/hash.h"
#include "data/features/label_columns.h"
#include "models/input_sample.h"
#include "models/model.h"
#include "models/training/normalization.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {
namespace {

// With this many rows of each value, shuffled labels contradict scores that deviate by 0.25.
constexpr double kMinorityRowCount = 2048;
constexpr double kMaxReadRowCount = 1 << 22;
constexpr double kMaxReadFeatureCount = 1 << 27;

// The rows with a weight, by label and by its value.
using ValueCounts = std::vector<std::array<double, 2>>;

Status read_batches(const pb::Workload& workload, size_t probe_count, size_t rows_per_probe,
                    absl::FunctionRef<void(const data::ExampleBatch&)> consume) {
  const pb::Manifest& manifest = workload.manifest();
  RETURN_IF_ERROR(check_has_file_list(manifest));
  return models::read_probes(
      manifest,
      std::min<size_t>(probe_count, manifest.estimated_row_count() * 2 / rows_per_probe + 1),
      rows_per_probe, consume, models::get_model(workload.model().kind()).get_reader_options());
}

// Reads about row_count rows. Of each value of each label it keeps about max_kept_count, by the
// expected_counts among those rows.
Result<TrainingSample> read_thinned_rows(const pb::Workload& workload, double row_count,
                                         const ValueCounts& expected_counts,
                                         double max_kept_count) {
  TrainingSample sample;
  ValueCounts counts(expected_counts.size());
  uint64_t row_index = 0;
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    std::vector<float>& row_counts = sample.row_counts.emplace_back();
    sample.batches.push_back(select_rows(batch, [&](size_t row) {
      if (batch.get_weight(row) == 0) return false;
      const double uniform = static_cast<double>(base::mix64(++row_index)) * 0x1p-64;
      bool is_kept = false;
      for (size_t index = 0; index < counts.size(); ++index) {
        const float label = batch.get_labels(row)[index];
        float& represented_count = row_counts.emplace_back(0);
        if (std::isnan(label)) continue;
        // The second term bounds the memory if the rows of a value are clustered.
        const double stride = std::max({expected_counts[index][label > 0.5] / max_kept_count,
                                        ++counts[index][label > 0.5] / (2 * max_kept_count), 1.0});
        if (uniform * stride >= 1) continue;
        represented_count = static_cast<float>(stride);
        is_kept = true;
      }
      if (!is_kept) row_counts.resize(row_counts.size() - counts.size());
      return is_kept;
    }));
  };
  const size_t rows_per_probe = std::max<size_t>(
      TrainingSample::kRowsPerProbe, std::ceil(row_count / TrainingSample::kMaxProbeCount));
  RETURN_IF_ERROR(
      read_batches(workload, std::ceil(row_count / rows_per_probe), rows_per_probe, add_batch));
  return sample;
}

}  // namespace

void TrainingSample::collect_keys(uint32_t shard_count) {
  KeyCollector collector(shard_count);
  for (const data::StoredBatch& batch : batches) collector.add_keys(batch.get_batch().keys);
  keys = std::move(collector).build_set();
}

ScoredSample TrainingSample::score_rows(const ModelSubset& model,
                                        const pb::Workload& workload) const {
  ScoredSample labels(data::count_labels(workload.manifest().schema()));
  std::vector<float> predictions;
  for (uint32_t batch_index = 0; batch_index < batches.size(); ++batch_index) {
    data::ExampleBatch batch = batches[batch_index].get_batch();
    const std::vector<uint64_t> indexes = keys.find_indexes(batch.keys);
    batch.keys = indexes;
    predictions.clear();
    model.predict_batch(batch, predictions);
    for (size_t offset = 0; offset < batch.get_all_labels().size(); ++offset) {
      const float label = batch.get_all_labels()[offset];
      const float row_count = row_counts.empty() ? 1 : row_counts[batch_index][offset];
      if (std::isnan(label) || row_count == 0) continue;
      const size_t row = offset / labels.size();
      const float weight = batch.get_weight(row);
      labels[offset % labels.size()].push_back(
          {predictions[offset], label, weight,
           models::limit_row_weight(workload.training().weight_limits(), batch.labels[row], weight),
           row_count, batch_index});
    }
  }
  return labels;
}

Result<TrainingSample> read_training_sample(const pb::Workload& workload, uint32_t shard_count,
                                            size_t probe_count) {
  TrainingSample sample;
  RETURN_IF_ERROR(
      read_batches(workload, probe_count, TrainingSample::kRowsPerProbe,
                   [&](const data::ExampleBatch& batch) { sample.batches.emplace_back(batch); }));
  sample.collect_keys(shard_count);
  return sample;
}

Result<TrainingSample> read_stratified_sample(const pb::Workload& workload, uint32_t shard_count,
                                              size_t probe_count) {
  const pb::Manifest& manifest = workload.manifest();
  ASSIGN_OR_RETURN(TrainingSample sample, read_training_sample(workload, shard_count, probe_count));
  if (manifest.label_type() != pb::LABEL_BINARY) return sample;
  ValueCounts counts(data::count_labels(manifest.schema()));
  double row_count = 0;
  for (const data::StoredBatch& stored_batch : sample.batches) {
    const data::ExampleBatch batch = stored_batch.get_batch();
    row_count += static_cast<double>(batch.get_row_count());
    for (size_t offset = 0; offset < batch.get_all_labels().size(); ++offset) {
      const float label = batch.get_all_labels()[offset];
      counts[offset % counts.size()][label > 0.5] +=
          !std::isnan(label) && batch.get_weight(offset / counts.size()) > 0;
    }
  }
  double min_count = HUGE_VAL;
  for (const auto& [negative_count, positive_count] : counts)
    min_count = std::min({min_count, negative_count, positive_count});
  const auto input_row_count = static_cast<double>(manifest.estimated_row_count());
  if (min_count >= kMinorityRowCount / 2 || row_count == 0 || row_count >= input_row_count)
    return sample;
  const double read_row_count =
      std::min({min_count > 0 ? row_count * kMinorityRowCount / min_count : HUGE_VAL,
                kMaxReadRowCount, kMaxReadFeatureCount / (manifest.mean_feature_count() + 1)});
  if (read_row_count <= row_count) return sample;
  for (auto& label_counts : counts) {
    for (double& count : label_counts)
      count *= std::min(read_row_count, input_row_count) / row_count;
  }
  ASSIGN_OR_RETURN(sample, read_thinned_rows(workload, read_row_count, counts,
                                             probe_count * TrainingSample::kRowsPerProbe));
  sample.collect_keys(shard_count);
  return sample;
}

data::StoredBatch select_rows(const data::ExampleBatch& batch,
                              absl::FunctionRef<bool(size_t)> is_selected) {
  std::vector<float> labels, values, weights, all_labels;
  std::vector<uint32_t> row_offsets = {0};
  std::vector<uint32_t> fields;
  std::vector<uint64_t> keys;
  const auto append = [](auto source, size_t offset, size_t count, auto& target) {
    if (!source.empty())
      target.insert(target.end(), source.begin() + offset, source.begin() + offset + count);
  };
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    if (!is_selected(row)) continue;
    const size_t offset = batch.row_offsets[row];
    const size_t length = batch.row_offsets[row + 1] - offset;
    append(batch.labels, row, 1, labels);
    append(batch.weights, row, 1, weights);
    append(batch.all_labels, row * batch.get_label_count(), batch.get_label_count(), all_labels);
    append(batch.keys, offset, length, keys);
    append(batch.values, offset, length, values);
    append(batch.fields, offset, length, fields);
    row_offsets.push_back(keys.size());
  }
  return data::StoredBatch({.labels = labels,
                            .row_offsets = row_offsets,
                            .keys = keys,
                            .values = values,
                            .weights = weights,
                            .fields = fields,
                            .all_labels = all_labels});
}

Status check_has_file_list(const pb::Manifest& manifest) {
  if (!manifest.files().empty() || manifest.has_synthetic()) return {};
  return {ErrorCode::kNotFound, "the input and its file list are lost"};
}

bool is_lost_input(const pb::Manifest& manifest, const Status& error) {
  return error.code() == ErrorCode::kNotFound || error.code() == ErrorCode::kFailedPrecondition ||
         std::ranges::any_of(manifest.files(), [&](const pb::InputFile& file) {
           return is_expired_url(file.location(), error);
         });
}

}  // namespace spotps::submit

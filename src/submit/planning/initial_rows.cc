#include "submit/planning/initial_rows.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <numeric>

#include "models/model_loader.h"
#include "models/store/model_scorer.h"
#include "models/store/stored_model.h"
#include "models/training/wire_row_codec.h"
#include "protocol/row_layout.h"
#include "table/narrow_rows.h"
#include "table/part_format.h"

namespace spotps::submit {
namespace {

void append_row(const pb::TableSpec& table, const pb::TrainingSettings& training,
                const std::byte* row, float key_scale, InitialRows& rows) {
  const auto get_float = [row](size_t index) {
    return table::load_unaligned<float>(row + index * sizeof(float));
  };
  size_t column = 0;
  size_t state_index = table.dimension();
  for (int index = 0; index < table.column_groups_size(); ++index) {
    const pb::ColumnGroup& group = table.column_groups(index);
    const float multiplier = key_scale / models::get_label_scale(training, index);
    for (const size_t end = column + group.column_count(); column < end; ++column) {
      rows.values.push_back(get_float(column) * multiplier);
    }
    const uint32_t state_count = protocol::count_state_values(table.optimizer(), group);
    rows.accumulators.push_back(state_count > 0 ? get_float(state_index) / key_scale / key_scale
                                                : 0);
    state_index += state_count;
  }
}

// Returns the prediction of the initial rows for each of the input's rows.
std::vector<double> predict_sample(uint32_t factor_count, const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  const InitialRows& rows = sample.initial_rows;
  const std::vector<float> absent_row(1 + factor_count);
  std::vector<const float*> key_rows(examples.keys.size(), absent_row.data());
  for (size_t index = 0; index < rows.key_indexes.size(); ++index) {
    key_rows[rows.key_indexes[index]] = &rows.values[index * absent_row.size()];
  }
  std::vector<double> predictions;
  std::vector<double> sums;
  for (size_t row = 0; row < sample.input_row_count; ++row) {
    double& prediction = predictions.emplace_back(key_rows.back()[0]);
    sums.assign(factor_count, 0);
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      const float* const values = key_rows[examples.key_indexes[offset]];
      const double feature_value = examples.values.empty() ? 1 : examples.values[offset];
      prediction += feature_value * values[0];
      for (size_t factor = 0; factor < factor_count; ++factor) {
        const double term = feature_value * values[1 + factor];
        prediction += term * sums[factor];
        sums[factor] += term;
      }
    }
  }
  return predictions;
}

// Returns the slope of the labels' regression on the predictions, if they are clearly correlated
// and the labels are far smaller. Labels that are only constant or shuffled give 1.
double estimate_label_ratio(std::span<const float> labels, std::span<const double> predictions) {
  constexpr double kMaxRatio = 1.0 / 8;
  constexpr double kMinStandardErrorCount = 5;
  const auto count = static_cast<double>(predictions.size());
  const double label_mean = std::accumulate(labels.begin(), labels.end(), 0.0) / count;
  const double prediction_mean =
      std::accumulate(predictions.begin(), predictions.end(), 0.0) / count;
  double label_variance = 0;
  double prediction_variance = 0;
  double covariance = 0;
  for (size_t row = 0; row < predictions.size(); ++row) {
    label_variance += std::pow(labels[row] - label_mean, 2) / count;
    prediction_variance += std::pow(predictions[row] - prediction_mean, 2) / count;
    covariance += (labels[row] - label_mean) * (predictions[row] - prediction_mean) / count;
  }
  const bool is_correlated =
      covariance > kMinStandardErrorCount * std::sqrt(label_variance * prediction_variance / count);
  const bool is_smaller = label_variance < kMaxRatio * kMaxRatio * prediction_variance;
  // Rescaling shrinks the intercept too.
  const bool has_smaller_mean =
      std::abs(label_mean) <
      kMaxRatio * std::hypot(prediction_mean, std::sqrt(prediction_variance));
  return is_correlated && is_smaller && has_smaller_mean ? covariance / prediction_variance : 1;
}

}  // namespace

Result<InitialRows> read_initial_rows(const std::string& location, const pb::Workload& workload,
                                      std::span<const uint64_t> keys,
                                      std::span<const float> key_scales,
                                      std::span<const uint64_t> reset_keys) {
  ASSIGN_OR_RETURN(const models::ModelFiles files, models::find_model_files(location));
  RETURN_IF_ERROR(models::check_predictive(files.metadata));
  const pb::ModelTable& table = files.metadata.tables(0);
  const pb::TableSpec& spec = table.spec();
  if (spec.dimension() != 1 + workload.model().factor_count() || spec.column_groups_size() != 2 ||
      spec.column_groups(0).column_count() != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its table has dimension {} in {} column groups; expected {} in 2",
                      spec.dimension(), spec.column_groups_size(),
                      1 + workload.model().factor_count());
  }
  absl::flat_hash_map<uint64_t, uint32_t> key_indexes;
  for (uint32_t index = 0; index < keys.size(); ++index) key_indexes.emplace(keys[index], index);
  for (const uint64_t key : reset_keys) key_indexes.erase(key);
  const protocol::RowLayout layout = protocol::make_row_layout(spec);
  const size_t record_bytes = table::get_record_bytes(layout);
  InitialRows rows;
  for (const pb::ModelPart& part : table.parts()) {
    ASSIGN_OR_RETURN(const models::MappedPart mapped,
                     models::map_part(*files.directory, spec, part));
    const base::Buffer wide_records =
        layout.is_narrow ? table::widen_packed_rows(layout, mapped.records) : base::Buffer();
    const std::span<const std::byte> records =
        layout.is_narrow ? wide_records.span() : mapped.records;
    for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
      const std::byte* const record = &records[offset];
      const auto entry = key_indexes.find(table::load_unaligned<uint64_t>(record));
      if (entry == key_indexes.end()) continue;
      rows.key_indexes.push_back(entry->second);
      append_row(spec, workload.training(), record + table::kKeyBytes,
                 key_scales.empty() ? 1 : key_scales[entry->second], rows);
    }
  }
  return rows;
}

float shrink_initial_rows(uint32_t factor_count, SampledRows& sample) {
  const auto scale = static_cast<float>(
      estimate_label_ratio(std::span(sample.examples.labels).first(sample.input_row_count),
                           predict_sample(factor_count, sample)));
  const std::span values(sample.initial_rows.values);
  for (size_t offset = 0; offset < values.size(); offset += 1 + factor_count) {
    models::scale_prediction(scale,
                             std::as_writable_bytes(values.subspan(offset, 1 + factor_count)));
  }
  return scale;
}

}  // namespace spotps::submit

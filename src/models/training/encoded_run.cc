#include "models/training/encoded_run.h"

#include <cmath>
#include <numeric>

#include "models/model.h"
#include "models/training/normalization.h"
#include "protocol/compact_rows.h"
#include "protocol/row_layout.h"

namespace spotps::models {
namespace {

// The server's step for a singleton is damped by the key's accumulator, and always counts as an
// occurrence.
bool can_step_singletons(const pb::TableSpec& table, const pb::TrainingSettings& training) {
  return table.blends_updates() && protocol::make_row_layout(table).state_count > 0 &&
         training.admission_unit_count() == 0;
}

client::BlockFormat make_read_format(const pb::TableSpec& table, protocol::Operation operation) {
  if (!table.blends_updates()) {
    return {protocol::Operation::kRead, protocol::make_row_layout(table).pull_bytes};
  }
  const auto precision =
      table.bfloat16_wire() ? protocol::Precision::kBfloat16 : protocol::Precision::kFloat32;
  return {operation,
          protocol::get_compact_row_bytes(operation, precision, table.dimension() - 1,
                                          /*has_admission=*/false),
          precision};
}

}  // namespace

size_t EncodedRun::get_byte_count() const {
  const auto sum_sizes = [](const auto&... arrays) {
    return ((arrays.size() * sizeof(arrays[0])) + ...);
  };
  size_t byte_count =
      sum_sizes(labels, weights, row_offsets, packed_features.ids, packed_features.rare_numbers,
                packed_features.rare_offsets, values, keys, list_key_indexes, occurrence_counts,
                singletons.rows, singletons.values, key_scales);
  for (const client::ShardRead& read : key_slices.get_reads()) byte_count += read.slice.size();
  return byte_count;
}

UnitMetrics EncodedRun::make_metrics(double loss_sum) const {
  const double input_fraction =
      static_cast<double>(input_row_count) / std::max<size_t>(get_row_count(), 1);
  return {.example_count = input_row_count,
          .loss_sum = input_fraction * loss_sum,
          .label_sum = label_sum,
          .bad_row_count = bad_row_count,
          .zero_weight_example_count = zero_weight_row_count,
          .zero_weight_label_sum = zero_weight_label_sum};
}

RunCollector::RunCollector(const pb::JobSpec& spec, const pb::Workload& workload)
    : training_(workload.training()),
      value_ranges_(workload.model().value_ranges()),
      is_predictive_(get_model(workload.model().kind()).is_predictive()),
      read_formats_{make_read_format(spec.tables(kModelTable), protocol::Operation::kReadState),
                    make_read_format(spec.tables(kModelTable), protocol::Operation::kReadValues)},
      splitter_(training_.max_copy_weight()),
      indexer_(spec.shard_count(), can_step_singletons(spec.tables(kModelTable), training_)) {}

void RunCollector::start_examples(EncodedRun& run, size_t expected_feature_count) {
  run.clear_rows();
  run.input_row_count = run.zero_weight_row_count = 0;
  run.label_sum = run.zero_weight_label_sum = 0;
  indexer_.start_run(run, expected_feature_count);
}

void RunCollector::append_batch(const data::ExampleBatch& input_batch, EncodedRun& run) {
  run.input_row_count += input_batch.get_row_count();
  run.label_sum += std::reduce(input_batch.labels.begin(), input_batch.labels.end(), 0.0);
  for (size_t row = 0; row < input_batch.weights.size(); ++row) {
    if (input_batch.weights[row] != 0) continue;
    ++run.zero_weight_row_count;
    run.zero_weight_label_sum += input_batch.labels[row];
  }
  const data::ExampleBatch batch = splitter_.split_rows(input_batch);
  const size_t first_offset = run.get_feature_count();
  run.append_rows(batch);
  // Values of 1 are clamped and normalized too, even in a run that has no others.
  if (is_predictive_ && (training_.value_scale() != 1 || !value_ranges_.keeps_ones())) {
    run.values.resize(run.get_feature_count(), 1);
  }
  indexer_.add_rows(batch.keys, batch.row_offsets.first(batch.get_row_count()), run);
  if (!is_predictive_) return;
  // Singletons share one scale.
  const float max_value = get_max_value_of_input_scale(training_);
  for (size_t offset = first_offset; offset < run.values.size(); ++offset) {
    if (std::abs(run.values[offset]) > max_value) {
      indexer_.pin_added_key(batch.keys[offset - first_offset]);
    }
  }
}

Status RunCollector::finish_examples(EncodedRun& run) {
  const bool has_intercept = is_predictive_ && run.get_row_count() > 0;
  if (has_intercept) indexer_.pin_key(kInterceptKey);
  indexer_.finish_run(run);
  run.key_slices = client::KeySlices(kModelTable, indexer_.get_lists(), read_formats_);
  run.counts_towards_admission = training_.admission_unit_count() == 0 ||
                                 run.first_unit_index < training_.admission_unit_count();
  if (!has_intercept) return {};
  uint32_t& intercept_index =
      run.list_key_indexes[indexer_.get_last_pinned_index() - run.dictionary_size];
  if (run.occurrence_counts[intercept_index] > 0) return make_intercept_key_error();
  intercept_index = run.keys.size();
  run.keys.push_back(kInterceptKey);
  run.occurrence_counts.push_back(run.get_row_count());
  limit_row_weights(training_.weight_limits(), run);
  normalize_examples(training_, value_ranges_, run, run.key_scales);
  for (size_t index = 0; index < run.singletons.values.size(); ++index) {
    const uint64_t key = protocol::restore_key(indexer_.get_lists()[kSingletonList].hashes[index]);
    float& value = run.singletons.values[index];
    value = value_ranges_.clamp_value(key, value) / training_.value_scale();
  }
  return {};
}

}  // namespace spotps::models

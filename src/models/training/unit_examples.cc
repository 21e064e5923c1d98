#include "models/training/unit_examples.h"

#include "models/model.h"

namespace spotps::models {
namespace {

Status check_unit_limit(std::string_view quantity, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a unit has more than {} {}; use a smaller --unit-size", max_count, quantity);
}

// Appends added_count values to previous_count others. An empty array stands for all ones.
void append_optional_values(std::span<const float> added_values, size_t previous_count,
                            size_t added_count, std::vector<float>& values) {
  if (added_values.empty() && values.empty()) return;
  values.resize(previous_count, 1);
  values.insert(values.end(), added_values.begin(), added_values.end());
  values.resize(previous_count + added_count, 1);
}

}  // namespace

void ExampleCollector::start_examples(UnitExamples& examples) {
  examples.labels.clear();
  examples.weights.clear();
  examples.row_offsets.assign(1, 0);
  examples.values.clear();
  examples.bad_row_count = 0;
  indexer_.clear();
}

void ExampleCollector::append_batch(const data::ExampleBatch& batch, UnitExamples& examples) {
  examples.bad_row_count += batch.bad_row_count;
  if (batch.get_row_count() == 0) return;
  const size_t first_feature = examples.get_feature_count();
  const size_t feature_count = first_feature + batch.keys.size();
  append_optional_values(batch.weights, examples.get_row_count(), batch.get_row_count(),
                         examples.weights);
  append_optional_values(batch.values, first_feature, batch.keys.size(), examples.values);
  examples.labels.insert(examples.labels.end(), batch.labels.begin(), batch.labels.end());
  for (const uint32_t offset : batch.row_offsets.subspan(1)) {
    examples.row_offsets.push_back(first_feature + offset);
  }
  if (examples.key_indexes.size() < feature_count) examples.key_indexes.resize(feature_count);
  indexer_.insert_keys(batch.keys, examples.key_indexes.data() + first_feature);
}

Status ExampleCollector::finish_examples(bool has_intercept, UnitExamples& examples) {
  if (has_intercept && examples.get_row_count() > 0) {
    const size_t feature_key_count = indexer_.get_distinct_keys().size();
    uint32_t index = 0;
    indexer_.insert_keys({&kInterceptKey, 1}, &index);
    if (index != feature_key_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the input has feature index {}, which is reserved for the intercept",
                        kInterceptKey);
    }
  }
  const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
  examples.keys.assign(keys.begin(), keys.end());
  return {};
}

UnitReader::UnitReader(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count)
    : model_(workload.model()),
      partition_count_(partition_count),
      source_(workload, partition_count, clock_count) {}

Status UnitReader::read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                              UnitExamples& examples) {
  collector_.start_examples(examples);
  examples.first_unit_index = clock * partition_count_ + first_partition;
  examples.unit_count = unit_count;
  RETURN_IF_ERROR(source_.read_units(
      first_partition, unit_count, clock,
      [&](const data::ExampleBatch& batch) { return append_batch(batch, examples); }));
  RETURN_IF_ERROR(collector_.finish_examples(get_model(model_.kind()).is_predictive(), examples));
  return check_unit_limit("distinct parameters", examples.keys.size() * (1 + model_.factor_count()),
                          kMaxUnitValueCount);
}

Status UnitReader::append_batch(const data::ExampleBatch& batch, UnitExamples& examples) {
  RETURN_IF_ERROR(check_unit_limit("features", examples.get_feature_count() + batch.keys.size(),
                                   kMaxUnitFeatureCount));
  RETURN_IF_ERROR(
      check_unit_limit("rows", examples.get_row_count() + batch.get_row_count(), kMaxUnitRowCount));
  collector_.append_batch(batch, examples);
  return {};
}

}  // namespace spotps::models

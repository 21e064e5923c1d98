#include "models/training/unit_examples.h"

#include "models/model.h"

namespace spotps::models {
namespace {

// Appends added_count values to previous_count others. An empty array stands for all ones.
void append_optional_values(std::span<const float> added_values, size_t previous_count,
                            size_t added_count, std::vector<float>& values) {
  if (added_values.empty() && values.empty()) return;
  values.resize(previous_count, 1);
  values.insert(values.end(), added_values.begin(), added_values.end());
  values.resize(previous_count + added_count, 1);
}

}  // namespace

void UnitExamples::clear_rows() {
  labels.clear();
  weights.clear();
  row_offsets.assign(1, 0);
  values.clear();
  bad_row_count = 0;
}

void UnitExamples::append_rows(const data::ExampleBatch& batch) {
  bad_row_count += batch.bad_row_count;
  if (batch.get_row_count() == 0) return;
  const auto first_feature = static_cast<uint32_t>(get_feature_count());
  append_optional_values(batch.weights, get_row_count(), batch.get_row_count(), weights);
  append_optional_values(batch.values, first_feature, batch.keys.size(), values);
  labels.insert(labels.end(), batch.labels.begin(), batch.labels.end());
  row_offsets.insert(row_offsets.end(), batch.row_offsets.begin() + 1, batch.row_offsets.end());
  for (uint32_t& offset : std::span(row_offsets).last(batch.get_row_count()))
    offset += first_feature;
}

Status make_intercept_key_error() {
  return make_error(ErrorCode::kInvalidArgument,
                    "the input has feature index {}, which is reserved for the intercept",
                    kInterceptKey);
}

void ExampleCollector::start_examples(UnitExamples& examples) {
  examples.clear_rows();
  examples.key_indexes.clear();
  indexer_.clear();
}

void ExampleCollector::append_batch(const data::ExampleBatch& batch, UnitExamples& examples) {
  examples.append_rows(batch);
  indexer_.insert_keys(batch.keys, examples.key_indexes.extend(batch.keys.size()));
}

Status ExampleCollector::finish_examples(bool has_intercept, UnitExamples& examples) {
  if (has_intercept && examples.get_row_count() > 0) {
    const size_t feature_key_count = indexer_.get_distinct_keys().size();
    uint32_t index = 0;
    indexer_.insert_keys({&kInterceptKey, 1}, &index);
    if (index != feature_key_count) return make_intercept_key_error();
  }
  const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
  examples.keys.assign(keys.begin(), keys.end());
  return {};
}

}  // namespace spotps::models

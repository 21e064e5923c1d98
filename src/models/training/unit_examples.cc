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

size_t UnitExamples::get_byte_count() const {
  const auto sum_sizes = [](const auto&... arrays) {
    return ((arrays.capacity() * sizeof(arrays.front())) + ...);
  };
  return sum_sizes(labels, weights, row_offsets, key_indexes, values, keys);
}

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

}  // namespace spotps::models

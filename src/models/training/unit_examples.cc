#include "models/training/unit_examples.h"

namespace spotps::models {
namespace {

Status check_unit_limit(std::string_view quantity, size_t count, size_t max_count) {
  if (count <= max_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a unit has more than {} {}; use a smaller --unit-size", max_count, quantity);
}

}  // namespace

UnitReader::UnitReader(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count)
    : model_(workload.model()),
      locator_(workload.layout(), workload.manifest().position_count(), partition_count,
               clock_count),
      reader_(data::make_example_reader(workload.manifest())) {}

Status UnitReader::read_unit(uint32_t partition, int64_t clock, UnitExamples& examples) {
  examples.labels.clear();
  examples.row_offsets.assign(1, 0);
  examples.values.clear();
  examples.bad_row_count = 0;
  indexer_.clear();
  for (const PositionRange& range : locator_.list_ranges(partition, clock)) {
    RETURN_IF_ERROR(reader_->read_range(
        range.begin, range.end,
        [&](const data::ExampleBatch& batch) { return append_batch(batch, examples); }));
  }
  if (is_predictive(model_.kind()) && examples.get_row_count() > 0) {
    RETURN_IF_ERROR(append_intercept_key());
  }
  const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
  examples.keys.assign(keys.begin(), keys.end());
  return {};
}

Status UnitReader::append_batch(const data::ExampleBatch& batch, UnitExamples& examples) {
  examples.bad_row_count += batch.bad_row_count;
  if (batch.get_row_count() == 0) return {};
  const size_t first_feature = examples.get_feature_count();
  const size_t feature_count = first_feature + batch.keys.size();
  RETURN_IF_ERROR(check_unit_limit("features", feature_count, kMaxUnitFeatureCount));
  RETURN_IF_ERROR(
      check_unit_limit("rows", examples.get_row_count() + batch.get_row_count(), kMaxUnitRowCount));

  examples.labels.insert(examples.labels.end(), batch.labels.begin(), batch.labels.end());
  for (const uint32_t offset : batch.row_offsets.subspan(1)) {
    examples.row_offsets.push_back(first_feature + offset);
  }
  if (!batch.values.empty() || !examples.values.empty()) {
    examples.values.resize(first_feature, 1);
    examples.values.insert(examples.values.end(), batch.values.begin(), batch.values.end());
    examples.values.resize(feature_count, 1);
  }
  if (examples.key_indexes.size() < feature_count) examples.key_indexes.resize(feature_count);
  indexer_.insert_keys(batch.keys, examples.key_indexes.data() + first_feature);
  return check_unit_limit("distinct parameters",
                          indexer_.get_distinct_keys().size() * (1 + model_.factor_count()),
                          kMaxUnitValueCount);
}

Status UnitReader::append_intercept_key() {
  const size_t feature_key_count = indexer_.get_distinct_keys().size();
  uint32_t index = 0;
  indexer_.insert_keys({&kInterceptKey, 1}, &index);
  if (index == feature_key_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the input has feature index {}, which is reserved for the intercept",
                    kInterceptKey);
}

}  // namespace spotps::models

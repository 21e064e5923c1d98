#include "models/unit_reader.h"

#include "models/model.h"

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

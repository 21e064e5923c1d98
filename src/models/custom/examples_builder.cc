#include "models/custom/examples_builder.h"

#include "models/unit_reader.h"

namespace spotps::models {
namespace {

// An empty source stands for count times default_value.
template <typename Value>
void append_values(std::span<const Value> source, size_t count, Value default_value,
                   std::vector<Value>& target) {
  if (source.empty()) target.insert(target.end(), count, default_value);
  target.insert(target.end(), source.begin(), source.end());
}

Status append_batch(const data::ExampleBatch& batch, Examples& examples) {
  if (batch.get_row_count() == 0) return {};
  const size_t first_feature = examples.keys.size();
  if (first_feature + batch.keys.size() > kMaxUnitFeatureCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a unit has more than {} features; use a smaller --unit-size",
                      kMaxUnitFeatureCount);
  }
  SPOTPS_CHECK(batch.fields.size() == batch.keys.size());
  examples.labels.insert(examples.labels.end(), batch.labels.begin(), batch.labels.end());
  append_values(batch.weights, batch.get_row_count(), 1.0F, examples.weights);
  for (const uint32_t offset : batch.row_offsets.subspan(1)) {
    examples.offsets.push_back(first_feature + offset);
  }
  examples.keys.insert(examples.keys.end(), batch.keys.begin(), batch.keys.end());
  append_values(batch.values, batch.keys.size(), 1.0F, examples.values);
  examples.fields.insert(examples.fields.end(), batch.fields.begin(), batch.fields.end());
  return {};
}

}  // namespace

ExamplesBuilder::ExamplesBuilder(const pb::Manifest& manifest, uint32_t field_count)
    : reader_(data::make_example_reader(manifest, {.includes_fields = true})),
      field_count_(field_count) {}

Result<Examples> ExamplesBuilder::read_ranges(std::span<const PositionRange> ranges,
                                              uint64_t& bad_row_count) {
  const auto read_batches = [&](data::BatchCallback callback) -> Status {
    for (const PositionRange& range : ranges) {
      RETURN_IF_ERROR(reader_->read_range(range.begin, range.end, callback));
    }
    return {};
  };
  return collect_examples(read_batches, bad_row_count);
}

Result<Examples> ExamplesBuilder::collect_examples(
    absl::FunctionRef<Status(data::BatchCallback)> read_batches, uint64_t& bad_row_count) {
  Examples examples{.field_count = field_count_};
  RETURN_IF_ERROR(read_batches([&](const data::ExampleBatch& batch) {
    bad_row_count += batch.bad_row_count;
    return append_batch(batch, examples);
  }));
  examples.key_indexes.resize(examples.keys.size());
  indexer_.clear();
  indexer_.insert_keys(examples.keys, examples.key_indexes.data());
  const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
  examples.distinct_keys.assign(keys.begin(), keys.end());
  return examples;
}

}  // namespace spotps::models

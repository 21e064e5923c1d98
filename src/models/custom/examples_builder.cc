#include "models/custom/examples_builder.h"

#include "data/features/columns.h"
#include "protocol/training_clocks.h"

namespace spotps::models {
namespace {

// An empty source stands for count times default_value.
template <typename Value>
void append_values(std::span<const Value> source, size_t count, Value default_value,
                   std::vector<Value>& target) {
  if (source.empty()) target.insert(target.end(), count, default_value);
  target.insert(target.end(), source.begin(), source.end());
}

std::vector<FieldInfo> describe_fields(const pb::InputSchema& schema) {
  std::vector<FieldInfo> fields;
  for (std::string& name : data::list_field_names(schema)) fields.push_back({std::move(name)});
  for (const data::Column& column : data::make_feature_columns(schema)) {
    if (!column.is_feature() || column.field_index >= fields.size()) continue;
    fields[column.field_index].is_real =
        column.type == data::ColumnType::kReal && (!column.is_list || column.max_length > 0);
    fields[column.field_index].max_length = column.max_length;
  }
  return fields;
}

void remove_fields(const std::vector<bool>& is_removed, Examples& examples) {
  uint32_t kept_count = 0;
  uint32_t offset = 0;
  for (uint32_t& end_offset : examples.offsets) {
    for (; offset < end_offset; ++offset) {
      const uint32_t field = examples.fields[offset];
      if (field < is_removed.size() && is_removed[field]) continue;
      examples.keys[kept_count] = examples.keys[offset];
      examples.values[kept_count] = examples.values[offset];
      examples.fields[kept_count++] = field;
    }
    end_offset = kept_count;
  }
  examples.keys.resize(kept_count);
  examples.values.resize(kept_count);
  examples.fields.resize(kept_count);
}

}  // namespace

std::optional<DroppedFeatures> find_dropped_features(const pb::JobSpec& spec,
                                                     const pb::Workload& workload) {
  if (!workload.has_validation_manifest()) return std::nullopt;
  const pb::InputSchema& schema = workload.validation_manifest().schema();
  const std::set<std::string> kept_names = data::list_feature_fields(workload.manifest().schema());
  const auto indexes = data::map_field_indexes(workload.manifest().schema());
  std::vector<bool> is_dropped;
  for (const std::string& name : data::list_feature_fields(schema)) {
    if (kept_names.contains(name) || !indexes.contains(name)) continue;
    is_dropped.resize(indexes.size());
    is_dropped[indexes.at(name)] = true;
  }
  if (is_dropped.empty()) return std::nullopt;
  const uint64_t partition_count = spec.partition_count();
  return DroppedFeatures{std::move(is_dropped),
                         {protocol::get_training_clock_count(spec) * partition_count,
                          protocol::get_first_init_model_clock(spec) * partition_count},
                         std::make_shared<std::vector<FieldInfo>>(describe_fields(schema))};
}

Examples make_empty_examples(const pb::InputSchema& schema, uint32_t field_count) {
  return {.field_count = field_count,
          .label_count = static_cast<uint32_t>(data::count_labels(schema)),
          .field_infos = std::make_shared<std::vector<FieldInfo>>(describe_fields(schema))};
}

void ExamplesBuilder::append_batch(const data::ExampleBatch& batch) {
  run_.bad_row_count += batch.bad_row_count;
  if (batch.get_row_count() == 0) return;
  Examples& examples = run_.examples;
  const size_t first_feature = examples.keys.size();
  SPOTPS_CHECK(batch.fields.size() == batch.keys.size());
  // A reader that ignores several labels gives none.
  append_values(examples.label_count == 1 ? batch.labels : batch.all_labels,
                batch.get_row_count() * examples.label_count, 0.0F, examples.labels);
  append_values(batch.weights, batch.get_row_count(), 1.0F, examples.weights);
  for (const uint32_t offset : batch.row_offsets.subspan(1)) {
    examples.offsets.push_back(first_feature + offset);
  }
  examples.keys.insert(examples.keys.end(), batch.keys.begin(), batch.keys.end());
  append_values(batch.values, batch.keys.size(), 1.0F, examples.values);
  examples.fields.insert(examples.fields.end(), batch.fields.begin(), batch.fields.end());
  run_.slice_values.insert(run_.slice_values.end(), batch.kept_texts.begin(),
                           batch.kept_texts.end());
}

Examples ExamplesBuilder::finish_examples() {
  Examples examples = std::move(run_.examples);
  examples.key_indexes.resize(examples.keys.size());
  indexer_.clear();
  indexer_.insert_keys(examples.keys, examples.key_indexes.data());
  const std::span<const uint64_t> keys = indexer_.get_distinct_keys();
  examples.distinct_keys.assign(keys.begin(), keys.end());
  return examples;
}

Result<input::PreparedRun> ExamplesBuilder::finish_run(input::UnitRange units) {
  if (dropped_features_) {
    if (units.begin >= dropped_features_->other_validation_units.end) {
      run_.examples.field_infos = dropped_features_->field_infos;
    } else if (units.begin >= dropped_features_->other_validation_units.begin) {
      remove_fields(dropped_features_->is_dropped, run_.examples);
    }
  }
  const auto run = std::make_shared<CustomRun>(
      CustomRun{finish_examples(), run_.bad_row_count, std::move(run_.slice_values)});
  const auto sum_sizes = [](const auto&... arrays) {
    return ((arrays.capacity() * sizeof(arrays.front())) + ...);
  };
  const Examples& examples = run->examples;
  return input::PreparedRun{
      run,
      sum_sizes(examples.labels, examples.weights, examples.offsets, examples.keys, examples.values,
                examples.fields, examples.key_indexes, examples.distinct_keys, run->slice_values)};
}

}  // namespace spotps::models

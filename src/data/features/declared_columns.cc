#include "data/features/declared_columns.h"

#include <tuple>

#include "data/features/feature_encoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

auto get_key_rules(const Column& column) {
  return std::tuple(column.type, column.is_list, column.bucket_shift, column.boolean_spelling,
                    column.buckets_fractions, column.has_times, column.ignores_leading_zeros,
                    column.has_numbers, column.table, column.max_length, column.is_mean);
}

}  // namespace

NameList list_selected_columns(const pb::InputSchema& schema) {
  if (!schema.is_declared()) return schema.selected_columns();
  NameList names = schema.feature_columns();
  names.MergeFrom(schema.optional_columns());
  return names;
}

Status check_declared_columns(const pb::InputSchema& given_schema,
                              const pb::InputSchema& model_schema, bool is_scoring) {
  if (given_schema.feature_columns().empty() || model_schema.format() != pb::FORMAT_CSV) return {};
  pb::InputSchema declared_schema = given_schema;
  declared_schema.set_format(pb::FORMAT_CSV);
  declared_schema.set_reading_version(model_schema.reading_version());
  const FeatureEncoder model(model_schema);
  for (const Column& column : make_feature_columns(declared_schema)) {
    const std::optional<size_t> index = model.find_column(column.name);
    if (index ? get_key_rules(column) == get_key_rules(model.get_columns()[*index]) : !is_scoring) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "--schema declares column {}, which the model {} (`spotps schema --model` "
                      "prints the model's schema)",
                      quote_text(column.name), index ? "reads otherwise" : "lacks");
  }
  return {};
}

void merge_given_schema(pb::InputSchema given_schema, pb::InputSchema& schema) {
  NameSet known_names(schema.feature_columns());
  known_names.insert_all(schema.optional_columns());
  const auto is_known = [&](const std::string& name) { return known_names.contains(name); };
  const auto has_known_name = [&](const auto& column) { return is_known(column.name()); };
  remove_elements(*given_schema.mutable_feature_columns(), is_known);
  remove_elements(*given_schema.mutable_optional_columns(), is_known);
  remove_elements(*given_schema.mutable_inferred_columns(), has_known_name);
  remove_elements(*given_schema.mutable_profiles(), has_known_name);
  remove_elements(*given_schema.mutable_column_tables(), has_known_name);
  remove_elements(*given_schema.mutable_list_rules(), has_known_name);
  if (!given_schema.headerless_columns().empty()) schema.clear_headerless_columns();
  // A name with commas stays one name.
  if (!given_schema.label_column().empty() &&
      !equals_ignoring_case(join_label_columns(given_schema), join_label_columns(schema))) {
    copy_label_columns(given_schema, schema);
  }
  given_schema.clear_label_column();
  given_schema.clear_further_label_columns();
  schema.clear_is_declared();
  schema.MergeFrom(given_schema);
}

}  // namespace spotps::data

#include "data/features/declared_columns.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <tuple>

#include "data/features/column_inheritance.h"
#include "data/features/feature_encoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

auto get_key_rules(const Column& column) {
  return std::tuple(column.type, column.is_list, column.bucket_shift, column.boolean_spelling,
                    column.buckets_fractions, column.has_times, column.ignores_leading_zeros,
                    column.has_numbers, column.table, column.max_length, column.is_mean);
}

// Makes each column of schema optional or required as declared_schema does.
void apply_declared_optionality(const pb::InputSchema& declared_schema, pb::InputSchema& schema) {
  const NameSet required_names(declared_schema.feature_columns());
  const NameSet optional_names(declared_schema.optional_columns());
  NameList required_columns;
  NameList optional_columns;
  for (const std::string& name : schema.feature_columns())
    *(optional_names.contains(name) ? optional_columns : required_columns).Add() = name;
  for (const std::string& name : schema.optional_columns())
    *(required_names.contains(name) ? required_columns : optional_columns).Add() = name;
  if (absl::c_equal(required_columns, schema.feature_columns())) return;
  freeze_field_indexes(schema);
  *schema.mutable_feature_columns() = std::move(required_columns);
  *schema.mutable_optional_columns() = std::move(optional_columns);
}

// Applies the attributes float32 and duration_unit, which check_same_keys compares with a model's.
void apply_declared_profile(const pb::ColumnProfile& declared_profile, pb::InputSchema& schema) {
  pb::ColumnProfile& profile = find_or_add_profile(declared_profile.name(), schema);
  if (declared_profile.duration_unit_ns() != 0)
    profile.set_duration_unit_ns(declared_profile.duration_unit_ns());
  if (!declared_profile.has_large_floats()) return;
  profile.set_has_large_floats(true);
  profile.clear_has_float_texts();
  profile.clear_integer_bit_count();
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
  const NameSet changed_names(given_schema.changed_columns());
  for (Column& column : make_feature_columns(declared_schema)) {
    const std::optional<size_t> index = model.find_column(column.name);
    if (index && changed_names.contains(column.name))
      column.is_list = model.get_columns()[*index].is_list;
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

void remove_undeclared_settings(const pb::InputSchema& declared_schema, const InputOptions& options,
                                pb::InputSchema& schema) {
  // Without labels, the weight column only tells how LIBSVM rows may start.
  if (options.label_type != pb::LABEL_IGNORED && declared_schema.weight_column().empty() &&
      !schema.weight_column().empty()) {
    spdlog::warn("--schema drops the model's weight column {}", quote_text(schema.weight_column()));
    schema.clear_weight_column();
  }
  NameSet declared_names;
  for (const pb::ColumnCross& cross : declared_schema.crosses())
    declared_names.insert(describe_cross(cross));
  const auto is_undeclared = [&](const pb::ColumnCross& cross) {
    return !declared_names.contains(describe_cross(cross));
  };
  for (const pb::ColumnCross& cross : schema.crosses()) {
    if (!is_undeclared(cross)) continue;
    spdlog::warn("--schema drops the model's cross {}", quote_text(describe_cross(cross)));
    freeze_field_indexes(schema);
  }
  remove_elements(*schema.mutable_crosses(), is_undeclared);
  if (options.is_scoring) return;
  schema.clear_separator();
  schema.clear_decimal_separator();
  schema.clear_quoting();
  schema.clear_headerless_columns();
  if (schema.list_separator() != "|") schema.clear_list_separator();
}

void merge_given_schema(pb::InputSchema given_schema, pb::InputSchema& schema) {
  apply_declared_optionality(given_schema, schema);
  NameSet known_names(schema.feature_columns());
  known_names.insert_all(schema.optional_columns());
  const auto is_known = [&](const std::string& name) { return known_names.contains(name); };
  const auto has_known_name = [&](const auto& column) { return is_known(column.name()); };
  for (const pb::ColumnProfile& profile : given_schema.profiles()) {
    if (has_known_name(profile)) apply_declared_profile(profile, schema);
  }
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

#include "data/features/converted_roles.h"

#include <absl/algorithm/container.h>

#include "data/features/columns.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// Returns the names of the fields that rows of schema have: its feature columns and their crosses.
NameList list_active_fields(const pb::InputSchema& schema) {
  NameList names;
  for (const Column& column : make_feature_columns(schema)) {
    if (column.is_feature()) *names.Add() = column.name;
  }
  const NameSet excluded_names = get_ignored_names(schema);
  const auto is_excluded = [&](const std::string& name) { return excluded_names.contains(name); };
  for (const pb::ColumnCross& cross : schema.crosses()) {
    if (absl::c_none_of(cross.columns(), is_excluded)) *names.Add() = describe_cross(cross);
  }
  return names;
}

// A Criteo schema has no label_column if its label was found without --label-column.
Status check_label_names(const pb::InputSchema& binary_schema,
                         const pb::InputSchema& expected_schema) {
  const std::string actual = join_label_columns(binary_schema);
  const std::string expected = join_label_columns(expected_schema);
  const std::string& actual_name = actual.empty() ? get_label_name(binary_schema) : actual;
  const std::string& expected_name = expected.empty() ? get_label_name(expected_schema) : expected;
  if (equals_ignoring_case(actual_name, expected_name)) return {};
  const std::string& given_name = actual.empty() ? expected : actual;
  if ((actual.empty() || expected.empty()) && may_name_same_label(actual_name, expected_name) &&
      (expected_schema.format() != pb::FORMAT_CRITEO || given_name.empty() ||
       is_customary_label_name(given_name))) {
    return {};
  }
  const auto describe_label = [](const std::string& name) {
    return name.empty() ? "the default column" : quote_text(name);
  };
  return make_error(ErrorCode::kInvalidArgument,
                    "its label is {}; expected {}, unless --label-column renames it",
                    describe_label(actual_name), describe_label(expected_name));
}

Status check_weight_name(const pb::InputSchema& binary_schema,
                         const pb::InputSchema& expected_schema, bool is_scoring) {
  const std::string& actual = binary_schema.weight_column();
  std::string expected = expected_schema.weight_column();
  if (get_ignored_names(expected_schema).contains(expected)) expected.clear();
  if (equals_ignoring_case(actual, expected)) return {};
  // Scored rows may lack the model's weight column, or have one that is new to a model without.
  // `convert --model` takes text without that column only if --ignore-columns names it.
  if (is_scoring && actual.empty() &&
      (!get_recorded_names(binary_schema).contains(expected) ||
       NameSet(binary_schema.ignored_columns()).contains(expected))) {
    return {};
  }
  if (is_scoring && expected.empty() && !expected_schema.is_declared() &&
      !get_recorded_names(expected_schema).contains(actual)) {
    return {};
  }
  const auto describe_weight = [](const std::string& name) {
    return name.empty() ? "none" : quote_text(name);
  };
  return make_error(ErrorCode::kInvalidArgument,
                    "its weight column is {}; expected {}, unless {} changes it",
                    describe_weight(actual), describe_weight(expected),
                    actual.empty() ? "--ignore-columns" : "--weight-column");
}

bool has_cross(const pb::InputSchema& schema, const std::string& name) {
  return absl::c_any_of(schema.crosses(), [&](const pb::ColumnCross& cross) {
    return describe_cross(cross) == name;
  });
}

Status check_no_field_is_missing(const pb::InputSchema& binary_schema,
                                 const pb::InputSchema& expected_schema) {
  const NameSet actual_names(list_active_fields(binary_schema));
  const NameSet optional_names(expected_schema.optional_columns());
  const NameSet skipped_names = get_ignored_names(binary_schema);
  for (const std::string& name : list_active_fields(expected_schema)) {
    if (actual_names.contains(name)) continue;
    if (has_cross(expected_schema, name))
      return make_error(ErrorCode::kInvalidArgument, "the --cross {} is missing", name);
    if (optional_names.contains(name) && !skipped_names.contains(name)) continue;
    return make_error(ErrorCode::kInvalidArgument, "the feature column {} is missing",
                      quote_text(name));
  }
  return {};
}

Status check_no_field_is_added(const pb::InputSchema& binary_schema,
                               const pb::InputSchema& expected_schema,
                               const pb::InputSchema& given_schema) {
  NameSet allowed_names = get_typed_names(given_schema);
  allowed_names.insert_all(given_schema.selected_columns());
  allowed_names.insert_all(list_active_fields(expected_schema));
  // Reading version 0 does not record the features that only later files have.
  if (expected_schema.reading_version() == 0 && !expected_schema.is_declared())
    allowed_names.insert_all(binary_schema.optional_columns());
  for (const std::string& name : list_active_fields(binary_schema)) {
    if (allowed_names.contains(name)) continue;
    const bool is_cross = has_cross(binary_schema, name);
    return make_error(ErrorCode::kInvalidArgument, "it has the {} {}, which {}",
                      is_cross ? "cross" : "feature column", quote_text(name),
                      given_schema.is_declared()
                          ? "--schema lacks"
                          : fmt::format("the model lacks and only {} adds",
                                        is_cross ? "--cross" : "--feature-columns"));
  }
  return {};
}

bool has_named_fields(const pb::InputSchema& schema) {
  // Release 0.1.0 stored no columns in a model of binary input.
  return schema.format() == pb::FORMAT_CRITEO ||
         (schema.format() == pb::FORMAT_CSV && !schema.feature_columns().empty());
}

}  // namespace

Status check_converted_roles(const pb::InputSchema& binary_schema,
                             const pb::InputSchema& expected_schema,
                             const pb::InputSchema& given_schema, const InputOptions& options) {
  if (!options.model_schema && !given_schema.is_declared()) return {};
  if (!has_named_fields(binary_schema) || binary_schema.format() != expected_schema.format())
    return {};
  if (options.label_type != pb::LABEL_IGNORED) {
    RETURN_IF_ERROR(check_label_names(binary_schema, expected_schema));
    RETURN_IF_ERROR(check_weight_name(binary_schema, expected_schema, options.is_scoring));
  }
  if (!has_named_fields(expected_schema)) return {};
  RETURN_IF_ERROR(check_no_field_is_missing(binary_schema, expected_schema));
  return options.is_scoring ? Status()
                            : check_no_field_is_added(binary_schema, expected_schema, given_schema);
}

void inherit_missing_roles(const pb::InputSchema& expected_schema, pb::InputSchema& schema) {
  // A Criteo or LIBSVM file may lack these names.
  if (schema.label_column().empty()) copy_label_columns(expected_schema, schema);
  if (!expected_schema.default_label_column().empty())
    schema.set_default_label_column(expected_schema.default_label_column());
  if (schema.weight_column().empty()) schema.set_weight_column(expected_schema.weight_column());
  schema.set_has_explicit_lists(expected_schema.has_explicit_lists());
  NameSet skipped_names = get_ignored_names(schema);
  for (const std::string& name : expected_schema.unused_columns()) {
    if (skipped_names.insert(name)) schema.add_unused_columns(name);
  }
  const auto field_indexes = map_field_indexes(schema);
  NameList missing_names = expected_schema.inherited_fields();
  remove_elements(missing_names, [&](const std::string& name) {
    return field_indexes.contains(convert_to_lowercase(name));
  });
  if (missing_names.empty()) return;
  freeze_field_indexes(schema);
  schema.mutable_inherited_fields()->MergeFrom(missing_names);
}

std::vector<bool> find_dropped_fields(const pb::InputSchema& binary_schema,
                                      const pb::InputSchema& schema) {
  if (!has_named_fields(schema) || binary_schema.format() != schema.format()) return {};
  // The keys of any other field are unknown to a model, or belong to one that lists too few
  // columns.
  NameSet known_names = get_recorded_names(schema);
  for (const pb::ColumnTable& table : binary_schema.column_tables())
    known_names.insert(table.name());
  const NameSet stored_names(list_active_fields(binary_schema));
  const NameSet active_names(list_active_fields(schema));
  std::vector<bool> is_dropped;
  for (const std::string& name : list_field_names(binary_schema)) {
    is_dropped.push_back(stored_names.contains(name) && known_names.contains(name) &&
                         !active_names.contains(name));
  }
  if (!absl::c_linear_search(is_dropped, true)) is_dropped.clear();
  return is_dropped;
}

}  // namespace spotps::data

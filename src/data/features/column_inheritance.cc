#include "data/features/column_inheritance.h"

#include <algorithm>

#include "data/features/columns.h"
#include "data/text/tokens.h"

namespace spotps::data {

bool add_missing_columns(const pb::InputSchema& source_schema, pb::InputSchema& schema) {
  if (source_schema.format() != pb::FORMAT_CSV || schema.format() != pb::FORMAT_CSV ||
      schema.feature_columns().empty()) {
    return false;
  }
  NameSet known_names(schema.feature_columns());
  known_names.insert_all(schema.optional_columns());
  known_names.insert_all(schema.ignored_columns());
  known_names.insert_all(schema.unused_columns());
  known_names.insert(schema.label_column());
  known_names.insert_all(schema.further_label_columns());
  known_names.insert(schema.weight_column());
  NameList names;
  for (const Column& column : make_feature_columns(source_schema)) {
    if (column.is_feature() && known_names.insert(column.name)) *names.Add() = column.name;
  }
  if (names.empty()) return false;
  // Crosses follow the columns, and must keep the field indexes that the converted rows have.
  if (!schema.crosses().empty()) freeze_field_indexes(schema);
  schema.mutable_optional_columns()->MergeFrom(names);
  const NameSet added_names(names);
  for (const auto& [source_names, typed_names] :
       {std::pair(&source_schema.categorical_columns(), schema.mutable_categorical_columns()),
        std::pair(&source_schema.numeric_columns(), schema.mutable_numeric_columns()),
        std::pair(&source_schema.real_columns(), schema.mutable_real_columns()),
        std::pair(&source_schema.list_columns(), schema.mutable_list_columns())}) {
    const NameSet present_names(*typed_names);
    for (const std::string& name : *source_names) {
      if (added_names.contains(name) && !present_names.contains(name)) *typed_names->Add() = name;
    }
  }
  const auto copy_added_columns = [&](const auto& source_columns, auto& columns) {
    for (const auto& column : source_columns) {
      if (added_names.contains(column.name())) *columns.Add() = column;
    }
  };
  copy_added_columns(source_schema.inferred_columns(), *schema.mutable_inferred_columns());
  copy_added_columns(source_schema.profiles(), *schema.mutable_profiles());
  copy_added_columns(source_schema.column_tables(), *schema.mutable_column_tables());
  copy_added_columns(source_schema.list_rules(), *schema.mutable_list_rules());
  return true;
}

void inherit_optional_columns(const pb::InputSchema& model_schema, pb::InputSchema& schema) {
  const NameSet model_names(model_schema.optional_columns());
  NameList required_names;
  NameList optional_names;
  for (const std::string& name : schema.feature_columns()) {
    *(model_names.contains(name) ? optional_names : required_names).Add() = name;
  }
  // A schema without feature_columns counts as unresolved.
  if (optional_names.empty() || required_names.empty()) return;
  freeze_field_indexes(schema);
  *schema.mutable_feature_columns() = std::move(required_names);
  schema.mutable_optional_columns()->MergeFrom(optional_names);
}

pb::ColumnProfile& find_or_add_profile(const std::string& name, pb::InputSchema& schema) {
  for (pb::ColumnProfile& profile : *schema.mutable_profiles()) {
    if (equals_ignoring_case(profile.name(), name)) return profile;
  }
  pb::ColumnProfile& profile = *schema.add_profiles();
  profile.set_name(name);
  return profile;
}

void merge_column_profile(const pb::ColumnProfile& source_profile, pb::InputSchema& schema) {
  pb::ColumnProfile& profile = find_or_add_profile(source_profile.name(), schema);
  if (profile.absent_separators().empty())
    profile.set_absent_separators(source_profile.absent_separators());
  if (source_profile.has_version_2_keys()) profile.set_has_version_2_keys(true);
  if (source_profile.has_version_3_keys()) profile.set_has_version_3_keys(true);
  if (source_profile.has_float_texts()) profile.set_has_float_texts(true);
  // A column has either large floats or exact identifiers, which must never be rounded.
  profile.set_integer_bit_count(
      std::max(profile.integer_bit_count(), source_profile.integer_bit_count()));
  profile.set_has_large_floats(profile.integer_bit_count() == 0 &&
                               (profile.has_large_floats() || source_profile.has_large_floats()));
}

}  // namespace spotps::data

#include "data/features/converted_types.h"

#include "data/features/column_inheritance.h"
#include "data/features/columns.h"
#include "data/features/field_coverage.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

CategoricalTypes map_categorical_types(const pb::InputSchema& schema) {
  CategoricalTypes types;
  if (schema.format() != pb::FORMAT_CSV) return types;
  const FilledFractions fractions(schema);
  for (const Column& column : make_feature_columns(schema)) {
    if (column.type != ColumnType::kCategorical) continue;
    CategoricalType& type = types[convert_to_lowercase(column.name)];
    type.inferred.set_name(column.name);
    type.has_values = fractions.get_fraction(column.name) > 0;
  }
  CategoricalType placeholder;
  const auto get_type = [&](const std::string& name) -> CategoricalType& {
    const auto entry = types.find(convert_to_lowercase(name));
    return entry == types.end() ? placeholder : entry->second;
  };
  for (const pb::InferredColumn& column : schema.inferred_columns())
    get_type(column.name()).inferred = column;
  // A column of NA has features, although it has no values.
  for (const pb::ColumnAlphabet& alphabet : schema.alphabets())
    get_type(alphabet.name()).has_values = contains_digit(alphabet.in_any_cell());
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    CategoricalType& type = get_type(profile.name());
    const pb::InferredColumn& column = type.inferred;
    type.respells_times =
        column.has_times() && (profile.has_version_2_keys() || profile.has_version_3_keys());
    type.removes_leading_zeros = column.ignores_leading_zeros() && profile.has_version_2_keys();
    type.removes_missing_numbers = column.has_numbers() && profile.has_version_3_keys();
  }
  for (auto& [name, type] : types) {
    const std::string& true_text = type.inferred.true_text();
    type.has_values |=
        !type.inferred.buckets_fractions() || type.inferred.has_numbers() || !true_text.empty();
    type.respells_booleans = !true_text.empty() && true_text != "1" && true_text != "true";
  }
  return types;
}

bool keeps_leading_zeros(const pb::InferredColumn& column) {
  return !column.ignores_leading_zeros() &&
         (column.has_padded_numbers() || !column.buckets_fractions());
}

pb::InferredColumn intersect_types(const pb::InferredColumn& left,
                                   const pb::InferredColumn& right) {
  pb::InferredColumn column = left;
  column.MergeFrom(right);
  const bool has_whole_numbers = left.buckets_fractions() && right.buckets_fractions();
  column.set_buckets_fractions(has_whole_numbers);
  if (!has_whole_numbers) column.clear_has_numbers();
  column.set_true_text(has_whole_numbers || left.true_text() == right.true_text() ? left.true_text()
                                                                                  : "");
  column.set_has_times(left.has_times() && right.has_times());
  if (keeps_leading_zeros(left) || keeps_leading_zeros(right)) column.clear_ignores_leading_zeros();
  return column;
}

Status make_type_error(const pb::InferredColumn& column, std::string_view cell_description) {
  return make_error(ErrorCode::kInvalidArgument,
                    "column {} has another inferred type, so its {} have other keys; convert all "
                    "files in one command, or with one --model",
                    quote_text(column.name()), cell_description);
}

Status merge_type(const CategoricalType& other, CategoricalType& type) {
  if (!type.has_values) {
    type = other;
    return {};
  }
  if (!other.has_values) return {};
  type.inferred = intersect_types(type.inferred, other.inferred);
  type.respells_booleans |= other.respells_booleans;
  type.respells_times |= other.respells_times;
  type.removes_leading_zeros |= other.removes_leading_zeros;
  type.removes_missing_numbers |= other.removes_missing_numbers;
  const pb::InferredColumn& column = type.inferred;
  if (type.respells_booleans && column.true_text().empty())
    return make_type_error(column, "booleans");
  if (type.respells_times && !column.has_times()) return make_type_error(column, "timestamps");
  if (type.removes_leading_zeros && !column.ignores_leading_zeros())
    return make_type_error(column, "numbers with leading zeros");
  if (type.removes_missing_numbers && !column.has_numbers())
    return make_type_error(column, "cells such as NA");
  return {};
}

}  // namespace

Status TypeMerger::add_schema(const pb::InputSchema& schema) {
  if (list_separator_.empty()) list_separator_ = schema.list_separator();
  if (!is_list_separator_given_ && !schema.list_separator().empty() &&
      schema.list_separator() != list_separator_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its lists were split at {}, and earlier ones at {}; convert it with "
                      "--list-separator, or give "
                      "this command that of its first file",
                      quote_text(schema.list_separator()), quote_text(list_separator_));
  }
  profiles_.insert(profiles_.end(), schema.profiles().begin(), schema.profiles().end());
  for (const auto& [name, type] : map_categorical_types(schema))
    RETURN_IF_ERROR(merge_type(type, types_[name]));
  return duration_units_.add_schema(schema);
}

void TypeMerger::store_types(pb::InputSchema& schema) const {
  // No separator is detected in lists with at most one element.
  if (schema.list_separator().empty()) schema.set_list_separator(list_separator_);
  // A column without an inferred type has no normalization, and merging adds none.
  for (pb::InferredColumn& column : *schema.mutable_inferred_columns()) {
    const auto entry = types_.find(convert_to_lowercase(column.name()));
    if (entry != types_.end()) column = entry->second.inferred;
  }
  NameSet feature_names(schema.feature_columns());
  feature_names.insert_all(schema.optional_columns());
  const NameSet changed_names(schema.changed_columns());
  for (const pb::ColumnProfile& profile : profiles_) {
    if (feature_names.contains(profile.name()) && !changed_names.contains(profile.name())) {
      merge_column_profile(profile, schema);
    }
  }
  duration_units_.store_units(schema);
}

Status check_scored_types(const pb::InputSchema& model_schema,
                          const pb::InputSchema& binary_schema) {
  CategoricalTypes model_types = map_categorical_types(model_schema);
  for (const auto& [name, type] : map_categorical_types(binary_schema)) {
    CategoricalType& model_type = model_types[name];
    if (model_type.inferred.true_text() == "true" && type.inferred.has_numbers())
      return make_type_error(type.inferred, "booleans");
    // The model has no weight for the file's key of NA.
    model_type.removes_missing_numbers = false;
    RETURN_IF_ERROR(merge_type(type, model_type));
  }
  return {};
}

}  // namespace spotps::data

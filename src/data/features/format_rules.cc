#include "data/features/format_rules.h"

#include "data/text/tokens.h"

namespace spotps::data {
namespace {

bool has_type_options(const pb::InputSchema& schema) {
  return !schema.ignored_columns().empty() || !schema.categorical_columns().empty() ||
         !schema.numeric_columns().empty() || !schema.real_columns().empty() ||
         !schema.list_columns().empty() || !schema.selected_columns().empty();
}

}  // namespace

bool has_column_options(const pb::InputSchema& schema) {
  return !schema.label_column().empty() || has_type_options(schema);
}

Result<pb::InputFormat> detect_table_format(const NameList& names, const pb::InputSchema& schema) {
  if (has_column_options(schema) || !has_criteo_field_names(names)) return pb::FORMAT_CSV;
  pb::TextLayout layout;
  *layout.mutable_column_names() = names;
  // As Criteo, other columns would be dropped; as CSV, the numbers would be categories.
  for (const Column& column : make_columns(schema, layout)) {
    if (column.type != ColumnType::kIgnored || column.name.empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the header has the Criteo columns and also {}; pass --format criteo to "
                      "ignore the other columns, or --format csv to use every column",
                      quote_text(column.name));
  }
  return pb::FORMAT_CRITEO;
}

Status resolve_table_format(const NameList& names, pb::InputSchema& schema) {
  if (names.empty()) return {ErrorCode::kInvalidArgument, "the file has no columns"};
  if (schema.format() == pb::FORMAT_LIBSVM) {
    return {ErrorCode::kInvalidArgument, "the file is a table; expected LIBSVM, whose keys differ"};
  }
  if (schema.format() == pb::FORMAT_DETECT) {
    ASSIGN_OR_RETURN(const pb::InputFormat format, detect_table_format(names, schema));
    schema.set_format(format);
  }
  return check_format_options(schema);
}

Status check_format_options(const pb::InputSchema& schema) {
  if (schema.format() != pb::FORMAT_CSV && has_type_options(schema)) {
    return {ErrorCode::kInvalidArgument,
            "--feature-columns, --ignore-columns, --categorical-columns, --numeric-columns, "
            "--real-columns and --list-columns require --format csv"};
  }
  if (schema.format() != pb::FORMAT_LIBSVM) return {};
  if (!schema.label_column().empty() || !schema.headerless_columns().empty() ||
      !schema.crosses().empty()) {
    return {ErrorCode::kInvalidArgument,
            "--label-column, --columns and --cross require --format csv or criteo"};
  }
  if (schema.weight_column().empty() || schema.weight_column() == kLibsvmWeightColumn) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--weight-column is {}; for LIBSVM rows that start with LABEL:WEIGHT, expected "
                    "\"{}\"",
                    quote_text(schema.weight_column()), kLibsvmWeightColumn);
}

}  // namespace spotps::data

#include "models/store/model_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <set>

namespace spotps::models {
namespace {

using ColumnNames = google::protobuf::RepeatedPtrField<std::string>;

bool is_text_format(pb::InputFormat format) {
  return format != pb::FORMAT_DETECT && format != pb::FORMAT_BINARY;
}

std::string get_format_name(pb::InputFormat format) {
  return absl::AsciiStrToLower(absl::StripPrefix(pb::InputFormat_Name(format), "FORMAT_"));
}

Status check_same_columns(const char* option, const ColumnNames& model_columns,
                          const ColumnNames& input_columns) {
  if (std::set(model_columns.begin(), model_columns.end()) ==
      std::set(input_columns.begin(), input_columns.end())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is \"{}\", but the model was trained with \"{}\"", option,
                    fmt::join(input_columns, ","), fmt::join(model_columns, ","));
}

}  // namespace

pb::InputSchema get_model_schema(const pb::Workload& workload) {
  // Synthetic rows have the same keys in every format that `generate` writes.
  return workload.manifest().has_synthetic() ? pb::InputSchema() : workload.manifest().schema();
}

Status check_same_keys(const pb::InputSchema& model_schema, const pb::InputSchema& input_schema) {
  if (!is_text_format(model_schema.format()) || !is_text_format(input_schema.format())) return {};
  if (model_schema.format() != input_schema.format()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the input has format {}, but the model was trained on {}, whose keys differ",
                      get_format_name(input_schema.format()),
                      get_format_name(model_schema.format()));
  }
  RETURN_IF_ERROR(check_same_columns("--numeric-columns", model_schema.numeric_columns(),
                                     input_schema.numeric_columns()));
  return check_same_columns("--real-columns", model_schema.real_columns(),
                            input_schema.real_columns());
}

Result<pb::Manifest> make_model_manifest(const pb::InputSchema& model_schema,
                                         data::InputOptions options,
                                         const std::string& scratch_directory) {
  const pb::InputSchema given_schema = std::exchange(options.schema, model_schema);
  if (!is_text_format(options.schema.format())) options.schema.clear_format();
  if (!given_schema.numeric_columns().empty()) options.schema.clear_numeric_columns();
  if (!given_schema.real_columns().empty()) options.schema.clear_real_columns();
  options.schema.MergeFrom(given_schema);
  RETURN_IF_ERROR(check_same_keys(model_schema, options.schema));
  return data::make_manifest(options, scratch_directory);
}

}  // namespace spotps::models

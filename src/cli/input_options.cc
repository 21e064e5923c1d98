#include "cli/input_options.h"

#include <limits>

namespace spotps::cli {
namespace {

constexpr const char* kGroup = "Input";

void add_column_list_option(CLI::App& command, const std::string& name,
                            google::protobuf::RepeatedPtrField<std::string>* columns,
                            const std::string& description) {
  command
      .add_option_function<std::vector<std::string>>(
          name, [columns](const auto& names) { columns->Assign(names.begin(), names.end()); },
          description)
      ->delimiter(',')
      ->type_name("NAME,...")
      ->group(kGroup);
}

void add_csv_options(CLI::App& command, pb::InputSchema& schema) {
  command
      .add_option_function<std::string>(
          "--label-column", [&schema](const std::string& name) { schema.set_label_column(name); },
          "CSV label column (default: the column named label, click, clicked, target or rating)")
      ->type_name("NAME")
      ->group(kGroup);
  add_column_list_option(command, "--ignore-columns", schema.mutable_ignored_columns(),
                         "CSV columns to skip");
  add_column_list_option(command, "--numeric-columns", schema.mutable_numeric_columns(),
                         "CSV columns of numbers, bucketed on a logarithmic scale");
  add_column_list_option(command, "--real-columns", schema.mutable_real_columns(),
                         "CSV columns of numbers, used as feature values without scaling");
  command
      .add_option_function<std::string>(
          "--separator",
          [&schema](const std::string& text) {
            schema.set_separator(text == "tab" || text == "\\t" ? "\t" : text);
          },
          "Column separator: one character, or 'tab' (default: detected)")
      ->type_name("CHAR")
      ->group(kGroup);
  command
      .add_flag_callback(
          "--multiline-rows", [&schema] { schema.set_multiline_rows(true); },
          "Quoted CSV cells may contain newlines (default: detected from samples)")
      ->group(kGroup);
}

}  // namespace

const std::map<std::string, pb::InputFormat>& get_input_formats() {
  static const std::map<std::string, pb::InputFormat> kFormats = {{"criteo", pb::FORMAT_CRITEO},
                                                                  {"libsvm", pb::FORMAT_LIBSVM},
                                                                  {"csv", pb::FORMAT_CSV},
                                                                  {"binary", pb::FORMAT_BINARY}};
  return kFormats;
}

CLI::Option* add_input_options(CLI::App& command, data::InputOptions& options) {
  CLI::Option* data_option =
      command
          .add_option("--data", options.locations,
                      "Files, directories, glob patterns, http(s):// or s3:// URLs, or "
                      "synthetic:rows=N,...")
          ->type_name("LOCATION")
          ->group(kGroup);
  command
      .add_option_function<std::string>(
          "--format",
          [&options](const std::string& name) {
            options.schema.set_format(get_input_formats().at(name));
          },
          "Input format (default: detected)")
      ->check(CLI::IsMember(get_input_formats()))
      ->group(kGroup);
  command
      .add_option("--max-bad-rows", options.max_bad_row_count,
                  "Skip up to this many malformed rows instead of failing (default: 0)")
      ->check(CLI::Range(int64_t{0}, std::numeric_limits<int64_t>::max()).description(""))
      ->group(kGroup);
  add_csv_options(command, options.schema);
  return data_option;
}

}  // namespace spotps::cli

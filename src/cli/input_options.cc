#include "cli/input_options.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <limits>

#include "cli/schema_file.h"
#include "data/features/column_names.h"
#include "data/features/label_columns.h"

namespace spotps::cli {
namespace {

constexpr const char* kGroup = "Input";

// Keeps empty names, which stand for unnamed columns.
data::NameList split_names(const std::string& text) {
  data::NameList names;
  for (const absl::string_view name : absl::StrSplit(text, ',')) {
    names.Add(std::string(absl::StripAsciiWhitespace(name)));
  }
  return names;
}

void add_column_list_option(CLI::App& command, const std::string& name, data::NameList* columns,
                            const std::string& description) {
  command
      .add_option_function<std::vector<std::string>>(
          name, [columns](const auto& names) { columns->Assign(names.begin(), names.end()); },
          description)
      ->delimiter(',')
      ->type_name("NAME,...")
      ->group(kGroup);
}

CLI::Option* add_text_option(CLI::App& command, const std::string& name, std::string* value,
                             const std::string& description) {
  return command.add_option(name, *value, description)->type_name("NAME")->group(kGroup);
}

CLI::Option* add_character_option(CLI::App& command, const std::string& name, std::string* value,
                                  const std::string& description) {
  return command
      .add_option_function<std::string>(
          name,
          [value](const std::string& text) {
            *value = text == "tab" || text == "\\t" ? "\t" : text;
          },
          description)
      ->type_name("CHAR")
      ->group(kGroup);
}

void add_rate_option(CLI::App& command, const std::string& name,
                     const std::function<void(double)>& set_rate, const std::string& description) {
  const auto store_rate = [name, set_rate](double rate) {
    if (std::isnan(rate)) throw CLI::ValidationError(name, "nan is not a rate");
    set_rate(rate);
  };
  command.add_option_function<double>(name, store_rate, description)
      ->check(CLI::Range(1e-6, 1.0).description(""))
      ->group(kGroup);
}

void add_column_options(CLI::App& command, pb::InputSchema& schema) {
  command
      .add_option_function<std::string>(
          "--label-column",
          [&schema](const std::string& text) { data::split_label_columns(text, schema); },
          "Label columns (default: the column named label, click, clicked, target or rating)")
      ->type_name("NAME,...")
      ->group(kGroup);
  add_column_list_option(
      command, "--feature-columns", schema.mutable_selected_columns(),
      "The only feature columns (default: the model's, or without a model all columns)");
  add_column_list_option(
      command, "--accept-column-changes", schema.mutable_changed_columns(),
      "Use these columns although they have become null or have changed their type");
  add_column_list_option(command, "--ignore-columns", schema.mutable_ignored_columns(),
                         "Columns to skip");
  add_column_list_option(
      command, "--categorical-columns", schema.mutable_categorical_columns(),
      "Columns with one feature for each distinct text (default: all without fractions)");
  add_column_list_option(command, "--numeric-columns", schema.mutable_numeric_columns(),
                         "Columns of numbers, bucketed on a logarithmic scale");
  add_column_list_option(command, "--real-columns", schema.mutable_real_columns(),
                         "Columns of numbers, used as feature values without scaling");
  add_column_list_option(command, "--list-columns", schema.mutable_list_columns(),
                         "Columns with one feature for each element of a list");
  add_character_option(command, "--list-separator", schema.mutable_list_separator(),
                       "Separator of list elements (default: detected)");
  command
      .add_option_function<std::vector<std::string>>(
          "--cross",
          [&schema](const std::vector<std::string>& crosses) {
            for (const std::string& cross : crosses) {
              *schema.add_crosses()->mutable_columns() = split_names(cross);
            }
          },
          "Add a feature of these columns' combined values; repeatable")
      ->type_name("NAME,NAME[,...]")
      ->group(kGroup);
}

void add_weight_options(CLI::App& command, pb::InputSchema& schema) {
  add_text_option(command, "--weight-column", schema.mutable_weight_column(),
                  "Column of row weights");
  add_rate_option(
      command, "--negative-sampling-rate",
      [&schema](double rate) { schema.set_negative_sampling_rate(rate); },
      "Share of the non-clicks that --data kept; predictions are for unsampled traffic");
  add_rate_option(
      command, "--validation-negative-sampling-rate",
      [&schema](double rate) { schema.set_validation_negative_sampling_rate(rate); },
      "Share of the non-clicks that --validation kept (default: 1)");
}

void add_syntax_options(CLI::App& command, pb::InputSchema& schema) {
  static const std::map<std::string, pb::Quoting> kQuotings = {{"double", pb::QUOTING_DOUBLE},
                                                               {"backslash", pb::QUOTING_BACKSLASH},
                                                               {"r", pb::QUOTING_R},
                                                               {"none", pb::QUOTING_NONE}};
  command
      .add_option_function<std::vector<std::string>>(
          "--columns",
          [&schema](const std::vector<std::string>& texts) {
            *schema.mutable_headerless_columns() = split_names(absl::StrJoin(texts, ","));
          },
          "Names of the columns of files without a header")
      ->type_name("NAME,...")
      ->group(kGroup);
  add_character_option(command, "--separator", schema.mutable_separator(),
                       "Column separator: one character, or 'tab' (default: detected)");
  add_character_option(command, "--decimal-separator", schema.mutable_decimal_separator(),
                       "'.' or ',' (default: '.')")
      ->check(CLI::IsMember({".", ","}).description(""));
  command
      .add_option_function<std::string>(
          "--quoting",
          [&schema](const std::string& name) { schema.set_quoting(kQuotings.at(name)); },
          "How a quoted cell escapes a quote; none if quotes are ordinary text (default: detected)")
      ->check(CLI::IsMember(kQuotings))
      ->group(kGroup);
  command
      .add_flag_callback(
          "--multiline-rows", [&schema] { schema.set_multiline_rows(true); },
          "Quoted CSV cells may contain newlines (default: detected from samples)")
      ->group(kGroup);
}

// Follows the other options, whose callbacks run first and override the file's dialect.
void add_schema_option(CLI::App& command, pb::InputSchema& schema) {
  const auto merge_file = [&schema](const std::string& path) {
    Result<pb::InputSchema> declared = read_schema_file(path);
    if (!declared.ok()) throw CLI::ValidationError("--schema", declared.status().message());
    const pb::InputFormat format = schema.format();
    if (format != pb::FORMAT_DETECT && format != pb::FORMAT_PARQUET &&
        format != pb::FORMAT_BINARY && format != declared->format()) {
      throw CLI::ValidationError("--schema", path + " has another format than --format");
    }
    if (!schema.headerless_columns().empty()) declared->clear_headerless_columns();
    declared->MergeFrom(schema);
    schema = *std::move(declared);
  };
  CLI::Option* option = command
                            .add_option_function<std::string>(
                                "--schema", merge_file,
                                "A YAML file as `spotps schema` prints it (default: inferred)")
                            ->type_name("FILE")
                            ->group(kGroup);
  for (const char* name : {"--label-column", "--weight-column", "--feature-columns",
                           "--ignore-columns", "--categorical-columns", "--numeric-columns",
                           "--real-columns", "--list-columns", "--cross"}) {
    option->excludes(name);
  }
}

void log_inferred_schema(const pb::InputSchema& schema) {
  constexpr int kMaxColumnCount = 100;
  if (schema.feature_columns_size() > kMaxColumnCount) {
    spdlog::info("inferred a schema of {} feature columns, which `spotps schema` prints",
                 schema.feature_columns_size());
  } else if (schema.format() != pb::FORMAT_DETECT) {
    const std::string text = format_schema(schema);
    spdlog::info("inferred this schema:\n{}", text.substr(0, text.size() - 1));
  }
}

}  // namespace

const std::map<std::string, pb::InputFormat>& get_input_formats() {
  static const std::map<std::string, pb::InputFormat> kFormats = {{"criteo", pb::FORMAT_CRITEO},
                                                                  {"libsvm", pb::FORMAT_LIBSVM},
                                                                  {"csv", pb::FORMAT_CSV},
                                                                  {"parquet", pb::FORMAT_PARQUET},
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
                  "Skip up to this many malformed rows. One more is an error, which pauses a "
                  "running job (default: 0)")
      ->check(CLI::Range(int64_t{0}, std::numeric_limits<int64_t>::max()).description(""))
      ->group(kGroup);
  command
      .add_flag_callback(
          "--plain-directories", [&options] { options.schema.set_has_plain_directories(true); },
          "Directories whose parent may not be listed are in no Delta Lake or Iceberg table")
      ->group(kGroup);
  add_column_options(command, options.schema);
  add_weight_options(command, options.schema);
  add_syntax_options(command, options.schema);
  add_schema_option(command, options.schema);
  options.report_schema = log_inferred_schema;
  return data_option;
}

CLI::Option* add_kept_columns_option(CLI::App& command, data::InputOptions& options,
                                     const std::string& description) {
  const auto add_names = [&options](const std::vector<std::string>& texts) {
    for (const std::string& name : split_names(absl::StrJoin(texts, ","))) {
      options.kept_columns.push_back(name);
    }
  };
  return command
      .add_option_function<std::vector<std::string>>("--keep-columns", add_names, description)
      ->type_name("NAME,...");
}

void add_unlabeled_option(CLI::App& command, pb::InputSchema& schema) {
  command
      .add_flag_callback(
          "--unlabeled", [&schema] { schema.set_row_start(pb::ROW_START_FEATURE); },
          "LIBSVM rows start with a feature, and not with LABEL:WEIGHT")
      ->excludes("--weight-column")
      ->group(kGroup);
}

}  // namespace spotps::cli

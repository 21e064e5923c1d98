#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <memory>

#include "base/temporary_directory.h"
#include "base/text_format.h"
#include "cli/command.h"
#include "cli/input_options.h"
#include "data/conversion.h"
#include "data/synthetic/synthetic_spec.h"
#include "data/synthetic/text_export.h"
#include "models/store/stored_model.h"
#include "object_store/local_files.h"

namespace spotps::cli {
namespace {

struct GenerateOptions {
  std::map<std::string, std::string> parameters;
  std::string format_name;
  std::string output_path = "-";
  uint32_t file_count = 0;
};

struct ConvertOptions {
  data::InputOptions input;
  std::string model_directory;
  std::string output_path;
};

void add_synthetic_option(CLI::App& command, const data::SyntheticParameter& parameter,
                          std::map<std::string, std::string>& values) {
  const std::string option_name = "--" + absl::StrReplaceAll(parameter.name, {{"_", "-"}});
  const auto store = [&values, &parameter](const std::string& text) {
    values[parameter.name] = text;
  };
  if (parameter.is_flag()) {
    command.add_flag_callback(
        option_name, [store] { store("1"); }, parameter.description);
  } else {
    command
        .add_option_function<std::string>(
            option_name, store,
            fmt::format("{} (default: {})", parameter.description, parameter.default_value))
        ->type_name("NUMBER");
  }
}

Status run_generate(const GenerateOptions& options) {
  ASSIGN_OR_RETURN(const pb::SyntheticSpec spec, data::make_synthetic_spec(options.parameters));
  const pb::InputFormat format =
      options.format_name.empty() ? pb::FORMAT_DETECT : get_input_formats().at(options.format_name);
  return data::export_synthetic_text(spec, format, options.output_path, options.file_count);
}

Status check_output_is_not_input(const ConvertOptions& options) {
  for (const std::string& location : options.input.locations) {
    // make_manifest reports the locations that cannot be listed.
    const auto files = object_store::list_local_files(location);
    if (!files.ok()) continue;
    for (const object_store::FileInfo& file : *files) {
      std::error_code error;
      if (!std::filesystem::equivalent(file.location, options.output_path, error)) continue;
      return make_error(ErrorCode::kInvalidArgument, "--output {} is one of the input files",
                        options.output_path);
    }
  }
  return {};
}

Result<data::RowCounts> convert_to_path(const ConvertOptions& options,
                                        const std::string& scratch_directory) {
  data::InputOptions input = options.input;
  input.listings = std::make_shared<data::Listings>();
  if (!options.model_directory.empty()) {
    ASSIGN_OR_RETURN(const auto metadata, models::read_model_metadata(options.model_directory));
    input.model_schema = metadata.input_schema();
  }
  ASSIGN_OR_RETURN(const pb::Manifest manifest, data::make_manifest(input, scratch_directory));
  if (!data::may_depend_on_reading_version(manifest.schema())) {
    return data::convert_input(manifest, options.output_path);
  }
  return data::convert_input(manifest, options.output_path,
                             [&](const data::FieldChecksums& checksums, pb::InputSchema& schema) {
                               return data::mark_version_dependent_columns(
                                   input, checksums, scratch_directory, schema);
                             });
}

Status run_convert(const ConvertOptions& options) {
  RETURN_IF_ERROR(check_output_is_not_input(options));
  const base::TemporaryDirectory temporary_directory(
      std::filesystem::path(options.output_path).replace_filename(".convert."));
  const Result<data::RowCounts> counts =
      convert_to_path(options, temporary_directory.get_scratch_path());
  RETURN_IF_ERROR(temporary_directory.explain_error(counts.status()));
  base::print_diagnostic("wrote {} rows to {}; skipped {} malformed rows\n", counts->row_count,
                         options.output_path, counts->bad_row_count);
  return {};
}

}  // namespace

void add_generate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("generate", "Write seeded synthetic clicks or ratings");
  const auto options = std::make_shared<GenerateOptions>();
  command
      .add_option("--output", options->output_path,
                  "Output file, or directory with --files (default: standard output)")
      ->type_name("PATH");
  command.add_option("--files", options->file_count, "Write this many part files")
      ->check(CLI::Range(1, 99999));
  command
      .add_option("--format", options->format_name,
                  "Text format (default: criteo if it can represent the rows, else libsvm)")
      ->check(CLI::IsMember({"criteo", "libsvm", "csv"}));
  for (const data::SyntheticParameter& parameter : data::get_synthetic_parameters()) {
    add_synthetic_option(command, parameter, options->parameters);
  }
  set_command_action(command, [options] { return run_generate(*options); });
}

void add_convert_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("convert", "Convert input to the splittable, compressed binary format");
  const auto options = std::make_shared<ConvertOptions>();
  options->input.label_type = pb::LABEL_REAL;
  add_input_options(command, options->input)->required();
  command
      .add_option("--model", options->model_directory,
                  "Derive keys as a warm start from this model would")
      ->type_name("DIRECTORY");
  add_kept_columns_option(command, options->input,
                          "Also store these columns' text, for --keep-columns or --slice-by");
  command.add_option("--output", options->output_path, "Output file")
      ->type_name("PATH")
      ->required();
  set_command_action(command, [options] { return run_convert(*options); });
}

}  // namespace spotps::cli

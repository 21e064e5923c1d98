#include <memory>

#include "cli/command.h"
#include "cli/input_options.h"
#include "cli/schema_file.h"
#include "cli/text_output.h"
#include "data/file_inspection.h"
#include "data/pipe_spool.h"
#include "models/store/stored_model.h"

namespace spotps::cli {
namespace {

struct SchemaOptions {
  data::InputOptions input{.is_read_by_workers = true};  // Samples as a job does.
  std::string model_directory;
};

Result<pb::InputSchema> find_schema(SchemaOptions options) {
  if (options.model_directory.empty() && options.input.locations.empty()) {
    return Status(ErrorCode::kInvalidArgument, "--data or --model is required");
  }
  if (!options.model_directory.empty()) {
    ASSIGN_OR_RETURN(const auto metadata, models::read_model_metadata(options.model_directory));
    if (options.input.locations.empty()) return metadata.input_schema();
    options.input.model_schema = metadata.input_schema();
  }
  options.input.report_schema = nullptr;
  data::PipeSpool spool;
  RETURN_IF_ERROR(spool.replace_pipes(options.input.locations));
  Result<pb::InputSchema> schema = data::infer_input_schema(options.input);
  return schema.ok() ? schema : spool.restore_locations(schema.status());
}

Status print_schema(const SchemaOptions& options) {
  ASSIGN_OR_RETURN(const pb::InputSchema schema, find_schema(options));
  if (schema.format() == pb::FORMAT_DETECT) {
    return {ErrorCode::kInvalidArgument, "the input is empty or synthetic, and so has no schema"};
  }
  return write_standard_output(format_schema(schema));
}

}  // namespace

void add_schema_command(CLI::App& app) {
  const auto options = std::make_shared<SchemaOptions>();
  CLI::App& command =
      *app.add_subcommand("schema", "Print the schema that training infers, as YAML for --schema");
  add_input_options(command, options->input);
  command
      .add_option("--model", options->model_directory,
                  "Print this model's schema, or with --data that of a warm start from it")
      ->type_name("LOCATION");
  set_command_action(command, [options] { return exit_if_output_closed(print_schema(*options)); });
}

}  // namespace spotps::cli

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "base/environment.h"
#include "base/file_system.h"
#include "base/random.h"
#include "cli/command.h"
#include "cli/input_options.h"
#include "cli/text_output.h"
#include "data/pipe_spool.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "models/store/model_scorer.h"

namespace spotps::cli {
namespace {

struct PredictOptions {
  std::string model_directory;
  data::InputOptions input{.label_type = pb::LABEL_IGNORED};
};

struct ExportOptions {
  std::string model_directory;
  std::optional<std::string> old_model_directory;
};

void add_model_option(CLI::App& command, std::string& model_directory) {
  command
      .add_option("--model", model_directory,
                  "An exported model, such as out/model or s3://bucket/out/model")
      ->type_name("LOCATION")
      ->required();
}

// Returns an unpredictable path in $TMPDIR.
std::string make_scratch_path() {
  return fmt::format("{}/spotps-predict-{:016x}", base::get_environment_value({"TMPDIR"}, "/tmp"),
                     base::generate_system_random());
}

Status score_input(const PredictOptions& options) {
  ASSIGN_OR_RETURN(const models::StoredModel model,
                   models::StoredModel::open(options.model_directory));
  RETURN_IF_ERROR(models::check_predictive(model.get_metadata()));
  const std::string scratch_directory = make_scratch_path();
  const absl::Cleanup remove_scratch_directory = [&] {
    static_cast<void>(base::get_posix_file_system().remove_path(scratch_directory));
  };
  const models::ModelScorer scorer(model);
  data::InputOptions input = options.input;
  input.uses_field_indexes = scorer.uses_fields();
  input.schema.set_has_real_labels(
      models::get_model(model.get_metadata().model_settings().kind()).has_real_labels());
  for (const uint64_t index : {0, 1}) {
    if (!scorer.has_key(index)) input.schema.add_unknown_label_indexes(index);
  }
  ASSIGN_OR_RETURN(
      const pb::Manifest manifest,
      models::make_model_manifest(model.get_metadata().input_schema(), input, scratch_directory));
  return scorer.write_predictions(manifest, write_standard_output);
}

Status print_predictions(PredictOptions options) {
  data::PipeSpool spool;
  RETURN_IF_ERROR(spool.replace_pipes(options.input.locations));
  return spool.restore_locations(score_input(options));
}

Status print_rows(const ExportOptions& options) {
  ASSIGN_OR_RETURN(const models::StoredModel model,
                   models::StoredModel::open(options.model_directory));
  if (!options.old_model_directory) return models::export_tsv(model, write_standard_output);
  ASSIGN_OR_RETURN(const models::StoredModel old_model,
                   models::StoredModel::open(*options.old_model_directory));
  return models::export_tsv_delta(model, old_model, write_standard_output);
}

}  // namespace

void add_predict_command(CLI::App& app) {
  const auto options = std::make_shared<PredictOptions>();
  CLI::App& command =
      *app.add_subcommand("predict", "Print one prediction for each row of the input, in order");
  add_model_option(command, options->model_directory);
  add_input_options(command, options->input)->required();
  add_unlabeled_option(command, options->input.schema);
  set_command_action(command,
                     [options] { return exit_if_output_closed(print_predictions(*options)); });
}

void add_export_command(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command =
      *app.add_subcommand("export", "Print a model's rows as text: table, key, values...");
  add_model_option(command, options->model_directory);
  command
      .add_option(
          "--since", options->old_model_directory,
          "Print only the rows that differ from this older model; a removed row has no values")
      ->type_name("OLD_MODEL");
  command.add_option("--format", "Output format")
      ->default_str("tsv")
      ->check(CLI::IsMember({"tsv"}));
  set_command_action(command, [options] { return exit_if_output_closed(print_rows(*options)); });
}

}  // namespace spotps::cli

#include <fmt/ranges.h>

#include <optional>

#include "base/temporary_directory.h"
#include "cli/command.h"
#include "cli/fleet_prediction.h"
#include "cli/input_options.h"
#include "cli/text_output.h"
#include "data/features/kept_cells.h"
#include "data/features/label_columns.h"
#include "data/pipe_spool.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "models/store/model_scorer.h"
#include "object_store/byte_source.h"
#include "object_store/name_order.h"
#include "submit/evaluation/validation.h"

namespace spotps::cli {
namespace {

struct ScoringOptions {
  std::string model_directory;
  data::InputOptions input;
  bool is_json = false;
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

using ScoreFunction = absl::FunctionRef<Status(const pb::ModelMetadata&, const models::ModelScorer&,
                                               const pb::Manifest&)>;

// Only kept columns can pair a prediction with its row if the two orders differ.
Status check_prediction_order(const data::InputOptions& input) {
  const std::vector<std::string>& locations = input.locations;
  const auto next = std::ranges::is_sorted_until(locations, object_store::precedes_in_name_order);
  if (!input.kept_columns.empty() || next == locations.end() || !std::ranges::is_sorted(locations))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "--data lists {} before {}, as a shell expands a pattern, but a pattern is read "
      "in name order. Quote the pattern to get the predictions in name order, or pass "
      "--keep-columns",
      object_store::redact_location(next[-1]), object_store::redact_location(*next));
}

Status score_files(const ScoringOptions& options, ScoreFunction score_rows) {
  ASSIGN_OR_RETURN(const models::StoredModel model,
                   models::StoredModel::open(options.model_directory));
  const pb::ModelMetadata& metadata = model.get_metadata();
  RETURN_IF_ERROR(models::check_predictive(metadata));
  const base::TemporaryDirectory temporary_directory;
  const models::ModelScorer scorer(model);
  const models::Model& kind = models::get_model(metadata.model_settings().kind());
  data::InputOptions input = options.input;
  input.uses_field_indexes = scorer.uses_fields();
  if (input.label_type == pb::LABEL_IGNORED) {
    RETURN_IF_ERROR(models::describe_ignored_labels(
        metadata, [&](uint64_t key) { return scorer.has_key(key); }, input.schema));
  } else {
    input.label_type = kind.get_label_type();
    RETURN_IF_ERROR(models::check_evaluation_rate(metadata.input_schema(), input.schema));
  }
  const Result<pb::Manifest> manifest = models::make_model_manifest(
      metadata.input_schema(), input, temporary_directory.get_scratch_path());
  RETURN_IF_ERROR(temporary_directory.explain_error(manifest.status()));
  return score_rows(metadata, scorer, *manifest);
}

Status score_input(ScoringOptions options, ScoreFunction score_rows) {
  data::PipeSpool spool;
  RETURN_IF_ERROR(spool.replace_pipes(options.input.locations));
  return exit_if_output_closed(spool.restore_locations(score_files(options, score_rows)));
}

Status print_predictions(const pb::ModelMetadata& /*metadata*/, const models::ModelScorer& scorer,
                         const pb::Manifest& manifest) {
  return scorer.write_predictions(manifest, write_standard_output);
}

// Takes a result of submit::describe_quality.
std::string format_quality_table(const protocol::Json& quality) {
  const std::vector<const char*> names = quality.contains("rmse")
                                             ? std::vector{"rmse"}
                                             : std::vector{"log_loss", "auc", "calibration"};
  const bool lacks_weights = !quality.value("is_weighted", true);
  std::string text = fmt::format("slice\tlabel\texample_count\t{}{}\n", fmt::join(names, "\t"),
                                 lacks_weights ? "\tweighting" : "");
  const auto append_lines = [&](std::string_view slice, const protocol::Json& fields) {
    for (const auto& [label, figures] : fields.at("labels").items()) {
      text += fmt::format("{}\t", slice);
      data::append_kept_cell(std::string_view(label), text);
      text += fmt::format("\t{}", figures.at("example_count").dump());
      for (const char* name : names) {
        const protocol::Json& figure = figures.at(name);
        text += fmt::format("\t{:.6f}", figure.is_null() ? NAN : figure.get<double>());
      }
      text += lacks_weights ? "\tunweighted\n" : "\n";
    }
  };
  append_lines("(all)", quality);
  for (const auto& [value, fields] : quality.at("slices").items()) append_lines(value, fields);
  return text;
}

Status print_quality(bool is_json, const pb::ModelMetadata& metadata,
                     const models::ModelScorer& scorer, const pb::Manifest& manifest) {
  RETURN_IF_ERROR(data::check_same_labels(metadata.input_schema(), manifest.schema()));
  ASSIGN_OR_RETURN(const submit::QualityMetrics metrics,
                   submit::evaluate_stored_model(metadata.model_settings(), scorer, manifest));
  const protocol::Json quality = metrics.convert_to_json(manifest.schema());
  return write_standard_output(is_json ? protocol::format_json(quality)
                                       : format_quality_table(quality));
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
  const auto options = std::make_shared<ScoringOptions>();
  options->input.label_type = pb::LABEL_IGNORED;
  CLI::App& command =
      *app.add_subcommand("predict", "Print each row's prediction of each label, in order");
  add_model_option(command, options->model_directory);
  add_input_options(command, options->input)->required();
  add_unlabeled_option(command, options->input.schema);
  add_kept_columns_option(command, options->input, "Print these columns before each prediction");
  const auto fleet = std::make_shared<FleetPredictionOptions>();
  add_fleet_prediction_options(command, *fleet);
  set_command_action(command, [options, fleet]() -> Status {
    RETURN_IF_ERROR(check_prediction_order(options->input));
    return fleet->has_output() ? predict_on_fleet(options->model_directory, options->input, *fleet)
                               : score_input(*options, print_predictions);
  });
}

void add_evaluate_command(CLI::App& app) {
  const auto options = std::make_shared<ScoringOptions>();
  CLI::App& command = *app.add_subcommand(
      "evaluate", "Print a model's log-loss, AUC and calibration on labeled rows");
  add_model_option(command, options->model_directory);
  add_input_options(command, options->input)->required();
  command
      .add_option_function<std::string>(
          "--slice-by",
          [options](const std::string& name) { options->input.kept_columns = {name}; },
          "Also print the figures for each value of this column")
      ->type_name("COLUMN");
  command.add_flag("--json", options->is_json, "Print JSON instead of a table");
  set_command_action(command, [options] {
    return score_input(*options, std::bind_front(print_quality, options->is_json));
  });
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

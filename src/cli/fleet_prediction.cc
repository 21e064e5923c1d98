#include "cli/fleet_prediction.h"

#include "base/directory_lock.h"
#include "base/file_system.h"
#include "cli/configuration_file.h"
#include "protocol/identifiers.h"
#include "protocol/shard_map.h"
#include "submit/scoring/run_scoring_job.h"

namespace spotps::cli {

void add_fleet_prediction_options(CLI::App& command, FleetPredictionOptions& options) {
  const size_t first_index = command.get_options().size();
  CLI::Option* output =
      command
          .add_option("--output", options.run.output_directory,
                      "Score on a cluster, into predictions.tsv in this directory or s3:// URL")
          ->type_name("LOCATION");
  add_submission_options(command, options.submission);
  add_work_directory_option(command, options.run);
  command.add_option("--servers", options.server_count, "Servers that hold the model")
      ->check(CLI::Range(uint32_t{protocol::kMinReplicaCount}, uint32_t{protocol::kMaxServerCount}))
      ->capture_default_str();
  const std::vector<CLI::Option*> all_options = command.get_options();
  for (CLI::Option* option : std::span(all_options).subspan(first_index)) {
    option->group(kFleetGroup)->required(false);
    if (option != output) option->needs(output);
  }
  output->needs(command.get_option("--coordinators"));
}

Status predict_on_fleet(const std::string& model_location, const data::InputOptions& input,
                        const FleetPredictionOptions& options) {
  ASSIGN_OR_RETURN(submit::SubmitterOptions run,
                   apply_submission_options(options.submission, options.run));
  run.init_model_directory = model_location;
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(run.output_directory));
  ASSIGN_OR_RETURN(const base::DirectoryLock lock,
                   base::DirectoryLock::acquire(run.output_directory, kOutputLockTimeout));
  return submit::run_scoring_job({.input = input, .server_count = options.server_count}, run,
                                 options.submission.waits_in_queue);
}

}  // namespace spotps::cli

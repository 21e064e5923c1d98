#include "base/directory_lock.h"
#include "base/file_system.h"
#include "cli/command.h"
#include "cli/connection_options.h"
#include "cli/job_options.h"
#include "cli/run_options.h"
#include "submit/job_input.h"

namespace spotps::cli {
namespace {

constexpr base::Duration kLockTimeout = std::chrono::milliseconds(500);

struct SubmitOptions {
  ConnectionOptions connection;
  submit::JobOptions job;
  submit::RunOptions run;
  double outage_timeout_seconds = base::to_seconds(submit::RunOptions().outage_timeout);
};

Status submit_job(const SubmitOptions& options) {
  submit::RunOptions run = options.run;
  run.cluster = get_cluster_access(options.connection);
  run.outage_timeout = base::from_seconds(options.outage_timeout_seconds);
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(run.output_directory));
  ASSIGN_OR_RETURN(const base::DirectoryLock lock,
                   base::DirectoryLock::acquire(run.output_directory, kLockTimeout));
  // A finished job needs no plan: run_job only completes or refuses it.
  if (submit::has_exported_model(run.output_directory)) return submit::run_job(run, {});
  const std::string scratch_directory = run.output_directory + "/converted-input";
  ASSIGN_OR_RETURN(const submit::JobOptions job,
                   submit::add_model_input_options(options.job, run.init_model_directory));
  ASSIGN_OR_RETURN(pb::JobSpec spec, submit::plan_job(job, scratch_directory));
  ASSIGN_OR_RETURN(spec, submit::prepare_job(run, std::move(spec)));
  RETURN_IF_ERROR(submit::run_job(run, spec));
  return base::get_posix_file_system().remove_path(scratch_directory);
}

}  // namespace

void add_submit_command(CLI::App& app) {
  const auto options = std::make_shared<SubmitOptions>();
  CLI::App& command = *app.add_subcommand(
      "submit", "Run a job on an existing cluster and export its model; repeat it to reattach");
  add_connection_options(command, options->connection);
  add_job_options(command, options->job);
  add_run_options(command, options->run);
  command
      .add_option("--outage-timeout-seconds", options->outage_timeout_seconds,
                  "Give up after this long without a coordinator; the job stays resumable")
      ->capture_default_str()
      ->check(make_number_validator(0.1));
  set_command_action(command, [options] { return submit_job(*options); });
}

}  // namespace spotps::cli

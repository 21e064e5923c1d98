#include "cli/submitter_options.h"

#include <absl/strings/numbers.h>

#include "object_store/retry_policy.h"
#include "submit/output/job_output.h"
#include "submit/training/init_model.h"

namespace spotps::cli {

CLI::Validator make_number_validator(double min_value) {
  const auto describe_error = [min_value](const std::string& text) {
    constexpr double kMaxValue = 1e9;
    double value = 0;
    if (CLI::detail::lexical_cast(text, value) && value >= min_value && value <= kMaxValue) {
      return std::string();
    }
    return fmt::format("the value is \"{}\"; expected {:g} to {:g}", text, min_value, kMaxValue);
  };
  return {describe_error, ""};
}

CLI::Option* add_job_id_option(CLI::App& command, uint64_t& job_id,
                               const std::string& description) {
  // 0 means that the option is absent, and CLI11 converts an empty value to it.
  const auto set_job_id = [&job_id](const std::string& text) {
    if (absl::SimpleAtoi(text, &job_id) && job_id != 0) return;
    throw CLI::ValidationError("--job-id",
                               fmt::format("the value is \"{}\"; expected a job ID", text));
  };
  return command.add_option_function<std::string>("--job-id", set_job_id, description)
      ->type_name("ID");
}

void add_submission_options(CLI::App& command, SubmissionOptions& options) {
  add_connection_options(command, options.connection);
  command
      .add_option("--outage-timeout-seconds", options.outage_timeout_seconds,
                  "Give up after this long without a coordinator or a store; the job is kept")
      ->capture_default_str()
      ->check(make_number_validator(0.1));
  command.add_flag(
      "--queue", options.waits_in_queue,
      "If the cluster has another job, wait in order of arrival instead of exiting with 6");
}

Result<submit::SubmitterOptions> apply_submission_options(const SubmissionOptions& options,
                                                          submit::SubmitterOptions run) {
  run.cluster = get_cluster_access(options.connection);
  run.outage_timeout = base::from_seconds(options.outage_timeout_seconds);
  object_store::set_outage_timeout(
      std::chrono::duration_cast<std::chrono::milliseconds>(run.outage_timeout));
  RETURN_IF_ERROR(submit::resolve_output(run));
  return run;
}

CLI::Option* add_work_directory_option(CLI::App& command, submit::SubmitterOptions& options) {
  return command
      .add_option("--work-directory", options.work_directory,
                  "Local files of a job with an s3:// --output (default: in ~/.local/state/spotps)")
      ->type_name("DIRECTORY");
}

void add_submitter_options(CLI::App& command, submit::SubmitterOptions& options) {
  constexpr const char* kGroup = "Results";
  command
      .add_option("--output", options.output_directory,
                  "Directory or s3:// URL for model/, report.json and commits.tsv")
      ->type_name("LOCATION")
      ->required()
      ->group(kGroup);
  add_work_directory_option(command, options)->group(kGroup);
  add_job_id_option(command, options.job_id,
                    "Finish this job on its recorded input, with another --output or other paths")
      ->group(kGroup);
  command
      .add_option_function<double>(
          "--snapshot-interval-seconds",
          [&options](double seconds) { options.snapshot_interval = base::from_seconds(seconds); },
          "Time between the snapshots in --output; 0 for none")
      ->default_str(fmt::to_string(base::to_seconds(options.snapshot_interval)))
      ->check(make_number_validator(0))
      ->group(kGroup);
  command
      .add_flag("--restore", options.restores_snapshot,
                "Continue from the newest snapshot, although the cluster still has the job")
      ->group(kGroup);
  auto* validation =
      command
          .add_option("--validation", options.validation_paths,
                      "Held-out files, directories or globs, in the format of --data")
          ->type_name("LOCATION")
          ->group(kGroup);
  command
      .add_option("--slice-by", options.slice_column,
                  "Also report the validation for each value of this column")
      ->type_name("COLUMN")
      ->needs(validation)
      ->group(kGroup);
  submit::QualityLimits& limits = options.quality_limits;
  command
      .add_option("--max-validation-loss", limits.max_validation_loss,
                  "Reject a model with a higher log-loss, or for mf RMSE")
      ->check(make_number_validator(0))
      ->needs(validation)
      ->group(kGroup);
  command
      .add_option("--max-calibration-error", limits.max_calibration_error,
                  "Reject a model whose predicted/actual clicks differ more from 1")
      ->check(make_number_validator(0))
      ->needs(validation)
      ->group(kGroup);
  command
      .add_option("--max-loss-growth", limits.max_loss_growth,
                  "Reject a custom model whose reported loss has grown by a higher factor")
      ->check(make_number_validator(1) | CLI::IsMember({"inf"}).description(""))
      ->capture_default_str()
      ->group(kGroup);
  command
      .add_option(
          "--max-regression", limits.max_regression,
          "Reject a model that loses a larger share of --init-model's gain on --validation; "
          "inf also skips the check of the labels and dcn's comparison with lr")
      ->each([&limits](const std::string&) { limits.has_given_max_regression = true; })
      ->check(make_number_validator(0) | CLI::IsMember({"inf"}).description(""))
      ->capture_default_str()
      ->group(kGroup);
  command
      .add_flag("--publish-inconclusive", limits.publishes_inconclusive,
                "Publish a model that the quality gate cannot judge, as with uneven row weights, "
                "and let dcn train on such weights")
      ->group(kGroup);
  const auto set_init_model = [&options](const std::string& location) {
    (submit::is_model_pattern(location) ? options.init_model_pattern
                                        : options.init_model_directory) = location;
  };
  command
      .add_option_function<std::string>(
          "--init-model", set_init_model,
          "Model to continue from; with wildcards, the last published match")
      ->type_name("LOCATION")
      ->group(kGroup);
  auto* spot_price =
      command
          .add_option_function<double>(
              "--spot-price", [&options](double price) { options.prices.set_spot(price); },
              "Hourly price of a spot worker, for the cost figures")
          ->check(make_number_validator(0))
          ->group(kGroup);
  auto* on_demand_price = command
                              .add_option_function<double>(
                                  "--on-demand-price",
                                  [&options](double price) { options.prices.set_on_demand(price); },
                                  "Hourly price of the same worker on demand")
                              ->check(make_number_validator(1e-9))
                              ->group(kGroup);
  spot_price->needs(on_demand_price);
  on_demand_price->needs(spot_price);
}

}  // namespace spotps::cli

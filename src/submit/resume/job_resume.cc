#include "submit/resume/job_resume.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/step_timer.h"
#include "data/features/schema_compatibility.h"
#include "models/store/load_units.h"
#include "models/workload.h"
#include "protocol/restored_job.h"
#include "protocol/spec_version.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/job_errors.h"
#include "submit/planning/job_input.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/model_settings.h"
#include "submit/preparation/prepare_job.h"
#include "submit/resume/input_check.h"
#include "submit/resume/input_relocation.h"
#include "submit/resume/job_without_fingerprint.h"
#include "submit/resume/model_identity.h"
#include "submit/resume/workload_recovery.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

// These settings describe what the command's paths held when the job was planned.
constexpr std::array kContentSettings = {"data", "format", "init-model", "validation"};

// Also raises spec's limit on malformed rows to that of options.
Status check_job_settings(const JobOptions& options, pb::JobSpec& spec) {
  spec.set_max_bad_row_count(std::max(spec.max_bad_row_count(), options.input.max_bad_row_count));
  (*spec.mutable_settings())["max-bad-rows"] = fmt::to_string(spec.max_bad_row_count());
  pb::JobSpec requested_spec;
  auto& settings = *requested_spec.mutable_settings();
  for (const auto& [name, value] : describe_job_settings(options, {})) settings[name] = value;
  for (const char* name : kContentSettings) {
    if (spec.settings().contains(name)) settings[name] = spec.settings().at(name);
  }
  add_inherited_settings(spec, settings);
  return check_same_settings(spec, requested_spec);
}

Status make_other_command_error() {
  return {kOtherJobUnfinished,
          "an unfinished job has different settings: another --data, --output, --init-model or "
          "input option, or for a custom model another --validation"};
}

bool has_command_fingerprint(const JobCommand& command, const pb::JobSpec& spec) {
  return spec.command_fingerprint() == compute_command_fingerprint(command.job, command.run) ||
         spec.command_fingerprint() ==
             compute_command_fingerprint(command.job, command.run, !command.is_job_in_output);
}

Status check_same_init_model(const SubmitterOptions& run, const pb::JobSpec& spec) {
  pb::JobSpec requested_spec;
  auto& settings = *requested_spec.mutable_settings() = spec.settings();
  if (run.init_model_directory.empty()) {
    settings.erase(models::kInitModelSetting);
  } else if (const auto model = models::read_model_metadata(run.init_model_directory); model.ok()) {
    settings[models::kInitModelSetting] = models::identify_model(*model);
  } else if (model.status().code() != ErrorCode::kNotFound || !has_warm_start(spec)) {
    return name_option("--init-model", model.status());  // A job may outlive a model it has loaded.
  }
  return check_same_settings(spec, requested_spec);
}

// For a command that the fingerprint does not vouch for: compares what the job has recorded of the
// input options and --init-model.
Status check_recorded_options(const JobCommand& command, const pb::JobSpec& spec,
                              const pb::Workload& workload) {
  if (const Status error =
          data::check_same_options(command.job.input.schema, workload.manifest().schema());
      !error.ok() && workload.manifest().has_schema()) {
    return {kOtherJobUnfinished, error.message()};
  }
  const SubmitterOptions& run = command.run;
  if (!run.init_model_pattern.empty()) {
    return run.job_id != 0 ? Status() : make_other_command_error();
  }
  return check_same_init_model(run, spec);
}

// Returns the workload of spec, unless command asks for another job.
Result<pb::Workload> open_workload(const JobCommand& command, const pb::JobSpec& spec,
                                   bool is_sealed) {
  const bool is_named = command.run.job_id != 0;
  const bool lacks_fingerprint = spec.command_fingerprint() == 0;
  const bool is_own_command = has_command_fingerprint(command, spec);
  if (!is_named && spec.submission().has_moved_input()) {
    return Status(kOtherJobUnfinished, "a command with --job-id has moved the job's input");
  }
  if (!is_named && !lacks_fingerprint && !is_own_command) return make_other_command_error();
  ASSIGN_OR_RETURN(pb::Workload workload, recover_workload(command, spec, is_sealed));
  if (!is_own_command) RETURN_IF_ERROR(check_recorded_options(command, spec, workload));
  if (lacks_fingerprint && workload.has_manifest()) {
    RETURN_IF_ERROR(add_conversion_sources(command, *workload.mutable_manifest()));
  }
  if (lacks_fingerprint && !is_named)
    RETURN_IF_ERROR(check_input_without_fingerprint(command, workload));
  return workload;
}

Status check_current_init_model(SubmitterOptions run, const pb::JobSpec& spec) {
  if (!run.init_model_pattern.empty()) {
    Status status = select_last_init_model(run);
    if (!status.ok() && status.code() != ErrorCode::kNotFound) return status;
    if (run.init_model_directory.empty()) return {};  // A job may outlive a model it has loaded.
  }
  return check_same_init_model(run, spec);
}

// Returns kOtherJobUnfinished unless a new job would read exactly the files of workload from
// input, with their recorded contents. Any error that would end a new job's listing is returned.
Result<std::vector<pb::InputFile>> list_same_files(const SubmitterOptions& run,
                                                   std::string_view option,
                                                   const data::InputOptions& input,
                                                   const pb::Workload& workload) {
  auto files = list_input(input, run, /*accepts_missing_location=*/false);
  RETURN_IF_ERROR(name_option(option, files.status()));
  if (const pb::InputFile* file = find_new_file(*files, workload)) {
    return make_error(kOtherJobUnfinished, "{} has new files such as {}", option,
                      object_store::redact_location(file->location()));
  }
  if (const pb::InputFile* file = find_unlisted_file(*files, workload)) {
    return make_error(kOtherJobUnfinished, "{} lacks files such as {}", option,
                      object_store::redact_location(file->location()));
  }
  const Result<uint64_t> lost_file_count = check_recorded_files(run, workload);
  if (lost_file_count.status().code() == ErrorCode::kFailedPrecondition) {
    return make_error(kOtherJobUnfinished, "{}: {}", option, lost_file_count.status().message());
  }
  RETURN_IF_ERROR(name_option(option, lost_file_count.status()));
  if (*lost_file_count == 0) return files;
  return make_error(ErrorCode::kIoError, "{}: {} of the listed files cannot be read", option,
                    *lost_file_count);
}

// See RevisionOptions::requires_current_input.
Status check_current_input(const JobCommand& command, const pb::Workload& workload,
                           pb::JobSpec& spec) {
  const SubmitterOptions& run = command.run;
  ASSIGN_OR_RETURN(const auto files, list_same_files(run, "--data", command.job.input, workload));
  record_resume_fingerprints(run, files, workload, spec);
  RETURN_IF_ERROR(check_current_init_model(run, spec));
  // A built-in model's training does not depend on --validation. A custom job's units divide it.
  if (!workload.has_validation_manifest()) {
    spec.mutable_submission()->clear_validation();
    return {};
  }
  pb::Workload validation;
  *validation.mutable_manifest() = workload.validation_manifest();
  for (pb::InputFile& file : *validation.mutable_manifest()->mutable_files()) file.clear_copy();
  return list_same_files(run, "--validation", {.locations = run.validation_paths}, validation)
      .status();
}

// Keeps the job from a later night's command, whose paths are the same but have other contents.
Status check_job_input(const JobCommand& command, const pb::Workload& workload, bool is_sealed,
                       pb::JobSpec& spec) {
  if (is_sealed && accepts_changed_input(command.run, workload)) return {};
  const Result<uint64_t> lost_file_count = check_recorded_files(command.run, workload);
  if (lost_file_count.status().code() == ErrorCode::kFailedPrecondition) {
    return make_error(
        kOtherJobUnfinished, "{}. {}", lost_file_count.status().message(),
        is_sealed
            ? "The training on the earlier contents is complete. Add --job-id, or move the file "
              "away, to export that model"
            : "Restore the file");
  }
  if (!lost_file_count.ok()) return make_unverified_input_error(spec, lost_file_count.status());
  const int file_count = workload.manifest().files_size();
  if (*lost_file_count > 0 && !is_sealed) {
    spdlog::warn("{} of the job's {} files are gone; it pauses if a worker needs one of them",
                 *lost_file_count, file_count);
  }
  if (command.run.job_id != 0) return {};
  const bool is_intact = *lost_file_count == 0 && file_count > 0;
  const auto listed_files = list_input(command.job.input, command.run);
  if (!listed_files.ok()) {
    return is_intact ? Status() : make_unverified_input_error(spec, listed_files.status());
  }
  if (const pb::InputFile* new_file = find_new_file(*listed_files, workload)) {
    const std::string location = object_store::redact_location(new_file->location());
    if (!is_intact) {
      return make_error(kOtherJobUnfinished,
                        "--data lacks {} of its {} files and has new ones such as {}",
                        *lost_file_count, file_count, location);
    }
    spdlog::warn("job {} ignores the files that --data has gained since its submission, such as {}",
                 spec.job_id(), location);
  }
  record_resume_fingerprints(command.run, *listed_files, workload, spec);
  return {};
}

Result<pb::JobSpec> revise_spec(const JobCommand& command, pb::JobSpec spec,
                                const RevisionOptions& options) {
  const SubmitterOptions& run = command.run;
  const bool is_sealed = options.is_sealed;
  if (run.job_id != 0 && run.job_id != spec.job_id() &&
      !protocol::is_successor_of(spec, run.job_id)) {
    return make_error(kOtherJobUnfinished, "--job-id is {}, but the unfinished job is another",
                      run.job_id);
  }
  RETURN_IF_ERROR(check_job_settings(command.job, spec));
  ASSIGN_OR_RETURN(pb::Workload workload, open_workload(command, spec, is_sealed));
  for (const bool is_validation : {false, true}) {
    const std::vector<pb::InputFile*> files = list_mutable_files(workload, is_validation);
    if (files.empty()) continue;
    ASSIGN_OR_RETURN(
        const bool has_moved,
        relocate_files(run, is_validation ? run.validation_paths : command.job.input.locations,
                       files));
    if (has_moved) spec.mutable_submission()->set_has_moved_input(true);
  }
  RETURN_IF_ERROR(options.requires_current_input
                      ? check_current_input(command, workload, spec)
                      : check_job_input(command, workload, is_sealed, spec));
  const uint64_t output_hash = spec.submission().output_hash();
  const bool leaves_output = output_hash != 0 && output_hash != hash_output_location(run);
  const auto revise_manifest = [&](const std::string& scratch_directory, pb::Manifest& manifest) {
    manifest.set_max_bad_row_count(spec.max_bad_row_count());
    return recover_conversions(scratch_directory, is_sealed, manifest,
                               /*converts_all=*/leaves_output && !is_sealed);
  };
  if (workload.has_manifest()) {
    RETURN_IF_ERROR(revise_manifest(command.scratch_directory, *workload.mutable_manifest()));
  }
  if (workload.has_validation_manifest()) {
    RETURN_IF_ERROR(revise_manifest(get_validation_scratch_directory(run),
                                    *workload.mutable_validation_manifest()));
  }
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

// Only a new or restored job can get further clocks.
Status check_can_apply_limits(const SubmitterOptions& run, pb::JobSpec spec) {
  if (spec.validates_init_model() || run.restores_snapshot) return {};
  RETURN_IF_ERROR(add_init_model_comparison(run, spec));
  if (!spec.validates_init_model()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "--max-regression is {}, but the unfinished job {} was submitted without the "
                    "units that score --init-model. Add --restore to continue it from a snapshot "
                    "with those units, pass --max-regression inf, or {} to discard it",
                    run.quality_limits.max_regression, spec.job_id(), run.discard_instruction);
}

}  // namespace

Result<pb::JobSpec> plan_command(const JobCommand& command) {
  const base::StepTimer timer("planning");
  // Planning reads the warm-start model several times. Its own reads report their errors.
  const std::string& init_model = command.run.init_model_directory;
  const Result<pb::ModelMetadata> first_metadata =
      init_model.empty() ? pb::ModelMetadata() : models::read_model_metadata(init_model);
  ASSIGN_OR_RETURN(JobOptions job,
                   add_model_input_options(command.job, command.run.init_model_directory));
  ASSIGN_OR_RETURN(const auto listed_files, list_input(job.input, command.run));
  job.input.listing_filter = make_output_filter(command.run);
  job.validation_locations = command.run.validation_paths;
  job.accepts_uneven_weights = command.run.quality_limits.publishes_inconclusive;
  ASSIGN_OR_RETURN(pb::JobSpec spec, plan_job(job, command.scratch_directory));
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  spec.set_command_fingerprint(
      compute_command_fingerprint(command.job, command.run, !command.is_job_in_output));
  mark_inherited_settings(command.job, spec);
  ASSIGN_OR_RETURN(spec, prepare_job(command.run, std::move(spec)));
  RETURN_IF_ERROR(first_metadata.status());
  if (has_warm_start(spec) &&
      spec.settings().at(models::kInitModelSetting) != models::identify_model(*first_metadata)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--init-model {} was replaced while the job was planned; repeat the command",
                      object_store::redact_location(init_model));
  }
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  RETURN_IF_ERROR(record_input_files(command.run, listed_files, workload));
  record_input_fingerprints(command.run, listed_files, workload, spec);
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

Status check_may_start_job(const SubmitterOptions& run) {
  if (run.job_id == 0) return {};
  return make_error(ErrorCode::kNotFound,
                    "--job-id is {}, but no job is unfinished and --output has no model",
                    run.job_id);
}

Result<pb::JobSpec> revise_stored_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                       const RevisionOptions& options) {
  JobOptions job = command.job;
  job.input.merges_binary_types = stored_spec.rule_version() != 0;
  return revise_spec({job, command.run, command.scratch_directory, command.is_job_in_output},
                     stored_spec, options);
}

Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed) {
  Result<pb::JobSpec> spec = revise_stored_spec(command, stored_spec, {.is_sealed = is_sealed});
  if (spec.ok()) {
    RETURN_IF_ERROR(check_can_apply_limits(command.run, *spec));
    return spec;
  }
  return make_error(
      spec.status().code(),
      "{0}\nJob {1} is unfinished. Repeat its command to resume it, add --job-id {1} "
      "to get the model of its recorded input with other paths, or {2} to discard it.",
      spec.status().message(), stored_spec.job_id(), command.run.discard_instruction);
}

}  // namespace spotps::submit

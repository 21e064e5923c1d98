#include "submit/workload_recovery.h"

#include <spdlog/spdlog.h>

#include <map>

#include "data/input_files.h"
#include "models/workload.h"
#include "models/workload_packing.h"
#include "submit/init_model.h"
#include "submit/job_errors.h"
#include "submit/job_resume.h"
#include "submit/planning/job_settings.h"

namespace spotps::submit {
namespace {

Result<bool> is_input_deleted(const JobCommand& command) {
  for (const std::string& location : command.job.input.locations) {
    const auto files = list_remaining_files(location);
    if (is_expired_url(location, files.status())) continue;
    RETURN_IF_ERROR(files.status());
    if (!files->empty()) return false;
  }
  return true;
}

bool is_lost_conversion(const pb::InputFile& file) {
  return file.has_source() && !data::open_input_file(file).ok();
}

Result<pb::Workload> plan_workload_again(const JobCommand& command, const pb::JobSpec& spec) {
  spdlog::info("the submitter's files of job {} are lost; making them again", spec.job_id());
  RunOptions run = command.run;
  if (!run.init_model_pattern.empty() && has_warm_start(spec)) {
    ASSIGN_OR_RETURN(run.init_model_directory, locate_planned_init_model(run, spec));
  }
  ASSIGN_OR_RETURN(const pb::JobSpec new_spec,
                   plan_command({command.job, run, command.scratch_directory}));
  return models::parse_workload(new_spec.workload());
}

Status restore_file_list(const pb::JobSpec& spec, const std::string& option_name,
                         const pb::Manifest& new_manifest, pb::Manifest& manifest) {
  const std::string& expected_files = spec.settings().at(option_name);
  const std::string files = describe_input(new_manifest);
  if (files != expected_files || new_manifest.position_hash() != manifest.position_hash()) {
    return make_error(kOtherJobUnfinished,
                      "the job's file list is lost, so --{} must name exactly its {}; it has {}",
                      option_name, expected_files, files);
  }
  *manifest.mutable_files() = new_manifest.files();
  *manifest.mutable_layouts() = new_manifest.layouts();
  return {};
}

bool gives_same_keys(pb::InputSchema left, pb::InputSchema right) {
  left.clear_alphabets();
  right.clear_alphabets();
  return left.SerializeAsString() == right.SerializeAsString();
}

// Each file keeps its stored source, against which check_input_is_unchanged verifies the new one.
void restore_conversions(const pb::Manifest& new_manifest, pb::Manifest& manifest) {
  if (!gives_same_keys(new_manifest.schema(), manifest.schema())) return;
  std::map<std::string, const pb::InputFile*> files_by_source;
  for (const pb::InputFile& file : new_manifest.files()) {
    if (file.has_source()) files_by_source[normalize_location(file.source().location())] = &file;
  }
  for (pb::InputFile& file : *manifest.mutable_files()) {
    const auto entry = files_by_source.find(normalize_location(file.source().location()));
    if (entry == files_by_source.end()) continue;
    pb::InputFile new_file = *entry->second;
    *new_file.mutable_source() = file.source();
    new_file.set_end_position(file.end_position());
    new_file.set_layout_index(file.layout_index());
    file = std::move(new_file);
  }
}

Result<pb::Workload> recover_file_lists(const JobCommand& command, const pb::JobSpec& spec,
                                        pb::Workload workload) {
  ASSIGN_OR_RETURN(const pb::Workload new_workload, plan_workload_again(command, spec));
  RETURN_IF_ERROR(
      restore_file_list(spec, "data", new_workload.manifest(), *workload.mutable_manifest()));
  if (workload.has_validation_manifest()) {
    RETURN_IF_ERROR(restore_file_list(spec, "validation", new_workload.validation_manifest(),
                                      *workload.mutable_validation_manifest()));
  }
  return workload;
}

// A file that cannot be converted again stays lost: the workers may have finished it.
Result<pb::Workload> recover_conversions(const JobCommand& command, const pb::JobSpec& spec,
                                         pb::Workload workload) {
  if (std::ranges::none_of(workload.manifest().files(), is_lost_conversion) &&
      std::ranges::none_of(workload.validation_manifest().files(), is_lost_conversion)) {
    return workload;
  }
  const Result<pb::Workload> new_workload = plan_workload_again(command, spec);
  if (new_workload.status().code() == ErrorCode::kNotFound) {
    spdlog::warn("cannot convert the input again: {}", new_workload.status().message());
    return workload;
  }
  RETURN_IF_ERROR(new_workload.status());
  restore_conversions(new_workload->manifest(), *workload.mutable_manifest());
  if (workload.has_validation_manifest()) {
    restore_conversions(new_workload->validation_manifest(),
                        *workload.mutable_validation_manifest());
  }
  return workload;
}

}  // namespace

Result<pb::Workload> recover_workload(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed) {
  Result<pb::Workload> workload = models::parse_workload(stored_spec.workload());
  if (workload.ok()) return recover_conversions(command, stored_spec, *std::move(workload));
  std::optional<pb::Workload> summary = models::parse_workload_summary(stored_spec.workload());
  if (workload.status().code() != ErrorCode::kNotFound || !summary) return workload;
  if (is_sealed) {
    ASSIGN_OR_RETURN(const bool is_deleted, is_input_deleted(command));
    if (is_deleted) return *std::move(summary);
  }
  return recover_file_lists(command, stored_spec, *std::move(summary));
}

}  // namespace spotps::submit

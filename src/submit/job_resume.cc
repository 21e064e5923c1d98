#include "submit/job_resume.h"

#include <array>
#include <map>

#include "data/features/schema_compatibility.h"
#include "data/input_files.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "submit/init_model.h"
#include "submit/input_comparison.h"
#include "submit/job_input.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/model_settings.h"
#include "submit/prepare_job.h"
#include "submit/unmarked_job.h"
#include "submit/workload_recovery.h"

namespace spotps::submit {
namespace {

using Settings = google::protobuf::Map<std::string, std::string>;

// These settings describe what the command's paths held when the job was planned.
constexpr std::array kContentSettings = {"data", "format", "init-model", "validation"};
constexpr const char* kMaxBadRowsSetting = "max-bad-rows";

// Returns whether command has the paths and input options of the command that submitted the job.
Result<bool> match_own_command(const JobCommand& command, const pb::JobSpec& stored_spec,
                               pb::Workload& workload) {
  if (stored_spec.command_fingerprint() == 0) {
    return match_unmarked_job(command, stored_spec, workload);
  }
  if (stored_spec.command_fingerprint() == compute_command_fingerprint(command.job, command.run)) {
    return names_stored_urls(command, workload);
  }
  if (!command.is_job_in_output) RETURN_IF_ERROR(check_input_is_comparable(stored_spec, workload));
  return false;
}

// A job keeps the reading rules of its release, which no option selects.
bool has_same_format(const JobOptions& options, const pb::Workload& stored_workload,
                     const pb::Workload& new_workload) {
  const pb::InputSchema& stored_schema = stored_workload.manifest().schema();
  const pb::InputSchema& new_schema = new_workload.manifest().schema();
  if (stored_schema.reading_version() == new_schema.reading_version()) {
    return describe_job_settings(options, stored_workload)["format"] ==
           describe_job_settings(options, new_workload)["format"];
  }
  return data::check_same_options(new_schema, stored_schema).ok() &&
         data::check_same_options(stored_schema, new_schema).ok();
}

Result<Settings> describe_requested_settings(const JobCommand& command, bool is_own_command,
                                             const pb::JobSpec& stored_spec,
                                             const pb::Workload& workload) {
  Settings settings;
  const auto keep_setting = [&](const char* name) {
    if (stored_spec.settings().contains(name)) settings[name] = stored_spec.settings().at(name);
  };
  if (!is_own_command) {
    ASSIGN_OR_RETURN(const pb::JobSpec new_spec,
                     make_new_spec(command, /*may_lack_match=*/!has_warm_start(stored_spec)));
    ASSIGN_OR_RETURN(const pb::Workload new_workload, models::parse_workload(new_spec.workload()));
    settings = new_spec.settings();
    // Releases differ in what they inherit from the same model.
    remove_inherited_settings(settings);
    add_inherited_settings(stored_spec, settings);
    if (workload.manifest().has_synthetic() ||
        has_same_format(command.job, workload, new_workload)) {
      keep_setting("format");
    }
    const bool has_earlier_release_order =
        workload.file_list_hash() == 0 &&
        follows_location_order(command.job.input, workload.manifest());
    if (has_same_files(workload.manifest(), new_workload.manifest(),
                       /*compares_order=*/!has_earlier_release_order)) {
      keep_setting("data");
    }
    if (has_same_files(workload.validation_manifest(), new_workload.validation_manifest(),
                       /*compares_order=*/false)) {
      keep_setting("validation");
    }
    return settings;
  }
  RETURN_IF_ERROR(validate_job_options(command.job).status());
  for (const auto& [name, value] : describe_job_settings(command.job, workload))
    settings[name] = value;
  std::ranges::for_each(kContentSettings, keep_setting);
  add_inherited_settings(stored_spec, settings);
  return settings;
}

void renew_urls(const std::vector<std::string>& locations,
                google::protobuf::RepeatedPtrField<pb::InputFile>& files) {
  std::map<std::string, std::string> urls_by_identity;
  for (const std::string& location : locations) {
    if (object_store::is_url(location)) urls_by_identity[identify_location(location)] = location;
  }
  if (urls_by_identity.empty()) return;
  for (pb::InputFile& stored_file : files) {
    pb::InputFile& file = stored_file.has_source() ? *stored_file.mutable_source() : stored_file;
    const auto entry = urls_by_identity.find(identify_location(file.location()));
    if (entry != urls_by_identity.end()) file.set_location(entry->second);
  }
}

std::vector<pb::InputFile*> list_source_files(pb::Manifest& manifest) {
  std::vector<pb::InputFile*> files;
  for (pb::InputFile& file : *manifest.mutable_files()) {
    files.push_back(file.has_source() ? file.mutable_source() : &file);
  }
  return files;
}

std::vector<pb::InputFile*> list_data_files(pb::Workload& workload) {
  if (!workload.has_manifest()) return {};
  std::vector<pb::InputFile*> files = list_source_files(*workload.mutable_manifest());
  for (pb::InputFile& file : *workload.mutable_rowless_files()) files.push_back(&file);
  return files;
}

std::vector<pb::InputFile*> list_validation_files(pb::Workload& workload) {
  if (!workload.has_validation_manifest()) return {};
  return list_source_files(*workload.mutable_validation_manifest());
}

// Hashes the URLs that only their contents can identify, since they may not answer later.
Status store_url_content_hashes(const RunOptions& run, pb::Workload& workload) {
  std::vector<pb::InputFile*> files = list_data_files(workload);
  std::ranges::copy(list_validation_files(workload), std::back_inserter(files));
  std::erase_if(files, [](const pb::InputFile* file) {
    return !data::lacks_version(*file) && get_selecting_query(file->location()).empty();
  });
  return add_url_content_hashes(files, run.stop_token);
}

Result<std::vector<MovedFile>> adopt_equivalent_locations(const JobCommand& command,
                                                          pb::Workload& workload) {
  std::vector<MovedFile> moved_files;
  const auto adopt_locations = [&](const data::InputOptions& input, const pb::Manifest& manifest,
                                   const std::vector<pb::InputFile*>& files) {
    std::ranges::move(adopt_moved_files(input, manifest, files), std::back_inserter(moved_files));
    return adopt_equivalent_urls(input.locations, files, command.run.stop_token);
  };
  RETURN_IF_ERROR(adopt_locations({.locations = command.run.validation_paths},
                                  workload.validation_manifest(), list_validation_files(workload)));
  RETURN_IF_ERROR(
      adopt_locations(command.job.input, workload.manifest(), list_data_files(workload)));
  return moved_files;
}

// The command's copy of an intact file may be temporary.
void restore_intact_locations(const std::vector<MovedFile>& moved_files) {
  for (const auto& [file, previous_value] : moved_files) {
    if (data::check_local_file(previous_value).ok()) *file = previous_value;
  }
}

Result<pb::JobSpec> revise_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                bool is_sealed) {
  ASSIGN_OR_RETURN(pb::Workload workload, recover_workload(command, stored_spec, is_sealed));
  ASSIGN_OR_RETURN(const auto moved_files, adopt_equivalent_locations(command, workload));
  ASSIGN_OR_RETURN(const bool is_own_command, match_own_command(command, stored_spec, workload));
  if (is_own_command) RETURN_IF_ERROR(check_input_is_not_replaced(command, stored_spec, workload));
  pb::JobSpec requested_spec;
  ASSIGN_OR_RETURN(*requested_spec.mutable_settings(),
                   describe_requested_settings(command, is_own_command, stored_spec, workload));
  pb::JobSpec spec = stored_spec;
  spec.set_max_bad_row_count(
      std::max(spec.max_bad_row_count(), command.job.input.max_bad_row_count));
  (*spec.mutable_settings())[kMaxBadRowsSetting] = fmt::to_string(spec.max_bad_row_count());
  RETURN_IF_ERROR(check_same_settings(spec, requested_spec));
  if (command.is_job_running) restore_intact_locations(moved_files);
  const auto revise_manifest = [&](const auto& locations, const std::string& scratch_directory,
                                   pb::Manifest& manifest) {
    manifest.set_max_bad_row_count(spec.max_bad_row_count());
    renew_urls(locations, *manifest.mutable_files());
    return recover_conversions(scratch_directory, is_sealed, manifest);
  };
  if (workload.has_manifest()) {
    renew_urls(command.job.input.locations, *workload.mutable_rowless_files());
    RETURN_IF_ERROR(revise_manifest(command.job.input.locations, command.scratch_directory,
                                    *workload.mutable_manifest()));
  }
  if (workload.has_validation_manifest()) {
    RETURN_IF_ERROR(revise_manifest(command.run.validation_paths,
                                    get_validation_scratch_directory(command.run),
                                    *workload.mutable_validation_manifest()));
  }
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

}  // namespace

Result<pb::JobSpec> plan_command(const JobCommand& command) {
  ASSIGN_OR_RETURN(JobOptions job,
                   add_model_input_options(command.job, command.run.init_model_directory));
  job.input.listing_filter = make_output_filter(command.run);
  job.validation_locations = command.run.validation_paths;
  ASSIGN_OR_RETURN(pb::JobSpec spec, plan_job(job, command.scratch_directory));
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  spec.set_command_fingerprint(compute_command_fingerprint(command.job, command.run));
  mark_inherited_settings(command.job, spec);
  ASSIGN_OR_RETURN(spec, prepare_job(command.run, std::move(spec)));
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  add_rowless_files(command.job.input, workload);
  RETURN_IF_ERROR(store_url_content_hashes(command.run, workload));
  workload.set_file_list_hash(hash_file_lists(workload));
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

Result<pb::JobSpec> make_new_spec(const JobCommand& command, bool may_lack_match) {
  RunOptions run = command.run;
  RETURN_IF_ERROR(select_last_init_model(run, may_lack_match));
  return plan_command({command.job, run, command.scratch_directory});
}

Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed) {
  JobOptions job = command.job;
  job.input.merges_binary_types = stored_spec.rule_version() != 0;
  Result<pb::JobSpec> spec = revise_spec({job, command.run, command.scratch_directory,
                                          command.is_job_in_output, command.is_job_running},
                                         stored_spec, is_sealed);
  if (spec.ok()) return spec;
  return make_error(
      spec.status().code(),
      "{}\nJob {} is unfinished. Repeat its command to resume it, or {} to discard it.",
      spec.status().message(), stored_spec.job_id(), command.run.discard_instruction);
}

}  // namespace spotps::submit

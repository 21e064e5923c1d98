#include "submit/job_resume.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <deque>
#include <set>

#include "base/ordered_tasks.h"
#include "data/features/schema_compatibility.h"
#include "data/input_files.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "submit/init_model.h"
#include "submit/job_errors.h"
#include "submit/job_input.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/model_settings.h"
#include "submit/workload_recovery.h"

namespace spotps::submit {
namespace {

using Settings = google::protobuf::Map<std::string, std::string>;

// These settings describe what the command's paths held when the job was planned.
constexpr std::array kContentSettings = {"data", "format", "init-model", "validation"};
constexpr const char* kMaxBadRowsSetting = "max-bad-rows";

// Release 0.1.0 stored no fingerprint, and read some input differently, so that a new plan could
// differ from its jobs'. They are recognized by their file names.
Result<bool> matches_unmarked_job(const JobCommand& command, const pb::Manifest& manifest) {
  std::multiset<std::string> listed_locations;
  for (const std::string& location : command.job.input.locations) {
    ASSIGN_OR_RETURN(const auto files, list_remaining_files(location));
    for (const auto& file : files) listed_locations.insert(normalize_location(file.location()));
  }
  const auto is_listed = [&](const pb::InputFile& file) {
    return file.is_converted() || listed_locations.contains(normalize_location(file.location()));
  };
  return !listed_locations.empty() && std::ssize(listed_locations) == manifest.files_size() &&
         std::ranges::all_of(manifest.files(), is_listed) &&
         data::check_same_options(command.job.input.schema, manifest.schema()).ok();
}

Result<Settings> describe_requested_settings(const JobCommand& command,
                                             const pb::JobSpec& stored_spec,
                                             const pb::Workload& workload) {
  bool is_same_command =
      stored_spec.command_fingerprint() == compute_command_fingerprint(command.job, command.run);
  if (stored_spec.command_fingerprint() == 0) {
    ASSIGN_OR_RETURN(is_same_command, matches_unmarked_job(command, workload.manifest()));
  }
  Settings settings;
  const auto keep_setting = [&](const char* name) {
    if (stored_spec.settings().contains(name)) settings[name] = stored_spec.settings().at(name);
  };
  if (!is_same_command) {
    ASSIGN_OR_RETURN(const pb::JobSpec new_spec, make_new_spec(command));
    settings = new_spec.settings();
    if (workload.manifest().has_synthetic()) keep_setting("format");
    return settings;
  }
  RETURN_IF_ERROR(validate_job_options(command.job).status());
  for (const auto& [name, value] : describe_job_settings(command.job, workload))
    settings[name] = value;
  std::ranges::for_each(kContentSettings, keep_setting);
  add_inherited_settings(stored_spec, settings);
  return settings;
}

// URLs that differ only in their queries are matched in order.
void renew_urls(const std::vector<std::string>& locations, pb::Manifest& manifest) {
  std::map<std::string, std::deque<std::string>> urls_by_path;
  for (const std::string& location : locations) {
    const std::string path = object_store::redact_location(location);
    if (path != location) urls_by_path[path].push_back(location);
  }
  for (pb::InputFile& stored_file : *manifest.mutable_files()) {
    pb::InputFile& file = stored_file.has_source() ? *stored_file.mutable_source() : stored_file;
    const auto entry = urls_by_path.find(object_store::redact_location(file.location()));
    if (entry == urls_by_path.end() || entry->second.empty()) continue;
    file.set_location(entry->second.front());
    entry->second.pop_front();
  }
}

Result<pb::JobSpec> revise_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                pb::Workload workload) {
  pb::JobSpec requested_spec;
  ASSIGN_OR_RETURN(*requested_spec.mutable_settings(),
                   describe_requested_settings(command, stored_spec, workload));
  pb::JobSpec spec = stored_spec;
  spec.set_max_bad_row_count(
      std::max(spec.max_bad_row_count(), command.job.input.max_bad_row_count));
  (*spec.mutable_settings())[kMaxBadRowsSetting] = fmt::to_string(spec.max_bad_row_count());
  RETURN_IF_ERROR(check_same_settings(spec, requested_spec));
  const auto revise_manifest = [&](const auto& locations, pb::Manifest& manifest) {
    manifest.set_max_bad_row_count(spec.max_bad_row_count());
    renew_urls(locations, manifest);
  };
  if (workload.has_manifest()) {
    revise_manifest(command.job.input.locations, *workload.mutable_manifest());
  }
  if (workload.has_validation_manifest()) {
    revise_manifest(command.run.validation_paths, *workload.mutable_validation_manifest());
  }
  spec.set_workload(workload.SerializeAsString());
  return spec;
}

bool has_source_location(const pb::Manifest& manifest, const std::string& location) {
  return std::ranges::any_of(manifest.files(), [&](const pb::InputFile& file) {
    return data::get_source_file(file).location() == location;
  });
}

// Fails if the job's own command lists a new file and lacks one of the manifest's: it then asks for
// a new job.
Status check_input_is_not_replaced(const JobCommand& command, const pb::JobSpec& spec,
                                   const pb::Workload& workload) {
  if (spec.command_fingerprint() != compute_command_fingerprint(command.job, command.run))
    return {};
  std::set<std::string> stored_locations;
  for (const pb::InputFile& file : workload.manifest().files()) {
    if (file.byte_count() == 0) continue;
    stored_locations.insert(normalize_location(data::get_source_file(file).location()));
  }
  if (stored_locations.empty()) return {};
  std::set<std::string> missing_locations = stored_locations;
  std::string new_location;
  for (const std::string& location : command.job.input.locations) {
    const auto& listings = command.job.input.listings;
    const Result<std::vector<pb::InputFile>> files = listings && listings->contains(location)
                                                         ? listings->at(location)
                                                         : list_remaining_files(location);
    // The job's own signature shows that the command is not a later night's.
    if (is_expired_url(location, files.status()) &&
        has_source_location(workload.manifest(), location)) {
      continue;
    }
    if (!files.ok()) return make_unverified_input_error(spec, files.status());
    for (const pb::InputFile& file : *files) {
      if (file.byte_count() == 0) continue;
      const std::string listed_location = normalize_location(file.location());
      missing_locations.erase(listed_location);
      if (new_location.empty() && !stored_locations.contains(listed_location)) {
        new_location = object_store::redact_location(file.location());
      }
    }
  }
  if (new_location.empty() || missing_locations.empty()) return {};
  return make_error(
      kOtherJobUnfinished,
      "cannot resume job {}: --data lacks {} of its {} files and has new ones such as "
      "{}. Move the new files away and repeat the command to get the model of the "
      "earlier files, or {} to discard the job",
      spec.job_id(), missing_locations.size(), stored_locations.size(), new_location,
      command.run.discard_instruction);
}

Status read_first_byte(const pb::InputFile& file) {
  ASSIGN_OR_RETURN(const auto source, data::open_input_file(file));
  std::array<char, 1> bytes{};
  return file.byte_count() == 0 ? Status() : source->read_at(0, bytes);
}

}  // namespace

Result<pb::JobSpec> plan_command(const JobCommand& command) {
  ASSIGN_OR_RETURN(JobOptions job,
                   add_model_input_options(command.job, command.run.init_model_directory));
  job.validation_locations = command.run.validation_paths;
  ASSIGN_OR_RETURN(pb::JobSpec spec, plan_job(job, command.scratch_directory));
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  spec.set_command_fingerprint(compute_command_fingerprint(command.job, command.run));
  mark_inherited_settings(command.job, spec);
  return prepare_job(command.run, std::move(spec));
}

Result<pb::JobSpec> make_new_spec(const JobCommand& command) {
  RunOptions run = command.run;
  RETURN_IF_ERROR(select_last_init_model(run));
  return plan_command({command.job, run, command.scratch_directory});
}

Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed) {
  Result<pb::Workload> workload = recover_workload(command, stored_spec, is_sealed);
  if (workload.ok()) RETURN_IF_ERROR(check_input_is_not_replaced(command, stored_spec, *workload));
  Result<pb::JobSpec> spec =
      workload.ok() ? revise_spec(command, stored_spec, *std::move(workload)) : workload.status();
  if (spec.ok()) return spec;
  return make_error(
      spec.status().code(),
      "{}\nJob {} is unfinished. Repeat its command to resume it, or {} to discard it.",
      spec.status().message(), stored_spec.job_id(), command.run.discard_instruction);
}

Status check_input_is_unchanged(const pb::Workload& workload, bool is_sealed) {
  const auto& files = workload.manifest().files();
  std::atomic_flag has_warned;
  const auto warn_once = [&](const Status& error) {
    if (is_sealed || has_warned.test_and_set()) return;
    spdlog::warn("{}; the job pauses if a worker needs this file and cannot read it",
                 error.message());
  };
  return base::run_parallel_tasks(files.size(), base::kIoThreadCount, [&](uint64_t index) {
    const pb::InputFile& stored_file = files[static_cast<int>(index)];
    const pb::InputFile& file = data::get_source_file(stored_file);
    Status error = read_first_byte(file);
    if (error.code() != ErrorCode::kNotFound && !is_expired_url(file.location(), error)) {
      return error;
    }
    warn_once(error);
    return Status();
  });
}

Status make_unverified_input_error(const pb::JobSpec& spec, const Status& error) {
  return make_error(error.code(),
                    "cannot check that --data is still the input of the unfinished job {}: {}",
                    spec.job_id(), error.message());
}

}  // namespace spotps::submit

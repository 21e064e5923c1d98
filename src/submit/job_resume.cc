#include "submit/job_resume.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <deque>
#include <filesystem>
#include <set>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/features/schema_compatibility.h"
#include "data/input_files.h"
#include "data/synthetic/synthetic_spec.h"
#include "models/workload.h"
#include "submit/job_input.h"
#include "submit/planning/job_settings.h"

namespace spotps::submit {
namespace {

using Settings = google::protobuf::Map<std::string, std::string>;

// These settings describe what the command's paths held when the job was planned.
constexpr std::array kContentSettings = {"data", "format", "init-model", "validation"};
constexpr const char* kMaxBadRowsSetting = "max-bad-rows";

// Removes the working directory's influence from a path, and the signature from a URL.
std::string normalize_location(const std::string& location) {
  if (object_store::is_url(location)) return object_store::redact_location(location);
  if (location.empty() || location.starts_with(data::kSyntheticPrefix)) return location;
  std::error_code ignored_error;
  return (std::filesystem::absolute(location, ignored_error) / "").lexically_normal();
}

uint64_t compute_command_fingerprint(const JobCommand& command) {
  std::vector<std::string> locations = command.job.input.locations;
  locations.push_back(command.run.output_url.empty() ? command.run.output_directory
                                                     : command.run.output_url);
  locations.push_back(command.run.init_model_directory);
  // Only a custom job stores its validation input.
  if (command.job.model == "custom") {
    std::ranges::copy(command.run.validation_paths, std::back_inserter(locations));
  }
  uint64_t hash = base::hash_bytes(command.job.input.schema.SerializeAsString());
  for (const std::string& location : locations) {
    hash = base::hash_bytes(normalize_location(location), hash);
  }
  return hash;
}

// Release 0.1.0 stored no fingerprint, and read some input differently, so that a new plan could
// differ from its jobs'. They are recognized by their file names.
bool matches_unmarked_job(const JobCommand& command, const pb::Manifest& manifest) {
  std::multiset<std::string> listed_locations;
  for (const std::string& location : command.job.input.locations) {
    const auto files = data::list_input_files(location);
    if (!files.ok()) return false;
    for (const auto& file : *files) listed_locations.insert(normalize_location(file.location()));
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
  const bool is_unmarked = stored_spec.command_fingerprint() == 0;
  const bool is_same_command =
      is_unmarked ? matches_unmarked_job(command, workload.manifest())
                  : stored_spec.command_fingerprint() == compute_command_fingerprint(command);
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

Result<pb::JobSpec> revise_spec(const JobCommand& command, const pb::JobSpec& stored_spec) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(stored_spec.workload()));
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

// Fails if the job's own command lists a new file and lacks one of the manifest's: it then asks for
// a new job. A location that cannot be listed has no files.
Status check_input_is_not_replaced(const JobCommand& command, const pb::JobSpec& spec) {
  if (spec.command_fingerprint() != compute_command_fingerprint(command)) return {};
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  std::set<std::string> stored_locations;
  for (const pb::InputFile& file : workload.manifest().files()) {
    if (file.byte_count() == 0) continue;
    stored_locations.insert(
        normalize_location((file.has_source() ? file.source() : file).location()));
  }
  if (stored_locations.empty()) return {};
  std::set<std::string> missing_locations = stored_locations;
  std::string new_location;
  for (const std::string& location : command.job.input.locations) {
    const auto files = data::list_input_files(location);
    if (!files.ok()) continue;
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
      ErrorCode::kFailedPrecondition,
      "cannot resume job {}: --data lacks {} of its {} files and has new ones such as "
      "{}. Move the new files away and repeat the command to get the model of the "
      "earlier files, or {} to discard the job",
      spec.job_id(), missing_locations.size(), stored_locations.size(), new_location,
      command.run.discard_instruction);
}

}  // namespace

Result<pb::JobSpec> make_new_spec(const JobCommand& command) {
  ASSIGN_OR_RETURN(JobOptions job,
                   add_model_input_options(command.job, command.run.init_model_directory));
  job.validation_locations = command.run.validation_paths;
  ASSIGN_OR_RETURN(pb::JobSpec spec, plan_job(job, command.scratch_directory));
  spec.set_command_fingerprint(compute_command_fingerprint(command));
  return prepare_job(command.run, std::move(spec));
}

Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec) {
  RETURN_IF_ERROR(check_input_is_not_replaced(command, stored_spec));
  Result<pb::JobSpec> spec = revise_spec(command, stored_spec);
  if (spec.ok()) return spec;
  return make_error(
      spec.status().code(),
      "{}\nJob {} is unfinished. Repeat its command to resume it, or {} to discard it.",
      spec.status().message(), stored_spec.job_id(), command.run.discard_instruction);
}

Status check_input_is_unchanged(const pb::JobSpec& spec, bool is_sealed) {
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  const auto& files = workload.manifest().files();
  const auto read_first_byte = [&](uint64_t index) -> Status {
    const pb::InputFile& stored_file = files[static_cast<int>(index)];
    const pb::InputFile& file = stored_file.has_source() ? stored_file.source() : stored_file;
    ASSIGN_OR_RETURN(const auto source, data::open_input_file(file));
    std::array<char, 1> bytes{};
    return file.byte_count() == 0 ? Status() : source->read_at(0, bytes);
  };
  std::atomic_flag has_warned;
  const auto warn_once = [&](const Status& error) {
    if (is_sealed || has_warned.test_and_set()) return;
    spdlog::warn("{}; the job pauses if a worker needs this file and cannot read it",
                 error.message());
  };
  // A deleted file must not hide a changed one. Any other error ends the check.
  Status status = base::run_parallel_tasks(files.size(), base::kIoThreadCount, [&](uint64_t index) {
    Status error = read_first_byte(index);
    if (error.code() != ErrorCode::kNotFound) return error;
    warn_once(error);
    return Status();
  });
  if (status.ok() || status.code() == ErrorCode::kFailedPrecondition) return status;
  warn_once(status);
  return {};
}

}  // namespace spotps::submit

#include "submit/resume/job_without_fingerprint.h"

#include <fnmatch.h>

#include <filesystem>
#include <map>
#include <set>

#include "data/input_files.h"
#include "data/synthetic/synthetic_spec.h"
#include "migration/legacy_manifest.h"
#include "object_store/file_patterns.h"
#include "submit/job_errors.h"
#include "submit/resume/input_check.h"

namespace spotps::submit {
namespace {

bool lacks_source(const pb::InputFile& file) { return file.is_converted() && !file.has_source(); }

// Needs no listing: the file may be deleted, or have a name that later releases hide.
bool selects_file(const std::string& location, const std::string& file_location) {
  if (identify_location(location) == identify_location(file_location)) return true;
  if (file_location.starts_with("http")) return false;
  const auto remove_last_slash = [](const std::string& text) {
    const std::string path = normalize_location(text);
    return path.substr(0, path.find_last_not_of('/') + 1);
  };
  const std::string pattern = remove_last_slash(location);
  const std::string path = remove_last_slash(file_location);
  return ::fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME | FNM_LEADING_DIR) == 0 ||
         !object_store::select_objects(pattern, {{path}}).empty();
}

// Returns the number of locations that select manifest's files; or nullopt unless they select all
// of them, in the order in which 0.1.0 listed them.
std::optional<size_t> count_selecting_locations(const std::vector<std::string>& locations,
                                                const pb::Manifest& manifest) {
  std::vector<std::pair<size_t, std::filesystem::path>> sort_keys;
  std::set<size_t> location_indexes;
  for (const pb::InputFile& file : manifest.files()) {
    const std::string& path = data::get_source_file(file).location();
    const auto entry = std::ranges::find_if(
        locations, [&](const std::string& location) { return selects_file(location, path); });
    if (entry == locations.end() || lacks_source(file)) return std::nullopt;
    sort_keys.emplace_back(*location_indexes.insert(entry - locations.begin()).first, path);
  }
  if (!std::ranges::is_sorted(sort_keys)) return std::nullopt;
  return location_indexes.size();
}

bool has_synthetic_spec(const std::vector<std::string>& locations, const pb::SyntheticSpec& spec) {
  if (locations.size() != 1 || !locations[0].starts_with(data::kSyntheticPrefix)) return false;
  const auto given_spec =
      data::parse_synthetic_spec(locations[0].substr(data::kSyntheticPrefix.size()));
  return given_spec.ok() && given_spec->SerializeAsString() == spec.SerializeAsString();
}

}  // namespace

Status add_conversion_sources(const JobCommand& command, pb::Manifest& manifest) {
  std::map<std::string, pb::InputFile*> conversions_by_name;
  for (pb::InputFile& file : *manifest.mutable_files()) {
    if (!lacks_source(file)) continue;
    conversions_by_name[std::filesystem::path(file.location()).filename()] = &file;
  }
  if (conversions_by_name.empty()) return {};
  ASSIGN_OR_RETURN(const auto listed_files, list_input(command.job.input, command.run));
  for (const pb::InputFile& file : listed_files) {
    for (const std::string& name : migration::list_converted_names(file, manifest)) {
      if (conversions_by_name.contains(name)) *conversions_by_name[name]->mutable_source() = file;
    }
  }
  return {};
}

Status check_input_without_fingerprint(const JobCommand& command, const pb::Workload& workload) {
  const data::InputOptions& input = command.job.input;
  const pb::Manifest& manifest = workload.manifest();
  const auto require = [](bool condition, std::string_view difference) {
    if (condition) return Status();
    return make_error(kOtherJobUnfinished,
                      "release 0.1.0 has not recorded the job's command, and this one {}",
                      difference);
  };
  if (!workload.has_manifest()) {
    RETURN_IF_ERROR(require(input.locations.empty(), "has --data"));
    return require(command.is_job_in_output || workload.model().kind() != pb::MODEL_CUSTOM,
                   "has no --data that could show that its workers have the same input");
  }
  if (manifest.has_synthetic()) {
    return require(has_synthetic_spec(input.locations, manifest.synthetic()), "has other --data");
  }
  RETURN_IF_ERROR(
      require(!migration::omits_column_option(input.schema, manifest), "lacks a column option"));
  const std::optional<size_t> location_count = count_selecting_locations(input.locations, manifest);
  RETURN_IF_ERROR(require(location_count.has_value(),
                          "does not name the versions of its files, or not in their order"));
  if (command.is_job_in_output && location_count == input.locations.size()) return {};
  ASSIGN_OR_RETURN(const auto listed_files, list_input(input, command.run));
  const pb::InputFile* new_file = find_new_file(listed_files, workload);
  if (new_file == nullptr) return {};
  return require(false, "has new files such as " +
                            std::string(object_store::redact_location(new_file->location())));
}

}  // namespace spotps::submit

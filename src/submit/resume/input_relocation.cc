#include "submit/resume/input_relocation.h"

#include <filesystem>
#include <map>
#include <set>

#include "base/ordered_tasks.h"
#include "data/input_files.h"
#include "submit/job_errors.h"
#include "submit/resume/url_contents.h"

namespace spotps::submit {
namespace {

// Returns what a move preserves. A NAME=VALUE directory is a column of the file's rows.
std::string get_move_key(const pb::InputFile& file) {
  const std::filesystem::path path = object_store::redact_location(file.location());
  std::string key = fmt::format("{}/{}", file.byte_count(), path.filename().string());
  for (const std::filesystem::path& name : path.parent_path()) {
    if (name.native().find('=') != std::string::npos) key += "/" + name.native();
  }
  return key;
}

// Sets candidate's url_content_hash if the comparison needs it.
Result<bool> has_same_contents(const SubmitterOptions& run, pb::InputFile file,
                               pb::InputFile& candidate) {
  if (object_store::is_url(file.location()) != object_store::is_url(candidate.location())) {
    return false;
  }
  if (!object_store::is_url(file.location())) {
    file.set_location(candidate.location());
    file.clear_version();  // Equal times of two files must not replace the comparison of hashes.
    return file.sample_time_ms() == 0 && data::check_local_file(file).ok();
  }
  if (file.version() != candidate.version()) return false;
  if (file.url_content_hash() == 0) return run.job_id != 0;
  if (candidate.url_content_hash() == 0) {
    RETURN_IF_ERROR(add_url_content_hashes({&candidate}, run.stop_token));
  }
  return file.url_content_hash() == candidate.url_content_hash();
}

// Unlike list_input, it fails for a refused URL: nothing shows that its signature is the job's.
Result<std::vector<pb::InputFile>> list_locations(const std::vector<std::string>& locations) {
  std::vector<pb::InputFile> all_files;
  const auto list_location = [&](uint64_t index, int) -> Result<base::Completion> {
    ASSIGN_OR_RETURN(std::vector<pb::InputFile> files, list_remaining_files(locations[index]));
    return base::Completion([&all_files, files = std::move(files)] {
      std::ranges::copy(files, std::back_inserter(all_files));
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(locations.size(), data::count_listing_threads(locations),
                                          list_location));
  return all_files;
}

}  // namespace

Result<bool> relocate_files(const SubmitterOptions& run, const std::vector<std::string>& locations,
                            const std::vector<pb::InputFile*>& files) {
  std::set<std::string> recorded_locations;
  std::set<std::string> recorded_identities;
  for (const pb::InputFile* file : files) {
    recorded_locations.insert(file->location());
    recorded_identities.insert(identify_location(file->location()));
  }
  std::map<std::string, std::string> named_locations;  // By identity.
  std::vector<std::string> new_locations;
  for (const std::string& location : locations) {
    if (is_http_url(location)) named_locations[identify_location(location)] = location;
    if (!recorded_locations.contains(location) && (run.job_id != 0 || is_http_url(location))) {
      new_locations.push_back(location);
    }
  }
  ASSIGN_OR_RETURN(const std::vector<pb::InputFile> listed_files, list_locations(new_locations));
  std::multimap<std::string, pb::InputFile> candidates;
  for (const pb::InputFile& file : listed_files) {
    const std::string identity = identify_location(file.location());
    named_locations.try_emplace(identity, file.location());
    if (!recorded_identities.contains(identity)) candidates.emplace(get_move_key(file), file);
  }
  bool has_new_path = false;
  for (pb::InputFile* file : files) {
    const bool is_http = is_http_url(file->location());
    if (const auto entry = named_locations.find(identify_location(file->location()));
        entry != named_locations.end()) {
      if (is_http) file->set_location(entry->second);
      continue;
    }
    auto [candidate, end] = candidates.equal_range(get_move_key(*file));
    // The command's copy of an intact file may be temporary.
    if (candidate != end && !object_store::is_url(file->location()) &&
        data::check_local_file(*file).ok()) {
      continue;
    }
    for (; candidate != end; ++candidate) {
      ASSIGN_OR_RETURN(const bool is_equal, has_same_contents(run, *file, candidate->second));
      if (is_equal) break;
    }
    if (candidate != end) {
      const pb::InputFile successor = std::move(candidates.extract(candidate).mapped());
      has_new_path |=
          normalize_location(successor.location()) != normalize_location(file->location());
      file->set_location(successor.location());
      file->set_version(successor.version());
    } else if (is_http && run.job_id == 0) {
      return make_error(kOtherJobUnfinished,
                        "the job has {} with another query, and nothing shows that both queries "
                        "select the same contents",
                        object_store::redact_location(file->location()));
    }
  }
  return has_new_path;
}

}  // namespace spotps::submit

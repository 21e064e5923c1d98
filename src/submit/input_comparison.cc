#include "submit/input_comparison.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <deque>
#include <filesystem>
#include <set>
#include <tuple>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/file_header.h"
#include "data/input_files.h"
#include "object_store/name_order.h"
#include "object_store/remote_files.h"
#include "object_store/s3_requests.h"
#include "submit/job_errors.h"
#include "submit/url_contents.h"

namespace spotps::submit {
namespace {

using FileVersion = std::tuple<std::string, uint64_t, std::string>;

FileVersion identify_version(const pb::InputFile& file) {
  return {identify_location(file.location()), file.byte_count(), file.version()};
}

// Returns the files that --data named when the job was planned. Those of the manifest come first.
std::vector<const pb::InputFile*> list_stored_files(const pb::Workload& workload) {
  std::vector<const pb::InputFile*> files;
  for (const pb::InputFile& file : workload.manifest().files()) {
    files.push_back(&data::get_source_file(file));
  }
  for (const pb::InputFile& file : workload.rowless_files()) files.push_back(&file);
  return files;
}

bool is_checked_by_hash(const pb::InputFile& file) {
  return data::lacks_version(file) && file.url_content_hash() != 0;
}

// Bypasses the read buffer, which may hold the bytes that the planning has fetched.
Status check_file_is_unchanged(const pb::InputFile& file, uint64_t hashed_byte_count,
                               const std::stop_token& stop_token) {
  if (file.byte_count() == 0) return {};
  if (is_checked_by_hash(file)) {
    ASSIGN_OR_RETURN(const uint64_t hash, hash_url_contents(file, hashed_byte_count, stop_token));
    if (hash == file.url_content_hash()) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job: it has other bytes",
                      object_store::redact_location(file.location()));
  }
  std::array<char, 1> bytes{};
  if (object_store::is_url(file.location())) {
    return object_store::open_remote_file({file.location(), file.byte_count(), file.version()},
                                          {.stop_token = stop_token})
        ->read_at(0, bytes);
  }
  ASSIGN_OR_RETURN(const auto source, data::open_input_file(file));
  RETURN_IF_ERROR(source->read_at(0, bytes));
  return data::check_local_file(file);
}

Status check_is_still_rowless(const pb::InputFile& file, const pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto current_files, list_remaining_files(file.location()));
  if (current_files.size() != 1 || identify_version(current_files[0]) == identify_version(file) ||
      !may_have_rows(current_files[0], manifest)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} changed during the job: it had no rows, and now has {} bytes",
                    object_store::redact_location(file.location()), current_files[0].byte_count());
}

// One listing saves a request for each of a thousand objects.
Result<std::set<FileVersion>> list_object_versions(const std::vector<std::string>& locations) {
  std::set<FileVersion> versions;
  const auto list_location = [&](uint64_t index, int) -> Result<base::Completion> {
    Result<std::vector<pb::InputFile>> files = std::vector<pb::InputFile>();
    if (object_store::is_s3_url(locations[index])) files = list_remaining_files(locations[index]);
    if (files.status().code() == ErrorCode::kUnavailable) return files.status();
    return base::Completion([&versions, files = std::move(files)] {
      if (!files.ok()) return Status();  // Its files are then checked one by one.
      for (const pb::InputFile& file : *files) versions.insert(identify_version(file));
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(locations.size(), data::count_listing_threads(locations),
                                          list_location));
  return versions;
}

bool has_same_size_and_version(const pb::InputFile& left, const pb::InputFile& right) {
  return left.byte_count() == right.byte_count() && left.version() == right.version();
}

// Compares two HTTP files on all that the job has recorded, or that its own URL still answers.
// Requires file.url_content_hash.
Result<bool> has_same_contents(const pb::InputFile& stored_file, const pb::InputFile& file,
                               const std::stop_token& stop_token) {
  if (!has_same_size_and_version(stored_file, file)) return false;
  Result<uint64_t> stored_hash = stored_file.url_content_hash();
  if (*stored_hash == 0) {
    log_url_hashing(stored_file.byte_count());
    stored_hash = hash_url_contents(stored_file, stored_file.byte_count(), stop_token);
  }
  if (stored_hash.ok()) return *stored_hash == file.url_content_hash();
  const ErrorCode code = stored_hash.status().code();
  if (code == ErrorCode::kUnavailable || code == ErrorCode::kAborted) return stored_hash.status();
  // Only an earlier release has stored such a query without a hash. Its token must stay renewable.
  return !get_selecting_query(stored_file.location()).empty() && !data::lacks_version(file);
}

Result<std::vector<pb::InputFile>> list_location_files(const data::InputOptions& input,
                                                       const std::string& location) {
  if (input.listings && input.listings->contains(location)) return input.listings->at(location);
  return list_remaining_files(location);
}

// Returns what a move preserves. A NAME=VALUE directory is a column of the file's rows.
std::string get_move_key(const pb::InputFile& file) {
  const std::filesystem::path path = file.location();
  std::string key = fmt::format("{}/{}", file.byte_count(), path.filename().string());
  for (const std::filesystem::path& name : path.parent_path()) {
    if (name.native().find('=') != std::string::npos) key += "/" + name.native();
  }
  return key;
}

bool has_bytes_at(pb::InputFile file, const std::string& path) {
  file.set_location(path);
  file.clear_version();  // Equal times of two files must not replace the comparison of the hashes.
  return data::check_local_file(file).ok();
}

// Release 0.3.0 listed a location in name order. Earlier ones sorted a pattern's matches bytewise,
// and then each directory's entries. Only their manifests lack position_hash, even once converted.
bool has_listing_order(const std::vector<std::string>& paths, const pb::Manifest& manifest) {
  const auto is_descending = [](const std::string& left, const std::string& right) {
    return left > right && std::filesystem::path(left) > std::filesystem::path(right);
  };
  return std::ranges::is_sorted(paths, object_store::precedes_in_name_order) ||
         (manifest.position_hash() == 0 &&
          std::ranges::adjacent_find(paths, is_descending) == paths.end());
}

}  // namespace

void add_rowless_files(const data::InputOptions& input, pb::Workload& workload) {
  if (!input.listings) return;
  std::set<std::string> locations;
  for (const pb::InputFile* file : list_stored_files(workload)) {
    locations.insert(identify_location(file->location()));
  }
  std::vector<pb::InputFile> files;
  for (const std::string& location : input.locations) {
    const auto listing = input.listings->find(location);
    if (listing != input.listings->end())
      std::ranges::copy(listing->second, std::back_inserter(files));
  }
  const auto is_stored = [&](const pb::InputFile& file) {
    return locations.contains(identify_location(file.location()));
  };
  // Saves a system call for each file.
  if (std::ranges::all_of(files, is_stored)) return;
  data::remove_duplicate_files(files);
  for (const pb::InputFile& file : files) {
    if (locations.insert(identify_location(file.location())).second) {
      *workload.add_rowless_files() = file;
    }
  }
}

uint64_t hash_file_lists(const pb::Workload& workload) {
  uint64_t hash = workload.manifest().files_size();
  for (const pb::Manifest* manifest : {&workload.manifest(), &workload.validation_manifest()}) {
    for (const pb::InputFile& stored_file : manifest->files()) {
      const pb::InputFile& file = data::get_source_file(stored_file);
      auto [identity, byte_count, version] = identify_version(file);
      if (file.url_content_hash() != 0) {
        identity = fmt::format("{} {}", object_store::redact_location(file.location()),
                               file.url_content_hash());
      }
      hash = base::hash_bytes(fmt::format("{} {} {}", identity, byte_count, version), hash);
      hash = base::mix64(hash ^ file.content_hash());
      for (const uint64_t segment_hash : file.segment_hashes()) {
        hash = base::mix64(hash ^ segment_hash);
      }
    }
  }
  return hash;
}

Status adopt_equivalent_urls(const std::vector<std::string>& locations,
                             const std::vector<pb::InputFile*>& files,
                             const std::stop_token& stop_token) {
  std::set<std::string> named_identities;
  for (const std::string& location : locations)
    named_identities.insert(identify_location(location));
  std::set<std::string> stored_identities;
  std::multimap<std::string, pb::InputFile*> unnamed_files;
  for (pb::InputFile* file : files) {
    const std::string& identity =
        *stored_identities.insert(identify_location(file->location())).first;
    if (file->location().starts_with("http") && !named_identities.contains(identity)) {
      unnamed_files.emplace(object_store::redact_location(file->location()), file);
    }
  }
  std::deque<pb::InputFile> candidates;
  std::vector<pb::InputFile*> entries;
  for (const std::string& location : locations) {
    const auto [begin, end] = unnamed_files.equal_range(object_store::redact_location(location));
    if (begin == end || stored_identities.contains(identify_location(location))) continue;
    const Result<std::vector<pb::InputFile>> listing = data::list_input_files(location);
    if (!listing.ok() || listing->size() != 1)
      continue;  // The comparison of the commands reports it.
    if (std::any_of(begin, end, [&](const auto& entry) {
          return has_same_size_and_version(*entry.second, listing->front());
        })) {
      entries.push_back(&candidates.emplace_back(listing->front()));
    }
  }
  RETURN_IF_ERROR(add_url_content_hashes(entries, stop_token));
  for (const pb::InputFile& file : candidates) {
    auto [entry, end] = unnamed_files.equal_range(object_store::redact_location(file.location()));
    for (; entry != end; ++entry) {
      ASSIGN_OR_RETURN(const bool is_equal, has_same_contents(*entry->second, file, stop_token));
      if (!is_equal) continue;
      entry->second->set_location(file.location());
      entry->second->set_url_content_hash(file.url_content_hash());
      unnamed_files.erase(entry);
      break;
    }
  }
  return {};
}

std::vector<MovedFile> adopt_moved_files(const data::InputOptions& input,
                                         const pb::Manifest& manifest,
                                         const std::vector<pb::InputFile*>& files) {
  std::map<std::string, pb::InputFile*> unnamed_files;
  std::set<std::string> stored_identities;
  for (pb::InputFile* file : files) {
    const std::string& identity =
        *stored_identities.insert(identify_location(file->location())).first;
    const bool has_hash = file->content_hash() != 0 || !file->segment_hashes().empty();
    if (has_hash && file->sample_time_ms() == 0) unnamed_files[identity] = file;
  }
  if (unnamed_files.empty()) return {};
  std::multimap<std::string, pb::InputFile> new_files;
  for (const std::string& location : input.locations) {
    if (object_store::is_url(location)) continue;
    const auto listing = list_location_files(input, location);
    if (!listing.ok()) return {};  // The comparison of the commands reports it.
    for (const pb::InputFile& file : *listing) {
      const std::string identity = identify_location(file.location());
      unnamed_files.erase(identity);
      if (stored_identities.insert(identity).second) new_files.emplace(get_move_key(file), file);
    }
  }
  std::vector<std::pair<pb::InputFile*, pb::InputFile>> moves;
  for (const auto& unnamed_file : unnamed_files) {
    pb::InputFile* file = unnamed_file.second;
    const auto [begin, end] = new_files.equal_range(get_move_key(*file));
    const auto match = std::find_if(begin, end, [&](const auto& entry) {
      return has_bytes_at(*file, entry.second.location());
    });
    if (match == end) return {};
    moves.emplace_back(file, new_files.extract(match).mapped());
  }
  const auto has_rows = [&](const auto& entry) { return may_have_rows(entry.second, manifest); };
  if (moves.empty() || std::ranges::any_of(new_files, has_rows)) return {};
  std::vector<MovedFile> moved_files;
  for (const auto& [file, moved_file] : moves) {
    moved_files.push_back({file, *file});
    file->set_location(moved_file.location());
    file->set_version(moved_file.version());
  }
  return moved_files;
}

bool may_have_rows(const pb::InputFile& file, const pb::Manifest& manifest) {
  if (file.byte_count() == 0) return false;
  const auto source = data::open_input_file(file);
  if (!source.ok()) return true;
  pb::InputSchema schema = manifest.schema();
  const Result<data::FileHeader> header =
      data::read_file_header(file, **source, {.label_type = manifest.label_type()}, schema);
  return !header.ok() || !header->text.is_empty;
}

Result<std::vector<pb::InputFile>> list_command_files(const JobCommand& command,
                                                      const pb::JobSpec& spec,
                                                      const pb::Workload& workload) {
  std::set<std::string_view> stored_locations;
  for (const pb::InputFile* file : list_stored_files(workload)) {
    stored_locations.insert(file->location());
  }
  std::vector<pb::InputFile> listed_files;
  for (const std::string& location : command.job.input.locations) {
    const auto files = list_location_files(command.job.input, location);
    // The job's own signature shows that the command is not a later night's.
    if (is_expired_url(location, files.status()) && stored_locations.contains(location)) continue;
    if (!files.ok()) return make_unverified_input_error(spec, files.status());
    listed_files.insert(listed_files.end(), files->begin(), files->end());
  }
  return listed_files;
}

bool names_stored_urls(const JobCommand& command, const pb::Workload& workload) {
  std::set<std::string> named_locations;
  for (const auto* locations : {&command.job.input.locations, &command.run.validation_paths}) {
    for (const std::string& location : *locations) {
      named_locations.insert(identify_location(location));
    }
  }
  std::vector<const pb::InputFile*> files = list_stored_files(workload);
  for (const pb::InputFile& file : workload.validation_manifest().files()) {
    files.push_back(&data::get_source_file(file));
  }
  return std::ranges::all_of(files, [&](const pb::InputFile* file) {
    return !file->location().starts_with("http") ||
           named_locations.contains(identify_location(file->location()));
  });
}

bool has_same_files(const pb::Manifest& left, const pb::Manifest& right, bool compares_order) {
  const auto collect_versions = [&](const pb::Manifest& manifest) {
    std::vector<pb::InputFile> files;
    for (const pb::InputFile& file : manifest.files()) files.push_back(data::get_source_file(file));
    data::remove_duplicate_files(files);  // Releases before 0.4.0 kept each path of a file.
    std::vector<FileVersion> versions(files.size());
    std::ranges::transform(files, versions.begin(), identify_version);
    if (!compares_order) std::ranges::sort(versions);
    return versions;
  };
  return !left.files().empty() && collect_versions(left) == collect_versions(right);
}

bool follows_location_order(const data::InputOptions& input, const pb::Manifest& manifest) {
  // By identity: the index of the location, and the path as that location lists it.
  std::map<std::string, std::pair<size_t, std::string>> listed_files;
  for (size_t index = 0; index < input.locations.size(); ++index) {
    const auto files = list_location_files(input, input.locations[index]);
    if (!files.ok()) continue;  // The comparison of the files reports it.
    for (const pb::InputFile& file : *files) {
      listed_files.try_emplace(identify_location(file.location()), index, file.location());
    }
  }
  std::vector<size_t> indexes;
  std::vector<std::vector<std::string>> paths_by_location(input.locations.size());
  for (const pb::InputFile& file : manifest.files()) {
    const std::string identity = identify_location(data::get_source_file(file).location());
    if (const auto entry = listed_files.extract(identity)) {
      const auto& [index, path] = entry.mapped();
      indexes.push_back(index);
      paths_by_location[index].push_back(path);
    }
  }
  return std::ranges::is_sorted(indexes) &&
         std::ranges::all_of(paths_by_location,
                             [&](const auto& paths) { return has_listing_order(paths, manifest); });
}

Status check_input_is_comparable(const pb::JobSpec& spec, const pb::Workload& workload) {
  if (workload.model().kind() != pb::MODEL_CUSTOM || workload.has_manifest()) return {};
  return make_error(kOtherJobUnfinished,
                    "the unfinished job {} has another --output or --init-model, and no --data "
                    "that could show that its input is this command's",
                    spec.job_id());
}

Status check_input_is_not_replaced(const JobCommand& command, const pb::JobSpec& spec,
                                   const pb::Workload& workload) {
  std::set<std::string> stored_locations;
  for (const pb::InputFile& file : workload.manifest().files()) {
    if (file.byte_count() == 0) continue;
    stored_locations.insert(identify_location(data::get_source_file(file).location()));
  }
  if (stored_locations.empty()) return {};
  ASSIGN_OR_RETURN(const auto files, list_command_files(command, spec, workload));
  std::set<std::string> missing_locations = stored_locations;
  for (const pb::InputFile& file : files) {
    if (file.byte_count() > 0) missing_locations.erase(identify_location(file.location()));
  }
  if (missing_locations.empty()) return {};
  const auto new_file = std::ranges::find_if(files, [&](const pb::InputFile& file) {
    return !stored_locations.contains(identify_location(file.location())) &&
           may_have_rows(file, workload.manifest());
  });
  if (new_file == files.end()) return {};
  return make_error(
      kOtherJobUnfinished,
      "cannot resume job {}: --data lacks {} of its {} files and has new ones such as "
      "{}. Move the new files away and repeat the command to get the model of the "
      "earlier files, or {} to discard the job",
      spec.job_id(), missing_locations.size(), stored_locations.size(),
      object_store::redact_location(new_file->location()), command.run.discard_instruction);
}

Status check_input_is_unchanged(const RunOptions& options, const pb::Workload& workload,
                                bool is_sealed, bool was_verified) {
  const std::vector<const pb::InputFile*> files = list_stored_files(workload);
  if (files.empty()) return {};
  ASSIGN_OR_RETURN(const std::set<FileVersion> listed_versions,
                   list_object_versions(options.command_identity.input_locations));
  uint64_t hashed_byte_count = 0;
  for (const pb::InputFile* file : files) {
    if (is_checked_by_hash(*file)) hashed_byte_count += file->byte_count();
  }
  log_url_hashing(hashed_byte_count);
  std::atomic_flag has_warned;
  return base::run_parallel_tasks(files.size(), base::kIoThreadCount, [&](uint64_t index) {
    const pb::InputFile& file = *files[index];
    if (!listed_versions.empty() && listed_versions.contains(identify_version(file))) {
      return Status();
    }
    const bool has_rows = std::cmp_less(index, workload.manifest().files_size());
    Status error = has_rows ? check_file_is_unchanged(file, hashed_byte_count, options.stop_token)
                            : check_is_still_rowless(file, workload.manifest());
    // Servers also answer 403 or 400 for a deleted file, and HTTP has no listing that could tell.
    if (was_verified && file.location().starts_with("http") &&
        (error.code() == ErrorCode::kPermissionDenied || error.code() == ErrorCode::kIoError)) {
      return Status();
    }
    if (error.code() != ErrorCode::kNotFound && !is_expired_url(file.location(), error)) {
      return error;
    }
    if (has_rows && !is_sealed && !has_warned.test_and_set()) {
      spdlog::warn("{}; the job pauses if a worker needs this file and cannot read it",
                   error.message());
    }
    return Status();
  });
}

Status check_input_before_publishing(const RunOptions& options, const pb::JobSpec& spec,
                                     const pb::Workload& workload) {
  const Status error =
      check_input_is_unchanged(options, workload, /*is_sealed=*/true, /*was_verified=*/true);
  if (error.ok()) return {};
  if (error.code() != ErrorCode::kFailedPrecondition) {
    return make_unverified_input_error(spec, error);
  }
  return make_error(error.code(),
                    "{}. Job {} stays sealed with the model of the earlier contents. Restore the "
                    "file and repeat the command to export it, or {} to discard the job",
                    error.message(), spec.job_id(), options.discard_instruction);
}

Status make_unverified_input_error(const pb::JobSpec& spec, const Status& error) {
  return make_error(error.code(),
                    "cannot check that --data is still the input of the unfinished job {}: {}",
                    spec.job_id(), error.message());
}

}  // namespace spotps::submit

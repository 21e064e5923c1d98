#include "submit/resume/input_check.h"

#include <array>
#include <atomic>
#include <set>
#include <tuple>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/step_timer.h"
#include "data/file_header.h"
#include "data/input_files.h"
#include "object_store/remote_files.h"
#include "object_store/s3_requests.h"
#include "submit/resume/url_contents.h"

namespace spotps::submit {
namespace {

using FileVersion = std::tuple<std::string, uint64_t, std::string>;

FileVersion identify_version(const pb::InputFile& file) {
  return {identify_location(file.location()), file.byte_count(), file.version()};
}

std::set<std::string> identify_recorded_files(const pb::Workload& workload) {
  std::set<std::string> identities;
  for (const pb::InputFile* file : list_recorded_files(workload)) {
    identities.insert(identify_location(file->location()));
  }
  return identities;
}

// Returns false only if file is known to have no rows.
bool may_have_rows(const pb::InputFile& file, const pb::Manifest& manifest) {
  if (file.byte_count() == 0) return false;
  const auto source = data::open_input_file(file);
  if (!source.ok()) return true;
  pb::InputSchema schema = manifest.schema();
  const Result<data::FileHeader> header =
      data::read_file_header(file, **source, {.label_type = manifest.label_type()}, schema);
  return !header.ok() || !header->text.is_empty;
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

Status check_is_still_empty(const pb::InputFile& file, const pb::Manifest& manifest) {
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

// Returns the value of Workload.file_list_hash.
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

}  // namespace

Status record_input_files(const SubmitterOptions& run, std::vector<pb::InputFile> listed_files,
                          pb::Workload& workload) {
  std::set<std::string> identities = identify_recorded_files(workload);
  const auto is_recorded = [&](const pb::InputFile& file) {
    return identities.contains(identify_location(file.location()));
  };
  // The condition saves a system call for each file.
  if (!std::ranges::all_of(listed_files, is_recorded)) data::remove_duplicate_files(listed_files);
  for (const pb::InputFile& file : listed_files) {
    if (identities.insert(identify_location(file.location())).second) {
      *workload.add_empty_files() = file;
    }
  }
  std::vector<pb::InputFile*> urls = list_mutable_files(workload, /*is_validation=*/false);
  std::ranges::copy(list_mutable_files(workload, /*is_validation=*/true), std::back_inserter(urls));
  std::erase_if(urls, [](const pb::InputFile* file) {
    return !data::lacks_version(*file) && get_selecting_query(file->location()).empty();
  });
  RETURN_IF_ERROR(add_url_content_hashes(urls, run.stop_token));
  workload.set_file_list_hash(hash_file_lists(workload));
  return {};
}

std::vector<const pb::InputFile*> list_recorded_files(const pb::Workload& workload) {
  std::vector<const pb::InputFile*> files;
  for (const pb::InputFile& file : workload.manifest().files()) {
    files.push_back(&data::get_source_file(file));
  }
  for (const pb::InputFile& file : workload.empty_files()) files.push_back(&file);
  return files;
}

std::vector<pb::InputFile*> list_mutable_files(pb::Workload& workload, bool is_validation) {
  if (!(is_validation ? workload.has_validation_manifest() : workload.has_manifest())) return {};
  pb::Manifest& manifest =
      is_validation ? *workload.mutable_validation_manifest() : *workload.mutable_manifest();
  std::vector<pb::InputFile*> files;
  for (pb::InputFile& file : *manifest.mutable_files()) {
    files.push_back(file.has_source() ? file.mutable_source() : &file);
  }
  if (is_validation) return files;
  for (pb::InputFile& file : *workload.mutable_empty_files()) files.push_back(&file);
  return files;
}

const pb::InputFile* find_new_file(const std::vector<pb::InputFile>& listed_files,
                                   const pb::Workload& workload) {
  const std::set<std::string> identities = identify_recorded_files(workload);
  const auto new_file = std::ranges::find_if(listed_files, [&](const pb::InputFile& file) {
    return !identities.contains(identify_location(file.location())) &&
           may_have_rows(file, workload.manifest());
  });
  return new_file == listed_files.end() ? nullptr : &*new_file;
}

const pb::InputFile* find_unlisted_file(const std::vector<pb::InputFile>& listed_files,
                                        const pb::Workload& workload) {
  std::set<std::string> identities;
  for (const pb::InputFile& file : listed_files) {
    identities.insert(identify_location(file.location()));
  }
  for (const pb::InputFile& stored_file : workload.manifest().files()) {
    const pb::InputFile& file = data::get_source_file(stored_file);
    if (!identities.contains(identify_location(file.location()))) return &file;
  }
  return nullptr;
}

Result<uint64_t> check_recorded_files(const SubmitterOptions& run, const pb::Workload& workload,
                                      bool was_verified) {
  const std::vector<const pb::InputFile*> files = list_recorded_files(workload);
  if (files.empty()) return uint64_t{0};
  ASSIGN_OR_RETURN(const std::set<FileVersion> listed_versions,
                   list_object_versions(run.command_identity.input_locations));
  uint64_t hashed_byte_count = 0;
  for (const pb::InputFile* file : files) {
    if (is_checked_by_hash(*file)) hashed_byte_count += file->byte_count();
  }
  log_url_hashing(hashed_byte_count);
  std::atomic<uint64_t> lost_file_count = 0;
  const auto check_file = [&](uint64_t index) {
    const pb::InputFile& file = *files[index];
    if (!listed_versions.empty() && listed_versions.contains(identify_version(file))) {
      return Status();
    }
    const bool has_rows = std::cmp_less(index, workload.manifest().files_size());
    Status error = has_rows ? check_file_is_unchanged(file, hashed_byte_count, run.stop_token)
                            : check_is_still_empty(file, workload.manifest());
    // Servers also answer 403 or 400 for a deleted file, and HTTP has no listing that could tell.
    const bool is_lost =
        error.code() == ErrorCode::kNotFound || is_expired_url(file.location(), error) ||
        (was_verified && is_http_url(file.location()) &&
         (error.code() == ErrorCode::kPermissionDenied || error.code() == ErrorCode::kIoError));
    lost_file_count += is_lost && has_rows;
    return is_lost ? Status() : error;
  };
  RETURN_IF_ERROR(base::run_parallel_tasks(files.size(), base::kIoThreadCount, check_file));
  return lost_file_count.load();
}

bool accepts_changed_input(const SubmitterOptions& run, const pb::Workload& workload) {
  return run.job_id != 0 &&
         std::ranges::none_of(workload.manifest().files(), [](const pb::InputFile& file) {
           return data::lacks_version(file) && file.url_segment_hashes().empty();
         });
}

Status check_input_before_publishing(const SubmitterOptions& run, const pb::JobSpec& spec,
                                     const pb::Workload& workload) {
  if (accepts_changed_input(run, workload)) return {};
  const base::StepTimer timer("checking the input");
  const Status error = check_recorded_files(run, workload, /*was_verified=*/true).status();
  if (error.ok()) return {};
  if (error.code() != ErrorCode::kFailedPrecondition) {
    return make_unverified_input_error(spec, error);
  }
  return make_error(
      error.code(),
      "{}. Job {} stays sealed with the model of the earlier contents. Restore the "
      "file and repeat the command, or add --job-id {}, to export it, or {} to discard the job",
      error.message(), spec.job_id(), spec.job_id(), run.discard_instruction);
}

Status make_unverified_input_error(const pb::JobSpec& spec, const Status& error) {
  return make_error(error.code(),
                    "cannot check that --data is still the input of the unfinished job {}: {}",
                    spec.job_id(), error.message());
}

}  // namespace spotps::submit

#include "submit/validation_copy.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <set>

#include "base/file_system.h"
#include "base/hash.h"
#include "data/conversion.h"
#include "data/input_files.h"
#include "models/model.h"
#include "submit/job_command.h"
#include "submit/prepare_job.h"

namespace spotps::submit {
namespace {

std::string get_copy_path(const RunOptions& options, const pb::JobSpec& spec) {
  uint64_t hash = spec.job_id();
  for (const std::string& location : options.validation_paths) {
    hash = base::hash_bytes(identify_location(location), hash);
  }
  return fmt::format("{}/validation-{:016x}.spotps", options.scratch_directory, hash);
}

// This file has a line for each entry of the FileVersions of the copy's source.
std::string get_listing_path(const RunOptions& options, const pb::JobSpec& spec) {
  return get_copy_path(options, spec) + ".listing";
}

// The key is a hash of the location, whose query may be secret.
using FileVersions = std::map<std::string, std::string>;

FileVersions list_file_versions(const pb::Manifest& manifest) {
  FileVersions versions;
  for (const pb::InputFile& stored_file : manifest.files()) {
    const pb::InputFile& file = data::get_source_file(stored_file);
    versions[fmt::to_string(base::hash_bytes(identify_location(file.location())))] =
        fmt::format("{} {}", file.byte_count(), file.version());
  }
  return versions;
}

// Returns kNotFound if manifest lacks a copied file. If it has none of them unchanged, the user has
// replaced the rows, which is no error.
Status check_no_file_is_deleted(const RunOptions& options, const pb::JobSpec& spec,
                                const pb::Manifest& manifest) {
  if (options.scratch_directory.empty()) return {};
  const Result<std::string> listing =
      base::get_posix_file_system().read_file(get_listing_path(options, spec));
  if (listing.status().code() == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(listing.status());
  const FileVersions versions = list_file_versions(manifest);
  size_t deleted_file_count = 0;
  bool has_unchanged_file = false;
  for (const auto line : absl::StrSplit(*listing, '\n')) {
    const std::pair<std::string, std::string> copied_file = absl::StrSplit(line, '\t');
    const auto entry = versions.find(copied_file.first);
    deleted_file_count += entry == versions.end();
    has_unchanged_file |= entry != versions.end() && entry->second == copied_file.second;
  }
  if (deleted_file_count == 0 || !has_unchanged_file) return {};
  return make_error(ErrorCode::kNotFound, "it has lost {} of its files", deleted_file_count);
}

Status write_copy(const RunOptions& options, const pb::JobSpec& spec) {
  // The export needs the same disk.
  constexpr uint64_t kFreeSpaceDivisor = 8;
  constexpr double kMaxBytesPerFeature = 16;
  ASSIGN_OR_RETURN(const pb::Manifest manifest, make_validation_manifest(options, spec));
  if (manifest.has_synthetic()) return {};
  const double byte_count =
      manifest.estimated_row_count() * (manifest.mean_feature_count() + 1) * kMaxBytesPerFeature;
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(options.output_directory, error).available;
  if (byte_count * kFreeSpaceDivisor > free_bytes) {
    return make_error(ErrorCode::kIoError,
                      "it may take {:.0f} bytes, over 1/{} of the {} free ones", byte_count,
                      kFreeSpaceDivisor, free_bytes);
  }
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(options.scratch_directory));
  RETURN_IF_ERROR(data::convert_input(manifest, get_copy_path(options, spec)).status());
  return base::get_posix_file_system().write_file_atomically(
      get_listing_path(options, spec),
      absl::StrJoin(list_file_versions(manifest), "\n", absl::PairFormatter("\t")));
}

}  // namespace

void copy_validation_rows(const RunOptions& options, const pb::JobSpec& spec,
                          const pb::Workload& workload) {
  if (options.validation_paths.empty() || options.scratch_directory.empty() ||
      !models::get_model(workload.model().kind()).is_predictive()) {
    return;
  }
  if (const Status status = write_copy(options, spec); !status.ok()) {
    spdlog::warn("--validation is not copied, so keep it until the export: {}", status.message());
  }
}

Result<ValidationRows> locate_validation_rows(const RunOptions& options, const pb::JobSpec& spec) {
  Result<pb::Manifest> manifest = make_validation_manifest(options, spec);
  const Status error =
      manifest.ok() ? check_no_file_is_deleted(options, spec, *manifest) : manifest.status();
  const bool is_lost = error.code() == ErrorCode::kNotFound ||
                       std::ranges::any_of(options.validation_paths, [&](const auto& location) {
                         return is_expired_url(location, error);
                       });
  if (is_lost && !options.scratch_directory.empty()) {
    RunOptions copy_options = options;
    copy_options.validation_paths = {get_copy_path(options, spec)};
    if (Result<pb::Manifest> copy = make_validation_manifest(copy_options, spec); copy.ok()) {
      spdlog::warn("--validation: {}; reading its copy from the job's start", error.message());
      return ValidationRows{*std::move(copy), error};
    }
  }
  RETURN_IF_ERROR(error);
  return ValidationRows{.manifest = *std::move(manifest)};
}

}  // namespace spotps::submit

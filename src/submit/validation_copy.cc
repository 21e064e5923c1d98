#include "submit/validation_copy.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/file_system.h"
#include "base/hash.h"
#include "data/conversion.h"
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
  return data::convert_input(manifest, get_copy_path(options, spec)).status();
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

Result<pb::Manifest> locate_validation_rows(const RunOptions& options, const pb::JobSpec& spec) {
  Result<pb::Manifest> manifest = make_validation_manifest(options, spec);
  const Status error = manifest.status();
  const bool is_lost = error.code() == ErrorCode::kNotFound ||
                       std::ranges::any_of(options.validation_paths, [&](const auto& location) {
                         return is_expired_url(location, error);
                       });
  if (!is_lost || options.scratch_directory.empty()) return manifest;
  RunOptions copy_options = options;
  copy_options.validation_paths = {get_copy_path(options, spec)};
  Result<pb::Manifest> copy = make_validation_manifest(copy_options, spec);
  if (!copy.ok()) return manifest;
  spdlog::warn("--validation: {}; reading its copy from the job's start", error.message());
  return copy;
}

}  // namespace spotps::submit

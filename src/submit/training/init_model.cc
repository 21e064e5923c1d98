#include "submit/training/init_model.h"

#include <spdlog/spdlog.h>

#include <array>
#include <filesystem>

#include "models/store/load_units.h"
#include "object_store/byte_source.h"
#include "object_store/file_patterns.h"
#include "object_store/name_order.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"
#include "submit/planning/job_command.h"
#include "submit/planning/job_settings.h"
#include "submit/training/warm_start.h"

namespace spotps::submit {
namespace {

using models::kInitModelSetting;

// A pattern may match models, or the output directories that hold them.
constexpr std::array kManifestPaths = {"model.json", "model/model.json"};

std::string locate_own_manifest(const SubmitterOptions& options) {
  return resolve_links(
      object_store::join_location(options.get_output_location(), kManifestPaths.back()));
}

bool matches_own_model(const SubmitterOptions& options) {
  return std::ranges::any_of(kManifestPaths, [&](const char* path) {
    const std::string pattern =
        resolve_links(object_store::join_location(options.init_model_pattern, path));
    return !object_store::select_objects(pattern, {{locate_own_manifest(options)}}).empty();
  });
}

// A snapshot has not passed the quality gate, so a pattern must ask for it. One in the command's
// own output already has a part of its input.
bool is_excluded_snapshot(const SubmitterOptions& options, const std::string& directory) {
  return is_snapshot_directory(directory) &&
         (options.init_model_pattern.find(std::string(kSnapshotsName) + "/") == std::string::npos ||
          resolve_links(directory).starts_with(SnapshotStore(options).locate_snapshot("")));
}

// Returns the matches in reverse name order.
Result<std::vector<std::string>> list_published_models(const SubmitterOptions& options) {
  const std::string own_manifest = locate_own_manifest(options);
  std::vector<std::string> models;
  for (const char* path : kManifestPaths) {
    const auto manifests =
        list_remaining_files(object_store::join_location(options.init_model_pattern, path));
    RETURN_IF_ERROR(name_option("--init-model", manifests.status()));
    for (const pb::InputFile& manifest : *manifests) {
      const std::string directory = manifest.location().substr(0, manifest.location().rfind('/'));
      const std::string name = directory.substr(directory.rfind('/') + 1);
      if (name != kPartialModelName && name != kRejectedModelName &&
          !is_excluded_snapshot(options, directory) &&
          resolve_links(manifest.location()) != own_manifest) {
        models.push_back(directory);
      }
    }
  }
  std::ranges::sort(models, object_store::precedes_in_name_order);
  std::ranges::reverse(models);
  return models;
}

}  // namespace

bool is_model_pattern(const std::string& location) {
  // In a URL other than s3:// a question mark starts the query, which may be secret.
  if (!location.starts_with("s3://") && !object_store::check_is_local_path(location).ok()) {
    return false;
  }
  std::error_code error;  // The listing of a pattern reports it.
  return location.find_first_of("*?[{") != std::string::npos &&
         !std::filesystem::exists(location, error);
}

bool has_warm_start(const pb::JobSpec& spec) { return spec.settings().contains(kInitModelSetting); }

Status select_last_init_model(SubmitterOptions& options) {
  if (options.init_model_pattern.empty()) return {};
  ASSIGN_OR_RETURN(const std::vector<std::string> models, list_published_models(options));
  if (!models.empty()) {
    options.init_model_directory = models.front();
    spdlog::info("continuing from {}", models.front());
    return {};
  }
  if (!matches_own_model(options)) {
    return make_error(ErrorCode::kNotFound,
                      "--init-model {} matches no published model, and not this job's either",
                      object_store::redact_location(options.init_model_pattern));
  }
  spdlog::warn("--init-model {} matches no published model yet; starting without one",
               options.init_model_pattern);
  return {};
}

Result<bool> has_last_init_model(const SubmitterOptions& options) {
  if (options.init_model_pattern.empty()) return true;
  ASSIGN_OR_RETURN(const std::vector<std::string> models, list_published_models(options));
  return options.init_model_directory == (models.empty() ? "" : models.front());
}

Result<std::string> locate_planned_init_model(const SubmitterOptions& options,
                                              const pb::JobSpec& spec) {
  std::vector<std::string> models = {options.init_model_directory};
  if (!options.init_model_pattern.empty()) {
    ASSIGN_OR_RETURN(models, list_published_models(options));
  }
  for (const std::string& model : models) {
    ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(model));
    pb::JobSpec replanned_spec = spec;
    if (plan_warm_start(metadata, replanned_spec).ok() &&
        check_same_settings(spec, replanned_spec).ok()) {
      return model;
    }
  }
  return make_error(ErrorCode::kNotFound, "the job continues {}, which is no longer there",
                    spec.settings().at(kInitModelSetting));
}

}  // namespace spotps::submit

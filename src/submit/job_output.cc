#include "submit/job_output.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <set>

#include "base/environment.h"
#include "base/file_system.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "models/store/stored_model.h"
#include "object_store/s3_requests.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

// Publishes by renaming a directory. The command's lock on the output excludes other writers.
class LocalOutput final : public JobOutput {
 public:
  ~LocalOutput() override {
    if (is_exporting_) static_cast<void>(files_.remove_path(get_partial_path()));
  }

  Result<bool> has_model() override { return check_path_exists(get_model_location()); }

  Status check_is_writable() override {
    return files_.create_directories(get_directory().locate_file(""));
  }

  Status begin_export() override {
    is_exporting_ = true;
    RETURN_IF_ERROR(files_.remove_path(get_partial_path()));
    return files_.create_directories(get_partial_path());
  }

  Result<std::string> publish_model(const pb::ModelMetadata& metadata) override {
    return rename_model(metadata, get_model_location());
  }

  Result<std::string> keep_rejected_model(const pb::ModelMetadata& metadata) override {
    const std::string path = get_directory().locate_file(kRejectedModelName);
    RETURN_IF_ERROR(files_.remove_path(path));
    return rename_model(metadata, path);
  }

 private:
  std::string get_partial_path() { return get_directory().locate_file(kPartialModelName); }

  Result<std::string> rename_model(const pb::ModelMetadata& metadata, const std::string& path) {
    RETURN_IF_ERROR(get_part_directory().write_file(models::kManifestName,
                                                    models::format_model_metadata(metadata)));
    RETURN_IF_ERROR(files_.rename_path(get_partial_path(), path));
    RETURN_IF_ERROR(files_.sync_directory(get_directory().locate_file("")));
    return path;
  }

  base::FileSystem& files_ = base::get_posix_file_system();
  bool is_exporting_ = false;
};

// Publishes by creating the manifest if it is absent. No part is ever overwritten, because each
// write of a shard has names of its own.
class BucketOutput final : public JobOutput {
 public:
  Result<bool> has_model() override {
    const Status status = get_part_directory().get_file_size(models::kManifestName).status();
    if (status.code() != ErrorCode::kNotFound) RETURN_IF_ERROR(status);
    return status.ok();
  }

  Status check_is_writable() override {
    constexpr const char* kProbeName = ".write-check";
    RETURN_IF_ERROR(get_part_directory().write_file_if_absent(kProbeName, ""));
    static_cast<void>(get_part_directory().remove_file(kProbeName));  // Deletion is optional.
    return {};
  }

  Status begin_export() override { return {}; }

  Result<std::string> publish_model(const pb::ModelMetadata& metadata) override {
    RETURN_IF_ERROR(get_part_directory().write_file_if_absent(
        models::kManifestName, models::format_model_metadata(metadata)));
    // Another submitter of this job may have been first, with other parts.
    ASSIGN_OR_RETURN(const pb::ModelMetadata published_metadata,
                     models::read_model_metadata(get_model_location()));
    if (published_metadata.job_id() != metadata.job_id()) {
      return make_error(ErrorCode::kAborted,
                        "job {} has published {}; repeat the command with another --output",
                        published_metadata.job_id(), get_model_location());
    }
    if (const Status status = remove_unused_parts(published_metadata); !status.ok()) {
      spdlog::warn("parts of an interrupted export may remain: {}", status.message());
    }
    return get_model_location();
  }

  Result<std::string> keep_rejected_model(const pb::ModelMetadata& metadata) override {
    const std::string name = get_rejected_manifest_name(metadata.job_id());
    RETURN_IF_ERROR(
        get_part_directory().write_file_if_absent(name, models::format_model_metadata(metadata)));
    return get_part_directory().locate_file(name);
  }

 private:
  static std::string get_rejected_manifest_name(uint64_t job_id) {
    return fmt::format("rejected-{}.json", job_id);
  }

  // Safe only once the manifest exists: until then, another submitter may publish those parts.
  Status remove_unused_parts(const pb::ModelMetadata& metadata) {
    std::set<std::string> used_names;
    for (const pb::ModelTable& table : metadata.tables()) {
      for (const pb::ModelPart& part : table.parts()) used_names.insert(part.file());
    }
    ASSIGN_OR_RETURN(std::vector<std::string> names, get_part_directory().list_names());
    std::erase_if(names, [&](const std::string& name) {
      return used_names.contains(name) || !(table::is_part_of_job(name, metadata.job_id()) ||
                                            name == get_rejected_manifest_name(metadata.job_id()));
    });
    return base::run_parallel_tasks(names.size(), base::kIoThreadCount, [&](uint64_t index) {
      return get_part_directory().remove_file(names[index]);
    });
  }
};

Result<std::string> make_default_work_directory(const std::string& url) {
  std::string root = base::get_environment_value({"XDG_STATE_HOME"});
  if (root.empty()) {
    const std::string home = base::get_environment_value({"HOME"});
    if (home.empty())
      return Status(ErrorCode::kInvalidArgument, "HOME is not set; pass --work-directory");
    root = home + "/.local/state";
  }
  const std::string resolved_url =
      object_store::resolve_s3_url(object_store::join_location(url, ""));
  return fmt::format("{}/spotps/{:016x}", root, base::hash_bytes(resolved_url));
}

}  // namespace

Result<bool> check_path_exists(const std::string& path) {
  std::error_code error;
  const bool exists = std::filesystem::exists(path, error);
  if (error) return make_error(ErrorCode::kIoError, "cannot stat {}: {}", path, error.message());
  return exists;
}

Result<std::unique_ptr<JobOutput>> JobOutput::open(const RunOptions& options) {
  const bool is_local = options.output_url.empty();
  std::unique_ptr<JobOutput> output;
  if (is_local) {
    output = std::make_unique<LocalOutput>();
  } else {
    output = std::make_unique<BucketOutput>();
  }
  const object_store::RetryPolicy retry{
      std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
      options.stop_token};
  ASSIGN_OR_RETURN(output->directory_,
                   object_store::open_directory(options.get_output_location(), retry));
  ASSIGN_OR_RETURN(
      output->part_directory_,
      object_store::open_directory(
          output->directory_->locate_file(is_local ? kPartialModelName : "model"), retry));
  return output;
}

Result<bool> inspect_output(const RunOptions& options) {
  ASSIGN_OR_RETURN(const auto output, JobOutput::open(options));
  ASSIGN_OR_RETURN(const bool has_model, output->has_model());
  if (!has_model) RETURN_IF_ERROR(output->check_is_writable());
  return has_model;
}

Status resolve_output(RunOptions& options) {
  RETURN_IF_ERROR(object_store::open_directory(options.output_directory).status());
  if (!object_store::is_s3_url(options.output_directory)) {
    if (options.work_directory.empty()) return {};
    return {ErrorCode::kInvalidArgument, "--work-directory requires an s3:// URL as --output"};
  }
  options.output_url = std::exchange(options.output_directory, options.work_directory);
  if (options.output_directory.empty()) {
    ASSIGN_OR_RETURN(options.output_directory, make_default_work_directory(options.output_url));
    spdlog::info("work directory: {}", options.output_directory);
  }
  return {};
}

}  // namespace spotps::submit

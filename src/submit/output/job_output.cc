#include "submit/output/job_output.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "base/environment.h"
#include "base/file_system.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/random.h"
#include "data/input_files.h"
#include "models/store/stored_model.h"
#include "object_store/local_directory.h"
#include "object_store/remote_files.h"
#include "object_store/s3_directory.h"
#include "object_store/s3_requests.h"
#include "protocol/message_json.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

constexpr const char* kReportName = "report.json";
constexpr std::string_view kClaimedDirectoryPrefix = ".spotps-export-";
constexpr size_t kClaimedDirectoryDigitCount = 16;

// Returns whether name is one that an export gives its directory. The others are the user's.
bool is_claimed_directory_name(std::string_view name) {
  return name.starts_with(kClaimedDirectoryPrefix) &&
         name.size() == kClaimedDirectoryPrefix.size() + kClaimedDirectoryDigitCount &&
         name.find_first_not_of("0123456789abcdef", kClaimedDirectoryPrefix.size()) == name.npos;
}

Status overwrite_reports(object_store::Directory& directory, const JobReports& reports) {
  RETURN_IF_ERROR(directory.write_file(kCommitHistoryName, reports.commit_history));
  return directory.write_file(kReportName, reports.report);
}

// Publishes by renaming a directory. The command's lock excludes other writers only until the
// output is deleted, so an export renames model.partial to a name of its own before it completes or
// removes that directory.
class LocalOutput final : public JobOutput {
 public:
  ~LocalOutput() override {
    if (partial_descriptor_ < 0) return;
    static_cast<void>(claim_partial_directory());
    static_cast<void>(files_.remove_path(get_claimed_path()));
    ::close(partial_descriptor_);
  }

  Result<bool> has_model() override { return check_path_exists(get_model_location()); }

  Status check_is_writable() override {
    return files_.create_directories(get_directory().locate_file(""));
  }

  Status begin_export() override {
    RETURN_IF_ERROR(check_is_writable());
    ASSIGN_OR_RETURN(const std::vector<std::string> names, get_directory().list_names());
    for (const std::string& name : names) {
      if (name != kPartialModelName && !is_claimed_directory_name(name)) continue;
      RETURN_IF_ERROR(files_.rename_path(get_directory().locate_file(name), get_claimed_path()));
      RETURN_IF_ERROR(files_.remove_path(get_claimed_path()));
    }
    RETURN_IF_ERROR(files_.create_directories(get_claimed_path()));
    // The descriptor keeps the inode's number from being reused.
    partial_descriptor_ = ::open(get_claimed_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (partial_descriptor_ < 0) return make_errno_error("open", get_claimed_path());
    return files_.rename_path(get_claimed_path(), get_partial_path());
  }

  Status write_reports(const JobReports& reports) override {
    RETURN_IF_ERROR(check_is_own_directory(get_partial_path()));
    ASSIGN_OR_RETURN(const bool is_published, has_model());
    return is_published ? Status() : overwrite_reports(get_directory(), reports);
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
  std::string get_claimed_path() { return get_directory().locate_file(claimed_name_); }

  Status check_is_own_directory(const std::string& path) {
    struct stat own_attributes {};
    struct stat attributes {};
    if (::fstat(partial_descriptor_, &own_attributes) == 0 &&
        ::stat(path.c_str(), &attributes) == 0 && attributes.st_dev == own_attributes.st_dev &&
        attributes.st_ino == own_attributes.st_ino) {
      return {};
    }
    return make_error(ErrorCode::kAborted,
                      "{} was deleted or replaced during the export; repeat the command",
                      get_partial_path());
  }

  Status claim_partial_directory() {
    RETURN_IF_ERROR(check_is_own_directory(get_partial_path()));
    RETURN_IF_ERROR(files_.rename_path(get_partial_path(), get_claimed_path()));
    return check_is_own_directory(get_claimed_path());
  }

  Result<std::string> rename_model(const pb::ModelMetadata& metadata, const std::string& path) {
    RETURN_IF_ERROR(claim_partial_directory());
    const auto directory = object_store::make_local_directory(get_claimed_path());
    RETURN_IF_ERROR(check_parts_exist(*directory, metadata));
    RETURN_IF_ERROR(
        directory->write_file(models::kManifestName, models::format_model_metadata(metadata)));
    RETURN_IF_ERROR(files_.rename_path(get_claimed_path(), path));
    RETURN_IF_ERROR(files_.sync_directory(get_directory().locate_file("")));
    // A deletion of the output may have been under way. The servers then keep their files.
    RETURN_IF_ERROR(check_parts_exist(*object_store::make_local_directory(path), metadata));
    return path;
  }

  base::FileSystem& files_ = base::get_posix_file_system();
  const std::string claimed_name_ =
      fmt::format("{}{:0{}x}", kClaimedDirectoryPrefix, base::generate_system_random(),
                  kClaimedDirectoryDigitCount);
  int partial_descriptor_ = -1;  // Of the directory that begin_export has created.
};

// Publishes by creating the manifest if it is absent. No part is ever overwritten, because each
// write of a shard has names of its own.
class BucketOutput final : public JobOutput {
 public:
  explicit BucketOutput(object_store::RetryPolicy retry) : retry_(std::move(retry)) {}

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

  // Another job may publish at any moment, and a write may take effect after that. So only reports
  // of this job or of a rejected one are replaced, and only in the version that was read. Otherwise
  // the reports are stored under the job's ID, for restore_reports.
  Status write_reports(const JobReports& reports) override {
    // report.json shows which job owns both files, so it is read last and written first.
    ASSIGN_OR_RETURN(const auto history_version, find_version(kCommitHistoryName));
    ASSIGN_OR_RETURN(const auto report_version, find_version(kReportName));
    ASSIGN_OR_RETURN(const auto previous_report,
                     report_version ? read_optional_file(kReportName) : report_version);
    ASSIGN_OR_RETURN(const bool is_published, has_model());
    if (is_published) return {};
    bool is_stored = false;
    if (!previous_report || is_replaceable(*previous_report, reports.job_id)) {
      ASSIGN_OR_RETURN(is_stored, replace_version(kReportName, report_version, reports.report));
    }
    if (is_stored) {
      ASSIGN_OR_RETURN(
          is_stored, replace_version(kCommitHistoryName, history_version, reports.commit_history));
    }
    if (is_stored) return {};
    const std::string report_name = get_copy_name(kReportName, reports.job_id);
    spdlog::info("another command has written {}; this job's report is {}", kReportName,
                 get_directory().locate_file(report_name));
    RETURN_IF_ERROR(get_directory().write_file(get_copy_name(kCommitHistoryName, reports.job_id),
                                               reports.commit_history));
    return get_directory().write_file(report_name, reports.report);
  }

  Status restore_reports(uint64_t published_job_id) override {
    for (const char* name : {kReportName, kCommitHistoryName}) {
      ASSIGN_OR_RETURN(const auto copy, read_optional_file(get_copy_name(name, published_job_id)));
      if (!copy) break;
      const Result<std::string> contents = get_directory().read_file(name);
      if (!contents.ok() || *contents != *copy) {
        RETURN_IF_ERROR(get_directory().write_file(name, *copy));
      }
    }
    return {};
  }

  Result<std::string> publish_model(const pb::ModelMetadata& metadata) override {
    RETURN_IF_ERROR(check_parts_exist(get_part_directory(), metadata));
    RETURN_IF_ERROR(get_part_directory().write_file_if_absent(
        models::kManifestName, models::format_model_metadata(metadata)));
    // Another submitter of this job may have been first, with other parts.
    ASSIGN_OR_RETURN(const pb::ModelMetadata published_metadata,
                     models::read_model_metadata(get_model_location()));
    RETURN_IF_ERROR(restore_reports(published_metadata.job_id()));
    if (published_metadata.job_id() != metadata.job_id()) {
      return make_error(
          ErrorCode::kAborted,
          "job {} has published {}; repeat the command with --job-id {} and another --output",
          published_metadata.job_id(), get_model_location(), metadata.job_id());
    }
    if (const Status status = remove_unused_parts(published_metadata); !status.ok()) {
      spdlog::warn("parts of an interrupted export may remain: {}", status.message());
    }
    return get_model_location();
  }

  Result<std::string> keep_rejected_model(const pb::ModelMetadata& metadata) override {
    const std::string name = get_rejected_manifest_name(metadata.job_id());
    RETURN_IF_ERROR(check_parts_exist(get_part_directory(), metadata));
    RETURN_IF_ERROR(
        get_part_directory().write_file_if_absent(name, models::format_model_metadata(metadata)));
    RETURN_IF_ERROR(get_part_directory().get_file_size(name).status());
    ASSIGN_OR_RETURN(const bool is_published, has_model());
    if (is_published) {
      ASSIGN_OR_RETURN(const pb::ModelMetadata published_metadata,
                       models::read_model_metadata(get_model_location()));
      RETURN_IF_ERROR(restore_reports(published_metadata.job_id()));
    }
    return get_part_directory().locate_file(name);
  }

 private:
  // Returns false if report may be that of another job's model.
  static bool is_replaceable(const std::string& report, uint64_t job_id) {
    const auto fields = protocol::Json::parse(report, nullptr, /*allow_exceptions=*/false);
    return !fields.contains("job_id") || fields.contains("rejection_reason") ||
           fields["job_id"] == fmt::to_string(job_id);
  }

  static std::string get_copy_name(std::string name, uint64_t job_id) {
    return name.insert(name.find('.'), fmt::format("-{}", job_id));
  }

  // Both return nullopt if the file is absent.
  Result<std::optional<std::string>> find_version(const std::string& name) {
    const std::string url = get_directory().locate_file(name);
    const auto file = object_store::describe_remote_file(url, retry_);
    if (file.status().code() == ErrorCode::kNotFound) return std::optional<std::string>();
    RETURN_IF_ERROR(file.status());
    if (!file->version.empty()) return std::optional(file->version);
    // Only a listing has the ETag of an empty object.
    ASSIGN_OR_RETURN(const auto files, object_store::list_s3_prefix(url, retry_));
    if (files.empty() || files.front().location != url) return std::optional<std::string>();
    return std::optional(files.front().version);
  }

  Result<std::optional<std::string>> read_optional_file(const std::string& name) {
    Result<std::string> contents = get_directory().read_file(name);
    if (contents.status().code() == ErrorCode::kNotFound) return std::optional<std::string>();
    RETURN_IF_ERROR(contents.status());
    return std::optional(*std::move(contents));
  }

  // Writes the file if it still has version. Returns whether it is then known to have contents.
  Result<bool> replace_version(const std::string& name, const std::optional<std::string>& version,
                               const std::string& contents) {
    RETURN_IF_ERROR(version ? object_store::replace_s3_object(get_directory().locate_file(name),
                                                              *version, contents, retry_)
                            : get_directory().write_file_if_absent(name, contents));
    const Result<std::string> stored_contents = get_directory().read_file(name);
    return stored_contents.ok() && *stored_contents == contents;
  }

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

  const object_store::RetryPolicy retry_;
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

Status check_parts_exist(object_store::Directory& directory, const pb::ModelMetadata& metadata) {
  std::vector<std::pair<std::string, uint64_t>> file_sizes;
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) {
      file_sizes.emplace_back(part.file(), models::get_part_file_size(table.spec(), part));
    }
  }
  const int thread_count = data::count_listing_threads({directory.locate_file("")});
  return base::run_parallel_tasks(file_sizes.size(), thread_count, [&](uint64_t index) {
    return directory.check_file_size(file_sizes[index].first, file_sizes[index].second);
  });
}

Result<bool> check_path_exists(const std::string& path) {
  std::error_code error;
  const bool exists = std::filesystem::exists(path, error);
  if (error) return make_error(ErrorCode::kIoError, "cannot stat {}: {}", path, error.message());
  return exists;
}

Result<std::unique_ptr<JobOutput>> JobOutput::open(const SubmitterOptions& options) {
  const bool is_local = options.output_url.empty();
  const object_store::RetryPolicy retry{
      std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
      options.stop_token};
  std::unique_ptr<JobOutput> output;
  if (is_local) {
    output = std::make_unique<LocalOutput>();
  } else {
    output = std::make_unique<BucketOutput>(retry);
  }
  ASSIGN_OR_RETURN(output->directory_,
                   object_store::open_directory(options.get_output_location(), retry));
  ASSIGN_OR_RETURN(
      output->part_directory_,
      object_store::open_directory(
          output->directory_->locate_file(is_local ? kPartialModelName : "model"), retry));
  return output;
}

Result<bool> inspect_output(const SubmitterOptions& options) {
  ASSIGN_OR_RETURN(const auto output, JobOutput::open(options));
  ASSIGN_OR_RETURN(const bool has_model, output->has_model());
  if (!has_model) RETURN_IF_ERROR(output->check_is_writable());
  return has_model;
}

Status resolve_output(SubmitterOptions& options) {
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

#include "submit/scoring/prediction_output.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <map>

#include "base/file_system.h"
#include "base/ordered_tasks.h"
#include "models/scoring/prediction_parts.h"
#include "object_store/remote_files.h"
#include "object_store/s3_directory.h"
#include "submit/scoring/plan_scoring_job.h"

namespace spotps::submit {
namespace {

// Spark, Hive and --data skip the names that start with an underscore.
constexpr const char* kPredictionsName = "predictions.tsv";
constexpr const char* kRecordName = "_predictions.json";
constexpr const char* kPartDirectoryName = "_prediction-parts";

protocol::Json describe_settings(const pb::JobSpec& spec) {
  return std::map(spec.settings().begin(), spec.settings().end());
}

bool has_settings(const protocol::Json& record, const pb::JobSpec& spec) {
  if (!record.is_object()) return false;
  const protocol::Json settings = record.value("settings", protocol::Json());
  return settings.is_object() &&
         std::all_of(settings.begin(), settings.end(), std::mem_fn(&protocol::Json::is_string)) &&
         has_scoring_settings(settings.get<std::map<std::string, std::string>>(), spec);
}

}  // namespace

Result<PredictionOutput> PredictionOutput::open(const SubmitterOptions& options) {
  const object_store::RetryPolicy retry{
      std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
      options.stop_token};
  PredictionOutput output(options);
  output.retry_ = retry;
  ASSIGN_OR_RETURN(output.directory_,
                   object_store::open_directory(options.get_output_location(), retry));
  output.part_location_ = output.directory_->locate_file(kPartDirectoryName);
  if (output.is_local()) {
    std::error_code error;
    output.part_location_ = std::filesystem::absolute(output.part_location_, error).string();
    if (error)
      return make_error(ErrorCode::kIoError, "cannot resolve --output: {}", error.message());
  }
  ASSIGN_OR_RETURN(output.part_directory_,
                   object_store::open_directory(output.part_location_, retry));
  return output;
}

std::string PredictionOutput::locate_predictions() const {
  return directory_->locate_file(kPredictionsName);
}

Result<protocol::Json> PredictionOutput::read_record() const {
  const Result<std::string> text = directory_->read_file(kRecordName);
  if (text.status().code() != ErrorCode::kNotFound) RETURN_IF_ERROR(text.status());
  return protocol::Json::parse(text.ok() ? *text : "", nullptr, /*allow_exceptions=*/false);
}

Status PredictionOutput::check_no_other_publication(const protocol::Json& record,
                                                    const pb::JobSpec& spec) const {
  uint64_t job_id = 0;
  if (is_local() || has_settings(record, spec) || !record.contains("job_id") ||
      !record["job_id"].is_string() ||
      !absl::SimpleAtoi(record["job_id"].get<std::string>(), &job_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto names, list_parts(models::get_prediction_part_prefix(job_id)));
  if (names.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "job {} has started to publish {} for another --model, --data or input option; "
                    "choose another --output, or remove {} if that job is cancelled",
                    job_id, locate_predictions(), directory_->locate_file(kRecordName));
}

Result<bool> PredictionOutput::has_predictions(const pb::JobSpec& spec) const {
  // A job's parts are removed after its file appears, so they are listed first.
  ASSIGN_OR_RETURN(const protocol::Json earlier_record, read_record());
  const Status publication_error = check_no_other_publication(earlier_record, spec);
  const Result<uint64_t> byte_count = directory_->get_file_size(kPredictionsName);
  if (byte_count.status().code() == ErrorCode::kNotFound) {
    RETURN_IF_ERROR(publication_error);
    return false;
  }
  RETURN_IF_ERROR(byte_count.status());
  ASSIGN_OR_RETURN(const protocol::Json record, read_record());
  if (has_settings(record, spec) && record.value("byte_count", protocol::Json()) == *byte_count) {
    return true;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} already exists, and {} does not record it for this --model, --data and "
                    "these input options; remove it, or choose another --output",
                    locate_predictions(), kRecordName);
}

Status PredictionOutput::create_part_directory() const {
  if (is_local()) {
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(part_location_));
    // Workers of another user may write parts if they may write to --output, whatever the umask.
    // Without the mode, such as on a file system that has none, their errors name the directory.
    std::error_code error;
    const auto output_status = std::filesystem::status(options_.output_directory, error);
    if (!error) std::filesystem::permissions(part_location_, output_status.permissions(), error);
  }
  return part_directory_->write_file("write-test", "");
}

Status PredictionOutput::write_record(const pb::JobSpec& spec, const std::string& contents) const {
  if (is_local()) return directory_->write_file(kRecordName, contents);
  const std::string url = directory_->locate_file(kRecordName);
  // The write has no effect if the record changes after this request.
  const auto file = object_store::describe_remote_file(url, retry_);
  if (file.status().code() != ErrorCode::kNotFound) RETURN_IF_ERROR(file.status());
  RETURN_IF_ERROR(has_predictions(spec).status());
  Status status = file.ok() ? object_store::replace_s3_object(url, file->version, contents, retry_)
                            : directory_->write_file_if_absent(kRecordName, contents);
  // The store has no conditional writes.
  if (status.code() == ErrorCode::kFailedPrecondition) {
    status = directory_->write_file(kRecordName, contents);
  }
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(const protocol::Json record, read_record());
  if (has_settings(record, spec)) return {};
  RETURN_IF_ERROR(has_predictions(spec).status());
  return make_error(ErrorCode::kFailedPrecondition,
                    "another command has changed {}; repeat the command", url);
}

Status PredictionOutput::publish_parts(const pb::JobSpec& spec,
                                       std::span<const std::string> part_names, uint64_t line_count,
                                       absl::FunctionRef<Status()> confirm) const {
  // An upload appears at once. A local file does when it is renamed.
  ASSIGN_OR_RETURN(const auto writer,
                   (is_local() ? part_directory_ : directory_)->create_file(kPredictionsName));
  writer->set_request_count(base::kIoThreadCount);
  uint64_t byte_count = 0;
  uint64_t written_line_count = 0;
  const auto read_part = [&](uint64_t index, int) -> Result<base::Completion> {
    Result<std::string> text = part_directory_->read_file(part_names[index]);
    if (text.status().code() == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kDataLoss, "a committed part is missing: {}",
                        text.status().message());
    }
    RETURN_IF_ERROR(text.status());
    const uint64_t part_line_count = std::ranges::count(*text, '\n');
    return base::Completion([&, part_line_count, text = *std::move(text)] {
      byte_count += text.size();
      written_line_count += part_line_count;
      RETURN_IF_ERROR(options_.check_interrupt());
      return writer->append_bytes(text);
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(part_names.size(), base::kIoThreadCount, read_part));
  if (written_line_count != line_count) {
    return make_error(ErrorCode::kDataLoss, "the parts in {} have {} lines; expected {}",
                      part_location_, written_line_count, line_count);
  }
  RETURN_IF_ERROR(confirm());
  RETURN_IF_ERROR(
      write_record(spec, protocol::format_json({{"job_id", fmt::to_string(spec.job_id())},
                                                {"row_count", line_count},
                                                {"byte_count", byte_count},
                                                {"settings", describe_settings(spec)}})));
  RETURN_IF_ERROR(writer->finish_file(""));
  if (!is_local()) return {};
  base::FileSystem& files = base::get_posix_file_system();
  RETURN_IF_ERROR(
      files.rename_path(part_directory_->locate_file(kPredictionsName), locate_predictions()));
  return files.sync_directory(options_.output_directory);
}

Result<std::vector<std::string>> PredictionOutput::list_parts(std::string_view name_prefix) const {
  Result<std::vector<std::string>> names = part_directory_->list_names();
  if (names.status().code() == ErrorCode::kNotFound) return std::vector<std::string>();
  RETURN_IF_ERROR(names.status());
  std::erase_if(*names, [&](const std::string& name) { return !name.starts_with(name_prefix); });
  return names;
}

void PredictionOutput::remove_parts(std::string_view name_prefix) const {
  const auto remove_files = [&]() -> Status {
    if (is_local() && name_prefix.empty()) {
      return base::get_posix_file_system().remove_path(part_location_);
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_parts(name_prefix));
    return base::run_parallel_tasks(names.size(), base::kIoThreadCount, [&](uint64_t index) {
      return part_directory_->remove_file(names[index]);
    });
  };
  const Status status = remove_files();
  if (!status.ok()) spdlog::warn("cannot remove {}: {}", part_location_, status.message());
}

void PredictionOutput::remove_job_parts(uint64_t job_id) const {
  remove_parts(models::get_prediction_part_prefix(job_id));
}

void PredictionOutput::remove_all_parts() const { remove_parts(""); }

}  // namespace spotps::submit

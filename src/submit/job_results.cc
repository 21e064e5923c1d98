#include "submit/job_results.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "base/file_system.h"
#include "models/store/model_input.h"
#include "models/workload.h"
#include "submit/commit_history.h"
#include "submit/custom_validation.h"
#include "submit/prepare_job.h"
#include "submit/shard_export.h"
#include "submit/validation.h"

namespace spotps::submit {
namespace {

constexpr base::Duration kFinishTimeout = std::chrono::seconds(30);

class ResultWriter {
 public:
  ResultWriter(const RunOptions& options, client::OperatorClient& client, const pb::JobReply& job)
      : options_(options),
        client_(client),
        job_(job),
        partial_directory_(get_model_directory(options.output_directory) + ".partial") {}

  Status write_results(RunMeasurements measurements) {
    const base::TimePoint export_start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(workload_, models::parse_workload(job_.spec().workload()));
    ASSIGN_OR_RETURN(const pb::JobStatus status,
                     client_.fetch_status(false, options_.outage_timeout));
    RETURN_IF_ERROR(fail_job_if_invalid(check_has_rows(status)));

    RETURN_IF_ERROR(files_.remove_path(partial_directory_));
    RETURN_IF_ERROR(files_.create_directories(partial_directory_));
    const absl::Cleanup remove_partial_model = [this] {
      static_cast<void>(files_.remove_path(partial_directory_));
    };
    ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, write_model(status));
    RETURN_IF_ERROR(write_commit_history(client_, status.job_id(), status.committed_unit_count(),
                                         options_.outage_timeout,
                                         options_.output_directory + "/commits.tsv"));
    measurements.export_seconds = get_seconds_since(export_start_time);

    const base::TimePoint evaluation_start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const protocol::Json validation, evaluate_model(status));
    measurements.evaluation_seconds = get_seconds_since(evaluation_start_time);
    measurements.wall_seconds = get_seconds_since(options_.start_time);
    return publish_results(make_report(status, metadata, measurements, validation));
  }

 private:
  Status check_has_rows(const pb::JobStatus& status) const {
    if (!workload_.has_manifest() || workload_.model().kind() == pb::MODEL_CUSTOM ||
        status.totals().example_count() > 0) {
      return {};
    }
    return make_error(ErrorCode::kFailedPrecondition, "the input has no usable rows ({} malformed)",
                      status.totals().bad_row_count());
  }

  // kFailedPrecondition recurs on every retry, so the job must not stay sealed. Returns status.
  Status fail_job_if_invalid(const Status& status) {
    if (status.code() != ErrorCode::kFailedPrecondition) return status;
    const Status finish_status = finish_job(client_, job_.spec().job_id(), status.message());
    if (!finish_status.ok()) spdlog::warn("cannot log the failure: {}", finish_status.message());
    pb::JobStatus failed_status;
    failed_status.set_phase(pb::PHASE_FAILED);
    options_.on_status(failed_status);
    return status;
  }

  Result<pb::ModelMetadata> write_model(const pb::JobStatus& status) {
    const pb::JobSpec& spec = job_.spec();
    if (models::is_predictive(workload_.model().kind()))
      index_.emplace(spec.tables(0), job_.shard_map().shards_size());
    const auto tables =
        export_shards(options_, job_, partial_directory_,
                      [this](const pb::ModelPart& part) { return index_part(part); });
    RETURN_IF_ERROR(fail_job_if_invalid(tables.status()));
    pb::ModelMetadata metadata;
    metadata.set_job_id(spec.job_id());
    metadata.set_model(spec.model());
    metadata.set_example_count(spec.initial_example_count() + status.totals().example_count());
    *metadata.mutable_model_settings() = workload_.model();
    *metadata.mutable_input_schema() = models::get_model_schema(workload_);
    *metadata.mutable_job_settings() = spec.settings();
    metadata.set_shard_count(job_.shard_map().shards_size());
    metadata.mutable_tables()->Assign(tables->begin(), tables->end());
    // Also syncs the directory, and with it the parts' names.
    RETURN_IF_ERROR(models::write_model_metadata(partial_directory_, metadata));
    return metadata;
  }

  // Runs while other shards are being transferred. It reads the file as written, so the evaluation
  // is that of the exported model.
  Status index_part(const pb::ModelPart& part) {
    if (!index_) return {};
    ASSIGN_OR_RETURN(models::MappedPart mapped_part,
                     models::map_part(partial_directory_, job_.spec().tables(0), part));
    index_->add_part(part.shard(), std::move(mapped_part));
    return {};
  }

  Result<protocol::Json> evaluate_model(const pb::JobStatus& status) {
    if (!index_) return make_custom_validation(workload_, status);
    const models::ModelScorer scorer(workload_.model(), *std::move(index_));
    RETURN_IF_ERROR(fail_job_if_invalid(models::check_convergence(job_.spec(), scorer)));
    if (options_.validation_paths.empty()) return protocol::Json::object();
    const auto manifest = make_validation_manifest(options_, job_.spec());
    RETURN_IF_ERROR(name_option("--validation", manifest.status()));
    auto validation = validate_model(scorer, *manifest);
    RETURN_IF_ERROR(name_option("--validation", validation.status()));
    return validation;
  }

  Status publish_results(const protocol::Json& report) {
    const std::string& output_directory = options_.output_directory;
    const std::string model_directory = get_model_directory(output_directory);
    RETURN_IF_ERROR(files_.remove_path(get_validation_scratch_directory(options_)));
    RETURN_IF_ERROR(files_.write_file_atomically(output_directory + "/report.json",
                                                 protocol::format_json(report)));
    RETURN_IF_ERROR(files_.rename_path(partial_directory_, model_directory));
    RETURN_IF_ERROR(files_.sync_directory(output_directory));
    const std::string summary =
        fmt::format("{}Model: {}\n", format_report_summary(report), model_directory);
    std::fputs(summary.c_str(), stderr);
    return {};
  }

  base::FileSystem& files_ = base::get_posix_file_system();
  const RunOptions& options_;
  client::OperatorClient& client_;
  const pb::JobReply& job_;
  const std::string partial_directory_;
  pb::Workload workload_;
  std::optional<models::TableIndex> index_;  // Of a predictive model's only table.
};

}  // namespace

std::string get_model_directory(const std::string& output_directory) {
  return output_directory + (output_directory.ends_with('/') ? "model" : "/model");
}

Status write_job_results(const RunOptions& options, client::OperatorClient& client,
                         const pb::JobReply& job, RunMeasurements measurements) {
  return ResultWriter(options, client, job).write_results(measurements);
}

Status finish_job(client::OperatorClient& client, uint64_t job_id,
                  const std::string& failure_reason) {
  const auto action =
      failure_reason.empty() ? pb::ControlRequest::MARK_EXPORTED : pb::ControlRequest::FAIL;
  return client
      .control_job(job_id, client::make_control_request(action, failure_reason), kFinishTimeout)
      .status();
}

}  // namespace spotps::submit

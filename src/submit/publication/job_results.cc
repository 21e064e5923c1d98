#include "submit/publication/job_results.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

#include "base/file_system.h"
#include "base/step_timer.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/quality_gate.h"
#include "submit/evaluation/recorded_quality.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/export/commit_history.h"
#include "submit/export/model_metadata.h"
#include "submit/export/shard_export.h"
#include "submit/export/shard_holders.h"
#include "submit/job_errors.h"
#include "submit/output/job_output.h"
#include "submit/output/mount_watchdog.h"
#include "submit/planning/job_command.h"
#include "submit/publication/job_files.h"
#include "submit/resume/input_check.h"
#include "submit/resume/model_identity.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

constexpr base::Duration kFinishTimeout = std::chrono::seconds(30);

class ResultWriter {
 public:
  ResultWriter(const SubmitterOptions& options, client::OperatorClient& client,
               const pb::JobReply& job, const pb::Workload& workload, JobOutput& output)
      : options_(options), client_(client), job_(job), workload_(workload), output_(output) {}

  Status write_results(ValidationPrefetch& validation, JobMeasurements measurements) {
    const base::TimePoint export_start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const pb::JobStatus status,
                     client_.fetch_status(false, options_.outage_timeout));
    // The gate would take the reason of a pause for that of an early seal.
    pb::JobReply present_job;
    present_job.mutable_spec()->set_job_id(status.job_id());
    present_job.set_phase(status.phase());
    RETURN_IF_ERROR(check_is_sealed(present_job, job_.spec().job_id()));
    if (const Status verdict = check_has_rows(status); !verdict.ok()) return fail_job(verdict);

    BackgroundTask<Result<Evaluation>> evaluation_task(
        options_, [&](const SubmitterOptions& options) {
          Result<Evaluation> evaluation =
              evaluate_model(options, job_, workload_, status, validation);
          measurements.evaluation_seconds = get_seconds_since(export_start_time);
          return evaluation;
        });
    BackgroundTask<Result<std::string>> history_task(
        options_, [&](const SubmitterOptions& options) -> Result<std::string> {
          ASSIGN_OR_RETURN(const auto client,
                           client::OperatorClient::create(options.cluster, options.stop_token));
          // A job that was sealed early has a reason, and its model is never published.
          return fetch_commit_history(options, *client, job_.spec(), status.committed_unit_count(),
                                      /*must_be_complete=*/status.failure_reason().empty());
        });
    BackgroundTask<Status> input_task(options_, [&](const SubmitterOptions& options) {
      return check_input_before_publishing(options, job_.spec(), workload_);
    });
    ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, write_parts(status));
    RETURN_IF_ERROR(input_task.take_value());
    ASSIGN_OR_RETURN(const std::string history, history_task.take_value());
    measurements.export_seconds = get_seconds_since(export_start_time);
    ASSIGN_OR_RETURN(const Evaluation evaluation, evaluation_task.take_value());
    measurements.wall_seconds = get_seconds_since(options_.start_time);
    protocol::Json report = make_report(status, metadata, measurements, evaluation.validation);
    report.update(make_input_report(workload_));
    report["gate_result"] = evaluation.get_result_name();
    const bool is_rejected = !evaluation.rejection_reason.empty();
    if (is_rejected) report["rejection_reason"] = evaluation.rejection_reason;
    RETURN_IF_ERROR(write_report(report, history));
    return is_rejected ? reject_model(metadata, evaluation.rejection_reason)
                       : publish_model(metadata);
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

  // Only for a verdict on the model, which recurs on every retry: the servers delete the job's
  // files. Returns status.
  Status fail_job(const Status& status) {
    const Status finish_status =
        finish_job(options_, client_, job_.spec().job_id(), status.message());
    if (!finish_status.ok()) spdlog::warn("cannot log the failure: {}", finish_status.message());
    pb::JobStatus failed_status;
    failed_status.set_phase(pb::PHASE_FAILED);
    options_.on_status(failed_status);
    return status;
  }

  Result<pb::ModelMetadata> write_parts(const pb::JobStatus& status) {
    const base::StepTimer timer("exporting the shards");
    RETURN_IF_ERROR(output_.begin_export());
    const auto tables = export_shards(options_, job_, output_.get_part_directory());
    if (tables.status().code() == table::kValueNotFinite) return fail_job(tables.status());
    RETURN_IF_ERROR(tables.status());
    pb::ModelMetadata metadata = make_model_metadata(job_, workload_, status.totals(), *tables);
    store_prediction_use(status, metadata);
    store_validated_quality(workload_, status, metadata);
    store_unranked_labels(options_, job_.spec(), status, metadata);
    store_model_identity(options_.command_identity, job_.spec(), metadata);
    return metadata;
  }

  Status write_report(const protocol::Json& report, const std::string& history) {
    const base::StepTimer timer("writing the report");
    RETURN_IF_ERROR(
        output_.write_reports({job_.spec().job_id(), history, protocol::format_json(report)}));
    std::fputs(format_report_summary(report).c_str(), stderr);
    return base::get_posix_file_system().remove_path(get_validation_scratch_directory(options_));
  }

  Status publish_model(const pb::ModelMetadata& metadata) {
    const base::StepTimer timer("publishing");
    // A cancel that precedes this record in the log leaves no model.
    ASSIGN_OR_RETURN(
        const pb::JobReply job,
        client_.control_job(metadata.job_id(),
                            client::make_control_request(pb::ControlRequest::START_PUBLISHING),
                            options_.outage_timeout));
    RETURN_IF_ERROR(check_is_sealed(job, metadata.job_id()));
    ASSIGN_OR_RETURN(const std::string location, output_.publish_model(metadata));
    std::fputs(fmt::format("Model: {}\n", location).c_str(), stderr);
    return {};
  }

  Status reject_model(const pb::ModelMetadata& metadata, const std::string& reason) {
    ASSIGN_OR_RETURN(const std::string location, output_.keep_rejected_model(metadata));
    return fail_job(make_error(kModelRejected, "{}. The rejected model is {}", reason, location));
  }

  const SubmitterOptions& options_;
  client::OperatorClient& client_;
  const pb::JobReply& job_;
  const pb::Workload& workload_;
  JobOutput& output_;
};

}  // namespace

Status write_job_results(const SubmitterOptions& options, client::OperatorClient& client,
                         const pb::JobReply& job, const pb::Workload& workload,
                         ValidationPrefetch& validation, JobMeasurements measurements) {
  const MountWatchdog watchdog(options);
  ASSIGN_OR_RETURN(const auto output, JobOutput::open(options));
  return ResultWriter(options, client, job, workload, *output)
      .write_results(validation, std::move(measurements));
}

Status check_owns_job(const SubmitterOptions& options, const pb::JobSpec& spec) {
  const uint64_t output_hash = spec.submission().output_hash();
  if (output_hash == 0 || output_hash == hash_output_location(options)) return {};
  return make_error(kOtherJobUnfinished, "a command with another --output has resumed job {}",
                    spec.job_id());
}

Status finish_job(const SubmitterOptions& options, client::OperatorClient& client, uint64_t job_id,
                  const std::string& failure_reason) {
  const base::StepTimer timer("ending the job");
  const base::Duration timeout = std::max(kFinishTimeout, options.outage_timeout);
  ASSIGN_OR_RETURN(const pb::JobReply job, client.fetch_job(job_id, timeout));
  RETURN_IF_ERROR(check_owns_job(options, job.spec()));
  const auto action =
      failure_reason.empty() ? pb::ControlRequest::MARK_EXPORTED : pb::ControlRequest::FAIL;
  RETURN_IF_ERROR(
      client.control_job(job_id, client::make_control_request(action, failure_reason), timeout)
          .status());
  if (failure_reason.empty()) remove_job_files(options, job.spec());
  return {};
}

}  // namespace spotps::submit

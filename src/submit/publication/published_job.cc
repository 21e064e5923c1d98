#include "submit/publication/published_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/text_format.h"
#include "models/store/stored_model.h"
#include "protocol/job_state.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"
#include "submit/publication/job_files.h"
#include "submit/publication/job_results.h"
#include "submit/resume/model_identity.h"

namespace spotps::submit {
namespace {

// Returns whether spec is a second job of the command, and on the input, that metadata records.
bool is_duplicate_job(const SubmitterOptions& options, const pb::JobSpec& spec,
                      const pb::ModelMetadata& metadata) {
  const auto& settings = metadata.job_settings();
  return spec.command_fingerprint() == options.command_identity.command_fingerprint &&
         check_model_identity(options, metadata, "").ok() &&
         std::ranges::all_of(spec.settings(), [&](const auto& entry) {
           return settings.contains(entry.first) && settings.at(entry.first) == entry.second;
         });
}

// A command may have crashed between the model's publication and the log record, or have submitted
// its job after its duplicate's publication. A restore of etcd may have revived the job.
Status finish_job_if_sealed(const SubmitterOptions& options, const pb::ModelMetadata& metadata) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  const base::Duration timeout = std::min(options.outage_timeout, kOptionalRequestTimeout);
  ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(0, timeout));
  const uint64_t job_id = job.spec().job_id();
  const bool is_sealed = job.phase() == pb::PHASE_SEALED;
  const bool is_published = job_id == metadata.job_id();
  if (!protocol::is_unfinished(job.phase())) return {};
  // A restored job pauses if the publication removes its snapshot before the load.
  const bool is_stopped = is_sealed || job.phase() == pb::PHASE_PAUSED;
  if (!is_published && !(is_stopped && is_duplicate_job(options, job.spec(), metadata))) return {};
  RETURN_IF_ERROR(check_owns_job(options, job.spec()));
  if (is_published && is_sealed) return finish_job(options, *client, job_id, "");
  spdlog::info("cancelling job {}, which repeats the published job {}", job_id, metadata.job_id());
  const auto request = client::make_control_request(pb::ControlRequest::CANCEL);
  RETURN_IF_ERROR(client->control_job(job_id, request, timeout).status());
  remove_job_files(options, job.spec());
  return {};
}

}  // namespace

Result<uint64_t> confirm_published_model(const SubmitterOptions& options) {
  ASSIGN_OR_RETURN(const auto output, JobOutput::open(options));
  const std::string location = output->get_model_location();
  const Result<models::ModelFiles> model = models::find_model_files(location);
  const Status status =
      model.ok() ? check_parts_exist(*model->directory, model->metadata) : model.status();
  if (!status.ok()) {
    return make_error(status.code(), "{} already exists, and cannot be read: {}", location,
                      status.message());
  }
  RETURN_IF_ERROR(output->restore_reports(model->metadata.job_id()));
  RETURN_IF_ERROR(base::get_posix_file_system().sync_directory(options.output_directory));
  if (!options.cluster.coordinators.empty()) {
    warn_if_unfinished(finish_job_if_sealed(options, model->metadata));
  }
  RETURN_IF_ERROR(check_model_identity(options, model->metadata, location));
  remove_all_snapshots(options);  // That command may have crashed.
  base::print_diagnostic("This command has already published its model.\nModel: {}\n", location);
  return model->metadata.job_id();
}

Result<std::optional<uint64_t>> find_published_job(const SubmitterOptions& options) {
  ASSIGN_OR_RETURN(const auto output, JobOutput::open(options));
  ASSIGN_OR_RETURN(const bool has_model, output->has_model());
  if (!has_model) return std::optional<uint64_t>();
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata,
                   models::read_model_metadata(output->get_model_location()));
  return std::optional(metadata.job_id());
}

Status confirm_model_of_job(SubmitterOptions options, uint64_t job_id) {
  options.job_id = job_id;
  return confirm_published_model(options).status();
}

void warn_if_unfinished(const Status& finish_status) {
  if (finish_status.ok()) return;
  spdlog::warn(
      "the end of the job may not be logged; repeat the command if the cluster keeps the job: {}",
      finish_status.message());
}

}  // namespace spotps::submit

#include "submit/snapshots/restore.h"

#include <spdlog/spdlog.h>

#include "models/store/stored_model.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "submit/job_errors.h"
#include "submit/output/snapshot_store.h"
#include "submit/resume/job_resume.h"
#include "submit/resume/model_identity.h"
#include "submit/snapshots/snapshot_files.h"

namespace spotps::submit {
namespace {

// Any other error, such as an outage of the store, says nothing about the snapshot.
bool is_corruption(const Status& error) {
  return error.code() == ErrorCode::kDataLoss || error.code() == ErrorCode::kNotFound ||
         error.code() == ErrorCode::kInvalidArgument ||
         error.code() == ErrorCode::kFailedPrecondition;
}

Result<std::vector<SnapshotEntry>> list_complete_snapshots(const SubmitterOptions& run) {
  Result<std::vector<SnapshotEntry>> entries = SnapshotStore(run).list_snapshots();
  // A job without snapshots needs no permission to list its output.
  if (entries.status().code() == ErrorCode::kPermissionDenied && !run.restores_snapshot) {
    spdlog::warn("cannot look for snapshots: {}", entries.status().message());
    return std::vector<SnapshotEntry>();
  }
  if (entries.ok()) std::erase_if(*entries, std::not_fn(&SnapshotEntry::is_complete));
  return entries;
}

// A job that has ended without a submitter has left its snapshots.
Result<bool> has_job_ended(const SubmitterOptions& run, const pb::JobSpec& spec) {
  if (run.cluster.coordinators.empty()) return false;  // `train` has no cluster yet.
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(run.cluster, run.stop_token));
  pb::Message request;
  request.mutable_job_request()->set_ended_job_id(spec.job_id());
  ASSIGN_OR_RETURN(const pb::Message reply,
                   client->call_coordinator(request, pb::Message::kJobReply, run.outage_timeout));
  const pb::JobReply& job = reply.job_reply();
  if (protocol::get_original_job_id(job.spec()) == protocol::get_original_job_id(spec)) {
    return job.failure_reason() != protocol::kReplacedJobReason;
  }
  return job.ended_job_phase() != pb::PHASE_NO_JOB;
}

Status check_is_restorable(const SubmitterOptions& run, const pb::JobSpec& spec,
                           const pb::JobSpec* replaced_spec) {
  if (replaced_spec != nullptr &&
      protocol::get_original_job_id(*replaced_spec) != protocol::get_original_job_id(spec)) {
    return make_error(kOtherJobUnfinished, "the unfinished job is {}", replaced_spec->job_id());
  }
  if (run.restores_snapshot) return {};
  ASSIGN_OR_RETURN(const bool has_ended, has_job_ended(run, spec));
  return has_ended ? Status(kOtherJobUnfinished, "that job has ended") : Status();
}

// Unless the command asks for the old job, or that still exists, the user may have discarded it. A
// restore must then give the model that a new job would.
Result<pb::JobSpec> revise_snapshot_spec(const JobCommand& command, const pb::JobSpec& spec,
                                         const pb::JobSpec* replaced_spec) {
  const SubmitterOptions& run = command.run;
  RETURN_IF_ERROR(check_is_restorable(run, spec, replaced_spec));
  const bool replaces_new_job =
      replaced_spec == nullptr && !run.restores_snapshot && run.job_id == 0;
  ASSIGN_OR_RETURN(pb::JobSpec revised_spec,
                   revise_stored_spec(command, spec, {.requires_current_input = replaces_new_job}));
  if (!replaces_new_job) return revised_spec;
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata,
                   models::read_model_metadata(spec.restore().location()));
  if (has_worker_command(run.command_identity, metadata)) return revised_spec;
  return Status(kOtherJobUnfinished, "its command had another --worker-command");
}

void assign_new_job_id(const pb::JobSpec* replaced_spec, pb::JobSpec& spec) {
  auto& job_ids = *spec.mutable_restore()->mutable_previous_job_ids();
  const auto add_job_id = [&](uint64_t job_id) {
    if (std::ranges::count(job_ids, job_id) == 0) job_ids.Add(job_id);
  };
  add_job_id(spec.job_id());
  if (replaced_spec != nullptr) {
    std::ranges::for_each(replaced_spec->restore().previous_job_ids(), add_job_id);
    add_job_id(replaced_spec->job_id());
  }
  spec.set_job_id(generate_job_id());
}

// Returns nullopt, after a warning, if the snapshot is not usable.
Result<std::optional<pb::JobSpec>> open_snapshot(const JobCommand& command,
                                                 const SnapshotEntry& entry,
                                                 const pb::JobSpec* replaced_spec) {
  const SnapshotStore store(command.run);
  const std::string location = store.locate_snapshot(entry.name);
  const auto skip_if_corrupt = [&](const Status& error) -> Result<std::optional<pb::JobSpec>> {
    if (!is_corruption(error)) return error;
    spdlog::warn("snapshot {} is corrupt, and is not used: {}", location, error.message());
    return std::optional<pb::JobSpec>();
  };
  Result<pb::JobSpec> spec = read_snapshot_job(location, store.get_retry_policy());
  if (!spec.ok()) return skip_if_corrupt(spec.status());
  spec = revise_snapshot_spec(command, *spec, replaced_spec);
  if (spec.status().code() == kOtherJobUnfinished) {
    spdlog::warn("snapshot {} is not of this command's job, and is not used: {}", location,
                 spec.status().message());
    return std::optional<pb::JobSpec>();
  }
  RETURN_IF_ERROR(name_option("snapshot " + location, spec.status()));
  spdlog::info("verifying snapshot {}", location);
  // The load verifies every block, and a pause then names --restore. That option also cancels a
  // job, so only it is worth passing a large snapshot through this machine.
  constexpr uint64_t kSampledBlockCount = 256;
  const uint64_t max_block_count = command.run.restores_snapshot ? UINT64_MAX : kSampledBlockCount;
  if (const Status error = verify_snapshot_rows(*spec, max_block_count, store.get_retry_policy());
      !error.ok()) {
    return skip_if_corrupt(error);
  }
  return std::optional(*std::move(spec));
}

}  // namespace

Result<std::optional<pb::JobSpec>> plan_restore(const JobCommand& command,
                                                const pb::JobSpec* replaced_spec) {
  ASSIGN_OR_RETURN(const auto entries, list_complete_snapshots(command.run));
  for (const SnapshotEntry& entry : entries) {
    ASSIGN_OR_RETURN(auto spec, open_snapshot(command, entry, replaced_spec));
    if (!spec) continue;
    RETURN_IF_ERROR(SnapshotStore(command.run).mark_restored(entry.name));
    assign_new_job_id(replaced_spec, *spec);
    plan_shards(command.job, *spec);
    spdlog::info("job {} restores snapshot {}, with {} of {} units", spec->job_id(),
                 spec->restore().location(), protocol::count_restored_units(*spec),
                 spec->clock_count() * spec->partition_count());
    return spec;
  }
  if (!command.run.restores_snapshot) return std::optional<pb::JobSpec>();
  return make_error(ErrorCode::kNotFound, "--restore: {} has no usable snapshot of this job",
                    SnapshotStore(command.run).locate_snapshot(""));
}

Result<std::optional<pb::JobSpec>> plan_restore_on_cluster(const JobCommand& command) {
  const SubmitterOptions& run = command.run;
  ASSIGN_OR_RETURN(const auto entries, list_complete_snapshots(run));
  if (entries.empty() && !run.restores_snapshot) return std::optional<pb::JobSpec>();
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(run.cluster, run.stop_token));
  ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(0, run.outage_timeout));
  const bool is_unfinished = protocol::is_unfinished(job.phase());
  if (is_unfinished) {
    if (!run.restores_snapshot) return std::optional<pb::JobSpec>();
    RETURN_IF_ERROR(
        make_resumed_spec(command, job.spec(), job.phase() == pb::PHASE_SEALED).status());
  }
  ASSIGN_OR_RETURN(auto spec, plan_restore(command, is_unfinished ? &job.spec() : nullptr));
  if (spec) spec->set_previous_job_id(job.spec().job_id());
  if (!is_unfinished) return spec;
  spdlog::info("cancelling job {}; its commits after the snapshot are lost", job.spec().job_id());
  const auto request = client::make_control_request(pb::ControlRequest::CANCEL_FOR_RESTORE);
  RETURN_IF_ERROR(client->control_job(job.spec().job_id(), request, run.outage_timeout).status());
  return spec;
}

}  // namespace spotps::submit

#include "submit/snapshots/restore.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/interruptible_sleep.h"
#include "models/store/stored_model.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "submit/evaluation/quality_gate.h"
#include "submit/job_errors.h"
#include "submit/output/snapshot_store.h"
#include "submit/preparation/prepare_job.h"
#include "submit/resume/job_resume.h"
#include "submit/resume/model_identity.h"
#include "submit/snapshots/job_cleanup.h"
#include "submit/snapshots/snapshot_files.h"

namespace spotps::submit {
namespace {

// Any other error, such as an outage of the store or a later format, says nothing about the
// snapshot.
bool is_corruption(const Status& error) {
  return error.code() == ErrorCode::kDataLoss || error.code() == ErrorCode::kNotFound ||
         error.code() == ErrorCode::kInvalidArgument;
}

// The store's client repeats only transient errors, but a new policy also takes time to apply.
Result<std::vector<SnapshotEntry>> list_snapshots(const SubmitterOptions& run) {
  constexpr int kMaxAttemptCount = 3;
  constexpr base::Duration kRetryDelay = std::chrono::seconds(1);
  for (int attempt_count = 1;; ++attempt_count) {
    Result<std::vector<SnapshotEntry>> entries = SnapshotStore(run).list_snapshots();
    if (entries.ok()) return entries;
    const ErrorCode code = entries.status().code();
    if (attempt_count < kMaxAttemptCount && code != ErrorCode::kUnavailable &&
        base::sleep_unless_stopped(kRetryDelay, run.stop_token)) {
      continue;
    }
    const Status error = name_option("cannot look for snapshots", entries.status());
    if (code != ErrorCode::kPermissionDenied || is_restore_requested(run)) return error;
    // A command that uses no snapshots needs no permission to list them.
    if (run.snapshot_interval == base::Duration::zero()) {
      spdlog::warn("{}", error.message());
      return std::vector<SnapshotEntry>();
    }
    return make_error(code,
                      "{}. Allow that listing, or start from the beginning without snapshots, with "
                      "--snapshot-interval-seconds 0",
                      error.message());
  }
}

bool has_complete_snapshot(const std::vector<SnapshotEntry>& entries) {
  return std::ranges::any_of(entries, &SnapshotEntry::is_complete);
}

// A job that has ended without a submitter has left its snapshots. If other clusters have continued
// the job, their jobs count instead: an operator cancels the outdated one.
Result<bool> has_job_ended(const SubmitterOptions& run, const std::vector<SnapshotEntry>& entries,
                           uint64_t job_id) {
  if (run.cluster.coordinators.empty()) return false;  // `train` has no cluster yet.
  bool has_successor = false;
  for (const SnapshotEntry& entry : entries) {
    if (entry.job_id != job_id) continue;
    std::vector<SnapshotEntry> other_entries = entries;
    std::erase_if(other_entries,
                  [&](const SnapshotEntry& other) { return other.job_id == job_id; });
    for (const uint64_t successor_id : entry.successor_job_ids) {
      has_successor = true;
      ASSIGN_OR_RETURN(const bool has_ended, has_job_ended(run, other_entries, successor_id));
      if (has_ended) return true;
    }
  }
  if (has_successor) return false;
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(run.cluster, run.stop_token));
  ASSIGN_OR_RETURN(const pb::JobReply job, fetch_job_outcome(*client, job_id, run.outage_timeout));
  if (job.spec().job_id() == job_id || protocol::is_successor_of(job.spec(), job_id)) {
    return job.failure_reason() != protocol::kReplacedJobReason;
  }
  return job.ended_job_phase() != pb::PHASE_NO_JOB;
}

Status check_is_restorable(const SubmitterOptions& run, const std::vector<SnapshotEntry>& entries,
                           const pb::JobSpec& spec, const pb::JobSpec* replaced_spec) {
  if (replaced_spec != nullptr &&
      protocol::get_original_job_id(*replaced_spec) != protocol::get_original_job_id(spec)) {
    return make_error(kOtherJobUnfinished, "the unfinished job is {}", replaced_spec->job_id());
  }
  if (run.restores_snapshot) return {};
  ASSIGN_OR_RETURN(const bool has_ended, has_job_ended(run, entries, spec.job_id()));
  return has_ended ? Status(kOtherJobUnfinished, "that job has ended") : Status();
}

Result<pb::JobSpec> revise_snapshot_spec(const JobCommand& command, const pb::JobSpec& spec,
                                         const pb::JobSpec* replaced_spec) {
  const SubmitterOptions& run = command.run;
  const bool replaces_new_job = replaced_spec == nullptr && !is_restore_requested(run);
  if (replaces_new_job) {
    ASSIGN_OR_RETURN(const pb::ModelMetadata metadata,
                     models::read_model_metadata(spec.restore().location()));
    if (!has_worker_command(run.command_identity, metadata)) {
      return Status(kOtherJobUnfinished, "its command had another --worker-command");
    }
  }
  Result<pb::JobSpec> revised_spec =
      revise_stored_spec(command, spec, {.requires_current_input = replaces_new_job});
  if (!revised_spec.ok()) {
    return replaces_new_job && revised_spec.status().code() != kOtherJobUnfinished
               ? explain_restore_error(run, revised_spec.status())
               : revised_spec.status();
  }
  RETURN_IF_ERROR(validate_quality_limits(run.quality_limits, *revised_spec));
  RETURN_IF_ERROR(add_init_model_comparison(run, *revised_spec));
  return revised_spec;
}

// Makes the snapshot's spec name the jobs that a restore continues. Among them is the job of
// --job-id if that has itself restored a snapshot of the same job.
void add_previous_job_ids(const SubmitterOptions& run, const std::vector<SnapshotEntry>& entries,
                          const pb::JobSpec* replaced_spec, pb::JobSpec& spec) {
  const auto add_job_id = [&](uint64_t job_id) {
    if (!protocol::is_successor_of(spec, job_id))
      spec.mutable_restore()->add_previous_job_ids(job_id);
  };
  add_job_id(spec.job_id());
  if (replaced_spec != nullptr) {
    std::ranges::for_each(replaced_spec->restore().previous_job_ids(), add_job_id);
    add_job_id(replaced_spec->job_id());
  }
  for (const SnapshotEntry& entry : entries) {
    if (entry.job_id == spec.job_id() &&
        std::ranges::count(entry.successor_job_ids, run.job_id) > 0) {
      add_job_id(run.job_id);
    }
  }
}

// Returns nullopt, after a warning, if the snapshot is not usable. Sets has_missing_file if that is
// the reason.
Result<std::optional<pb::JobSpec>> open_snapshot(const JobCommand& command,
                                                 const std::vector<SnapshotEntry>& entries,
                                                 const SnapshotEntry& entry,
                                                 const pb::JobSpec* replaced_spec,
                                                 bool& has_missing_file) {
  const SnapshotStore store(command.run);
  const std::string location = store.locate_snapshot(entry.name);
  const auto skip_if_corrupt = [&](const Status& error) -> Result<std::optional<pb::JobSpec>> {
    if (!is_corruption(error)) return error;
    has_missing_file |= error.code() == ErrorCode::kNotFound;
    spdlog::warn("snapshot {} is corrupt, and is not used: {}", location, error.message());
    return std::optional<pb::JobSpec>();
  };
  Result<pb::JobSpec> spec = read_snapshot_job(location, store.get_retry_policy());
  if (!spec.ok()) return skip_if_corrupt(spec.status());
  const Status status = check_is_restorable(command.run, entries, *spec, replaced_spec);
  add_previous_job_ids(command.run, entries, replaced_spec, *spec);
  spec = status.ok() ? revise_snapshot_spec(command, *spec, replaced_spec) : status;
  if (spec.status().code() == kOtherJobUnfinished) {
    spdlog::warn("snapshot {} is not of this command's job, and is not used: {}", location,
                 spec.status().message());
    return std::optional<pb::JobSpec>();
  }
  RETURN_IF_ERROR(name_option("snapshot " + location, spec.status()));
  spdlog::info("verifying snapshot {}", location);
  // The load verifies every block, and a pause then names --restore. That option also replaces a
  // job, so only it is worth passing a large snapshot through this machine.
  constexpr uint64_t kSampledBlockCount = 256;
  const uint64_t max_block_count = command.run.restores_snapshot ? UINT64_MAX : kSampledBlockCount;
  if (const Status error = verify_snapshot_rows(*spec, max_block_count, store.get_retry_policy());
      !error.ok()) {
    return skip_if_corrupt(error);
  }
  return std::optional(*std::move(spec));
}

// Returns nullopt if no snapshot is usable.
Result<std::optional<pb::JobSpec>> open_newest_snapshot(const JobCommand& command,
                                                        std::vector<SnapshotEntry> entries,
                                                        const pb::JobSpec* replaced_spec) {
  // A job that still runs may have removed the listed snapshots in favor of newer ones.
  std::set<std::string> tried_names;
  while (true) {
    bool has_missing_file = false;
    for (const SnapshotEntry& entry : entries) {
      if (!entry.is_complete || !tried_names.insert(entry.name).second) continue;
      ASSIGN_OR_RETURN(auto spec,
                       open_snapshot(command, entries, entry, replaced_spec, has_missing_file));
      if (spec) return spec;
    }
    if (!has_missing_file) return std::optional<pb::JobSpec>();
    ASSIGN_OR_RETURN(entries, list_snapshots(command.run));
  }
}

Result<std::optional<pb::JobSpec>> plan_from_entries(const JobCommand& command,
                                                     const std::vector<SnapshotEntry>& entries,
                                                     const pb::JobSpec* replaced_spec) {
  ASSIGN_OR_RETURN(auto spec, open_newest_snapshot(command, entries, replaced_spec));
  if (spec) {
    spec->set_job_id(generate_job_id());
    plan_shards(command.job, *spec);
  }
  if (spec || !command.run.restores_snapshot) return spec;
  return make_error(ErrorCode::kNotFound, "--restore: {} has no usable snapshot of this job",
                    SnapshotStore(command.run).locate_snapshot(""));
}

}  // namespace

Result<std::optional<pb::JobSpec>> plan_restore(const JobCommand& command,
                                                const pb::JobSpec* replaced_spec) {
  ASSIGN_OR_RETURN(const auto entries, list_snapshots(command.run));
  return plan_from_entries(command, entries, replaced_spec);
}

Result<std::optional<pb::JobSpec>> plan_restore_on_cluster(const JobCommand& command) {
  const SubmitterOptions& run = command.run;
  const Result<std::vector<SnapshotEntry>> entries = list_snapshots(run);
  if (entries.ok() && !has_complete_snapshot(*entries) && !run.restores_snapshot) {
    return std::optional<pb::JobSpec>();
  }
  if (entries.status().code() == ErrorCode::kUnavailable) return entries.status();
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(run.cluster, run.stop_token));
  ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(0, run.outage_timeout));
  const bool is_unfinished = protocol::is_unfinished(job.phase());
  if (is_unfinished) {
    if (!run.restores_snapshot) return std::optional<pb::JobSpec>();
    RETURN_IF_ERROR(
        make_resumed_spec(command, job.spec(), job.phase() == pb::PHASE_SEALED).status());
  }
  RETURN_IF_ERROR(entries.status());
  ASSIGN_OR_RETURN(auto spec,
                   plan_from_entries(command, *entries, is_unfinished ? &job.spec() : nullptr));
  if (spec) spec->set_previous_job_id(job.spec().job_id());
  return spec;
}

Status reserve_snapshot(const SubmitterOptions& options, const pb::JobSpec& spec,
                        bool replaces_job) {
  const SnapshotStore store(options);
  const std::string name = get_restored_name(spec);
  const Status status = store.mark_restored(name);
  if (status.code() == ErrorCode::kNotFound) {
    return make_error(options.owns_cluster ? ErrorCode::kNotFound : kPlanOutdated,
                      "snapshot {} has been removed since the planning; --restore chooses another",
                      spec.restore().location());
  }
  RETURN_IF_ERROR(status);
  // The log of a replaced job names its successor.
  return replaces_job ? Status() : store.add_successor(name, spec.job_id());
}

Status explain_restore_error(const SubmitterOptions& options, const Status& error) {
  if (error.ok() || error.code() == ErrorCode::kAborted) return error;
  return make_error(error.code(),
                    "{}\n{} has snapshots of an unfinished job. Add --restore to continue that job "
                    "as it was submitted, or delete that directory to start from the beginning.",
                    error.message(), SnapshotStore(options).locate_snapshot(""));
}

}  // namespace spotps::submit

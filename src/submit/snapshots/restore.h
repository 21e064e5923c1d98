#pragma once

#include <optional>

#include "submit/planning/job_command.h"

namespace spotps::submit {

// Returns a new job that continues the newest usable snapshot in the output, or nullopt if there is
// none and the command has no --restore. A snapshot is usable if the command could resume its job
// (make_resumed_spec) and all its checksums match; a warning names each of the others. It is an
// error if a snapshot cannot be listed, read or compared with the input. Changes no job or
// snapshot.
//
// replaced_spec is the unfinished job that the new one is to replace, or null. Only its snapshots
// count. Unless the command has --restore, those of a job that its cluster has ended do not.
// Without replaced_spec, --restore and --job-id, the job must also have the command's current input
// and --worker-command.
Result<std::optional<pb::JobSpec>> plan_restore(const JobCommand& command,
                                                const pb::JobSpec* replaced_spec);

// As plan_restore, for a standing cluster. Returns nullopt if that has an unfinished job and the
// command has no --restore. With it, the submission of the result replaces that job.
Result<std::optional<pb::JobSpec>> plan_restore_on_cluster(const JobCommand& command);

// Keeps other jobs from removing what the restored job of spec needs. It directly precedes the
// submission. Returns kPlanOutdated if the snapshot has been removed since the planning.
Status reserve_snapshot(const SubmitterOptions& options, const pb::JobSpec& spec,
                        bool replaces_job);

// Returns whether the command names the job that it continues. Otherwise the user may have
// discarded that job, and a restore must give the model that a new job would.
inline bool is_restore_requested(const SubmitterOptions& options) {
  return options.restores_snapshot || options.job_id != 0;
}

// Adds the alternatives to an error that prevents a restore which the command has not requested.
Status explain_restore_error(const SubmitterOptions& options, const Status& error);

}  // namespace spotps::submit

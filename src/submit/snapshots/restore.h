#pragma once

#include <optional>

#include "submit/planning/job_command.h"

namespace spotps::submit {

// Returns a new job that continues the newest usable snapshot in the output, or nullopt if there is
// none and the command has no --restore. A snapshot is usable if the command could resume its job
// (make_resumed_spec) and all its checksums match; a warning names each of the others.
//
// replaced_spec is the unfinished job that the new one is to replace, or null. Only its snapshots
// count. Unless the command has --restore, those of a job that its cluster has ended do not.
// Without replaced_spec, --restore and --job-id, the job must also have the command's current input
// and --worker-command.
Result<std::optional<pb::JobSpec>> plan_restore(const JobCommand& command,
                                                const pb::JobSpec* replaced_spec);

// As plan_restore, for a standing cluster. Returns nullopt if that has an unfinished job and the
// command has no --restore. With it, that job is cancelled once the plan is made.
Result<std::optional<pb::JobSpec>> plan_restore_on_cluster(const JobCommand& command);

}  // namespace spotps::submit

#pragma once

#include "submit/job_command.h"

namespace spotps::submit {

// Plans and prepares a new job, with command.run.init_model_directory as its warm start.
Result<pb::JobSpec> plan_command(const JobCommand& command);

// Like plan_command, but first resolves a pattern of --init-model with select_last_init_model.
Result<pb::JobSpec> make_new_spec(const JobCommand& command, bool may_lack_match = false);

// Returns stored_spec with command's --max-bad-rows, which may be higher, and with its renewed
// URLs and recovered files. Returns kOtherJobUnfinished if command asks for another job.
//
// If command has the job's own --data, --init-model and --output, files may have been added or be
// gone, but not both. Other paths must name the same files as the stored manifest.
Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed);

}  // namespace spotps::submit

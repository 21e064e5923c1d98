#pragma once

#include "submit/planning/plan_job.h"
#include "submit/run_job.h"

namespace spotps::submit {

// What a `train` or `submit` command asks for.
struct JobCommand {
  const JobOptions& job;
  const RunOptions& run;
  std::string scratch_directory;  // See plan_job.
};

// Plans and prepares a new job.
Result<pb::JobSpec> make_new_spec(const JobCommand& command);

// Returns stored_spec with command's --max-bad-rows, which may be higher, and with its renewed
// URLs. Returns kFailedPrecondition if command asks for another job.
//
// If command has the job's own --data, --init-model and --output, files may have been added or be
// gone, but not both. Other paths must name the same files as the stored manifest.
Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec);

// Returns kFailedPrecondition if a file of spec's manifest has changed. A file that cannot be read
// is no error, as the workers may reach it or have finished it; unless is_sealed, it is logged.
Status check_input_is_unchanged(const pb::JobSpec& spec, bool is_sealed);

}  // namespace spotps::submit

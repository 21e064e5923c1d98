#pragma once

#include "submit/planning/job_command.h"

namespace spotps::submit {

// Plans and prepares a new job, with command.run.init_model_directory as its warm start.
Result<pb::JobSpec> plan_command(const JobCommand& command);

// Returns kNotFound if run has --job-id, which never starts a job.
Status check_may_start_job(const SubmitterOptions& run);

// Returns stored_spec with command's --max-bad-rows, which may be higher, and with the present
// locations of its files.
//
// Returns kOtherJobUnfinished unless command is the one that submitted the job, or names it with
// --job-id; and if a recorded file has changed. Without --job-id, the job's files may be gone or
// --data may have others, but not both. Fails if the job cannot apply the command's
// --max-regression.
Result<pb::JobSpec> make_resumed_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed);

struct RevisionOptions {
  bool is_sealed = false;
  // The job must have what a new job of the command would read: the same files of --data and of a
  // custom job's --validation, and the same --init-model if that exists. Input that a new job could
  // not list is an error. A built-in model's --validation is copied again.
  bool requires_current_input = false;
};

// As make_resumed_spec, without advice on an unfinished job in its errors.
Result<pb::JobSpec> revise_stored_spec(const JobCommand& command, const pb::JobSpec& stored_spec,
                                       const RevisionOptions& options);

}  // namespace spotps::submit

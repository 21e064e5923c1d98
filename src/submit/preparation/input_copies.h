#pragma once

#include "models/workload.pb.h"
#include "submit/submitter_options.h"

// The seekable copies of a job's long compressed files. See data/seekable_copy.h.
namespace spotps::submit {

// Makes the copies in --output, unless they exist, and records them in workload. Returns whether
// workload has changed. Fails only if it is interrupted: a job is correct without its copies, and
// its workers report what is wrong with the input.
Result<bool> add_input_copies(const SubmitterOptions& options, pb::Workload& workload);

// Removes the copies in the bucket of --output. The command removes local ones with its scratch
// directory.
Status remove_input_copies(const SubmitterOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit

#pragma once

#include "models/workload.pb.h"
#include "submit/submitter_options.h"

// The files that a job needs in --output: its file list, and its copies of the input and of
// --validation. A restored job shares them with the jobs that it continues, which may still run on
// other clusters. Jobs with the same input share the first two.
//
// The removals ignore errors, and touch only the present --output, because an earlier one may hang.
namespace spotps::submit {

// Writes the files, and makes spec refer to them. Returns the workload, which spec then has packed.
Result<pb::Workload> write_job_files(const SubmitterOptions& options, bool is_sealed,
                                     pb::JobSpec& spec);

// Both are for an output in which no other job can need the files, such as one with a model. The
// first leaves the copy of --validation.
void remove_input_files(const SubmitterOptions& options, const pb::JobSpec& spec);
void remove_job_files(const SubmitterOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit

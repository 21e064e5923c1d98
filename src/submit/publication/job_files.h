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

// For an output in which no other job can need them, such as one with a model.
void remove_job_files(const SubmitterOptions& options, const pb::JobSpec& spec);

// For a job that was cancelled or has failed. Removes its snapshots, its files and
// options.scratch_directory, except for what another job may need. Removes nothing unless the log
// confirms the end and the output can be listed.
void remove_ended_job_files(const SubmitterOptions& options, client::OperatorClient& client,
                            const pb::JobSpec& spec);

// For a job that the cluster has not created, and has answered with latest_job instead.
void remove_refused_job_files(const SubmitterOptions& options, const pb::JobReply& latest_job,
                              const pb::JobSpec& spec);

// Returns the latest job, with the ended_job_phase of job_id.
Result<pb::JobReply> fetch_job_outcome(client::OperatorClient& client, uint64_t job_id,
                                       base::Duration timeout);

}  // namespace spotps::submit

#pragma once

#include "submit/submitter_options.h"

// Removes a job's files (job_files.h) from an output without a model, where other jobs may share
// them. The snapshots show which jobs those are.
namespace spotps::submit {

// For a job that may have ended without a model here. Removes its snapshots, its files and
// options.scratch_directory, except for what another job may need. Removes nothing unless the log
// confirms the end and the output can be listed.
void remove_ended_job_files(const SubmitterOptions& options, client::OperatorClient& client,
                            const pb::JobSpec& spec);

// For a job that the cluster has not created, and has answered with latest_job instead.
void remove_refused_job_files(const SubmitterOptions& options, const pb::JobReply& latest_job,
                              const pb::JobSpec& spec);

// For a job that may have moved, and has ended. earlier_spec is its spec before the move. Removes
// the user's rows from the earlier --output, unless another job may need them or that takes too
// long.
void remove_earlier_validation_copy(const SubmitterOptions& options,
                                    const pb::JobSpec& earlier_spec);

// Returns the latest job, with the ended_job_phase of job_id.
Result<pb::JobReply> fetch_job_outcome(client::OperatorClient& client, uint64_t job_id,
                                       base::Duration timeout);

}  // namespace spotps::submit

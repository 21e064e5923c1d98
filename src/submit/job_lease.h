#pragma once

#include "submit/run_job.h"

// The job's lease keeps a command from ending a job that another one will export to another
// --output. See LeaseRequest.
namespace spotps::submit {

// Waits while the lease of a lost submitter expires. Returns kOtherJobUnfinished if a command with
// another output keeps renewing it, or has ended the job.
Status wait_for_job_lease(const RunOptions& options, client::OperatorClient& client,
                          const pb::JobSpec& spec, base::Duration request_timeout);

// As wait_for_job_lease, but returns at once for the job's own command.
Status acquire_job_lease(const RunOptions& options, client::OperatorClient& client,
                         const pb::JobSpec& spec);

// Requests the lease periodically, until a stop is requested on options.stop_token.
Status renew_job_lease(const RunOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit

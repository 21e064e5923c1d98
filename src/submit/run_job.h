#pragma once

#include "submit/submitter_options.h"

namespace spotps::submit {

// Returns the cluster's latest job, after waiting up to options.outage_timeout for a coordinator.
Result<pb::JobReply> fetch_latest_job(const SubmitterOptions& options);

// Submits the job of spec, in place of an unfinished one that it continues, or resumes the
// unfinished one if it has the same ID; pins the validation rows; loads the warm start; shows
// progress on standard error; writes commits.tsv, report.json and model/ in
// options.output_directory; and has "exported" logged.
//
// Blocks, and may be called before the coordinators listen. After a crash or an error at any point,
// the same call resumes the job. job_errors.h has the codes of the job's own outcomes.
Status run_job(const SubmitterOptions& options, const pb::JobSpec& spec);

// As run_job for a job that publishes no model, but returns once its units are committed.
Status run_job_until_sealed(const SubmitterOptions& options, client::OperatorClient& client,
                            const pb::JobSpec& spec);

}  // namespace spotps::submit

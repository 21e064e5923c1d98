#pragma once

#include <string>

#include "submit/evaluation/validation_input.h"
#include "submit/publication/report.h"

namespace spotps::submit {

// Writes commits.tsv, report.json and then model/ for the sealed job, durably, and prints a
// summary. It starts over after a crash, and leaves no partial model after an error.
//
// If the quality gate rejects the model, it is kept under another name. Then, and if the job has no
// rows or values that are not finite, the job is logged as failed and the reason is returned. After
// any other error the job stays sealed.
Status write_job_results(const SubmitterOptions& options, client::OperatorClient& client,
                         const pb::JobReply& job, const pb::Workload& workload,
                         ValidationPrefetch& validation, JobMeasurements measurements);

// Returns kOtherJobUnfinished if the log records another --output for the job of spec.
Status check_owns_job(const SubmitterOptions& options, const pb::JobSpec& spec);

// If check_owns_job passes, has "exported" logged, or "failed" if failure_reason is not empty.
// Calls remove_job_files in the first case.
Status finish_job(const SubmitterOptions& options, client::OperatorClient& client, uint64_t job_id,
                  const std::string& failure_reason);

}  // namespace spotps::submit

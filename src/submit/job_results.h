#pragma once

#include <string>

#include "submit/report.h"
#include "submit/validation_input.h"

namespace spotps::submit {

// Writes commits.tsv, report.json and then model/ for the sealed job, durably, and prints a
// summary. It starts over after a crash, and leaves no partial model after an error.
//
// If the quality gate rejects the model, it is kept under another name. Then, and if the job has no
// rows or values that are not finite, the job is logged as failed and the reason is returned. After
// any other error the job stays sealed.
Status write_job_results(const RunOptions& options, client::OperatorClient& client,
                         const pb::JobReply& job, const pb::Workload& workload,
                         ValidationPrefetch& validation, RunMeasurements measurements);

// Has "exported" logged, or "failed" if failure_reason is not empty.
Status finish_job(const RunOptions& options, client::OperatorClient& client,
                  const pb::JobSpec& spec, const std::string& failure_reason);

}  // namespace spotps::submit

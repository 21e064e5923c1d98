#pragma once

#include <string>

#include "submit/report.h"
#include "submit/run_job.h"

namespace spotps::submit {

std::string get_model_directory(const std::string& output_directory);

// Writes commits.tsv, report.json and then model/ for the sealed job, durably, and prints a
// summary. It starts over after a crash, and leaves no partial model after an error.
//
// If the job must not be exported, because it diverged or had no rows, it logs the job as failed
// and returns the reason. After any other error the job stays sealed.
Status write_job_results(const RunOptions& options, client::OperatorClient& client,
                         const pb::JobReply& job, RunMeasurements measurements);

// Has "exported" logged, or "failed" if failure_reason is not empty.
Status finish_job(client::OperatorClient& client, uint64_t job_id,
                  const std::string& failure_reason);

}  // namespace spotps::submit

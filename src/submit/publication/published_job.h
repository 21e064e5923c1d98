#pragma once

#include <optional>

#include "submit/submitter_options.h"

// For a command that finds a model in its output.
namespace spotps::submit {

// For requests whose failure does not change the command's outcome.
constexpr base::Duration kOptionalRequestTimeout = std::chrono::seconds(5);

// For an output that already has a model: returns its job ID if it is complete, and the same
// command has published it from the same input. If options name a cluster that still has the
// model's job, or a duplicate of it, that job is ended.
Result<uint64_t> confirm_published_model(const SubmitterOptions& options);

// Returns nullopt unless the output has a model.
Result<std::optional<uint64_t>> find_published_job(const SubmitterOptions& options);

// For a job that this command has submitted or resumed, whatever has become of its input since.
Status confirm_model_of_job(SubmitterOptions options, uint64_t job_id);

// The model is complete, whether or not the coordinator learns of it.
void warn_if_unfinished(const Status& finish_status);

}  // namespace spotps::submit

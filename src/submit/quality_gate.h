#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "models/store/model_scorer.h"
#include "protocol/message_json.h"
#include "submit/run_job.h"

namespace spotps::submit {

// Passes a fixed set of rows to a callback, possibly on several threads at once.
using RowScan = absl::FunctionRef<Status(absl::FunctionRef<void(const data::ExampleBatch&)>)>;

// Returns the job's final model, with at least the keys that a scan yields, valid until the next
// call.
using ScorerSource = absl::FunctionRef<Result<const models::ModelScorer*>(RowScan)>;

struct Evaluation {
  protocol::Json validation = protocol::Json::object();  // The validation_* fields of report.json.
  std::string rejection_reason;                          // Empty if the model may be published.
};

// Decides whether the model of a sealed job may be published. An error decides nothing.
Result<Evaluation> evaluate_model(const RunOptions& options, const pb::JobSpec& spec,
                                  const pb::JobStatus& status, ScorerSource get_scorer);

// Returns kInvalidArgument if a limit does not apply to the job's model.
Status validate_quality_limits(const QualityLimits& limits, const pb::JobSpec& spec);

}  // namespace spotps::submit

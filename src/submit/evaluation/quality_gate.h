#pragma once

#include <string>

#include "protocol/message_json.h"
#include "submit/evaluation/validation_input.h"

namespace spotps::submit {

struct Evaluation {
  protocol::Json validation = protocol::Json::object();  // The validation_* fields of report.json.
  std::string rejection_reason;                          // Empty if the model may be published.
  std::string missing_evidence;  // Why the model neither passes nor fails; else empty.

  const char* get_result_name() const {
    if (!missing_evidence.empty()) return "inconclusive";
    return rejection_reason.empty() ? "pass" : "fail";
  }
};

// Decides whether the model of a sealed job may be published. An error decides nothing.
Result<Evaluation> evaluate_model(const SubmitterOptions& options, const pb::JobReply& job,
                                  const pb::Workload& workload, const pb::JobStatus& status,
                                  ValidationPrefetch& prefetch);

// Returns kInvalidArgument if a limit does not apply to the job's model.
Status validate_quality_limits(const QualityLimits& limits, const pb::JobSpec& spec);

}  // namespace spotps::submit

#pragma once

#include <string>

#include "models/workload.pb.h"
#include "submit/submitter_options.h"

// A network whose units have died is no worse than the constant, so the gate also compares it with
// logistic regression. See journal/one-gate.md.
namespace spotps::submit {

// Trains logistic regression on a sample of the sealed job's input, with the planner's rates, and
// scores the first label of the same other rows with both models: rows of validation, or else of
// the input. Returns "" unless the job's model keeps significantly under half of that gain, and
// either has a loss over 4% higher or gives every row the same prediction.
Result<std::string> describe_lost_linear_gain(const SubmitterOptions& options,
                                              const pb::JobReply& job, const pb::Workload& workload,
                                              const pb::Manifest* validation);

}  // namespace spotps::submit

#pragma once

#include <string>

#include "models/workload.pb.h"
#include "protocol/status.pb.h"
#include "submit/quality_limits.h"

// Judges the training loss that workers report. Both functions return "" unless it has diverged.
namespace spotps::submit {

// Returns the reason to stop a running job: its loss is far beyond limits.max_loss_growth.
std::string find_stop_reason(const QualityLimits& limits, const pb::Workload& workload,
                             const pb::JobStatus& status);

// Returns the reason to reject the model of a finished job.
std::string find_final_divergence(const QualityLimits& limits, const pb::Workload& workload,
                                  const pb::JobStatus& status);

// Returns advice for the end of a message about a model that has diverged.
std::string describe_remedy(const pb::Workload& workload);

}  // namespace spotps::submit

#pragma once

// No unit of a custom job scores training rows with --init-model, and some jobs score no rows with
// it. So a custom model records how much signal its rows had, and its warm start is rejected if it
// has clearly less, and none that is significant. See journal/one-gate.md.

#include <span>

#include "models/store/model.pb.h"
#include "protocol/status.pb.h"
#include "submit/evaluation/loss_comparison.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Records the figures of each label on whose validation rows a custom model has a significant gain.
void store_validated_quality(const pb::Workload& workload, const pb::JobStatus& status,
                             pb::ModelMetadata& metadata);

// Returns, for each of a custom job's comparisons, "" or how the job lacks the signal that
// --init-model has recorded. May sample the job's input.
Result<std::vector<std::string>> describe_lost_signals(
    const SubmitterOptions& options, const pb::JobSpec& spec, const pb::Workload& workload,
    const pb::JobStatus& status, std::span<const HeldOutComparison> comparisons);

}  // namespace spotps::submit

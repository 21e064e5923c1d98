#pragma once

// Only a custom job's workers can evaluate its model, so they score --validation in the last
// clocks.

#include "base/errors.h"
#include "models/workload.pb.h"
#include "protocol/message_json.h"
#include "protocol/status.pb.h"

namespace spotps::submit {

// Appends the clocks for the rows of manifest, in units of the training units' size.
Status add_validation_clocks(pb::Manifest manifest, pb::JobSpec& spec);

// Returns the validation_* fields of report.json; none if the workers have reported no loss. With
// binary labels, the loss is taken to be the log-loss.
protocol::Json make_custom_validation(const pb::Workload& workload, const pb::JobStatus& status);

}  // namespace spotps::submit

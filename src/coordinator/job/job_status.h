#pragma once

#include "protocol/job_state.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Returns the fields of the status that the log determines.
pb::JobStatus make_job_status(const protocol::JobState& state);

}  // namespace spotps::coordinator

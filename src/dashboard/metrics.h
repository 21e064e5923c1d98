#pragma once

#include <string>

#include "base/errors.h"
#include "protocol/status.pb.h"

namespace spotps::dashboard {

// Returns the Prometheus text exposition of a detailed status. For an error it has only
// spotps_coordinator_up, so that stale values are never scraped. The number of series does not
// depend on the number of workers.
std::string format_metrics(const Result<pb::JobStatus>& status);

}  // namespace spotps::dashboard

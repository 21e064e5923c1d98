#pragma once

#include <string>

#include "protocol/status.pb.h"

namespace spotps::cli {

// Formats a detailed status for a terminal. Unless lists_all_workers, it counts the workers by
// state and lists only a few unhealthy ones.
std::string format_status_text(const pb::JobStatus& status, bool lists_all_workers);

}  // namespace spotps::cli

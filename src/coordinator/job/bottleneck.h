#pragma once

#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Sets bottleneck and advice from the other fields of status. grant_pause_reason is set while the
// servers' state stops all grants. See journal/bottleneck.md.
void diagnose_bottleneck(const pb::SchedulingSpec& scheduling,
                         const std::string& grant_pause_reason, pb::JobStatus& status);

}  // namespace spotps::coordinator

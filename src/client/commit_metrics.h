#pragma once

#include "protocol/messages.pb.h"
#include "spotps/unit.h"

namespace spotps::client {

// Only the commit of a validation unit has weighted metrics.
pb::UnitMetrics make_commit_metrics(const UnitMetrics& metrics, bool is_validation);

}  // namespace spotps::client

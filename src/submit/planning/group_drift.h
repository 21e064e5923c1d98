#pragma once

#include <span>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::submit {

// Returns whether, for each of grouped_fields, the first label drifts within the field's groups,
// and changes much less at their boundaries. Such groups are periods of one log, as those of a host
// are. The rows of a country do not drift, or start again from the first time in each group. See
// journal/bugs/rotating-host-shuffles-time-order.md.
Result<bool> drifts_through_groups(const pb::Manifest& manifest, const pb::DcnSettings& network,
                                   std::span<const uint32_t> grouped_fields);

}  // namespace spotps::submit

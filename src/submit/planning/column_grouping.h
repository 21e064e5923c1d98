#pragma once

#include <optional>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::submit {

// Returns whether the input is grouped by a column other than the time, such as the country. A
// network that reads it in order forgets the earlier groups. validation, if given, shows whether
// the model is for several groups. See journal/bugs/partitioned-input-is-not-shuffled.md.
Result<bool> is_grouped_by_column(const pb::Manifest& manifest,
                                  const std::optional<pb::Manifest>& validation,
                                  const pb::DcnSettings& network);

}  // namespace spotps::submit

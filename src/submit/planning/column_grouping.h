#pragma once

#include <optional>
#include <vector>

#include "base/errors.h"
#include "models/workload.pb.h"
#include "submit/planning/field_sample.h"

namespace spotps::submit {

// Returns the fields other than the time by which the input is grouped, such as the country. A
// network that reads it in order forgets the earlier groups. validation, if given, shows whether
// the model is for several groups. See journal/bugs/partitioned-input-is-not-shuffled.md.
Result<std::vector<uint32_t>> list_grouped_fields(const pb::Manifest& manifest,
                                                  const FieldSample& sample,
                                                  const std::optional<pb::Manifest>& validation,
                                                  const pb::DcnSettings& network);

}  // namespace spotps::submit

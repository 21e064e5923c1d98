#pragma once

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::models::dcn {

// Sets the divisors of feature values to their median magnitudes in a sample, so that a column's
// unit of measurement does not matter. The fields below first_field are trained, and keep theirs.
// Requires the fields of settings.
Status add_value_scales(const pb::Manifest& manifest, uint32_t first_field,
                        pb::DcnSettings& settings);

}  // namespace spotps::models::dcn

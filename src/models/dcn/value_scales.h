#pragma once

#include <span>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::models::dcn {

// Sets the divisors of feature values to their median magnitudes in a sample, so that a column's
// unit of measurement does not matter. The fields below first_field are trained, and keep theirs,
// except for the ascending reset_keys. Requires the fields of settings.
Status add_value_scales(const pb::Manifest& manifest, uint32_t first_field,
                        std::span<const uint64_t> reset_keys, pb::DcnSettings& settings);

}  // namespace spotps::models::dcn

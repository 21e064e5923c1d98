#pragma once

#include <span>

#include "base/errors.h"
#include "models/workload.pb.h"

namespace spotps::models::dcn {

// Sets the divisors of feature values to their median magnitudes in a sample, so that a column's
// unit of measurement does not matter. A key keeps the divisor of the first job that had its
// values, unless it is one of the ascending reset_keys. initial_settings are empty in a cold start.
// Requires the fields of settings.
Status add_value_scales(const pb::Manifest& manifest, const pb::ModelSettings& initial_settings,
                        std::span<const uint64_t> reset_keys, pb::DcnSettings& settings);

}  // namespace spotps::models::dcn

#pragma once

#include <span>
#include <string>

#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// Returns the rows that the model at location has for keys, normalized like the sample. key_scales
// is the result of normalize_examples. Reads the whole model, one part at a time.
Result<InitialRows> read_initial_rows(const std::string& location, const pb::Workload& workload,
                                      std::span<const uint64_t> keys,
                                      std::span<const float> key_scales);

}  // namespace spotps::submit

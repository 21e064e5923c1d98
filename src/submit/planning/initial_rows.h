#pragma once

#include <span>
#include <string>

#include "submit/planning/sampled_rows.h"

namespace spotps::submit {

// Returns the rows that the model at location has for keys, normalized like the sample. key_scales
// is the result of normalize_examples. Reads the whole model, one part at a time.
Result<InitialRows> read_initial_rows(const std::string& location, const pb::Workload& workload,
                                      std::span<const uint64_t> keys,
                                      std::span<const float> key_scales,
                                      std::span<const uint64_t> reset_keys);

// If the sample's labels follow the predictions of its initial rows on a far smaller scale,
// rescales those rows to it. Returns the multiplier of their predictions, or else 1.
float shrink_initial_rows(uint32_t factor_count, SampledRows& sample);

}  // namespace spotps::submit

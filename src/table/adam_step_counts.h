#pragma once

// The step counts that adam keeps in RowMatrix::step_scale; see protocol/window_state.h. Results
// have the same bits on every machine, so no function of the math library is used.

#include <array>
#include <cstdint>
#include <optional>

namespace spotps::table {

constexpr std::array<double, 2> kAdamBetas = {0.9, 0.999};
// Counts saturate here, where both bias corrections are 1 in float32.
constexpr uint32_t kMaxAdamStepCount = (1 << 15) - 1;

// Of a matrix's weights, and of its bias.
using AdamStepCounts = std::array<uint32_t, 2>;

// Returns a finite float32 with the sign bit set, which no step scale has.
float encode_step_counts(AdamStepCounts counts);

// Returns nullopt for a step scale.
std::optional<AdamStepCounts> decode_step_counts(float value);

// Returns 1 - beta^step_count for each beta.
std::array<float, 2> compute_bias_corrections(uint32_t step_count);

// Returns the step count whose second bias correction is nearest to bias_correction.
uint32_t find_step_count(float bias_correction);

}  // namespace spotps::table

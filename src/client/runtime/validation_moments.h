#pragma once

#include <span>

#include "protocol/quality.pb.h"
#include "spotps/examples.h"
#include "spotps/unit.h"

namespace spotps::client {

// Returns a message with only the moments of a validation unit that has a loss. probabilities is
// parallel to examples.labels, or empty. The message is empty if the unit has no probabilities, and
// its metrics are not those of its rows.
pb::Quality measure_validation_moments(const Examples& examples,
                                       std::span<const float> probabilities,
                                       const UnitMetrics& metrics);

}  // namespace spotps::client

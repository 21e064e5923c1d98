#pragma once

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::protocol {

// Returns the first validation clock, or clock_count if the job has none.
inline Clock get_training_clock_count(const pb::JobSpec& spec) {
  return spec.clock_count() - spec.validation_clock_count();
}

}  // namespace spotps::protocol

#pragma once

#include "models/workload.h"
#include "protocol/table.pb.h"
#include "submit/planning/input_profile.h"

namespace spotps::submit {

struct PilotResult {
  float rate_multiplier = 1;         // For the table's learning rate.
  float sample_rate_multiplier = 1;  // The best on the sample, without extrapolation to the input.
  double loss = 0;                   // Comparable between pilots on the same sample.
};

// Trains the linear weights of a planned lr or fm table on the sample, once for each of several
// learning rates. The result depends only on the arguments.
PilotResult run_pilot(const SampledRows& sample, const InputProfile& profile, pb::TableSpec table,
                      pb::Workload workload);

}  // namespace spotps::submit

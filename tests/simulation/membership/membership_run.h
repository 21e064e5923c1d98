#pragma once

#include "simulation/random_run.h"

namespace spotps::simulation {

// Runs three etcd supervisors through restarts, cuts, lost disks and recoveries. Checks that no
// old or empty disk votes, that no acknowledged write is lost unless `spotps recover` has accepted
// that, and that all members vote again after each outage.
RunResult run_membership_faults(uint64_t seed, bool is_tracing);

}  // namespace spotps::simulation

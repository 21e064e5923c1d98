#pragma once

// The limit on units between grant and commit, which bounds the delay of a job's updates. A job's
// units have about equal sizes, so a fraction of its units is that fraction of its rows.

#include <cstdint>

#include "protocol/job.pb.h"

namespace spotps::protocol {

// Returns how many of a job's unit_count units may be in flight; at least 1. Neither count includes
// load units.
uint64_t get_in_flight_limit(const pb::SchedulingSpec& scheduling, uint64_t committed_unit_count,
                             uint64_t unit_count);

// Returns whether the unit of next_index must wait for the uncommitted one of oldest_index, whose
// update would otherwise be followed by fewer units than it missed. False without a taper.
bool would_end_stale(const pb::SchedulingSpec& scheduling, uint64_t oldest_index,
                     uint64_t next_index, uint64_t unit_count);

// Limits the units in flight to max_fraction of all units, with the default ramp and taper. A job
// of fewer than 2 / max_fraction units runs them one at a time. The limit is stricter if a table's
// optimizer ignores delay. Requires that the tables, partition_count and clock_count are set.
void limit_units_in_flight(double max_fraction, pb::JobSpec& spec);

}  // namespace spotps::protocol

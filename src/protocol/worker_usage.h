#pragma once

#include <array>
#include <utility>

#include "protocol/log.pb.h"

namespace spotps::protocol {

// Adds factor times each field of `added` to totals.
void add_usage(const pb::WorkerUsage& added, pb::WorkerUsage& totals, double factor = 1);

// Returns the name and the seconds of each part of the wall time.
std::array<std::pair<const char*, double>, 6> list_activity_seconds(const pb::WorkerUsage& usage);

double sum_activity_seconds(const pb::WorkerUsage& usage);

}  // namespace spotps::protocol

#pragma once

#include <array>
#include <chrono>
#include <optional>
#include <utility>

#include "protocol/log.pb.h"

namespace spotps::protocol {

// Adds factor times each field of `added` to totals.
void add_usage(const pb::WorkerUsage& added, pb::WorkerUsage& totals, double factor = 1);

// Returns the name and the seconds of each part of the wall time.
std::array<std::pair<const char*, double>, 6> list_activity_seconds(const pb::WorkerUsage& usage);

double sum_activity_seconds(const pb::WorkerUsage& usage);

// Counts an attempt in latency_counts, whose bucket i ends at 2^((i + 1) / 8) ms.
void add_latency(std::chrono::duration<double> latency, pb::WorkerUsage& usage);

// Returns the middle of the bucket that has this fraction of the attempts below it, or nullopt
// without attempts.
std::optional<double> find_latency_seconds(const pb::WorkerUsage& usage, double fraction);

}  // namespace spotps::protocol

#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <span>

#include "base/errors.h"

namespace spotps {

constexpr size_t kDcnDenseRowCount = 36;

// Fills keys for the unit with this clock and this index in the job.
using KeySource =
    std::function<Status(int64_t clock, uint64_t unit_index, std::span<uint64_t> keys)>;

// Joins the job at $SPOTPS_COORDINATORS. For each unit it pulls key_count keys of table 0 and
// pushes a gradient for each, which is 1 in all columns but the first, with up to pipeline_depth
// pulls in flight. Its i-th unit starts no earlier than i * unit_interval after its first. If the
// job has a second table, a unit also pulls and pushes dense_row_count rows of it.
Status run_pull_push_worker(size_t key_count, const KeySource& read_keys,
                            uint32_t pipeline_depth = 2,
                            std::chrono::nanoseconds unit_interval = {}, float first_gradient = 1,
                            size_t dense_row_count = kDcnDenseRowCount);

}  // namespace spotps

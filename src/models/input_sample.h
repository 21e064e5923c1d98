#pragma once

#include <cstdint>

#include "data/example_reader.h"
#include "models/unit_layout.h"

namespace spotps::models {

// Returns the number of positions that row_count rows take on average, at least 1.
uint64_t estimate_position_count(const pb::Manifest& manifest, double row_count);

// Reads about rows_per_probe consecutive rows at each of probe_count evenly spaced offsets of
// range, or all of range if it has fewer rows. Very long rows lower rows_per_probe. Reads in
// parallel, and passes the probes to consume one at a time, in order.
Status read_probes(const pb::Manifest& manifest, PositionRange range, size_t probe_count,
                   size_t rows_per_probe,
                   absl::FunctionRef<void(const data::ExampleBatch&)> consume);

}  // namespace spotps::models

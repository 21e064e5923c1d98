#pragma once

#include <cstdint>

#include "data/example_reader.h"
#include "input/unit_layout.h"

namespace spotps::models {

// Reads about rows_per_probe consecutive rows at each of probe_count evenly spaced offsets of the
// input's sample ranges, or all of them if they have fewer rows. Very long rows lower
// rows_per_probe. Reads in parallel, and passes the batches to consume one at a time, in order.
Status read_probes(const pb::Manifest& manifest, size_t probe_count, size_t rows_per_probe,
                   absl::FunctionRef<void(const data::ExampleBatch&)> consume,
                   data::ReaderOptions options = {});

}  // namespace spotps::models

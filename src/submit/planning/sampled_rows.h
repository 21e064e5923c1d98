#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::submit {

constexpr size_t kSampleProbeCount = 128;

// Probes (short runs of consecutive rows) from across the input, in compressed sparse row form.
struct SampledRows {
  std::vector<float> labels;
  std::vector<uint32_t> probe_offsets = {0};  // Into labels.
  std::vector<uint32_t> row_offsets = {0};    // Into key_indexes and values.
  std::vector<uint32_t> key_indexes;          // Below key_count.
  std::vector<float> values;                  // Empty if every value is 1.
  size_t key_count = 0;

  size_t get_row_count() const { return labels.size(); }
  std::span<const uint32_t> get_row(size_t row) const {
    return std::span(key_indexes)
        .subspan(row_offsets[row], row_offsets[row + 1] - row_offsets[row]);
  }
};

// Reads kSampleProbeCount probes. Very long rows lower rows_per_probe, as in read_probes.
Result<SampledRows> sample_rows(const pb::Manifest& manifest, size_t rows_per_probe);

}  // namespace spotps::submit

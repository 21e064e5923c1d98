#include "models/input_sample.h"

#include <algorithm>

#include "data/input_segments.h"
#include "data/range_scan.h"
#include "data/sample_ranges.h"

namespace spotps::models {
namespace {

constexpr double kMaxFeaturesPerProbe = 1 << 19;

// The offset within its part advances with the probe, so that the probes do not all fall on the
// same phase of equal files, and the first and last rows of range are included.
data::PositionRange locate_probe(data::PositionRange range, size_t probe, size_t probe_count,
                                 uint64_t max_length) {
  const uint64_t range_length = range.end - range.begin;
  const uint64_t part_offset = data::get_part_offset(range_length, probe, probe_count);
  const uint64_t part_length =
      data::get_part_offset(range_length, probe + 1, probe_count) - part_offset;
  const uint64_t length = std::min(max_length, part_length);
  const uint64_t begin =
      range.begin + part_offset +
      data::get_part_offset(part_length - length, probe, std::max<size_t>(probe_count - 1, 1));
  return {begin, begin + length};
}

}  // namespace

Status read_probes(const pb::Manifest& manifest, size_t probe_count, size_t rows_per_probe,
                   absl::FunctionRef<void(const data::ExampleBatch&)> consume,
                   data::ReaderOptions options) {
  const uint64_t max_length = data::estimate_position_count(
      manifest, std::clamp<double>(kMaxFeaturesPerProbe / (manifest.mean_feature_count() + 1), 2,
                                   rows_per_probe));
  const std::vector<data::PositionRange> sample_ranges = data::list_sample_ranges(manifest);
  std::vector<data::PositionRange> probes;
  for (size_t index = 0; index < sample_ranges.size(); ++index) {
    const size_t count = data::get_part_offset(probe_count, index + 1, sample_ranges.size()) -
                         data::get_part_offset(probe_count, index, sample_ranges.size());
    for (size_t probe = 0; probe < count; ++probe) {
      const data::PositionRange range =
          locate_probe(sample_ranges[index], probe, count, max_length);
      if (range.begin < range.end) probes.push_back(range);
    }
  }
  return data::scan_sorted_ranges(manifest, probes, {.reader = options},
                                  [&](size_t, const data::StoredBatch& batch) {
                                    consume(batch.get_batch());
                                    return Status();
                                  });
}

}  // namespace spotps::models

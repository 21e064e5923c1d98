#include "models/input_sample.h"

#include <algorithm>
#include <cmath>

#include "base/ordered_tasks.h"
#include "data/batch_builder.h"
#include "data/input_files.h"

namespace spotps::models {
namespace {

constexpr double kMaxFeaturesPerProbe = 1 << 19;

// The offset within its part advances with the probe, so that the probes do not all fall on the
// same phase of equal files, and the first and last rows of range are included.
PositionRange locate_probe(PositionRange range, size_t probe, size_t probe_count,
                           uint64_t max_length) {
  const uint64_t range_length = range.end - range.begin;
  const uint64_t part_offset = get_part_offset(range_length, probe, probe_count);
  const uint64_t part_length = get_part_offset(range_length, probe + 1, probe_count) - part_offset;
  const uint64_t length = std::min(max_length, part_length);
  const uint64_t begin =
      range.begin + part_offset +
      get_part_offset(part_length - length, probe, std::max<size_t>(probe_count - 1, 1));
  return {begin, begin + length};
}

Status copy_rows(const data::ExampleBatch& batch, data::BatchBuilder& builder) {
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const size_t begin = batch.row_offsets[row];
    const size_t end = batch.row_offsets[row + 1];
    if (batch.values.empty()) {
      builder.add_keys(batch.keys.subspan(begin, end - begin));
    } else {
      for (size_t offset = begin; offset < end; ++offset) {
        builder.add_feature(batch.keys[offset], batch.values[offset]);
      }
    }
    builder.finish_row(batch.labels[row], batch.get_weight(row));
  }
  return {};
}

}  // namespace

uint64_t estimate_position_count(const pb::Manifest& manifest, double row_count) {
  const double positions_per_row = static_cast<double>(manifest.position_count()) /
                                   std::max<uint64_t>(manifest.estimated_row_count(), 1);
  return std::max<uint64_t>(std::llround(row_count * positions_per_row), 1);
}

Status read_probes(const pb::Manifest& manifest, PositionRange range, size_t probe_count,
                   size_t rows_per_probe,
                   absl::FunctionRef<void(const data::ExampleBatch&)> consume) {
  const uint64_t max_length = estimate_position_count(
      manifest, std::clamp<double>(kMaxFeaturesPerProbe / (manifest.mean_feature_count() + 1), 2,
                                   rows_per_probe));
  const int thread_count = data::choose_sampling_thread_count(manifest);
  std::vector<std::unique_ptr<data::ExampleReader>> readers(thread_count);
  const auto read_probe = [&](uint64_t probe, int thread_index) -> Result<base::Completion> {
    std::unique_ptr<data::ExampleReader>& reader = readers[thread_index];
    if (!reader) reader = data::make_example_reader(manifest);
    const auto [begin, end] = locate_probe(range, probe, probe_count, max_length);
    data::BatchBuilder builder;
    RETURN_IF_ERROR(reader->read_range(
        begin, end, [&](const data::ExampleBatch& batch) { return copy_rows(batch, builder); }));
    return base::Completion([consume, builder = std::move(builder)]() mutable {
      return builder.flush([&](const data::ExampleBatch& batch) {
        consume(batch);
        return Status();
      });
    });
  };
  return base::run_ordered_tasks(probe_count, thread_count, read_probe);
}

}  // namespace spotps::models

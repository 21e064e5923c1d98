#include "data/sample_ranges.h"

#include <algorithm>
#include <bit>

#include "data/input_segments.h"

namespace spotps::data {
namespace {

constexpr double kMinRangeCount = 8;
constexpr double kMaxRangeCount = 128;

}  // namespace

std::vector<PositionRange> list_sample_ranges(const pb::Manifest& manifest) {
  const uint64_t position_count = manifest.position_count();
  const double segment_length = get_mean_segment_length(manifest);
  const double bytes_per_position = get_bytes_per_position(manifest);
  if (segment_length < 2 || position_count * bytes_per_position <= kTotalSampleRangeSize ||
      manifest.is_grouped_by_label()) {
    return {{0, position_count}};
  }
  const double total_length = kTotalSampleRangeSize / bytes_per_position;
  const uint64_t count = std::bit_floor<uint64_t>(
      std::clamp(total_length / segment_length, kMinRangeCount, kMaxRangeCount));
  std::vector<PositionRange> ranges;
  for (uint64_t index = 0; index < count; ++index) {
    const uint64_t position = get_part_offset(position_count - 1, index, count - 1);
    PositionRange segment = find_segment(manifest, position);
    // The start of a segment is cheapest, but only many segments are diverse enough without the
    // rest.
    const bool takes_start =
        manifest.files(find_file_index(manifest, position)).is_compressed() ||
        (segment.get_length() > 1 && segment.get_length() * count <= position_count);
    if (segment.get_length() == 1) segment = {0, position_count};
    if (!ranges.empty()) segment.begin = std::max(segment.begin, ranges.back().end);
    if (segment.begin >= segment.end) continue;
    const uint64_t length = std::clamp<uint64_t>(total_length / count, 1, segment.get_length());
    const uint64_t begin =
        takes_start ? segment.begin : std::clamp(position, segment.begin, segment.end - length);
    ranges.push_back({begin, begin + length});
  }
  return ranges;
}

bool samples_only_file_starts(const pb::Manifest& manifest) {
  if (!has_compressed_files(manifest)) return false;
  return std::ranges::any_of(list_sample_ranges(manifest), [&](const PositionRange& range) {
    return manifest.files(find_file_index(manifest, range.begin)).is_compressed() &&
           range.end < find_segment(manifest, range.begin).end;
  });
}

}  // namespace spotps::data

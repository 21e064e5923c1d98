#include "data/sample_windows.h"

#include <algorithm>
#include <bit>

#include "data/input_segments.h"

namespace spotps::data {
namespace {

constexpr double kMinWindowCount = 8;
constexpr double kMaxWindowCount = 128;

}  // namespace

std::vector<PositionRange> list_sample_windows(const pb::Manifest& manifest) {
  const uint64_t position_count = manifest.position_count();
  const double segment_length = get_mean_segment_length(manifest);
  const double bytes_per_position = get_bytes_per_position(manifest);
  if (segment_length < 2 || position_count * bytes_per_position <= kTotalSampleWindowSize ||
      manifest.is_grouped_by_label()) {
    return {{0, position_count}};
  }
  const double total_length = kTotalSampleWindowSize / bytes_per_position;
  const uint64_t count = std::bit_floor<uint64_t>(
      std::clamp(total_length / segment_length, kMinWindowCount, kMaxWindowCount));
  std::vector<PositionRange> windows;
  for (uint64_t index = 0; index < count; ++index) {
    const uint64_t position = get_part_offset(position_count - 1, index, count - 1);
    PositionRange segment = find_segment(manifest, position);
    // The start of a segment is cheapest, but only many segments are diverse enough without the
    // rest.
    const bool takes_start =
        manifest.files(find_file_index(manifest, position)).is_compressed() ||
        (segment.get_length() > 1 && segment.get_length() * count <= position_count);
    if (segment.get_length() == 1) segment = {0, position_count};
    if (!windows.empty()) segment.begin = std::max(segment.begin, windows.back().end);
    if (segment.begin >= segment.end) continue;
    const uint64_t length = std::clamp<uint64_t>(total_length / count, 1, segment.get_length());
    const uint64_t begin =
        takes_start ? segment.begin : std::clamp(position, segment.begin, segment.end - length);
    windows.push_back({begin, begin + length});
  }
  return windows;
}

bool samples_only_file_starts(const pb::Manifest& manifest) {
  if (!has_compressed_files(manifest)) return false;
  return std::ranges::any_of(list_sample_windows(manifest), [&](const PositionRange& window) {
    return manifest.files(find_file_index(manifest, window.begin)).is_compressed() &&
           window.end < find_segment(manifest, window.begin).end;
  });
}

}  // namespace spotps::data

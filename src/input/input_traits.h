#pragma once

#include <cstdint>

#include "data/input_segments.h"
#include "input/unit_source.h"

namespace spotps::input {

// The memory of one entry of a shuffled source.
inline constexpr uint64_t kShuffledEntrySize = 10;

// What the pipeline needs to know of an input.
struct InputTraits {
  explicit InputTraits(const UnitInput& input)
      : input(input),
        is_remote(data::has_remote_files(input.get_manifest())),
        has_free_seeks(data::has_free_seeks(input.get_manifest())),
        is_sequential(!input.is_shuffled() && data::has_compressed_files(input.get_manifest())),
        segment_length(data::get_mean_segment_length(input.get_manifest())),
        has_seekable_segments(!data::has_compressed_files(input.get_manifest())),
        has_overlapping_parts(input.is_shuffled() || segment_length > 1),
        stored_entry_size(data::get_bytes_per_position(input.get_manifest()) *
                          input.get_manifest().position_count() /
                          (input.get_manifest().estimated_row_count() + 1) /
                          (input.get_manifest().mean_feature_count() + 1)) {}

  uint64_t estimate_entry_count(UnitRange units) const {
    return input.get_mean_entry_count() * units.get_length();
  }

  bool has_parallel_scans() const { return input.is_shuffled() && !has_free_seeks; }

  // Returns whether a scan for the units decodes about all of their split, as for any other units.
  bool scans_whole_split(UnitRange units) const {
    if (!has_parallel_scans() || !has_seekable_segments) return false;
    const std::vector<PositionRange> ranges = input.list_ranges({units.begin, units.begin + 1});
    uint64_t unit_length = 0;
    for (const PositionRange& range : ranges) unit_length += range.get_length();
    return ranges.size() * units.get_length() * segment_length >
           unit_length * input.find_split(units.begin).get_length();
  }

  // Returns the memory of an open source.
  uint64_t estimate_source_size(UnitRange units) const {
    return input.is_shuffled() ? estimate_entry_count(units) * kShuffledEntrySize
                               : input.get_manifest().reader_byte_count();
  }

  const UnitInput& input;
  const bool is_remote;
  const bool has_free_seeks;
  const bool is_sequential;
  const double segment_length;
  const bool has_seekable_segments;
  const bool has_overlapping_parts;  // The parts of a split need some of the same bytes.
  const double stored_entry_size;
};

}  // namespace spotps::input

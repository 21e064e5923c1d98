#pragma once

#include <cstdint>
#include <vector>

#include "data/manifest.pb.h"
#include "data/position_range.h"

// What reading at a position costs. A segment is a range of positions that is best read whole: one
// or more Parquet row groups, or a compressed file. Elsewhere each position is a segment.
namespace spotps::data {

// Requires position < manifest.position_count().
int find_file_index(const pb::Manifest& manifest, uint64_t position);
PositionRange get_file_range(const pb::Manifest& manifest, int file_index);

// Returns the segment that contains position.
PositionRange find_segment(const pb::Manifest& manifest, uint64_t position);

// Returns the mean length of the segment that contains a random position.
double get_mean_segment_length(const pb::Manifest& manifest);

bool has_remote_files(const pb::Manifest& manifest);
bool has_compressed_files(const pb::Manifest& manifest);

// Whether a short range costs no more per row than a long one, as in local text or generated rows.
bool has_free_seeks(const pb::Manifest& manifest);

// Returns the size of all files divided by their positions.
double get_bytes_per_position(const pb::Manifest& manifest);

// Returns the number of positions that row_count rows take on average, at least 1.
uint64_t estimate_position_count(const pb::Manifest& manifest, double row_count);

}  // namespace spotps::data

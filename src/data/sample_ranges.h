#pragma once

#include <vector>

#include "data/manifest.pb.h"
#include "data/position_range.h"

namespace spotps::data {

inline constexpr uint64_t kTotalSampleRangeSize = 64 << 20;  // In stored bytes.

// Returns the ascending, disjoint ranges from which every sample of manifest takes equal shares.
//
// That is the whole input, unless it has long segments and is large. A few rows of a segment can
// cost half of its bytes, so the ranges are then parts of 8 to 128 evenly spaced segments. Input
// that is grouped by label is always sampled everywhere, because few ranges would misjudge it.
std::vector<PositionRange> list_sample_ranges(const pb::Manifest& manifest);

// Returns whether the ranges omit the rest of a compressed file whose start they include.
bool samples_only_file_starts(const pb::Manifest& manifest);

}  // namespace spotps::data

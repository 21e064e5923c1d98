#pragma once

#include <optional>

#include "data/manifest.pb.h"
#include "data/seek_hint.h"
#include "data/seek_points.pb.h"

// The seek hint of a streamed text file is one seek point.
namespace spotps::data {

// Returns an empty hint if the point is too large for a worker's report.
SeekHint encode_seek_point(const pb::InputFile& file, pb::SeekPoint point);

// Returns nullopt unless hint is a point of file from which this process can resume.
std::optional<pb::SeekPoint> decode_seek_point(const pb::InputFile& file, const SeekHint& hint);

}  // namespace spotps::data

#pragma once

#include <chrono>
#include <memory>

#include "data/file_reader.h"

namespace spotps::data {

// The rows of a compressed file up to this size are counted by its reader, and those of a larger
// one are estimated by the planner. See InputFile.estimated_row_count.
inline constexpr uint64_t kMaxCountedFileSize = 4 << 20;

// The decoded rows that a reader keeps while it counts them. If a file has more, it is decoded
// twice.
inline constexpr uint64_t kMaxRetainedRowBytes = 32 << 20;

// A stream records a seek point after this many bytes of text, or sooner if they take this long to
// read. One of gzip takes about 20 KB.
inline constexpr uint64_t kSeekPointInterval = 64 << 20;
inline constexpr std::chrono::seconds kMaxSeekPointReadTime(1);

// Streams a text file that is compressed or has multiline rows. A range before the previous one
// restarts the stream, at the seek hint's point if that precedes the range. For as long as the
// file's seekable copy is readable, the rows come from that.
std::unique_ptr<FileReader> make_compressed_reader(OpenFile file);

}  // namespace spotps::data

#pragma once

#include <cstdint>
#include <memory>

#include "data/example_batch.h"
#include "data/manifest.pb.h"
#include "data/position_range.h"
#include "data/seek_hint.h"
#include "object_store/read_buffer.h"

namespace spotps::data {

// Reads rows by position. Not thread-safe: keep one per thread and reuse it, because it caches
// buffers and an open file. Its memory does not depend on the size of the input or of a range.
class ExampleReader {
 public:
  virtual ~ExampleReader() = default;

  // Passes the rows that start in [begin, end) to callback, in order, in batches that fit the CPU
  // cache. Ranges that tile [0, position_count) yield every row, and count every bad row, exactly
  // once. Blocks on I/O.
  //
  // Returns kInvalidArgument, naming file, line and text, if the range has more malformed rows
  // than the manifest's max_bad_row_count; the caller enforces that limit across ranges. Returns
  // kFailedPrecondition if a file differs from the manifest, and kDataLoss if it is corrupt. These
  // three recur on every machine; kNotFound, kUnavailable and kIoError may not. After an error the
  // caller must discard the batches that it has received.
  virtual Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) = 0;

  // Announces the ranges that will be read next, sorted by their starts, so that their remote bytes
  // are fetched with large concurrent requests.
  virtual void prefetch_ranges(std::span<const PositionRange> /*ranges*/) {}

  // Returns a hint for the rows from position, which is the end of the last range that was read.
  virtual SeekHint get_seek_hint(uint64_t /*position*/) const { return {}; }
  // Must precede prefetch_ranges.
  virtual void set_seek_hint(const SeekHint& /*hint*/) {}
};

// Performs no I/O. manifest must outlive the reader. Remote bytes go through buffer or, if
// that is null, through the shared one.
std::unique_ptr<ExampleReader> make_example_reader(
    const pb::Manifest& manifest, ReaderOptions options = {},
    std::shared_ptr<object_store::ReadBuffer> buffer = nullptr);

}  // namespace spotps::data

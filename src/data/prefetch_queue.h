#pragma once

#include <span>
#include <vector>

#include "data/file_reader.h"
#include "data/manifest.pb.h"
#include "data/position_range.h"

namespace spotps::data {

// The part of a range that lies in one file. begin and end count from the file's first position.
struct FileRange {
  const pb::InputFile* file = nullptr;
  uint64_t first_position = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns the first part of range. Requires range.begin < manifest.position_count().
FileRange locate_file_range(const pb::Manifest& manifest, PositionRange range);

// Requests the bytes of a reader's next ranges of remote files, a bounded distance ahead.
class PrefetchQueue {
 public:
  PrefetchQueue() = default;
  // ranges must ascend.
  PrefetchQueue(const pb::Manifest& manifest, std::span<const PositionRange> ranges);

  // Call before reading range. reader is the reader of its file, or null if that is not open yet.
  void advance_to(const FileRange& range, FileReader* reader);

 private:
  std::vector<FileRange> ranges_;
  size_t consumed_count_ = 0;
  size_t requested_count_ = 0;
  uint64_t outstanding_byte_count_ = 0;
};

}  // namespace spotps::data

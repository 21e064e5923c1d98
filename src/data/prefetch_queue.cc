#include "data/prefetch_queue.h"

#include <algorithm>

#include "data/input_files.h"

namespace spotps::data {
namespace {

constexpr uint64_t kMaxOutstandingByteCount = 20 << 20;
constexpr uint64_t kMaxGapSize = 64 << 10;  // Fetching this much costs less than another request.
constexpr uint64_t kFooterSize = 64 << 10;
constexpr uint64_t kLastRowSize = 4 << 10;

uint64_t estimate_byte_count(const FileRange& range, uint64_t position_count) {
  return static_cast<__uint128_t>(position_count) * range.file->byte_count() /
         (range.file->end_position() - range.first_position);
}

uint64_t estimate_request_size(const FileRange& range) {
  return range.file->is_compressed() ? range.file->byte_count()
                                     : estimate_byte_count(range, range.end - range.begin);
}

// Both ranges are in one file.
bool should_merge(const FileRange& first, const FileRange& second) {
  if (first.file->is_compressed()) return true;
  const uint64_t gap_length = second.begin - std::min(second.begin, first.end);
  return estimate_byte_count(first, gap_length) <= kMaxGapSize &&
         (first.file->format() == pb::FORMAT_PARQUET ||  // Its reader fetches by row group.
          estimate_request_size(first) < kMaxOutstandingByteCount / 8);
}

}  // namespace

FileRange locate_file_range(const pb::Manifest& manifest, PositionRange range) {
  const auto& files = manifest.files();
  const auto file = std::partition_point(files.begin(), files.end(), [&](const auto& entry) {
    return entry.end_position() <= range.begin;
  });
  const uint64_t first_position = file == files.begin() ? 0 : (file - 1)->end_position();
  return {&*file, first_position, range.begin - first_position,
          std::min(range.end, file->end_position()) - first_position};
}

PrefetchQueue::PrefetchQueue(const pb::Manifest& manifest, std::span<const PositionRange> ranges) {
  for (PositionRange range : ranges) {
    while (range.begin < std::min(range.end, manifest.position_count())) {
      const FileRange part = locate_file_range(manifest, range);
      const pb::InputFile& file = *part.file;
      range.begin = part.first_position + part.end;
      if (!object_store::is_url(file.location())) continue;
      const bool is_same_file = !ranges_.empty() && ranges_.back().file == &file;
      if (is_same_file && should_merge(ranges_.back(), part)) {
        ranges_.back().end = std::max(ranges_.back().end, part.end);
        continue;
      }
      ranges_.push_back(part);
      if (is_same_file || is_text_file(file)) continue;
      prefetch_input_bytes(file, file.byte_count() - std::min(kFooterSize, file.byte_count()),
                           file.byte_count());
    }
  }
}

void PrefetchQueue::advance_to(const FileRange& range, FileReader* reader) {
  for (; consumed_count_ < requested_count_; ++consumed_count_) {
    const FileRange& oldest = ranges_[consumed_count_];
    if (oldest.first_position + oldest.end > range.first_position + range.begin) break;
    outstanding_byte_count_ -= estimate_request_size(oldest);
  }
  for (; requested_count_ < ranges_.size() && outstanding_byte_count_ < kMaxOutstandingByteCount;
       ++requested_count_) {
    const FileRange& next = ranges_[requested_count_];
    const pb::InputFile& file = *next.file;
    if (file.is_compressed()) {
      prefetch_input_bytes(file, 0, file.byte_count());
    } else if (is_text_file(file)) {
      prefetch_input_bytes(file, file.data_offset() + next.begin - (next.begin > 0),
                           file.data_offset() + next.end + kLastRowSize);
    } else if (reader != nullptr && next.file == range.file) {
      reader->prefetch_range(next.begin, next.end);
    } else {
      return;  // Only the file's reader has its index.
    }
    outstanding_byte_count_ += estimate_request_size(next);
  }
}

}  // namespace spotps::data

#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "protocol/slice.h"
#include "server/storage/record_file.h"

namespace spotps::server {

// Numbers the files of the write-ahead log (WAL), from 1. Never reused.
using SegmentNumber = uint64_t;
using SegmentSet = absl::flat_hash_set<SegmentNumber>;

// One stage request.
struct WalEntry {
  protocol::AttemptId attempt_id = 0;
  base::Buffer payload;
  protocol::LogPosition position;  // The last batch that the server had received.
  // Only in an append: they continue payload.
  std::vector<base::Buffer> further_parts;

  uint64_t count_payload_bytes() const {
    uint64_t byte_count = payload.size();
    for (const base::Buffer& part : further_parts) byte_count += part.size();
    return byte_count;
  }
};

// A sequence of segments with at most one write in flight.
struct WalStream {
  RecordWriter writer;
  SegmentNumber segment = 0;  // The segment of the last record.
  bool has_open_segment = false;
  bool reuses_spares = true;
};

constexpr std::string_view kDamagedRecordProblem = "a synced record fails its checksum";

// Consecutive records of a segment.
struct WalChunk {
  std::vector<WalEntry> entries;
  std::vector<uint64_t> payload_offsets;  // Of each entry, in the segment's file.
  std::optional<uint64_t> next_offset;    // Unset at the segment's end or torn tail.
  uint64_t refused_bytes = 0;  // The size of the record at next_offset, if memory lacked for it.
  std::optional<uint64_t> damaged_offset;  // Of synced records that precede next_offset.
};

// The segment files of a WAL. Blocking. Thread-safe after open_directory, for distinct streams.
class WalDirectory {
 public:
  // Where the entries of a segment start that a replay may need. The default is 0.
  using ReplayOffsets = std::map<SegmentNumber, uint64_t>;

  WalDirectory(base::FileSystem& file_system, std::string path, uint64_t job_id);

  // Creates the directory if needed, and returns its segments in order. New records never go there.
  Result<std::vector<SegmentNumber>> open_directory();

  // Neither may run during save_replay_offsets. A crash can restore earlier offsets, or none.
  const ReplayOffsets& get_replay_offsets() const { return replay_offsets_; }
  Status save_replay_offsets(const ReplayOffsets& offsets);

  // Returns the entries before the segment's end or torn tail, or kDataLoss if synced data is
  // corrupt.
  Result<std::vector<WalEntry>> read_segment(SegmentNumber segment) const;

  // Like read_segment, but starts at offset and stops after the record that reaches min_bytes.
  Result<WalChunk> read_chunk(SegmentNumber segment, uint64_t offset, uint64_t min_bytes,
                              uint32_t min_format_version = kRecordFormatVersion) const;

  // Like read_chunk, but a damaged record only ends the chunk. It also stops before a record above
  // kMaxRecordBufferBytes whose size can_allocate refuses.
  Result<WalChunk> read_intact_records(SegmentNumber segment, uint64_t offset, uint64_t min_bytes,
                                       uint32_t min_format_version,
                                       const std::function<bool(uint64_t)>& can_allocate) const;

  // Durably writes entries as one record, starting a segment if none is open. A record without
  // entries is a marker: it proves to recovery that the record before it was synced.
  Status append_entries(WalStream& stream, std::span<const WalEntry> entries);

  // Ends the open segment with a marker.
  Status close_segment(WalStream& stream);

  // Keeps the file of a closed segment for reuse: overwriting is faster than appending.
  Status recycle_segment(SegmentNumber segment);

  // Deletes the lowest-numbered spare files beyond max_count. Requires max_count >= 1, so that the
  // highest segment number stays on disk and is never reused.
  Status remove_excess_spares(size_t max_count);

  size_t get_spare_count() const;
  std::string get_segment_path(SegmentNumber segment) const;

 private:
  std::string get_file_path(SegmentNumber segment, std::string_view suffix) const;
  std::string get_offset_path(SegmentNumber segment, uint64_t offset) const;
  uint64_t get_file_id(SegmentNumber segment) const { return base::mix64(job_id_) + segment; }
  Status start_segment(WalStream& stream);

  base::FileSystem& file_system_;
  const std::string path_;
  const uint64_t job_id_;
  ReplayOffsets replay_offsets_;
  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  SegmentNumber last_segment_ = 0;
  std::vector<SegmentNumber> spare_segments_;
};

}  // namespace spotps::server

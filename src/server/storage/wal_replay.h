#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "server/node_context.h"
#include "server/storage/wal_directory.h"

namespace spotps::server {

// Reads the WAL segments of earlier incarnations in chunks. Each chunk gets a SegmentNumber of its
// own, so that it is retained and released like a segment. The directory records how much of each
// segment has been released, and the next replay starts there.
class WalReplay {
 public:
  using EntryCallback = std::function<void(const WalEntry&, SegmentNumber)>;

  WalReplay(NodeContext& context, WalDirectory& directory)
      : context_(context), directory_(directory) {}

  // Takes the result of WalDirectory::open_directory.
  void start(std::span<const SegmentNumber> segments);

  bool is_finished() const { return cursors_.empty(); }
  // True if an earlier incarnation has stopped before it had released all that it replayed.
  bool is_repeated() const { return is_repeated_; }

  size_t get_segment_count() const { return segment_count_; }
  size_t get_replayed_segment_count() const { return replayed_segment_count_; }
  uint64_t get_replayed_bytes() const { return replayed_bytes_; }

  // The chunks so far that end with a damaged record, whose entries are missing.
  const SegmentSet& get_damaged_chunks() const { return damaged_chunks_; }

  // Passes the next few MiB of entries to on_entry, and then calls on_finished. Does nothing before
  // the start, after the end, or until the previous call has finished. Later chunks are read
  // meanwhile, into at most max_read_ahead_bytes of memory.
  void read_chunk(uint64_t max_read_ahead_bytes, EntryCallback on_entry, base::Task on_finished);

  // The entries that were appended before this log index have been read, apart from a few that
  // raced with the start of a segment.
  protocol::LogIndex get_recovered_index() const;

  // Returns the total size of the unreleased chunks among segments.
  uint64_t count_bytes(const SegmentSet& segments) const;

  // Releases the chunks that precede the first required one of their segment. Returns the segments
  // of which nothing is left.
  std::vector<SegmentNumber> release_chunks(const SegmentSet& required_segments);

 private:
  // Streams write to several segments at once, so the replay merges those by log index.
  struct Cursor {
    protocol::LogIndex log_index = 0;  // A lower bound for its unread entries.
    SegmentNumber segment = 0;
    uint64_t offset = 0;
    bool is_first_chunk = false;

    bool operator<(const Cursor& other) const {
      return std::pair(log_index, segment) < std::pair(other.log_index, other.segment);
    }
  };

  struct Chunk {
    SegmentNumber number = 0;
    uint64_t byte_count = 0;
    std::optional<uint64_t> next_offset;  // Unset for the last of its segment.
  };

  // Reads one segment sequentially.
  struct Reader {
    std::optional<uint64_t> next_offset;  // Unset after the last chunk.
    std::deque<WalChunk> chunks;          // Read, and not yet passed on.
    bool is_reading = false;
    bool is_at_large_record = false;  // That is read only when it is needed.
  };

  struct ChunkRequest {
    EntryCallback on_entry;
    base::Task on_finished;
  };

  uint64_t get_start_offset(SegmentNumber segment) const;
  uint64_t get_min_chunk_bytes() const;
  Reader& get_reader(SegmentNumber segment);
  void advance_reads();
  void read_ahead(SegmentNumber segment);
  void start_read(SegmentNumber segment, bool is_read_ahead);
  void pass_next_chunk();
  void wait_for_memory(SegmentNumber segment, uint64_t byte_count);
  void open_next_segment(protocol::LogIndex log_index);
  void advance_cursor(Cursor cursor, const WalChunk& chunk);
  void save_progress();

  NodeContext& context_;
  WalDirectory& directory_;
  std::set<SegmentNumber> unopened_segments_;
  std::set<Cursor> cursors_;
  std::map<SegmentNumber, std::deque<Chunk>> unreleased_chunks_;
  SegmentSet damaged_chunks_;
  // Above every real segment.
  SegmentNumber last_chunk_number_ = SegmentNumber{1} << 62;
  std::map<SegmentNumber, Reader> readers_;
  std::optional<ChunkRequest> request_;
  bool is_request_deferred_ = false;  // A posted task continues it.
  size_t running_read_count_ = 0;
  size_t buffered_chunk_count_ = 0;  // Includes those that are being read.
  size_t max_buffered_chunk_count_ = 0;
  size_t segment_count_ = 0;
  size_t replayed_segment_count_ = 0;
  uint64_t replayed_bytes_ = 0;
  std::optional<base::TimePoint> memory_wait_start_time_;
  bool is_repeated_ = false;

  WalDirectory::ReplayOffsets offsets_;  // Of the segments that are left.
  bool has_unsaved_offsets_ = false;
  bool is_saving_ = false;
};

}  // namespace spotps::server

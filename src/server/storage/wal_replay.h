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

  // Passes the next few MiB of entries to on_entry, and then calls on_finished. Does nothing before
  // the start, after the end, or until the previous call has finished. It passes no entry if the
  // next one does not fit into the memory yet.
  void read_chunk(EntryCallback on_entry, base::Task on_finished);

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

  void wait_for_memory(SegmentNumber segment, uint64_t byte_count, base::Task on_finished);
  void open_next_segment(protocol::LogIndex log_index);
  void advance_cursor(Cursor cursor, const WalChunk& chunk);
  void save_progress();

  NodeContext& context_;
  WalDirectory& directory_;
  std::set<SegmentNumber> unopened_segments_;
  std::set<Cursor> cursors_;
  std::map<SegmentNumber, std::deque<Chunk>> unreleased_chunks_;
  // Above every real segment.
  SegmentNumber last_chunk_number_ = SegmentNumber{1} << 62;
  bool is_reading_ = false;
  std::optional<base::TimePoint> memory_wait_start_time_;
  bool is_repeated_ = false;

  WalDirectory::ReplayOffsets offsets_;  // Of the segments that are left.
  bool has_unsaved_offsets_ = false;
  bool is_saving_ = false;
};

}  // namespace spotps::server

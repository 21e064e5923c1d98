#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "server/node_context.h"
#include "server/storage/wal_directory.h"

namespace spotps::server {

using SegmentSet = absl::flat_hash_set<SegmentNumber>;

// Group commit over a WalDirectory: entries that arrive during one write share the next one. A
// backlog goes to further streams, so that the disk works while a stream copies or waits.
class WriteAheadLog {
 public:
  using AppendCallback = absl::AnyInvocable<void(SegmentNumber)>;
  using EntryCallback = std::function<void(const WalEntry&, SegmentNumber)>;

  WriteAheadLog(NodeContext& context, std::string path, uint64_t job_id);

  // Lists the segments of earlier incarnations, and calls on_opened. Entries can be appended before
  // and during the recovery.
  void open(base::Task on_opened);

  bool is_recovered() const { return !open_start_time_ && recovery_cursors_.empty(); }

  // Passes the next few MiB of entries to on_entry, and then calls on_finished. Does nothing before
  // the WAL is open, after its recovery, or until the previous call has finished.
  void recover_chunk(EntryCallback on_entry, base::Task on_finished);

  // The entries that were appended before this log index have been recovered, apart from a few that
  // raced with the start of a segment.
  protocol::LogIndex get_recovered_index() const;

  // Calls on_finished with the entry's segment after fdatasync. Entries finish in any order.
  void append_entry(WalEntry entry, AppendCallback on_finished);

  // Recycles every closed segment that is not in required_segments. Call it periodically.
  void release_segments(const SegmentSet& required_segments);

  // Recycled files beyond this size are deleted by release_segments.
  void limit_spare_bytes(uint64_t max_bytes) {
    max_spare_count_ = 1 + max_bytes / context_.get_options().wal_segment_bytes;
  }

  // Returns the total size of those of segments that are closed.
  uint64_t count_closed_bytes(const SegmentSet& segments) const;

  uint64_t get_queued_bytes() const { return queued_bytes_; }

  // Returns the age of the oldest unfinished write, if any.
  base::Duration get_stall_duration() const;

  // A segment is closed by the first write that takes it past this size.
  void set_segment_bytes(uint64_t byte_count) { segment_bytes_ = byte_count; }

 private:
  struct QueuedEntry {
    WalEntry entry;
    AppendCallback on_finished;
  };

  // One background write.
  struct Group {
    std::vector<WalEntry> entries;
    std::vector<AppendCallback> callbacks;
    uint64_t payload_bytes = 0;
  };

  struct Stream : WalStream {
    std::optional<base::TimePoint>
        write_start_time;  // Set while a background thread uses the stream.
    bool needs_marker = false;
  };

  // Streams write to several segments at once, so the recovery merges those by log index.
  struct RecoveryCursor {
    protocol::LogIndex log_index = 0;  // A lower bound for its unread entries.
    SegmentNumber segment = 0;
    uint64_t offset = 0;

    bool operator<(const RecoveryCursor& other) const {
      return std::pair(log_index, segment) < std::pair(other.log_index, other.segment);
    }
  };

  void add_next_cursor(protocol::LogIndex log_index);
  void advance_cursor(RecoveryCursor cursor, const WalChunk& chunk);
  void start_recycling();
  void start_writes();
  void start_write(Stream& stream);
  Status write_group(Stream& stream, Group& group);
  void finish_write(Stream& stream, Group& group);

  NodeContext& context_;
  std::atomic<uint64_t> segment_bytes_ = context_.get_options().wal_segment_bytes;
  WalDirectory directory_;
  std::deque<QueuedEntry> queue_;
  uint64_t waiting_bytes_ = 0;  // In queue_.
  uint64_t queued_bytes_ = 0;   // In queue_ or in a write.
  std::vector<Stream> streams_;
  // Set until the directory is open.
  std::optional<base::TimePoint> open_start_time_ = context_.now();
  std::map<SegmentNumber, uint64_t> closed_segment_bytes_;
  std::vector<SegmentNumber> released_segments_;
  size_t max_spare_count_ = SIZE_MAX;
  bool is_recycling_ = false;

  std::set<SegmentNumber> unopened_segments_;
  std::set<RecoveryCursor> recovery_cursors_;
  bool is_reading_ = false;
};

}  // namespace spotps::server

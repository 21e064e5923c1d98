#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "server/node_context.h"
#include "server/storage/wal_replay.h"

namespace spotps::server {

// Group commit over a WalDirectory: entries that arrive during one write share the next one. A
// backlog goes to further streams, so that the disk works while a stream copies or waits.
class WriteAheadLog {
 public:
  using AppendCallback = absl::AnyInvocable<void(SegmentNumber)>;

  // on_written is called after each write, once the next has started.
  WriteAheadLog(
      NodeContext& context, std::string path, uint64_t job_id,
      std::function<void()> on_written = [] {});

  // Lists the segments of earlier incarnations, and calls on_opened. Entries can be appended before
  // and during the recovery.
  void open(base::Task on_opened);

  WalReplay& get_replay() { return replay_; }
  bool is_open() const { return !open_start_time_; }
  bool is_recovered() const { return is_open() && replay_.is_finished(); }

  // Calls on_finished with the entry's segment after fdatasync. Entries finish in any order.
  // Long-lived entries have a stream of their own, so that they retain no others.
  void append_entry(WalEntry entry, AppendCallback on_finished, bool is_long_lived = false);

  // Recycles every closed segment that is not in required_segments. Call it periodically.
  void release_segments(const SegmentSet& required_segments);

  // Recycled files beyond this size are deleted by release_segments.
  void limit_spare_bytes(uint64_t max_bytes) {
    max_spare_count_ = 1 + max_bytes / context_.get_options().wal_segment_bytes;
  }

  bool is_recycling() const { return is_recycling_; }

  // Returns the total size of those of segments that are closed.
  uint64_t count_closed_bytes(const SegmentSet& segments) const;

  uint64_t get_queued_bytes() const { return queued_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }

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

  void start_recycling();
  void start_writes();
  void start_write(Stream& stream);
  Status write_group(Stream& stream, Group& group);
  void finish_write(Stream& stream, Group& group);

  NodeContext& context_;
  const std::function<void()> on_written_;
  std::atomic<uint64_t> segment_bytes_ = context_.get_options().wal_segment_bytes;
  WalDirectory directory_;
  WalReplay replay_{context_, directory_};
  std::deque<QueuedEntry> queue_;
  std::deque<QueuedEntry> long_lived_queue_;
  uint64_t waiting_bytes_ = 0;  // In queue_.
  uint64_t queued_bytes_ = 0;   // In either queue or in a write.
  uint64_t written_bytes_ = 0;
  std::vector<Stream> streams_;  // The last is for long_lived_queue_.
  // Set until the directory is open.
  std::optional<base::TimePoint> open_start_time_ = context_.now();
  std::map<SegmentNumber, uint64_t> closed_segment_bytes_;
  std::vector<SegmentNumber> released_segments_;
  size_t max_spare_count_ = SIZE_MAX;
  bool is_recycling_ = false;
};

}  // namespace spotps::server

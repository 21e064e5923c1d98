#include "server/storage/write_ahead_log.h"

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

// Larger writes are no faster, and delay their first entry.
constexpr uint64_t kMaxGroupBytes = kMaxRecordBufferBytes - (uint64_t{64} << 10);

}  // namespace

WriteAheadLog::WriteAheadLog(NodeContext& context, std::string path, uint64_t job_id,
                             std::function<void()> on_written)
    : context_(context),
      on_written_(std::move(on_written)),
      directory_(context.get_file_system(), std::move(path), job_id),
      streams_(context.get_options().wal_stream_count + 1) {}

void WriteAheadLog::open(base::Task on_opened) {
  const auto segments = std::make_shared<std::vector<SegmentNumber>>();
  context_.run_in_background(
      [this, segments]() -> Status {
        ASSIGN_OR_RETURN(*segments, directory_.open_directory());
        return {};
      },
      [this, segments, on_opened = std::move(on_opened)]() mutable {
        open_start_time_.reset();
        replay_.start(*segments);
        start_writes();
        on_opened();
      });
}

void WriteAheadLog::append_entry(WalEntry entry, AppendCallback on_finished, bool is_long_lived) {
  queued_bytes_ += entry.count_payload_bytes();
  if (!is_long_lived) waiting_bytes_ += entry.count_payload_bytes();
  (is_long_lived ? long_lived_queue_ : queue_)
      .push_back({std::move(entry), std::move(on_finished)});
  start_writes();
}

void WriteAheadLog::release_segments(const SegmentSet& required_segments) {
  if (open_start_time_) return;
  std::erase_if(closed_segment_bytes_, [&](const auto& closed_segment) {
    if (required_segments.contains(closed_segment.first)) return false;
    released_segments_.push_back(closed_segment.first);
    return true;
  });
  for (const SegmentNumber segment : replay_.release_chunks(required_segments))
    released_segments_.push_back(segment);
  start_recycling();
  for (Stream& stream : streams_) {
    if (!stream.write_start_time && stream.needs_marker) start_write(stream);
  }
}

void WriteAheadLog::start_recycling() {
  const bool has_work =
      !released_segments_.empty() || directory_.get_spare_count() > max_spare_count_;
  if (!has_work || std::exchange(is_recycling_, true)) return;
  context_.run_with_retries(
      [this, segments = std::exchange(released_segments_, {}), index = size_t{0},
       max_count = max_spare_count_]() mutable {
        for (; index < segments.size(); ++index)
          RETURN_IF_ERROR(directory_.recycle_segment(segments[index]));
        return directory_.remove_excess_spares(max_count);
      },
      [this] { is_recycling_ = false; });
}

uint64_t WriteAheadLog::count_closed_bytes(const SegmentSet& segments) const {
  uint64_t total_bytes = replay_.count_bytes(segments);
  for (const auto& [segment, bytes] : closed_segment_bytes_) {
    if (segments.contains(segment)) total_bytes += bytes;
  }
  return total_bytes;
}

base::Duration WriteAheadLog::get_stall_duration() const {
  const base::TimePoint now = context_.now();
  base::TimePoint start_time = open_start_time_.value_or(now);
  for (const Stream& stream : streams_) {
    start_time = std::min(start_time, stream.write_start_time.value_or(now));
  }
  return now - start_time;
}

void WriteAheadLog::start_writes() {
  const auto is_writing = [](const Stream& stream) { return stream.write_start_time.has_value(); };
  if (open_start_time_) return;
  if (!long_lived_queue_.empty() && !is_writing(streams_.back())) start_write(streams_.back());
  const auto streams = std::span(streams_).first(streams_.size() - 1);
  while (!queue_.empty()) {
    const auto idle_stream = std::ranges::find_if_not(streams, is_writing);
    const bool has_backlog = waiting_bytes_ >= context_.get_options().wal_backlog_bytes;
    if (idle_stream == streams.end()) return;
    if (!has_backlog && std::ranges::any_of(streams, is_writing)) return;
    start_write(*idle_stream);
  }
}

// Without an entry to write, it writes a marker.
void WriteAheadLog::start_write(Stream& stream) {
  const auto group = std::make_shared<Group>();
  const bool is_long_lived = &stream == &streams_.back();
  std::deque<QueuedEntry>& queue = is_long_lived ? long_lived_queue_ : queue_;
  while (!queue.empty()) {
    QueuedEntry& queued = queue.front();
    const uint64_t size = queued.entry.count_payload_bytes();
    if (!group->entries.empty() && group->payload_bytes + size > kMaxGroupBytes) break;
    group->payload_bytes += size;
    group->entries.push_back(std::move(queued.entry));
    group->callbacks.push_back(std::move(queued.on_finished));
    queue.pop_front();
  }
  if (!is_long_lived) waiting_bytes_ -= group->payload_bytes;
  stream.write_start_time = context_.now();
  // A replay reads all of an unclosed file, so each interrupted one would add a spare to the next.
  stream.reuses_spares = is_recovered();
  context_.run_in_background([this, &stream, group] { return write_group(stream, *group); },
                             [this, &stream, group] { finish_write(stream, *group); });
}

Status WriteAheadLog::write_group(Stream& stream, Group& group) {
  RETURN_IF_ERROR(directory_.append_entries(stream, group.entries));
  const bool is_full = stream.writer.get_offset() >= segment_bytes_;
  return is_full ? directory_.close_segment(stream) : Status();
}

void WriteAheadLog::finish_write(Stream& stream, Group& group) {
  const SegmentNumber segment = stream.segment;
  if (!stream.has_open_segment) closed_segment_bytes_[segment] = stream.writer.get_offset();
  stream.needs_marker = stream.has_open_segment && !group.entries.empty();
  context_.get_disk_meter().record_write(group.payload_bytes, /*is_checkpoint=*/false,
                                         stream.write_start_time.value_or(context_.now()),
                                         context_.now());
  stream.write_start_time.reset();
  queued_bytes_ -= group.payload_bytes;
  written_bytes_ += group.payload_bytes;
  start_writes();
  for (AppendCallback& on_finished : group.callbacks) on_finished(segment);
  on_written_();
}

}  // namespace spotps::server

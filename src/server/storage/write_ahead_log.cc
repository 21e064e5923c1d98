#include "server/storage/write_ahead_log.h"

#include <utility>

namespace spotps {
namespace {

// Larger writes are no faster, and delay their first entry.
constexpr uint64_t kMaxGroupBytes = (uint64_t{8} << 20) - (uint64_t{64} << 10);
constexpr size_t kRecoveryConcurrency = 4;

}  // namespace

WriteAheadLog::WriteAheadLog(NodeContext& context, std::string path, uint64_t job_id)
    : context_(context), directory_(context.get_file_system(), std::move(path), job_id) {}

void WriteAheadLog::start_recovery(EntryCallback on_entry, Task on_finished) {
  on_recovered_entry_ = std::move(on_entry);
  on_recovery_finished_ = std::move(on_finished);
  write_start_time_ = context_.now();
  context_.run_in_background(
      [this]() -> Status {
        ASSIGN_OR_RETURN(unrecovered_segments_, directory_.open_directory());
        return {};
      },
      [this] {
        write_start_time_.reset();
        start_write();
        for (size_t count = 0; count < kRecoveryConcurrency; ++count) recover_next_segment();
      });
}

void WriteAheadLog::recover_next_segment() {
  if (unrecovered_segments_.empty()) {
    if (recovering_segment_count_ == 0 && on_recovery_finished_) {
      std::exchange(on_recovery_finished_, nullptr)();
    }
    return;
  }
  const SegmentNumber segment = unrecovered_segments_.back();
  unrecovered_segments_.pop_back();
  ++recovering_segment_count_;
  const auto entries = std::make_shared<std::vector<WalEntry>>();
  context_.run_in_background(
      [this, segment, entries]() -> Status {
        ASSIGN_OR_RETURN(*entries, directory_.read_segment(segment));
        return {};
      },
      [this, segment, entries] {
        uint64_t& segment_bytes = closed_segment_bytes_[segment];
        for (const WalEntry& entry : *entries) {
          segment_bytes += entry.payload.size();
          on_recovered_entry_(entry, segment);
        }
        --recovering_segment_count_;
        recover_next_segment();
      });
}

void WriteAheadLog::append_entry(WalEntry entry, DurableCallback on_durable) {
  queued_bytes_ += entry.payload.size();
  queue_.push_back({std::move(entry), std::move(on_durable)});
  start_write();
}

void WriteAheadLog::release_segments(const SegmentSet& required_segments) {
  std::erase_if(closed_segment_bytes_, [&](const auto& closed_segment) {
    if (required_segments.contains(closed_segment.first)) return false;
    released_segments_.push_back(closed_segment.first);
    return true;
  });
  start_write(needs_marker_);
}

uint64_t WriteAheadLog::count_closed_bytes(const SegmentSet& segments) const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, bytes] : closed_segment_bytes_) {
    if (segments.contains(segment)) total_bytes += bytes;
  }
  return total_bytes;
}

Duration WriteAheadLog::get_stall_duration() const {
  return write_start_time_ ? context_.now() - *write_start_time_ : Duration{};
}

void WriteAheadLog::start_write(bool with_marker) {
  if (write_start_time_) return;
  const bool removes_spare = directory_.get_spare_count() > max_spare_count_;
  if (queue_.empty() && released_segments_.empty() && !with_marker && !removes_spare) return;
  const auto group = std::make_shared<Group>();
  group->removes_spare = removes_spare;
  group->released_segments = std::exchange(released_segments_, {});
  group->has_marker = with_marker && queue_.empty();
  while (!queue_.empty()) {
    QueuedEntry& queued = queue_.front();
    const uint64_t size = queued.entry.payload.size();
    if (!group->entries.empty() && group->payload_bytes + size > kMaxGroupBytes) break;
    group->payload_bytes += size;
    group->entries.push_back(std::move(queued.entry));
    group->callbacks.push_back(std::move(queued.on_durable));
    queue_.pop_front();
  }
  write_start_time_ = context_.now();
  context_.run_in_background([this, group] { return write_group(*group); },
                             [this, group] { finish_write(*group); });
}

Status WriteAheadLog::write_group(Group& group) {
  for (const SegmentNumber segment : group.released_segments) {
    RETURN_IF_ERROR(directory_.recycle_segment(segment));
  }
  if (group.removes_spare) RETURN_IF_ERROR(directory_.remove_spare_segment());
  if (group.entries.empty() && !group.has_marker) return {};
  RETURN_IF_ERROR(directory_.append_entries(group.entries));
  group.closes_segment =
      directory_.get_last_segment_bytes() >= context_.get_options().wal_segment_bytes;
  return group.closes_segment ? directory_.close_segment() : Status();
}

void WriteAheadLog::finish_write(Group& group) {
  const SegmentNumber segment = directory_.get_last_segment();
  if (group.closes_segment) closed_segment_bytes_[segment] = directory_.get_last_segment_bytes();
  if (group.has_marker || !group.entries.empty()) {
    needs_marker_ = !group.has_marker && !group.closes_segment;
  }
  queued_bytes_ -= group.payload_bytes;
  write_start_time_.reset();
  start_write();
  for (DurableCallback& on_durable : group.callbacks) on_durable(segment);
}

}  // namespace spotps

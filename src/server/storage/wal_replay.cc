#include "server/storage/wal_replay.h"

#include <utility>

namespace spotps::server {
namespace {

// A segment is read in about this many chunks.
constexpr uint64_t kChunksPerSegment = 8;

}  // namespace

void WalReplay::start(std::span<const SegmentNumber> segments) {
  offsets_ = directory_.get_replay_offsets();
  is_repeated_ = !offsets_.empty();
  unopened_segments_.insert(segments.begin(), segments.end());
  // The last segment is released last, so its offset shows that this replay has started.
  if (!segments.empty()) has_unsaved_offsets_ = offsets_.emplace(segments.back(), 0).second;
  save_progress();
  open_next_segment(0);
}

void WalReplay::read_chunk(EntryCallback on_entry, base::Task on_finished) {
  if (cursors_.empty() || std::exchange(is_reading_, true)) return;
  const Cursor cursor = *cursors_.begin();
  const uint64_t min_bytes = context_.get_options().wal_segment_bytes / kChunksPerSegment + 1;
  const auto chunk = std::make_shared<WalChunk>();
  context_.run_in_background(
      [this, cursor, min_bytes, chunk]() -> Status {
        const auto can_allocate = [this](uint64_t byte_count) {
          return context_.get_options().measure_free_memory(/*trims_heap=*/true) >=
                 byte_count + kMaxRecordBufferBytes;
        };
        ASSIGN_OR_RETURN(*chunk, directory_.read_chunk(cursor.segment, cursor.offset, min_bytes,
                                                       kRecordFormatVersion, can_allocate));
        return {};
      },
      [this, cursor, chunk, on_entry = std::move(on_entry),
       on_finished = std::move(on_finished)]() mutable {
        if (chunk->refused_bytes > 0 && chunk->next_offset == cursor.offset)
          return wait_for_memory(cursor.segment, chunk->refused_bytes, std::move(on_finished));
        memory_wait_start_time_.reset();
        Chunk added{.number = ++last_chunk_number_, .next_offset = chunk->next_offset};
        for (const WalEntry& entry : chunk->entries) {
          on_entry(entry, added.number);
          added.byte_count += entry.payload.size();
        }
        if (added.next_offset) added.byte_count = *added.next_offset - cursor.offset;
        unreleased_chunks_[cursor.segment].push_back(added);
        advance_cursor(cursor, *chunk);
        is_reading_ = false;
        on_finished();
      });
}

// Applied entries and obsolete stage requests are freed meanwhile.
void WalReplay::wait_for_memory(SegmentNumber segment, uint64_t byte_count,
                                base::Task on_finished) {
  if (!memory_wait_start_time_) memory_wait_start_time_ = context_.now();
  if (context_.now() - *memory_wait_start_time_ >= rpc::kRecoveryTimeout) {
    return context_.stop_with_error(make_error(ErrorCode::kFailedPrecondition,
                                               "the replay of {} needs {} MiB of free memory for "
                                               "one record; restart this server with more memory",
                                               directory_.get_segment_path(segment),
                                               (byte_count + kMaxRecordBufferBytes) >> 20));
  }
  context_.post_after(rpc::kHeartbeatInterval,
                      [this, on_finished = std::move(on_finished)]() mutable {
                        is_reading_ = false;
                        on_finished();
                      });
}

protocol::LogIndex WalReplay::get_recovered_index() const {
  return cursors_.empty() ? 0 : cursors_.begin()->log_index;
}

void WalReplay::open_next_segment(protocol::LogIndex log_index) {
  if (unopened_segments_.empty()) return;
  const SegmentNumber segment = unopened_segments_.extract(unopened_segments_.begin()).value();
  const auto offset = offsets_.find(segment);
  cursors_.insert({log_index, segment, offset == offsets_.end() ? 0 : offset->second,
                   /*is_first_chunk=*/true});
}

void WalReplay::advance_cursor(Cursor cursor, const WalChunk& chunk) {
  cursors_.erase(cursor);
  const std::vector<WalEntry>& entries = chunk.entries;
  // The next segment was started after this one's first entry.
  if (cursor.is_first_chunk) {
    const bool has_first_entry = cursor.offset == 0 && !entries.empty();
    open_next_segment(has_first_entry ? entries.front().position.index : cursor.log_index);
  }
  if (!entries.empty()) cursor.log_index = entries.back().position.index;
  if (chunk.next_offset) cursors_.insert({cursor.log_index, cursor.segment, *chunk.next_offset});
}

uint64_t WalReplay::count_bytes(const SegmentSet& segments) const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, chunks] : unreleased_chunks_) {
    for (const Chunk& chunk : chunks) {
      if (segments.contains(chunk.number)) total_bytes += chunk.byte_count;
    }
  }
  return total_bytes;
}

std::vector<SegmentNumber> WalReplay::release_chunks(const SegmentSet& required_segments) {
  std::vector<SegmentNumber> released_segments;
  for (auto& [segment, chunks] : unreleased_chunks_) {
    for (; !chunks.empty() && !required_segments.contains(chunks.front().number);
         chunks.pop_front()) {
      has_unsaved_offsets_ = true;
      if (const std::optional<uint64_t> offset = chunks.front().next_offset) {
        offsets_[segment] = *offset;
      } else {
        offsets_.erase(segment);
        released_segments.push_back(segment);
      }
    }
  }
  for (const SegmentNumber segment : released_segments) unreleased_chunks_.erase(segment);
  save_progress();
  return released_segments;
}

void WalReplay::save_progress() {
  if (is_saving_ || !std::exchange(has_unsaved_offsets_, false)) return;
  is_saving_ = true;
  context_.run_with_retries(
      [this, offsets = offsets_] { return directory_.save_replay_offsets(offsets); },
      [this] {
        is_saving_ = false;
        save_progress();
      });
}

}  // namespace spotps::server

#include "server/storage/wal_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

// A segment is read in about this many chunks.
constexpr uint64_t kChunksPerSegment = 8;
// Each read is of another segment.
constexpr size_t kMaxReadCount = 4;
constexpr uint64_t kMaxBufferedChunkCount = kMaxReadCount * kChunksPerSegment;
// The read-ahead grows with the progress, so that an interrupted replay has wasted few reads.
constexpr uint64_t kReplayedChunksPerBufferedChunk = 4;

}  // namespace

void WalReplay::start(std::span<const SegmentNumber> segments) {
  offsets_ = directory_.get_replay_offsets();
  is_repeated_ = !offsets_.empty();
  segment_count_ = segments.size();
  unopened_segments_.insert(segments.begin(), segments.end());
  // The last segment is released last, so its offset shows that this replay has started.
  if (!segments.empty()) has_unsaved_offsets_ = offsets_.emplace(segments.back(), 0).second;
  save_progress();
  open_next_segment(0);
}

uint64_t WalReplay::get_start_offset(SegmentNumber segment) const {
  const auto offset = offsets_.find(segment);
  return offset == offsets_.end() ? 0 : offset->second;
}

uint64_t WalReplay::get_min_chunk_bytes() const {
  return context_.get_options().wal_segment_bytes / kChunksPerSegment + 1;
}

WalReplay::Reader& WalReplay::get_reader(SegmentNumber segment) {
  return readers_.try_emplace(segment, Reader{get_start_offset(segment)}).first->second;
}

void WalReplay::read_chunk(uint64_t max_read_ahead_bytes, EntryCallback on_entry,
                           base::Task on_finished) {
  if (cursors_.empty() || request_) return;
  request_ = {std::move(on_entry), std::move(on_finished)};
  // A chunk's last record and its reader's buffer each take up to kMaxRecordBufferBytes.
  max_buffered_chunk_count_ =
      std::min({max_read_ahead_bytes / (get_min_chunk_bytes() + 2 * kMaxRecordBufferBytes),
                replayed_bytes_ / get_min_chunk_bytes() / kReplayedChunksPerBufferedChunk,
                kMaxBufferedChunkCount});
  advance_reads();
}

void WalReplay::advance_reads() {
  if (request_ && !is_request_deferred_) {
    const SegmentNumber segment = cursors_.begin()->segment;
    const Reader& reader = get_reader(segment);
    if (!reader.chunks.empty()) {
      is_request_deferred_ = true;
      context_.post([this] { pass_next_chunk(); });
    } else if (!reader.is_reading) {
      start_read(segment, /*is_read_ahead=*/false);
    }
  }
  // In the order in which the chunks are likely to be needed.
  for (const Cursor& cursor : cursors_) read_ahead(cursor.segment);
  auto unopened = unopened_segments_.begin();
  for (size_t count = 0; count < kMaxReadCount && unopened != unopened_segments_.end(); ++count)
    read_ahead(*unopened++);
}

void WalReplay::read_ahead(SegmentNumber segment) {
  if (running_read_count_ >= kMaxReadCount || buffered_chunk_count_ >= max_buffered_chunk_count_)
    return;
  const Reader& reader = get_reader(segment);
  if (reader.next_offset && !reader.is_reading && !reader.is_at_large_record)
    start_read(segment, /*is_read_ahead=*/true);
}

void WalReplay::start_read(SegmentNumber segment, bool is_read_ahead) {
  Reader& reader = get_reader(segment);
  reader.is_reading = true;
  ++running_read_count_;
  ++buffered_chunk_count_;
  const auto chunk = std::make_shared<WalChunk>();
  context_.run_in_background(
      [this, segment, offset = *reader.next_offset, is_read_ahead, chunk]() -> Status {
        const auto can_allocate = [this, is_read_ahead](uint64_t byte_count) {
          return !is_read_ahead && context_.get_options().measure_free_memory(
                                       /*trims_heap=*/true) >= byte_count + kMaxRecordBufferBytes;
        };
        ASSIGN_OR_RETURN(*chunk,
                         directory_.read_intact_records(segment, offset, get_min_chunk_bytes(),
                                                        kRecordFormatVersion, can_allocate));
        return {};
      },
      [this, segment, &reader, is_read_ahead, chunk] {
        reader.is_reading = false;
        --running_read_count_;
        reader.is_at_large_record = chunk->refused_bytes > 0;
        if (reader.is_at_large_record && chunk->next_offset == reader.next_offset) {
          --buffered_chunk_count_;
          if (!is_read_ahead) return wait_for_memory(segment, chunk->refused_bytes);
        } else {
          reader.next_offset = chunk->next_offset;
          reader.chunks.push_back(std::move(*chunk));
        }
        advance_reads();
      });
}

void WalReplay::pass_next_chunk() {
  const Cursor cursor = *cursors_.begin();
  std::deque<WalChunk>& chunks = readers_.at(cursor.segment).chunks;
  WalChunk chunk = std::move(chunks.front());
  chunks.pop_front();
  --buffered_chunk_count_;
  memory_wait_start_time_.reset();
  Chunk added{.number = ++last_chunk_number_, .next_offset = chunk.next_offset};
  for (const WalEntry& entry : chunk.entries) {
    request_->on_entry(entry, added.number);
    added.byte_count += entry.payload.size();
  }
  if (added.next_offset) {
    added.byte_count = *added.next_offset - cursor.offset;
  } else {
    readers_.erase(cursor.segment);
    ++replayed_segment_count_;
  }
  if (chunk.damaged_offset) {
    spdlog::warn("{}; the replicas that need its updates must get them from another server",
                 describe_corruption(directory_.get_segment_path(cursor.segment),
                                     *chunk.damaged_offset, kDamagedRecordProblem)
                     .message());
    damaged_chunks_.insert(added.number);
  }
  replayed_bytes_ += added.byte_count;
  unreleased_chunks_[cursor.segment].push_back(added);
  advance_cursor(cursor, chunk);
  chunk = {};
  is_request_deferred_ = false;
  base::Task on_finished = std::move(request_->on_finished);
  request_.reset();
  advance_reads();
  on_finished();
}

// Applied entries and obsolete stage requests are freed meanwhile.
void WalReplay::wait_for_memory(SegmentNumber segment, uint64_t byte_count) {
  if (!memory_wait_start_time_) memory_wait_start_time_ = context_.now();
  if (context_.now() - *memory_wait_start_time_ >= rpc::kRecoveryTimeout) {
    return context_.stop_with_error(make_error(ErrorCode::kFailedPrecondition,
                                               "the replay of {} needs {} MiB of free memory for "
                                               "one record; restart this server with more memory",
                                               directory_.get_segment_path(segment),
                                               (byte_count + kMaxRecordBufferBytes) >> 20));
  }
  is_request_deferred_ = true;
  context_.post_after(rpc::kHeartbeatInterval, [this] {
    is_request_deferred_ = false;
    advance_reads();
  });
}

protocol::LogIndex WalReplay::get_recovered_index() const {
  return cursors_.empty() ? 0 : cursors_.begin()->log_index;
}

void WalReplay::open_next_segment(protocol::LogIndex log_index) {
  if (unopened_segments_.empty()) return;
  const SegmentNumber segment = unopened_segments_.extract(unopened_segments_.begin()).value();
  cursors_.insert({log_index, segment, get_start_offset(segment), /*is_first_chunk=*/true});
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

#include "coordinator/job/validation_dispatcher.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

// A chunk takes about a second. Each further backup waits this much longer.
constexpr base::Duration kBackupDelay = 2s;
// The training waits for the initial predictions, so they must not depend on one slow worker.
constexpr int kEarlyReaderCount = 2;
// Idle workers ask ten times as often.
constexpr base::Duration kIdleTimeout = 1s;
constexpr base::Duration kChunkTimeout = 2 * rpc::kReassignmentDeadline;
constexpr size_t kMaxReplyBytes = 4 << 20;

}  // namespace

pb::ValidationReply ValidationDispatcher::handle_validation_request(
    const pb::ValidationRequest& request, RowState row_state, base::TimePoint now) {
  pb::ValidationReply reply;
  if (request.task().id() != task_.id()) {
    if (request.task().chunk_count() == 0) return reply;
    *this = {};
    task_ = request.task();
    activity_time_ = now;
  }
  submitter_time_ = now;
  if (row_state == RowState::kPending) activity_time_ = now;
  std::map<uint32_t, Chunk> chunks;
  size_t reply_bytes = 0;
  for (const uint32_t index : request.missing_chunks()) {
    Chunk& chunk = chunks[index] = std::move(missing_chunks_[index]);
    if (row_state == RowState::kPending) chunk.assignment_time = now;
    if (!chunk.result) continue;
    reply_bytes += chunk.result->ByteSizeLong();
    if (reply.chunks().empty() || reply_bytes <= kMaxReplyBytes)
      *reply.add_chunks() = *chunk.result;
  }
  missing_chunks_ = std::move(chunks);
  reply.set_has_task(true);
  reply.set_is_abandoned(reply.chunks().empty() && is_abandoned(now));
  reply.set_failure_reason(failure_reason_);
  return reply;
}

bool ValidationDispatcher::is_abandoned(base::TimePoint now) const {
  return now - activity_time_ > kIdleTimeout &&
         std::ranges::none_of(missing_chunks_, [&](const auto& entry) {
           return entry.second.running_count > 0 &&
                  now - entry.second.assignment_time < kChunkTimeout;
         });
}

// If all chunks are slow, they wait for a store or a server, to whose load each backup adds.
bool ValidationDispatcher::needs_backup(const Chunk& chunk, base::TimePoint now) const {
  const base::Duration delay = std::max(kBackupDelay, 2 * max_chunk_time_.value_or(0s));
  return now - chunk.assignment_time >= chunk.running_count * delay &&
         (max_chunk_time_ || now - backup_time_ >= kBackupDelay);
}

void ValidationDispatcher::add_result(const pb::PredictedChunk& result, base::TimePoint now) {
  const auto entry = missing_chunks_.find(result.index());
  if (result.task_id() != task_.id() || entry == missing_chunks_.end()) return;
  Chunk& chunk = entry->second;
  chunk.running_count = std::max(chunk.running_count - 1, 0);
  if (result.failure_reason().empty()) {
    chunk.result = result;
    max_chunk_time_ = std::max(max_chunk_time_.value_or(0s), now - chunk.assignment_time);
  } else {
    failure_reason_ = result.failure_reason();
  }
}

pb::ChunkReply ValidationDispatcher::handle_chunk_request(const pb::ChunkRequest& request,
                                                          RowState row_state, base::TimePoint now) {
  if (request.has_chunk()) add_result(request.chunk(), now);
  pb::ChunkReply reply;
  if (!request.chunk().failure_reason().empty()) {
    reply.set_has_ended(true);
    return reply;
  }
  // Workers read their chunks during the load. Before the seal they are training.
  reply.set_are_rows_pending(row_state == RowState::kPending && request.reads_initial_rows());
  // A task for the initial rows may arrive until the training starts.
  reply.set_has_ended(row_state == RowState::kLost || !request.reads_initial_rows());
  if (request.is_waiting() || (row_state != RowState::kReadable && !reply.are_rows_pending()) ||
      now - submitter_time_ > rpc::kReassignmentDeadline) {
    return reply;
  }
  activity_time_ = now;
  Chunk* selected_chunk = nullptr;
  for (auto& [index, chunk] : missing_chunks_) {
    if (chunk.result) continue;
    reply.set_has_ended(false);
    const bool needs_worker = reply.are_rows_pending()
                                  ? chunk.running_count < kEarlyReaderCount
                                  : chunk.running_count == 0 || needs_backup(chunk, now);
    if (!needs_worker || (selected_chunk && selected_chunk->running_count <= chunk.running_count))
      continue;
    selected_chunk = &chunk;
    reply.set_chunk_index(index);
  }
  if (selected_chunk == nullptr) return reply;
  if (selected_chunk->running_count++ > 0) backup_time_ = now;
  selected_chunk->assignment_time = now;
  *reply.mutable_task() = task_;
  return reply;
}

}  // namespace spotps::coordinator

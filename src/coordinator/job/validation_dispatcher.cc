#include "coordinator/job/validation_dispatcher.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

// A chunk takes about a second. Each further backup waits this much longer.
constexpr base::Duration kBackupDelay = 2s;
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
    const Chunk& chunk = chunks[index] = std::move(missing_chunks_[index]);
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

void ValidationDispatcher::add_result(const pb::PredictedChunk& result) {
  const auto entry = missing_chunks_.find(result.index());
  if (result.task_id() != task_.id() || entry == missing_chunks_.end()) return;
  Chunk& chunk = entry->second;
  chunk.running_count = std::max(chunk.running_count - 1, 0);
  if (result.failure_reason().empty()) {
    chunk.result = result;
  } else {
    failure_reason_ = result.failure_reason();
  }
}

pb::ChunkReply ValidationDispatcher::handle_chunk_request(const pb::ChunkRequest& request,
                                                          RowState row_state, base::TimePoint now) {
  if (request.has_chunk()) add_result(request.chunk());
  pb::ChunkReply reply;
  if (!request.chunk().failure_reason().empty()) {
    reply.set_has_ended(true);
    return reply;
  }
  // A task for the initial rows may arrive until the training starts.
  reply.set_has_ended(row_state == RowState::kLost || !request.reads_initial_rows());
  if (row_state != RowState::kReadable || now - submitter_time_ > rpc::kReassignmentDeadline) {
    return reply;
  }
  activity_time_ = now;
  for (auto& [index, chunk] : missing_chunks_) {
    if (chunk.result) continue;
    reply.set_has_ended(false);
    if (chunk.running_count > 0 && now - chunk.assignment_time < chunk.running_count * kBackupDelay)
      continue;
    ++chunk.running_count;
    chunk.assignment_time = now;
    *reply.mutable_task() = task_;
    reply.set_chunk_index(index);
    break;
  }
  return reply;
}

}  // namespace spotps::coordinator

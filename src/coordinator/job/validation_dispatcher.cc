#include "coordinator/job/validation_dispatcher.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

// A chunk takes about a second. Each further backup waits this much longer.
constexpr base::Duration kBackupDelay = 2s;
// A silent worker's chunk must have a backup well within the deadline.
constexpr base::Duration kMaxBackupDelay = rpc::kReassignmentDeadline / 2;
// The training waits for the initial predictions, so they must not depend on one slow worker.
constexpr int kEarlyReaderCount = 2;
// Idle workers ask ten times as often.
constexpr base::Duration kIdleTimeout = 1s;
constexpr base::Duration kChunkTimeout = 2 * rpc::kReassignmentDeadline;
constexpr size_t kMaxReplyBytes = 4 << 20;

}  // namespace

bool ValidationDispatcher::Task::has_submitter(base::TimePoint now) const {
  return now - submitter_time <= rpc::kReassignmentDeadline;
}

pb::ValidationReply ValidationDispatcher::handle_validation_request(
    const pb::ValidationRequest& request, RowState row_state, base::TimePoint now) {
  pb::ValidationReply reply;
  if (!tasks_.contains(request.task().id())) {
    if (request.task().chunk_count() == 0) return reply;
    std::erase_if(tasks_, [&](const auto& entry) { return !entry.second.has_submitter(now); });
    std::erase_if(assignments_, [&](const auto& entry) { return !find_chunk(entry.second); });
    tasks_[request.task().id()].message = request.task();
    activity_time_ = now;
  }
  Task& task = tasks_[request.task().id()];
  task.submitter_time = now;
  if (row_state == RowState::kPending) activity_time_ = now;
  std::map<uint32_t, Chunk> chunks;
  size_t reply_bytes = 0;
  for (const uint32_t index : request.missing_chunks()) {
    Chunk& chunk = chunks[index] = std::move(task.missing_chunks[index]);
    if (row_state == RowState::kPending) chunk.assignment_time = now;
    if (!chunk.result) continue;
    reply_bytes += chunk.result->ByteSizeLong();
    if (reply.chunks().empty() || reply_bytes <= kMaxReplyBytes)
      *reply.add_chunks() = *chunk.result;
  }
  task.missing_chunks = std::move(chunks);
  reply.set_has_task(true);
  reply.set_is_abandoned(reply.chunks().empty() && is_abandoned(now));
  reply.set_failure_reason(task.failure_reason);
  return reply;
}

// A worker that predicts a chunk of one task is then free for the others.
bool ValidationDispatcher::is_abandoned(base::TimePoint now) const {
  const auto is_running = [&](const auto& entry) {
    return entry.second.running_count > 0 && now - entry.second.assignment_time < kChunkTimeout;
  };
  return now - activity_time_ > kIdleTimeout &&
         std::ranges::none_of(tasks_, [&](const auto& entry) {
           return std::ranges::any_of(entry.second.missing_chunks, is_running);
         });
}

// If all chunks are slow, they wait for a store or a server, to whose load each backup adds. So
// chunks that are not late by the median time get one backup in all for each kBackupDelay.
bool ValidationDispatcher::needs_backup(const Chunk& chunk, base::TimePoint now) const {
  const base::Duration age = now - chunk.assignment_time;
  const bool is_rate_limited = now - backup_time_ < kBackupDelay;
  if (chunk_times_.empty())
    return !is_rate_limited && age >= std::min(chunk.running_count * kBackupDelay, kMaxBackupDelay);
  const base::Duration median_time = chunk_times_[(chunk_times_.size() - 1) / 2];
  return age >= chunk.running_count * std::max(kBackupDelay, 2 * median_time) ||
         (!is_rate_limited && age >= kMaxBackupDelay);
}

ValidationDispatcher::Chunk* ValidationDispatcher::find_chunk(Assignment assignment) {
  const auto task = tasks_.find(assignment.task_id);
  if (task == tasks_.end()) return nullptr;
  const auto chunk = task->second.missing_chunks.find(assignment.chunk_index);
  return chunk == task->second.missing_chunks.end() ? nullptr : &chunk->second;
}

void ValidationDispatcher::release_assignment(net::ConnectionId connection) {
  const auto entry = assignments_.extract(connection);
  if (Chunk* const chunk = entry ? find_chunk(entry.mapped()) : nullptr)
    chunk->running_count = std::max(chunk->running_count - 1, 0);
}

void ValidationDispatcher::add_result(const pb::PredictedChunk& result, base::TimePoint now) {
  Chunk* const chunk = find_chunk({result.task_id(), result.index()});
  if (chunk == nullptr || chunk->result) return;
  if (result.failure_reason().empty()) {
    chunk->result = result;
    const base::Duration chunk_time = now - chunk->assignment_time;
    chunk_times_.insert(std::ranges::upper_bound(chunk_times_, chunk_time), chunk_time);
  } else {
    tasks_[result.task_id()].failure_reason = result.failure_reason();
  }
}

pb::ChunkReply ValidationDispatcher::handle_chunk_request(net::ConnectionId connection,
                                                          const pb::ChunkRequest& request,
                                                          RowState row_state, base::TimePoint now) {
  if (!request.is_waiting()) release_assignment(connection);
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
  if (request.is_waiting() || (row_state != RowState::kReadable && !reply.are_rows_pending()))
    return reply;
  activity_time_ = now;
  Chunk* selected_chunk = nullptr;
  Assignment assignment;
  for (auto& [task_id, task] : tasks_) {
    if (!task.has_submitter(now)) continue;
    for (auto& [index, chunk] : task.missing_chunks) {
      if (chunk.result) continue;
      reply.set_has_ended(false);
      const bool needs_worker = reply.are_rows_pending()
                                    ? chunk.running_count < kEarlyReaderCount
                                    : chunk.running_count == 0 || needs_backup(chunk, now);
      if (!needs_worker || (selected_chunk && selected_chunk->running_count <= chunk.running_count))
        continue;
      selected_chunk = &chunk;
      assignment = {task_id, index};
    }
  }
  if (selected_chunk == nullptr) return reply;
  if (selected_chunk->running_count++ > 0) backup_time_ = now;
  selected_chunk->assignment_time = now;
  assignments_[connection] = assignment;
  *reply.mutable_task() = tasks_[assignment.task_id].message;
  reply.set_chunk_index(assignment.chunk_index);
  return reply;
}

}  // namespace spotps::coordinator

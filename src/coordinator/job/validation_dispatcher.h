#pragma once

#include <map>
#include <optional>

#include "base/executor.h"
#include "protocol/validation.pb.h"

namespace spotps::coordinator {

// Assigns the chunks of one ValidationTask to workers, and keeps their results for the submitter.
// It is not logged: each request of the submitter restores its state.
class ValidationDispatcher {
 public:
  // Of the rows that the task reads.
  enum class RowState { kPending, kReadable, kLost };

  pb::ValidationReply handle_validation_request(const pb::ValidationRequest& request,
                                                RowState row_state, base::TimePoint now);
  pb::ChunkReply handle_chunk_request(const pb::ChunkRequest& request, RowState row_state,
                                      base::TimePoint now);

 private:
  struct Chunk {
    int running_count = 0;            // Assignments without a reply.
    base::TimePoint assignment_time;  // Or the last time at which the rows were pending.
    std::optional<pb::PredictedChunk> result;
  };

  void add_result(const pb::PredictedChunk& result, base::TimePoint now);
  bool needs_backup(const Chunk& chunk, base::TimePoint now) const;
  bool is_abandoned(base::TimePoint now) const;

  pb::ValidationTask task_;
  std::map<uint32_t, Chunk> missing_chunks_;
  std::string failure_reason_;
  std::optional<base::Duration> max_chunk_time_;  // Of the finished chunks.
  base::TimePoint backup_time_;                   // Of the latest backup.
  base::TimePoint submitter_time_;
  base::TimePoint activity_time_;  // The last request of a worker, or with pending rows.
};

}  // namespace spotps::coordinator

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "net/transport.h"
#include "protocol/validation.pb.h"

namespace spotps::coordinator {

// Assigns the chunks of each submitter's ValidationTask to workers, and keeps their results for it.
// It is not logged: each request of a submitter restores the state of its task.
class ValidationDispatcher {
 public:
  // Of the rows that the tasks read.
  enum class RowState { kPending, kReadable, kLost };

  pb::ValidationReply handle_validation_request(const pb::ValidationRequest& request,
                                                RowState row_state, base::TimePoint now);
  pb::ChunkReply handle_chunk_request(net::ConnectionId connection, const pb::ChunkRequest& request,
                                      RowState row_state, base::TimePoint now);

  // Releases the chunk that was assigned over connection, if there is one.
  void release_assignment(net::ConnectionId connection);

 private:
  struct Chunk {
    int running_count = 0;            // Its entries in assignments_.
    base::TimePoint assignment_time;  // Or the last time at which the rows were pending.
    std::optional<pb::PredictedChunk> result;
  };

  struct Task {
    pb::ValidationTask message;
    std::map<uint32_t, Chunk> missing_chunks;
    std::string failure_reason;
    base::TimePoint submitter_time;

    bool has_submitter(base::TimePoint now) const;
  };

  struct Assignment {
    uint64_t task_id = 0;
    uint32_t chunk_index = 0;
  };

  Chunk* find_chunk(Assignment assignment);
  void add_result(const pb::PredictedChunk& result, base::TimePoint now);
  bool needs_backup(const Chunk& chunk, base::TimePoint now) const;
  bool is_abandoned(base::TimePoint now) const;

  std::map<uint64_t, Task> tasks_;  // By ID.
  std::map<net::ConnectionId, Assignment> assignments_;
  std::vector<base::Duration> chunk_times_;  // Of the finished chunks, ascending.
  base::TimePoint backup_time_;              // Of the latest backup.
  // The last request of a worker, with a new task, or with pending rows.
  base::TimePoint activity_time_;
};

}  // namespace spotps::coordinator

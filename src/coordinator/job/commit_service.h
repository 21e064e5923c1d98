#pragma once

#include <set>

#include "coordinator/cluster/server_sessions.h"
#include "coordinator/job/worker_sessions.h"

namespace spotps::coordinator {

// Decides commit requests, and seals the job after its last unit.
// Every answer is read from the durable state.
class CommitService {
 public:
  CommitService(CoordinatorContext& context, LogWriter& log, const ServerSessions& servers,
                WorkerSessions& workers)
      : context_(context), log_(log), servers_(servers), workers_(workers) {}

  // Requires that the message is for the durable job, and its attempt of this term or an earlier.
  void handle_commit(net::ConnectionId connection, const pb::Message& message);

  // Appends job_sealed if every unit is committed or being appended.
  void seal_complete_job();

 private:
  struct PendingReply {
    net::ConnectionId connection = 0;
    uint64_t job_id = 0;
    uint64_t request_id = 0;
    protocol::AttemptId attempt_id = 0;
    bool has_stale_map = false;
  };

  void append_commit(const pb::CommitRequest& request, const Lease& lease);
  bool can_replicas_accept_commits();
  bool has_intact_replica(protocol::ShardId shard) const;
  void send_reply(const PendingReply& pending);
  void count_rejection(protocol::AttemptId attempt_id);

  CoordinatorContext& context_;
  LogWriter& log_;
  const ServerSessions& servers_;
  WorkerSessions& workers_;
  // The last created_index and map version for which can_replicas_accept_commits returned true.
  std::pair<protocol::LogIndex, uint64_t> checked_map_;
  // By created_index and attempt ID, which recurs in the jobs of one term.
  std::set<std::pair<protocol::LogIndex, protocol::AttemptId>> recent_rejections_;
};

}  // namespace spotps::coordinator

#pragma once

#include <deque>
#include <map>
#include <memory>

#include "server/replication/replica_set.h"
#include "server/services/request.h"

namespace spotps::server {

// Serves consistent copies and digests of replicas, to other servers and to the exporter.
class SnapshotService {
 public:
  SnapshotService(NodeContext& context, net::Transport& transport, const ReplicaSet& replicas);

  void handle_snapshot_request(const Request& request);
  void handle_replica_query(const Request& request);

  void handle_close(net::ConnectionId connection);

  // Call it periodically.
  void release_idle_sessions();

 private:
  struct Session {
    net::ConnectionId connection = 0;
    base::TimePoint last_request_time;
    std::unique_ptr<table::ShardSnapshot> snapshot;  // Null after the last chunk.
    uint32_t chunk_count = 0;
    // The latest chunk, which a repeated request gets again.
    pb::SnapshotReply reply;
    base::Buffer payload;
  };

  struct DigestQuery {
    net::ConnectionId connection = 0;
    pb::Message reply;
    std::deque<table::ShardSnapshot> unread_snapshots;  // For the last entries of the reply.
  };

  Session* open_session(const pb::SnapshotRequest& request);
  Session* find_session(const pb::SnapshotRequest& request);
  static void read_next_chunk(Session& session, bool accepts_compression);
  void continue_query(std::unique_ptr<DigestQuery> query);

  NodeContext& context_;
  net::Transport& transport_;
  const ReplicaSet& replicas_;
  std::map<uint64_t, Session> sessions_;
};

}  // namespace spotps::server

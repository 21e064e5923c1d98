#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "server/replication/replica_set.h"
#include "server/services/request.h"

namespace spotps::server {

// Serves consistent copies and digests of replicas, to other servers and to the exporter.
class ShardCopyService {
 public:
  ShardCopyService(NodeContext& context, net::Transport& transport, ReplicaSet& replicas);

  void handle_shard_copy_request(const Request& request);
  void handle_replica_query(const Request& request);

  void handle_close(net::ConnectionId connection);

  // Call it periodically.
  void release_idle_sessions();

 private:
  struct EncodedChunk {
    pb::ShardCopyReply reply;
    base::Buffer payload;
  };

  struct Session {
    net::ConnectionId connection = 0;
    base::TimePoint last_request_time;
    std::unique_ptr<ShardScan> scan;                         // Null after the last chunk.
    std::optional<protocol::LogPosition> snapshot_position;  // If the scan is of a snapshot.
    uint32_t chunk_count = 0;
    EncodedChunk latest_chunk;  // A repeated request gets it again.
    // If it is not empty, a chunk is being read for the first.
    std::deque<Request> waiting_requests;
  };

  struct DigestQuery {
    net::ConnectionId connection = 0;
    pb::Message reply;
    std::deque<ShardScan> unfinished_scans;  // For the last entries of the reply.
  };

  Session* open_session(const pb::ShardCopyRequest& request);
  Session* open_snapshot_session(const pb::ShardCopyRequest& request);
  Session& add_session(std::unique_ptr<ShardScan> scan, protocol::LogPosition position);
  Session* find_session(const pb::ShardCopyRequest& request);
  void answer_requests(Session& session);
  void read_next_chunk(Session& session, bool accepts_compression);
  // A default chunk tells the requester that the copy is unavailable.
  void send_chunk(const Request& request, const EncodedChunk& chunk);
  void continue_query(std::list<DigestQuery>::iterator query);

  NodeContext& context_;
  net::Transport& transport_;
  const ReplicaSet& replicas_;
  SnapshotScans& snapshot_scans_;
  std::map<uint64_t, Session> sessions_;
  std::list<DigestQuery> queries_;
};

}  // namespace spotps::server

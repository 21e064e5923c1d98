#pragma once

#include <map>
#include <optional>

#include "net/transport.h"
#include "server/replication/replica_set.h"

namespace spotps::server {

// Fetches the committed slices that a stalled replica lacks from the shard's other holders, which
// keep those that they cannot apply. That brings a restarted server up to date without a copy of
// any shard. While a replica gets slices, it does not need a shard copy. See
// journal/restart-in-place.md.
class SliceFetcher {
 public:
  SliceFetcher(NodeContext& context, net::Transport& transport, ReplicaSet& replicas)
      : context_(context), transport_(transport), replicas_(replicas) {}

  // Call it whenever a replica may have stalled.
  void request_missing_slices();
  // Call it periodically.
  void run_maintenance();

  bool owns_connection(net::ConnectionId connection) const;
  // Requires owns_connection.
  void handle_reply(net::ConnectionId connection, const pb::Message& reply,
                    const base::Buffer& payload);
  // Ignores a connection that this object did not open.
  void handle_close(net::ConnectionId connection);

  // No other call may follow.
  void close_connections();

  void fill_report(pb::ServerReport& report) const;

 private:
  struct Peer {
    net::ConnectionId connection = 0;
    base::TimePoint activity_time;  // Of the last reply, or of the first request after it.
    size_t request_count = 0;       // Unanswered.
    uint64_t last_answered_request_id = 0;
  };

  struct Fetch {
    std::shared_ptr<Replica> replica;
    size_t source_index = 0;  // Into list_sources, modulo its size.
    size_t failure_count =
        0;  // The sources that were asked in vain since the last pause or success.
    base::TimePoint retry_time;
    // Set while a request is unanswered.
    std::optional<protocol::ServerId> source;
    uint64_t request_id = 0;
    base::TimePoint request_time;
    protocol::LogIndex tail_index = 0;  // Of the log, at the last request.
    bool has_reached_tail = false;
    bool has_no_source = false;  // Every source was asked in vain since the last success.
  };

  bool may_fetch(const Replica& replica) const;
  std::vector<protocol::ServerId> list_sources(protocol::ShardId shard) const;
  pb::SliceRequest list_missing_slices(const Replica& replica) const;
  void request_slices_if_due(Fetch& fetch);
  void send_request(Fetch& fetch);
  Status add_slices(const pb::SliceReply& reply, const base::Buffer& payload);
  void record_failure(Fetch& fetch);
  bool is_request_lost(const Fetch& fetch) const;
  void end_request(Fetch& fetch);
  void drop_peer(protocol::ServerId server_id);

  NodeContext& context_;
  net::Transport& transport_;
  ReplicaSet& replicas_;
  std::map<protocol::ServerId, Peer> peers_;
  std::map<protocol::ShardId, Fetch> fetches_;
  uint64_t last_request_id_ = 0;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace spotps::server

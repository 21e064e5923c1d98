#pragma once

#include <map>
#include <memory>
#include <optional>

#include "net/transport.h"
#include "server/replication/replica_set.h"

namespace spotps::server {

// Installs copies into stalled replicas. While any replica needs one, it queries all holders of
// its shard in rounds, and copies from one that is ahead, preferably a current replica.
class CatchUp {
 public:
  CatchUp(NodeContext& context, net::Transport& transport, ReplicaSet& replicas);

  // Starts the rounds.
  void start() { run_round(); }

  // Both ignore connections that this object did not open.
  void handle_reply(net::ConnectionId connection, const pb::Message& reply, base::Buffer payload);
  void handle_close(net::ConnectionId connection);

  // No other call may follow.
  void close_connections();

  void fill_report(pb::ServerReport& report) const;

 private:
  struct Peer {
    net::ConnectionId connection = 0;
    base::TimePoint last_reply_time;
    base::TimePoint last_chunk_time;
    bool has_replied = false;
    std::map<protocol::ShardId, pb::ReplicaQueryReply::Replica> replicas;
  };

  struct Transfer {
    std::shared_ptr<Replica> replica;
    protocol::ServerId source = 0;
    std::shared_ptr<table::ShardRows> rows;
    pb::Message request;                          // For the next chunk.
    uint64_t memory_bytes = 0;                    // Of the source's replica.
    std::optional<base::TimePoint> request_time;  // Set while the request is unanswered.
    std::optional<protocol::LogPosition> completed_position;  // Set when rows holds the whole copy.
  };

  void run_round();
  void advance_transfers();
  protocol::LogIndex get_min_copy_index(const Replica& replica) const;
  std::optional<protocol::ServerId> find_source(const Replica& replica) const;
  uint64_t get_source_bytes(const Replica& replica, protocol::ServerId source) const;
  bool has_memory_for_transfer(const Replica& replica, protocol::ServerId source) const;
  void start_transfer(const std::shared_ptr<Replica>& replica);
  void start_next_transfers(protocol::ShardId finished_shard);
  void query_holders(const std::vector<protocol::ShardId>& shards);
  bool is_request_lost(const Transfer& transfer) const;
  void request_chunk(Transfer& transfer);
  void handle_chunk(Peer& peer, const pb::Message& reply, base::Buffer payload);
  void finish_chunk(const std::shared_ptr<Transfer>& transfer, const pb::ShardCopyReply& reply);
  void install_copy(const Transfer& transfer, protocol::LogPosition position);
  void drop_peer(protocol::ServerId server_id);
  pb::Message make_request(protocol::ServerId server_id);

  NodeContext& context_;
  net::Transport& transport_;
  ReplicaSet& replicas_;
  std::map<protocol::ServerId, Peer> peers_;
  std::map<protocol::ShardId, std::shared_ptr<Transfer>> transfers_;
  std::map<protocol::ShardId, base::TimePoint>
      sourceless_times_;  // Since when a shard has had no source, or no memory for it.
  // It doubles when it ends a transfer, because replies queue behind the chunks on a slow link.
  base::Duration peer_timeout_ = rpc::kReplyTimeout;
  uint64_t last_request_id_ = 0;
};

}  // namespace spotps::server

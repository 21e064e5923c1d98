#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "client/server_channels.h"
#include "client/server_latencies.h"
#include "client/shard_read.h"

namespace spotps::client {

using PullCallback = absl::AnyInvocable<void(Result<PulledValues>)>;

// Reads each shard from one replica, in the worker's zone unless that one is much slower. It moves
// to another on NOT_READY, a closed connection or a timeout. It retries until it has every shard or
// a server refuses the request.
//
// A connection closes if too many bytes are queued on it, so large pulls take turns.
class PullRouter {
 public:
  PullRouter(base::Executor& executor, ServerChannels& channels);

  // Requires at least one read. retaining_attempt_id is PullRequest.attempt_id.
  void start_pull(protocol::Clock clock, protocol::LogIndex min_log_index,
                  protocol::AttemptId retaining_attempt_id, std::vector<ShardRead> reads,
                  PullCallback callback);

  // Ends every pull with error.
  void abort_pulls(const Status& error);

 private:
  using PullId = uint64_t;
  using ReadIndexes = std::vector<uint32_t>;

  struct Pull {
    pb::PullRequest request;
    std::vector<ShardRead> reads;
    PulledValues result;
    size_t remaining_read_count = 0;
    PullCallback callback;
    size_t byte_count = 0;  // Of its requests and replies.
  };

  // Some reads of a pull that share a request.
  struct Batch {
    PullId pull_id = 0;
    ReadIndexes read_indexes;
    std::optional<protocol::ServerId> server_id;  // The server that was asked last.
    uint32_t failure_count = 0;                   // Closed connections and timeouts.
    uint32_t unready_count = 0;
  };

  protocol::ServerId choose_replica(protocol::ShardId shard,
                                    std::optional<protocol::ServerId> previous_server_id) const;
  void start_waiting_pulls();
  void route_batch(const Batch& batch);
  void send_batch(const Pull& pull, protocol::ServerId server_id, Batch batch);
  void handle_reply(Batch batch, base::Duration latency, const Status& status,
                    const pb::PullReply& reply, const base::Buffer& payload);
  void reroute_unready_batch(const Pull& pull, Batch batch, const pb::PullReply& reply);
  void finish_pull(PullId pull_id, const Status& status);

  base::Executor& executor_;
  ServerChannels& channels_;
  ServerLatencies latencies_;
  std::map<PullId, Pull> pulls_;
  std::deque<PullId> waiting_pull_ids_;
  size_t started_byte_count_ = 0;  // Of the other pulls.
  PullId next_pull_id_ = 1;
};

}  // namespace spotps::client

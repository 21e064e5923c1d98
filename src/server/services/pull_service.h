#pragma once

#include <list>
#include <vector>

#include "server/replication/replica_set.h"
#include "server/services/request.h"

namespace spotps::server {

// Answers pulls, each once the replicas that it reads meet its staleness bound.
class PullService {
 public:
  PullService(NodeContext& context, net::Transport& transport, const ReplicaSet& replicas);

  // Returns an error, without replying, if the request is invalid.
  Status handle_request(const Request& request);

  // Answers the waiting pulls that the replicas have reached.
  void answer_ready_pulls();

  // Also refuses those that have timed out or whose replica has stalled. Call it periodically.
  void check_all_pulls();

  void handle_close(net::ConnectionId connection);

 private:
  struct Pull {
    net::ConnectionId connection = 0;
    pb::Message reply;
    std::vector<protocol::Slice> slices;
    std::vector<uint64_t> reply_offsets;  // For each slice.
    uint64_t reply_bytes = 0;
    bool shares_log = false;  // The worker's session is of the last term of this server's log.
    protocol::Clock required_min_clock = 0;
    protocol::LogIndex required_index = 0;
    base::TimePoint deadline;
  };

  enum class PullState { kWaiting, kReady, kRefused };

  void answer_pulls(protocol::LogIndex max_required_index, protocol::Clock max_required_min_clock);
  // Sends NOT_READY if it returns kRefused.
  PullState check_pull(Pull& pull, base::TimePoint now);
  bool meets_bound(const Replica& replica, const Pull& pull) const;
  void send_values(std::span<Pull> pulls);

  NodeContext& context_;
  net::Transport& transport_;
  const ReplicaSet& replicas_;
  std::list<Pull> waiting_pulls_;
  bool is_answer_posted_ = false;
};

}  // namespace spotps::server

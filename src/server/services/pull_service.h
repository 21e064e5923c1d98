#pragma once

#include <memory>
#include <vector>

#include "server/replication/replica_set.h"
#include "server/services/request.h"
#include "server/services/retained_pulls.h"

namespace spotps::server {

// Answers pulls, each once the replicas that it reads meet its staleness bound. The event loop only
// holds the waiting pulls; compute threads decode, check and read them, in groups that share their
// cache and TLB misses.
class PullService {
 public:
  PullService(NodeContext& context, net::Transport& transport, const ReplicaSet& replicas,
              RetainedPulls& retained_pulls);

  void handle_request(const Request& request);

  // Answers the waiting pulls that the replicas have reached. Call it whenever they have changed.
  void answer_ready_pulls();

  // Also refuses those that have timed out or whose replica has stalled. Call it periodically.
  void check_all_pulls();

  void handle_close(net::ConnectionId connection);

 private:
  struct ReadView;
  class Pull;
  class PullGroup;

  const std::shared_ptr<const ReadView>& get_view();
  void add_pull(std::shared_ptr<Pull> pull);
  void start_due_group();
  void start_pulls(std::vector<std::shared_ptr<Pull>> pulls);

  NodeContext& context_;
  net::Transport& transport_;
  const ReplicaSet& replicas_;
  RetainedPulls& retained_pulls_;
  std::shared_ptr<const ReadView> view_;  // Null if the replicas have changed since its last use.
  std::vector<std::shared_ptr<Pull>> waiting_pulls_;
  // The pulls that meet their bounds and have not started, each with the time when it was added.
  std::vector<std::pair<std::shared_ptr<Pull>, base::TimePoint>> open_group_;
  bool is_group_urgent_ = false;
  bool is_group_timer_set_ = false;
  base::TimePoint next_group_time_;
};

}  // namespace spotps::server

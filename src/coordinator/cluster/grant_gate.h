#pragma once

#include <string>
#include <vector>

#include "coordinator/cluster/server_sessions.h"
#include "coordinator/job/worker_sessions.h"
#include "coordinator/log/log_writer.h"

namespace spotps::coordinator {

// Stops the grants while a server with replicas has a backlog or lacks memory or disk space, and
// pauses the job if such a shortage lasts. Requires an open job with a shard map.
class GrantGate {
 public:
  GrantGate(CoordinatorContext& context, LogWriter& log, const ServerSessions& servers,
            const WorkerSessions& workers)
      : context_(context), log_(log), servers_(servers), workers_(workers) {}

  // Call several times per second.
  void pause_if_model_cannot_fit();

  // Returns why no unit can be granted; empty if one can.
  std::string find_pause_reason() const;

  // Returns, for each server, why its backlog stops the grants; empty if it does not.
  std::vector<std::string> list_overload_reasons() const;

  // True once a server has been out of memory or disk space for rpc::kNodeTimeout.
  bool has_lasting_shortage() const {
    return check_time_ - sufficient_resources_time_ >= rpc::kNodeTimeout;
  }

 private:
  const pb::ShardMap& get_map() const { return log_.get_pending_state().get_shard_map(); }
  bool is_any_server_lost() const;
  std::string describe_exhausted_resource() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  const ServerSessions& servers_;
  const WorkerSessions& workers_;
  base::TimePoint check_time_;
  // The last time that no server was exhausted.
  base::TimePoint sufficient_resources_time_ = context_.get_running_time();
  // The last time since then that a server was lost or catching up.
  base::TimePoint unsettled_time_;
};

}  // namespace spotps::coordinator

#pragma once

#include <set>

#include "coordinator/cluster/eviction_policy.h"
#include "coordinator/cluster/placement.h"
#include "coordinator/cluster/server_sessions.h"
#include "coordinator/job/worker_sessions.h"
#include "coordinator/log/log_writer.h"

namespace spotps::coordinator {

// Keeps two replicas of every shard of one job on healthy servers: decides when
// the shard map changes, when grants pause, and how far the log may be truncated.
class ReplicaManager {
 public:
  ReplicaManager(CoordinatorContext& context, LogWriter& log, const ServerSessions& servers,
                 const WorkerSessions& workers);

  void tick();

  // Returns why no unit can be granted, with actual and required counts; empty if one can.
  const std::string& get_pause_reason() const { return pause_reason_; }

  // Counts the shards that no live server has intact, and names the servers whose disks can bring
  // them back. Empty if there are none.
  std::string describe_lost_shards() const;

  // Appends server_draining, unless that would leave fewer than two machines. Requires an open job.
  Status drain_server(const std::string& name);

  // Returns whether more than half of the servers that hold replicas have no session.
  bool are_most_servers_missing() const;

  // Adds what heartbeats tell to status.servers and status.under_replicated_shard_count.
  void fill_status(pb::JobStatus& status) const;

 private:
  const pb::ShardMap& get_map() const { return log_.get_pending_state().get_shard_map(); }
  std::vector<Availability> list_availability() const;
  std::vector<bool> list_replica_holders() const;
  bool is_any_server_unknown() const;

  void log_liveness_changes();
  void make_first_map();
  void evict_failing_server();
  bool is_recovering_from_mass_failure();
  void rebalance_replicas();
  void append_change(pb::ShardMapChanged change);
  std::string find_pause_reason() const;
  protocol::LogIndex find_truncation_limit() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  const ServerSessions& servers_;
  const WorkerSessions& workers_;
  EvictionPolicy eviction_policy_;
  std::string pause_reason_;
  std::set<protocol::ServerId> logged_losses_;
  std::set<protocol::ServerId> lost_holders_;
  base::TimePoint mass_failure_end_time_;
  base::TimePoint slow_check_time_;
};

}  // namespace spotps::coordinator

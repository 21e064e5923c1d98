#pragma once

#include <set>

#include "coordinator/cluster/grant_gate.h"
#include "coordinator/cluster/log_only_policy.h"
#include "coordinator/cluster/server_assessor.h"
#include "coordinator/job/worker_sessions.h"
#include "coordinator/log/log_writer.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {

// Keeps the replicas of every shard of one job on healthy servers: decides when
// the shard map changes, when grants pause, and how far the log may be truncated.
class ReplicaManager {
 public:
  ReplicaManager(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                 const WorkerSessions& workers);

  void tick();

  // Returns why no unit can be granted, with actual and required counts; empty if one can.
  const std::string& get_pause_reason() const { return pause_reason_; }

  // True once a server has been out of memory or disk space for rpc::kNodeTimeout.
  bool has_lasting_shortage() const { return gate_.has_lasting_shortage(); }

  // Counts the shards that no live server has intact, and names the servers whose disks can bring
  // them back. Empty if there are none.
  std::string describe_lost_shards() const;
  // See coordinator::describe_recovery.
  std::string describe_recovery() const;

  // Appends server_draining, unless that would leave too few machines, or too little memory
  // or disk space. Requires an open job.
  Status drain_server(const std::string& name);

  // Returns whether more than half of the servers that hold replicas have no session.
  bool are_most_servers_missing() const;

  // Returns the process nonces of the lost servers that still have replicas. No unit can commit
  // until they return or are replaced.
  std::set<uint64_t> list_awaited_servers() const;

  const ShareController& get_shares() const { return assessor_.get_shares(); }

  // The workers for which this coordinator and the servers have file descriptors.
  size_t get_max_worker_count() const;
  // Returns kUnavailable if there are that many.
  Status check_worker_limit() const;

  // Adds what heartbeats tell to status.servers and to the counts of shards.
  void fill_status(pb::JobStatus& status) const;

 private:
  const pb::ShardMap& get_map() const { return log_.get_pending_state().get_shard_map(); }
  uint32_t get_replica_count() const {
    return protocol::get_replica_count(log_.get_pending_state().get_spec());
  }

  void make_first_map();
  bool update_lost_holders();
  void drain_revoked_servers();
  void replace_replicas();
  void rebalance_replicas();
  void append_change(pb::ShardMapChanged change);
  std::string find_pause_reason() const;
  protocol::LogIndex find_truncation_limit() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  ServerSessions& servers_;
  const WorkerSessions& workers_;
  ServerAssessor assessor_;
  GrantGate gate_;
  LogOnlyPolicy log_only_{context_.options.placement, servers_.get_servers(),
                          assessor_.get_shares(), log_.get_pending_state().get_health_checkpoint(),
                          context_.get_running_time()};
  // The latest consecutive versions of the map that rebalance_replicas made.
  uint64_t first_rebalanced_version_ = 0;
  uint64_t last_rebalanced_version_ = 0;
  std::string pause_reason_;
  std::set<protocol::ServerId> lost_holders_;
  base::TimePoint loss_time_;  // When lost_holders_ last ceased to be empty.
  bool has_lost_shard_ = false;
  bool lacks_capacity_ = false;  // For the replicas of lost_holders_.
  base::TimePoint mass_failure_end_time_;
  std::optional<base::TimePoint> resource_wait_start_time_;  // Before the first map.
  base::TimePoint slow_check_time_;
  // The last time at which the job had lost no time to a server.
  base::TimePoint healthy_time_ = context_.get_running_time();
};

}  // namespace spotps::coordinator

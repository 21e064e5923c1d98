#pragma once

#include <set>

#include "coordinator/cluster/placement.h"
#include "coordinator/cluster/server_sessions.h"
#include "coordinator/cluster/share_controller.h"
#include "coordinator/cluster/speed_meter.h"
#include "coordinator/job/worker_sessions.h"
#include "coordinator/log/log_writer.h"

namespace spotps::coordinator {

// Keeps two replicas of every shard of one job on healthy servers: decides when
// the shard map changes, when grants pause, and how far the log may be truncated.
class ReplicaManager {
 public:
  ReplicaManager(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                 const WorkerSessions& workers);

  void tick();

  // Returns why no unit can be granted, with actual and required counts; empty if one can.
  const std::string& get_pause_reason() const { return pause_reason_; }

  // True once a server has been out of memory or disk space for rpc::kNodeTimeout.
  bool has_lasting_shortage() const;

  // Counts the shards that no live server has intact, and names the servers whose disks can bring
  // them back. Empty if there are none.
  std::string describe_lost_shards() const;

  // Appends server_draining, unless that would leave fewer than two machines, or too little memory
  // or disk space. Requires an open job.
  Status drain_server(const std::string& name);

  // Returns whether more than half of the servers that hold replicas have no session.
  bool are_most_servers_missing() const;

  // Returns the process nonces of the lost servers that still have replicas. No unit can commit
  // until they return or are replaced.
  std::set<uint64_t> list_awaited_servers() const;

  const ShareController& get_shares() const { return shares_; }

  // The workers for which this coordinator and the servers have file descriptors.
  size_t get_max_worker_count() const;
  // Returns kUnavailable if there are that many.
  Status check_worker_limit() const;

  // Adds what heartbeats tell to status.servers and to the counts of shards.
  void fill_status(pb::JobStatus& status) const;

 private:
  const pb::ShardMap& get_map() const { return log_.get_pending_state().get_shard_map(); }
  // With availability and speed only.
  std::vector<ServerCapacity> list_liveness() const;
  std::vector<ServerCapacity> list_capacities() const;
  std::vector<double> list_shard_weights() const;
  std::string describe_replica_sizes(protocol::ServerId server_id) const;
  std::vector<int> count_replicas() const;
  bool is_any_server_lost() const;
  bool has_unreachable_source(protocol::ServerId server_id) const;

  void log_liveness_changes();
  void make_first_map();
  bool lacks_capacity(const ServerHealth& server) const;
  void update_shares();
  void update_speeds();
  bool update_lost_holders();
  void replace_replicas();
  void rebalance_replicas();
  void append_change(pb::ShardMapChanged change);
  void pause_if_model_cannot_fit();
  std::string describe_exhausted_resource() const;
  std::vector<std::string> list_overload_reasons() const;
  std::string find_pause_reason() const;
  protocol::LogIndex find_truncation_limit() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  ServerSessions& servers_;
  const WorkerSessions& workers_;
  ShareController shares_;
  SpeedMeter speed_meter_;
  uint64_t metered_map_version_ = 0;
  // The latest consecutive versions of the map that rebalance_replicas made.
  uint64_t first_rebalanced_version_ = 0;
  uint64_t last_rebalanced_version_ = 0;
  std::string pause_reason_;
  std::set<protocol::ServerId> logged_losses_;
  std::map<protocol::ServerId, std::string> last_errors_;
  std::set<protocol::ServerId> lost_holders_;
  base::TimePoint loss_time_;  // When lost_holders_ last ceased to be empty.
  bool has_lost_shard_ = false;
  bool lacks_capacity_ = false;  // For the replicas of lost_holders_.
  base::TimePoint mass_failure_end_time_;
  base::TimePoint sufficient_resources_time_;  // The last time that no server was exhausted.
  base::TimePoint
      unsettled_time_;  // The last time since then that a server was lost or catching up.
  std::optional<base::TimePoint> resource_wait_start_time_;  // Before the first map.
  base::TimePoint slow_check_time_;
};

}  // namespace spotps::coordinator

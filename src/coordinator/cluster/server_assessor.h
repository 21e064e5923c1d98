#pragma once

#include <map>
#include <set>

#include "coordinator/cluster/reachability_policy.h"
#include "coordinator/cluster/server_capacity.h"
#include "coordinator/cluster/server_sessions.h"
#include "coordinator/cluster/share_controller.h"
#include "coordinator/cluster/speed_meter.h"
#include "coordinator/job/worker_sessions.h"
#include "coordinator/log/log_writer.h"

namespace spotps::coordinator {

// Turns the reports of one job's servers and workers into what placement needs to know of each
// server: its availability, share, speed and room.
class ServerAssessor {
 public:
  ServerAssessor(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                 const WorkerSessions& workers);

  void log_liveness_changes();
  // Both require a shard map. overload_reasons has an entry for each server; see GrantGate.
  void update_shares(const std::vector<std::string>& overload_reasons);
  void update_speeds();
  // Adds the servers' silences to what the next coordinator continues with, and logs that if it is
  // due. checkpoint stems from ShareController::make_checkpoint, after update_shares.
  void log_checkpoint(pb::HealthCheckpoint checkpoint);

  // With availability and speed only.
  std::vector<ServerCapacity> list_liveness() const;
  std::vector<ServerCapacity> list_capacities() const;
  std::vector<double> list_shard_weights() const;

  // Returns what the replicas of the server need; see describe_requirement.
  std::string describe_replica_sizes(protocol::ServerId server_id) const;
  // Returns why the server was last lost or evicted; empty if it never was.
  std::string get_last_error(protocol::ServerId server_id) const;

  const ShareController& get_shares() const { return shares_; }
  ShareController& get_shares() { return shares_; }

 private:
  const pb::ShardMap& get_map() const { return log_.get_pending_state().get_shard_map(); }
  ServerSet list_unreachable_servers(const ServerFailureReport& report) const;
  void update_reachability(std::span<const ServerFailureReport> reports);
  std::vector<double> list_waiting_fractions(std::span<const ServerFailureReport> reports) const;
  void update_stalled_shards();
  bool has_unreachable_source(protocol::ServerId server_id) const;
  bool lacks_capacity(const ServerHealth& server) const;

  CoordinatorContext& context_;
  LogWriter& log_;
  ServerSessions& servers_;
  const WorkerSessions& workers_;
  ShareController shares_;
  ReachabilityPolicy reachability_;
  // By server ID: until when another cause explains why the server answers no probe.
  std::vector<base::TimePoint> excused_until_;
  // By shard: when it last had no synced replica.
  std::vector<base::TimePoint> unsynced_times_;
  std::vector<std::vector<protocol::ShardId>> stalled_shards_;  // By server ID.
  base::TimePoint checkpoint_time_ = context_.get_running_time();
  SpeedMeter speed_meter_;
  uint64_t metered_map_version_ = 0;
  std::set<protocol::ServerId> logged_losses_;
  std::map<protocol::ServerId, std::string> last_errors_;
};

}  // namespace spotps::coordinator

#pragma once

#include <map>
#include <optional>
#include <span>

#include "coordinator/cluster/log_stream.h"
#include "coordinator/cluster/server_monitor.h"
#include "coordinator/log/log_writer.h"

namespace spotps::coordinator {

// Registers servers, streams the log to them, and takes their reports.
class ServerSessions {
 public:
  // See ServerMonitor::start_monitoring for searching_nonces.
  ServerSessions(CoordinatorContext& context, LogWriter& log, std::set<uint64_t> searching_nonces);

  // Ends every session. No other call may follow.
  void close_connections();

  // Requires that the message's job_id is 0, the durable job's or an ended job's.
  void handle_hello(net::ConnectionId connection, const pb::Message& message);
  void handle_report(net::ConnectionId connection, const pb::ServerReport& report);
  void handle_close(net::ConnectionId connection);

  void handle_durable_state();
  void tick();

  // While the job is open, one entry for each server of the pending shard map.
  const std::vector<ServerHealth>& get_servers() const { return monitor_.get_servers(); }

  // Sets ServerHealth::speed of the servers with a session. speeds matches get_servers().
  void set_speeds(std::span<const double> speeds);

  // Returns whether the job has the servers for its first shard map: all that it asks for, or a
  // majority if the cluster has had that many and the others are down.
  bool has_enough_servers() const;

  // Returns whether a registered server has sent nothing since the job's creation. Its session
  // ends once it is lost.
  bool is_any_report_awaited() const;

  // Between jobs: lists the connected servers, and those of the last job that are missing.
  void fill_idle_status(pb::JobStatus& status) const;

 private:
  struct Session {
    uint64_t job_id = 0;  // The job that the server may be hosting.
    pb::ServerHello hello;
    bool is_report_awaited = false;
    bool has_warned = false;
    bool is_admitted = false;
    std::optional<protocol::ServerId> server_id;  // Unset while it waits, and after the job's end.
    std::optional<LogStream> stream;              // Set once its registration is durable.
    base::TimePoint hello_time;
    base::TimePoint heartbeat_time;
    base::TimePoint contact_time;
  };

  Status check_log_position(const pb::ServerHello& hello) const;
  void release_servers();
  Status check_server_name(const pb::ServerHello& hello, uint64_t job_id) const;
  std::optional<protocol::ShardId> find_outdated_shard() const;
  void pause_for_outdated_disks();
  void resume_with_latest_disks();
  void handle_duplicate_name(net::ConnectionId connection, Session& session);
  void admit_waiting_servers();
  void admit_server(net::ConnectionId connection, Session& session);
  void rename_duplicate_idle_servers();
  void request_rename(net::ConnectionId connection, const std::string& duplicate_address);
  void start_stream(net::ConnectionId connection);
  std::optional<protocol::ServerId> register_server(const Session& session);
  base::Duration get_registration_delay(protocol::ServerId server_id) const;
  void log_synced_replicas(protocol::ServerId server_id, const pb::ReplicasSynced& synced);
  void close_sessions(const std::function<bool(const Session&)>& predicate);
  const pb::ShardMap& get_pending_map() const { return log_.get_pending_state().get_shard_map(); }

  CoordinatorContext& context_;
  LogWriter& log_;
  ServerMonitor monitor_;
  std::set<uint64_t> searching_nonces_;
  std::map<net::ConnectionId, Session> sessions_;
  protocol::LogIndex created_index_ = 0;
  uint64_t initial_unit_count_ = 0;               // Of the job, when this coordinator first saw it.
  std::optional<base::TimePoint> outdated_time_;  // Since when find_outdated_shard has a result.
  base::TimePoint arrival_time_;  // When a server of this job last connected for the first time.
};

}  // namespace spotps::coordinator

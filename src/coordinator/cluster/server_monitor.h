#pragma once

#include <optional>
#include <set>
#include <vector>

#include "coordinator/coordinator_context.h"
#include "protocol/job_state.h"
#include "protocol/messages.pb.h"
#include "rpc/failure_detector.h"

namespace spotps::coordinator {

enum class Liveness {
  kLive,
  kUnknown,  // Without a session, but neither silent for long nor known to have exited.
  kLost,
};

struct ServerHealth {
  Liveness liveness = Liveness::kUnknown;
  bool is_port_closed = false;  // Since its last session. It is then lost too.
  // It is lost, and for a while its machine has neither accepted nor refused a connection.
  bool is_machine_unreachable = false;
  bool is_suspected = false;
  bool is_silence_shared = false;  // No fault of one machine or zone explains its silence.
  base::Duration silence_duration{};
  base::Duration heartbeat_delay{};  // See FailureDetector::get_recent_delay.
  base::Duration log_delay{};        // For how long it has not reported some durable batch.
  // When it last reported an overload with a scarce resource.
  std::optional<base::TimePoint> shortage_time;
  pb::ServerReport report;         // The latest of its current incarnation; empty before the first.
  uint32_t descriptor_limit = 0;   // 0 if unknown.
  uint64_t file_system_id = 0;     // The same.
  double speed = 1;                // See ServerCapacity.
  std::string last_error;          // Why it was last lost in this term.
  bool has_reported_exit = false;  // last_error is the server's own.
};

// Tracks the liveness of the registered servers. A closed session proves nothing, because a live
// server reconnects, so the monitor then probes the server's port: a refused connection means that
// the process is gone, and an answer that its hello is on the way.
class ServerMonitor {
 public:
  explicit ServerMonitor(CoordinatorContext& context) : context_(context) {}

  // Forgets all servers.
  void reset();

  // Resets, and starts to probe the servers of state. searching_nonces is the result of
  // LeaderMonitor::list_searching_servers at the takeover. If it has most servers, the others have
  // been silent since the previous leader failed. A silence that it has logged counts too. Every
  // server gets at least the time to answer a probe.
  void start_monitoring(const protocol::JobState& state,
                        const std::set<uint64_t>& searching_nonces);

  const std::vector<ServerHealth>& get_servers() const { return servers_; }

  // Counts the restarts since the server last ran for a minute.
  int count_recent_restarts(protocol::ServerId server_id) const;

  // server_id is at most the number of servers.
  void handle_session_start(protocol::ServerId server_id, const pb::ServerHello& hello,
                            bool is_new_process);
  void handle_session_end(protocol::ServerId server_id, const std::string& name,
                          const std::string& address);
  void record_contact(protocol::ServerId server_id);
  void record_report(protocol::ServerId server_id, const pb::ServerReport& report);
  void set_speed(protocol::ServerId server_id, double speed) { servers_[server_id].speed = speed; }
  void record_exit(protocol::ServerId server_id, const std::string& error);

  // Both ignore a connection that is not a probe.
  void handle_probe_reply(net::ConnectionId connection);
  void handle_close(net::ConnectionId connection);

  void tick(const protocol::JobState& state, protocol::LogIndex durable_index);

 private:
  struct Contact {
    rpc::FailureDetector detector;
    net::ConnectionId probe = 0;
    std::string server_name;
    std::string probe_address;
    base::TimePoint connect_time;  // The executor's, like the transport's timeout.
    base::TimePoint ping_time;
    int probe_timeout_count = 0;           // Consecutive ones.
    protocol::LogIndex awaited_index = 0;  // It was durable at await_time.
    base::TimePoint await_time;
    int restart_count = 0;
    base::TimePoint restart_time;
  };

  void record_commits(const protocol::JobState& state);
  void record_shared_silence(const pb::ShardMap& map);
  void mark_lost(protocol::ServerId server_id, std::string reason);
  void start_probe(Contact& contact);
  void send_ping(Contact& contact);
  void close_probe(Contact& contact);
  rpc::FailureDetector make_detector() const {
    return {rpc::kHeartbeatInterval, context_.get_running_time()};
  }

  CoordinatorContext& context_;
  std::vector<ServerHealth> servers_;
  std::vector<Contact> contacts_;  // One for each of servers_.
  uint64_t committed_unit_count_ = 0;
};

}  // namespace spotps::coordinator

#pragma once

#include <optional>
#include <vector>

#include "coordinator/coordinator_context.h"
#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

enum class Liveness {
  kLive,
  kUnknown,  // Without a session, but neither silent for long nor known to have exited.
  kLost,
};

struct ServerHealth {
  Liveness liveness = Liveness::kUnknown;
  bool is_port_closed = false;                // Since its last session. It is then lost too.
  std::optional<base::TimePoint> start_time;  // Of its process, if that was in this term.
  base::Duration grace{};  // Added to its timeouts while many workers connect to it.
  base::TimePoint contact_time;
  base::TimePoint live_time;  // When it last became live.
  pb::ServerReport report;    // The latest of its current incarnation; empty before the first.
};

struct FleetSize {
  size_t worker_count = 0;
  size_t new_worker_count = 0;  // Started within PlacementOptions::connection_period.
  // Then all workers are connecting to this coordinator, and a server's hello waits behind them.
  bool is_new_term = false;
};

// The failure detector for the registered servers. A closed session proves nothing, because a live
// server reconnects, so the monitor then probes the server's port: a failed connection means that
// the process is gone.
class ServerMonitor {
 public:
  explicit ServerMonitor(CoordinatorContext& context) : context_(context) {}

  // Forgets all servers, and starts to probe those of map.
  void reset(const pb::ShardMap& map);

  const std::vector<ServerHealth>& get_servers() const { return servers_; }

  // server_id is at most the number of servers.
  void handle_session_start(protocol::ServerId server_id, bool is_new_process);
  void handle_session_end(protocol::ServerId server_id, const std::string& address);
  void record_contact(protocol::ServerId server_id);
  void record_report(protocol::ServerId server_id, const pb::ServerReport& report);
  void handle_close(net::ConnectionId connection);
  void tick(FleetSize fleet);

 private:
  void close_probe(protocol::ServerId server_id);

  CoordinatorContext& context_;
  std::vector<ServerHealth> servers_;
  std::vector<net::ConnectionId> probes_;  // 0 for none.
};

}  // namespace spotps::coordinator

#include "coordinator/cluster/server_monitor.h"

namespace spotps::coordinator {

void ServerMonitor::reset(const pb::ShardMap& map) {
  for (protocol::ServerId server_id = 0; server_id < probes_.size(); ++server_id)
    close_probe(server_id);
  servers_.assign(map.servers_size(), {.contact_time = context_.get_running_time()});
  probes_.assign(map.servers_size(), 0);
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    handle_session_end(server_id, map.servers(server_id).address());
  }
}

void ServerMonitor::handle_session_start(protocol::ServerId server_id, bool is_new_process) {
  if (server_id == servers_.size()) {
    servers_.emplace_back();
    probes_.push_back(0);
  }
  close_probe(server_id);
  ServerHealth& server = servers_[server_id];
  if (is_new_process) {
    server.report.Clear();
    server.start_time = context_.get_running_time();
  }
  server.liveness = Liveness::kLive;
  server.is_port_closed = false;
  server.live_time = server.contact_time = context_.get_running_time();
}

void ServerMonitor::handle_session_end(protocol::ServerId server_id, const std::string& address) {
  Liveness& liveness = servers_[server_id].liveness;
  if (liveness == Liveness::kLive) liveness = Liveness::kUnknown;
  probes_[server_id] = context_.transport.connect(address, net::PeerRole::kServer);
}

void ServerMonitor::record_contact(protocol::ServerId server_id) {
  servers_[server_id].contact_time = context_.get_running_time();
}

void ServerMonitor::record_report(protocol::ServerId server_id, const pb::ServerReport& report) {
  pb::ServerReport& latest_report = servers_[server_id].report;
  if (report.received_index() >= latest_report.received_index()) latest_report = report;
}

void ServerMonitor::handle_close(net::ConnectionId connection) {
  const auto probe = std::ranges::find(probes_, connection);
  if (probe == probes_.end()) return;
  *probe = 0;
  ServerHealth& server = servers_[probe - probes_.begin()];
  server.liveness = Liveness::kLost;
  server.is_port_closed = true;
}

void ServerMonitor::tick(FleetSize fleet) {
  const PlacementOptions& options = context_.options.placement;
  for (ServerHealth& server : servers_) {
    const bool is_new = server.start_time &&
                        context_.get_time_since(*server.start_time) < options.connection_period;
    const base::Duration fleet_grace =
        options.connection_grace * static_cast<int64_t>(fleet.worker_count);
    server.grace = is_new ? fleet_grace
                          : options.connection_grace * static_cast<int64_t>(fleet.new_worker_count);
    // The probe of a server whose machine is silent fails before any grace ends.
    const base::Duration hello_grace = fleet.is_new_term ? fleet_grace : server.grace;
    const base::Duration grace = server.liveness == Liveness::kLive
                                     ? std::min(server.grace, options.max_session_grace)
                                     : hello_grace;
    if (context_.get_time_since(server.contact_time) >= options.server_timeout + grace) {
      server.liveness = Liveness::kLost;
    }
  }
}

void ServerMonitor::close_probe(protocol::ServerId server_id) {
  if (probes_[server_id] != 0) context_.transport.close(std::exchange(probes_[server_id], 0));
}

}  // namespace spotps::coordinator

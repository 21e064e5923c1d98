#include "coordinator/cluster/server_monitor.h"

#include <cmath>
#include <set>

#include "protocol/messaging.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

bool is_awaited(const pb::ShardMap& map, protocol::ServerId server_id) {
  return std::ranges::any_of(map.shards(), [&](const pb::ShardMap::Shard& shard) {
    return protocol::is_awaited(shard, server_id);
  });
}

bool is_minority_zone(const pb::ShardMap& map, std::string_view zone) {
  return !zone.empty() &&
         2 * std::ranges::count(map.servers(), zone, &pb::ShardMap::Server::zone) <=
             map.servers_size();
}

}  // namespace

void ServerMonitor::reset() {
  for (Contact& contact : contacts_) close_probe(contact);
  servers_.clear();
  contacts_.clear();
}

void ServerMonitor::start_monitoring(const protocol::JobState& state,
                                     const std::set<uint64_t>& searching_nonces) {
  reset();
  committed_unit_count_ = state.get_committed_unit_count();
  const auto& servers = state.get_shard_map().servers();
  const auto is_searching = [&](const pb::ShardMap::Server& server) {
    return searching_nonces.contains(server.process_nonce());
  };
  const bool are_most_searching = 2 * std::ranges::count_if(servers, is_searching) > servers.size();
  const auto& logged_servers = state.get_health_checkpoint().servers();
  const base::TimePoint now = context_.get_running_time();
  constexpr base::Duration kMaxUnprobedSilence = rpc::kNodeTimeout - rpc::kLateHeartbeatDelay;
  for (const pb::ShardMap::Server& server : servers) {
    const auto server_id = static_cast<int>(servers_.size());
    const pb::HealthCheckpoint::Server logged = server_id < logged_servers.size()
                                                    ? logged_servers[server_id]
                                                    : pb::HealthCheckpoint::Server();
    base::Duration silence{};
    if (!is_searching(server)) {
      silence = std::chrono::milliseconds(logged.silence_ms());
      if (are_most_searching) silence += kMaxUnprobedSilence;
    }
    rpc::FailureDetector detector(
        rpc::kHeartbeatInterval,
        now - std::min(silence, kMaxUnprobedSilence + rpc::kMaxTimeoutExtension),
        std::chrono::milliseconds(logged.heartbeat_delay_ms()));
    detector.record_activity(now - std::min(silence, kMaxUnprobedSilence));
    servers_.emplace_back();
    contacts_.push_back({detector});
    handle_session_end(servers_.size() - 1, server.name(), server.address());
  }
}

int ServerMonitor::count_recent_restarts(protocol::ServerId server_id) const {
  const Contact& contact = contacts_[server_id];
  return context_.get_time_since(contact.restart_time) < rpc::kRecoveryTimeout
             ? contact.restart_count
             : 0;
}

void ServerMonitor::handle_session_start(protocol::ServerId server_id, const pb::ServerHello& hello,
                                         bool is_new_process) {
  if (server_id == servers_.size()) {
    servers_.emplace_back();
    contacts_.push_back({make_detector()});
  } else if (is_new_process) {
    contacts_[server_id].restart_count = count_recent_restarts(server_id) + 1;
    contacts_[server_id].restart_time = context_.get_running_time();
  }
  close_probe(contacts_[server_id]);
  ServerHealth& server = servers_[server_id];
  if (is_new_process) {
    server.report.Clear();
    contacts_[server_id].detector = make_detector();
  }
  server.liveness = Liveness::kLive;
  server.is_port_closed = server.is_machine_unreachable = false;
  contacts_[server_id].probe_timeout_count = 0;
  server.descriptor_limit = hello.descriptor_limit();
  server.file_system_id = hello.file_system_id();
  server.speed = std::isnormal(hello.speed()) && hello.speed() > 0 ? hello.speed() : 1;
  record_contact(server_id);
}

void ServerMonitor::handle_session_end(protocol::ServerId server_id, const std::string& name,
                                       const std::string& address) {
  Liveness& liveness = servers_[server_id].liveness;
  if (liveness == Liveness::kLive) liveness = Liveness::kUnknown;
  contacts_[server_id].server_name = name;
  contacts_[server_id].probe_address = address;
  start_probe(contacts_[server_id]);
}

void ServerMonitor::record_contact(protocol::ServerId server_id) {
  contacts_[server_id].detector.record_heartbeat(context_.get_running_time());
  servers_[server_id].is_silence_shared = false;
}

void ServerMonitor::record_report(protocol::ServerId server_id, const pb::ServerReport& report) {
  pb::ServerReport& latest_report = servers_[server_id].report;
  if (report.received_index() >= latest_report.received_index()) latest_report = report;
  if (report.overloaded() && !report.resources().scarce_resource().empty())
    servers_[server_id].shortage_time = context_.get_running_time();
}

void ServerMonitor::record_exit(protocol::ServerId server_id, const std::string& error) {
  servers_[server_id].liveness = Liveness::kLost;
  servers_[server_id].has_reported_exit = true;
  servers_[server_id].last_error = protocol::sanitize_failure_reason(error);
}

void ServerMonitor::handle_probe_reply(net::ConnectionId connection) {
  const auto contact = std::ranges::find(contacts_, connection, &Contact::probe);
  if (contact != contacts_.end()) contact->detector.record_activity(context_.get_running_time());
}

void ServerMonitor::handle_close(net::ConnectionId connection) {
  const auto contact = std::ranges::find(contacts_, connection, &Contact::probe);
  if (contact == contacts_.end()) return;
  contact->probe = 0;
  const auto server_id = static_cast<protocol::ServerId>(contact - contacts_.begin());
  const bool has_timed_out =
      context_.executor.now() - contact->connect_time >= net::kConnectTimeout;
  contact->probe_timeout_count = has_timed_out ? contact->probe_timeout_count + 1 : 0;
  servers_[server_id].is_machine_unreachable =
      contact->probe_timeout_count * net::kConnectTimeout >= rpc::kReassignmentDeadline;
  // A connection that has timed out is only more silence, which the detector judges.
  if (servers_[server_id].liveness != Liveness::kLost && has_timed_out)
    return start_probe(*contact);
  servers_[server_id].is_port_closed = true;
  mark_lost(server_id, "its session has closed and connections to it fail");
}

void ServerMonitor::tick(const protocol::JobState& state, protocol::LogIndex durable_index) {
  record_commits(state);
  record_shared_silence(state.get_shard_map());
  const base::TimePoint now = context_.get_running_time();
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    ServerHealth& server = servers_[server_id];
    Contact& contact = contacts_[server_id];
    server.is_suspected = contact.detector.is_suspected(now);
    server.silence_duration = contact.detector.get_silence_duration(now);
    server.heartbeat_delay = contact.detector.get_recent_delay();
    if (server.report.received_index() >= contact.awaited_index) {
      contact.awaited_index = durable_index;
      contact.await_time = now;
    }
    server.log_delay = now - contact.await_time;
    if (server.liveness == Liveness::kLost) {
      if (contact.probe == 0 && now - contact.ping_time >= rpc::kNodeTimeout &&
          is_awaited(state.get_shard_map(), server_id))
        start_probe(contact);
    } else if (contact.detector.has_failed(now)) {
      mark_lost(server_id, fmt::format("no heartbeat for {:.1f} s",
                                       base::to_seconds(server.silence_duration)));
    } else if (contact.probe != 0 && now - contact.ping_time >= rpc::kHeartbeatInterval) {
      send_ping(contact);
    }
  }
}

// Every server with a replica has acknowledged the stage of a committed unit.
void ServerMonitor::record_commits(const protocol::JobState& state) {
  const uint64_t unit_count = state.get_committed_unit_count();
  if (std::exchange(committed_unit_count_, unit_count) == unit_count) return;
  const base::TimePoint now = context_.get_running_time();
  for (const auto& shard : state.get_shard_map().shards()) {
    for (const auto& replica : shard.replicas()) {
      if (replica.server_id() < contacts_.size()) {
        contacts_[replica.server_id()].detector.record_activity(now);
      }
    }
  }
}

// One fault explains the silence of one machine, or of one zone that has at most half of the
// servers. The other zones have a replica of every shard, so nothing is gained by a wait.
void ServerMonitor::record_shared_silence(const pb::ShardMap& map) {
  const base::TimePoint now = context_.get_running_time();
  std::vector<int> silent_ids;
  std::set<std::string_view> silent_machines;
  std::set<std::string_view> silent_zones;
  for (int server_id = 0; server_id < std::min<int64_t>(map.servers_size(), std::ssize(servers_));
       ++server_id) {
    if (servers_[server_id].liveness != Liveness::kLost &&
        contacts_[server_id].detector.is_unresponsive(now)) {
      silent_ids.push_back(server_id);
      silent_machines.insert(map.servers(server_id).machine());
      silent_zones.insert(map.servers(server_id).zone());
    }
  }
  if (silent_machines.size() < 2 ||
      (silent_zones.size() == 1 && is_minority_zone(map, *silent_zones.begin()))) {
    return;
  }
  for (const int server_id : silent_ids) {
    contacts_[server_id].detector.record_shared_silence(now);
    servers_[server_id].is_silence_shared = true;
  }
}

// A process that the kernel kills for lack of memory cannot say so itself.
void ServerMonitor::mark_lost(protocol::ServerId server_id, std::string reason) {
  ServerHealth& server = servers_[server_id];
  if (std::exchange(server.liveness, Liveness::kLost) == Liveness::kLost) return;
  server.last_error = std::move(reason);
  server.has_reported_exit = false;
  const std::string& resource = server.report.resources().exhausted_resource();
  if (!resource.empty()) server.last_error += "; it was out of " + resource;
}

void ServerMonitor::start_probe(Contact& contact) {
  close_probe(contact);
  contact.connect_time = context_.executor.now();
  contact.probe = context_.transport.connect(contact.probe_address, net::PeerRole::kServer);
  send_ping(contact);
}

void ServerMonitor::send_ping(Contact& contact) {
  contact.ping_time = context_.get_running_time();
  pb::Message message;
  message.set_server_name(contact.server_name);
  message.mutable_coordinator_ping();
  protocol::send_message(context_.transport, contact.probe, message);
}

void ServerMonitor::close_probe(Contact& contact) {
  if (contact.probe != 0) context_.transport.close(std::exchange(contact.probe, 0));
}

}  // namespace spotps::coordinator

#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/messaging.h"
#include "server/node_context.h"

namespace spotps::server {

// A server's connection to the active coordinator. It tries the coordinators in turn, and skips
// those that were silent recently.
class CoordinatorLink {
 public:
  // make_hello returns the first message of each connection.
  CoordinatorLink(NodeContext& context, net::Transport& transport,
                  std::function<pb::Message()> make_hello);

  void start() {
    session_time_ = context_.now();
    open_connection();
  }

  bool owns_connection(net::ConnectionId connection) const { return connection == connection_; }
  const std::string& get_address() const { return candidates_[candidate_index_].address; }

  // Drops the message while there is no connection.
  void send_message(const pb::Message& message);

  // Notes that the coordinator is active and that the server is following its log.
  void record_heartbeat() { session_time_ = heartbeat_time_ = context_.now(); }

  // Moves on after coordinator_timeout without a heartbeat. Call it every report_interval.
  void check_timeout();

  // Starts a new session with the same coordinator.
  void restart_session();

  // Connects to the next coordinator, after reconnect_delay. redirect may be empty.
  void try_next_coordinator(const pb::NotLeader& redirect);

 private:
  struct Candidate {
    std::string address;
    std::optional<base::TimePoint> timeout_time;
  };

  void open_connection();
  void schedule_reconnect();

  NodeContext& context_;
  net::Transport& transport_;
  const std::function<pb::Message()> make_hello_;
  std::vector<Candidate> candidates_;
  size_t candidate_index_ = 0;
  net::ConnectionId connection_ = 0;

  base::TimePoint session_time_;  // The last heartbeat of any connection.
  base::TimePoint heartbeat_time_;
  base::TimePoint check_time_;
};

}  // namespace spotps::server

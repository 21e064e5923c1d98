#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/session_options.h"
#include "net/transport.h"
#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"
#include "rpc/running_clock.h"
#include "rpc/timing.h"

namespace spotps::client {

using RequestId = uint64_t;

// A worker's requests to the servers of the shard map: connections, timeouts and server health.
// A request to a server that has just failed waits for the reconnect delay, so a caller may retry
// at once.
class ServerChannels {
 public:
  // With an error, reply and payload are empty: kUnavailable if a retry may succeed, else the
  // server's refusal. Never called from within send_request.
  using ReplyHandler = absl::AnyInvocable<void(const Status& status, const pb::Message& reply,
                                               base::Buffer payload)>;

  struct Request {
    protocol::ServerId server_id = 0;
    pb::Message message;
    std::vector<base::Buffer> payload_parts;
    size_t reply_bytes = 0;    // The expected size of the reply's payload.
    uint32_t retry_count = 0;  // Each retry doubles the timeout.
    ReplyHandler handler;
  };

  ServerChannels(const WorkerSessionOptions& options, base::Executor& executor,
                 const rpc::RunningClock& clock, net::Transport& transport);

  // Adopts map unless it is older than the current one. Fails the requests to servers that have
  // restarted or no longer hold a replica.
  void update_shard_map(uint64_t job_id, const pb::ShardMap& map);

  // Sets PullRequest.term_nonce for every later request.
  void set_term_nonce(uint64_t term_nonce) { term_nonce_ = term_nonce; }
  const pb::ShardMap& get_shard_map() const { return map_; }

  RequestId send_request(Request request);

  // The handler is not called. Ignores a request that has finished.
  void cancel_request(RequestId request_id) { requests_.erase(request_id); }

  bool is_in_other_zone(protocol::ServerId server_id) const {
    return channels_[server_id].is_in_other_zone;
  }
  bool has_failed_recently(protocol::ServerId server_id) const;
  std::vector<protocol::ServerId> list_unresponsive_servers() const;

  // See WorkerReport::late_server_ids. A server without replicas is late until it has answered.
  std::vector<protocol::ServerId> list_late_servers() const;

  // See WorkerReport::unreachable_server_ids.
  std::vector<protocol::ServerId> list_unreachable_servers() const;

  // Sets the bytes and the stage waits since the previous call.
  void take_usage(pb::WorkerReport& report);

  // Probes every server with replicas that has no request in flight.
  void probe_idle_servers();

  void handle_message(net::ConnectionId connection, const pb::Message& message,
                      base::Buffer payload);
  void handle_close(net::ConnectionId connection, const Status& reason);
  void check_timeouts();

  // Frees the servers' file descriptors. The next request connects again.
  void close_idle_connections();

  // Closes every connection and cancels every request.
  void stop();

 private:
  struct Channel {
    bool has_replicas = false;
    uint64_t incarnation = 0;
    bool is_in_other_zone = false;
    net::ConnectionId connection = 0;
    base::TimePoint connect_time;
    bool is_backing_off = false;
    std::optional<base::TimePoint> failure_time;
    // The time of the first request since the last reply.
    std::optional<base::TimePoint> waiting_since;
    // The last time at which the connection waited for the lookup of the server's name.
    std::optional<base::TimePoint> lookup_time;
    // The last time at which the connection was found to advance within a frame.
    std::optional<base::TimePoint> transfer_time;
    // Set for a server without replicas until it answers.
    std::optional<base::TimePoint> next_probe_time;
    // Set from a probe until the next reply of any kind.
    std::optional<base::TimePoint> probe_deadline;
    bool has_replied = false;  // On this connection.
    // Of the last acknowledged stage.
    base::Duration stage_latency{};
    base::TimePoint stage_reply_time;
    // Of the stages that were answered since take_usage.
    base::Duration stage_wait{};
    uint32_t stage_reply_count = 0;
  };

  struct PendingRequest {
    Request request;
    base::TimePoint start_time;
  };

  bool is_resolving(protocol::ServerId server_id) const;
  bool is_delayed_by_lookup(protocol::ServerId server_id, base::Duration wait) const;
  bool is_delayed_by_own_link(protocol::ServerId server_id, base::Duration wait) const;
  bool has_transferred(const Channel& channel, base::Duration interval) const;
  void fill_header(RequestId request_id, Request& request) const;
  void transmit_request(Request& request);
  void disconnect_server(protocol::ServerId server_id);
  void fail_connection(protocol::ServerId server_id, const std::string& reason);
  void finish_request(RequestId request_id, const Status& status, const pb::Message& reply = {},
                      base::Buffer payload = {});
  std::vector<RequestId> list_requests(protocol::ServerId server_id) const;
  void update_transfer_time(protocol::ServerId server_id);
  void expire_request(RequestId request_id);
  void probe_silent_servers();
  void probe_spare_servers();
  void probe_reachability();
  void set_probe_deadline(Channel& channel);
  void send_probe(protocol::ServerId server_id);

  const WorkerSessionOptions& options_;
  base::Executor& executor_;
  const rpc::RunningClock& clock_;
  net::Transport& transport_;

  uint64_t job_id_ = 0;
  uint64_t term_nonce_ = 0;
  pb::ShardMap map_;
  std::vector<Channel> channels_;  // Indexed by ServerId.
  absl::flat_hash_map<net::ConnectionId, protocol::ServerId> server_ids_;
  std::map<RequestId, PendingRequest> requests_;
  RequestId next_request_id_ = 1;
  base::TimePoint next_reachability_probe_time_;
  uint64_t sent_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t cross_zone_bytes_ = 0;
  bool is_stopped_ = false;
};

}  // namespace spotps::client

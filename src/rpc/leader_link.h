#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/transport.h"
#include "protocol/messages.pb.h"
#include "rpc/failure_detector.h"
#include "rpc/running_clock.h"

namespace spotps::rpc {

// Finds the active coordinator for a worker, server or operator, and keeps a session with it. A
// session starts when a coordinator answers a hello with anything but NotLeader.
//
// When the session's coordinator is suspected, the link sends hellos to the others, and once it has
// failed, to that coordinator too. It keeps the session until one of them accepts, so a coordinator
// that is only slow or paused costs nothing. An unanswered hello stays open while the link asks the
// next coordinator, and connections to standbys are reused. If the machine at the other end of such
// a connection does not acknowledge the hello, it is repeated on a new one.
//
// An address can pass to another cluster. So after its first session the link skips coordinators
// that have another cluster ID or refuse its credentials, until every address leads to such a one.
class LeaderLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // has_silent_session is whether the link still has a session with the hello's receiver.
    virtual pb::Message make_hello(bool has_silent_session) const = 0;
    virtual void handle_session_loss() {}
    // Every coordinator refuses this process's credentials, or has an invalid address.
    virtual void handle_link_failure(Status error) = 0;
  };

  // addresses is not empty. heartbeat_interval is that of the coordinator's messages.
  LeaderLink(std::vector<std::string> addresses, base::Duration heartbeat_interval,
             base::Executor& executor, const RunningClock& clock, net::Transport& transport,
             Listener& listener);

  // Sends a hello, on the session if there is one, and starts the timeouts anew.
  void start();

  // Sends no hello until the next start. Keeps the session.
  void suspend();

  // Closes every connection, without calling the listener.
  void stop();

  // Call at least once per heartbeat interval.
  void check_timeouts();

  // Drops the message if there is no session.
  void send(const pb::Message& message);

  bool owns_connection(net::ConnectionId connection) const;

  // The next three require owns_connection(connection).
  // Returns false for a NotLeader or a cluster ID. Otherwise connection is now the session.
  bool handle_message(net::ConnectionId connection, const pb::Message& message);
  void handle_close(net::ConnectionId connection, const Status& reason);
  // reason continues a sentence that starts with the coordinator's address.
  void close_connection(net::ConnectionId connection, std::string_view reason);

  // Starts a new session with the same coordinator.
  void restart_session();

  // Opens the missing connections to the standbys, so that a failover needs no handshakes. A
  // connection needs a first message to stay open; first_message must have no effect. Does nothing
  // before a session has lasted kNodeTimeout, or if it has done so in the last
  // kMaxTimeoutExtension.
  void connect_to_standbys(const pb::Message& first_message);

  // 0 before the first session, unless it was set to that of another link.
  uint64_t get_cluster_id() const { return cluster_id_; }
  void set_cluster_id(uint64_t cluster_id) { cluster_id_ = cluster_id; }
  // Of that cluster's --coordinators. A coordinator sends it only to a link that lacks the ID.
  uint64_t get_address_hash() const { return session_address_hash_; }
  void set_address_hash(uint64_t address_hash) { session_address_hash_ = address_hash; }

  // Empty without a session.
  const std::string& get_address() const { return session_.address; }

  // Returns the time since start, or since an active coordinator last sent a message.
  base::Duration get_silence_duration() const {
    return detector_.get_silence_duration(clock_.now());
  }
  bool is_leader_suspected() const { return detector_.is_suspected(clock_.now()); }
  bool has_leader_failed() const { return detector_.has_failed(clock_.now()); }

  // Returns the last error of each coordinator, and why their etcd members cannot start.
  std::string describe_errors() const;

 private:
  struct Peer {
    net::ConnectionId connection = 0;
    std::string address;
    std::optional<base::TimePoint> hello_time;  // Set while a candidate has an unanswered hello.
    uint64_t cluster_id = 0;                    // 0 unless the coordinator has sent it.
    uint64_t address_hash = 0;                  // Sent with cluster_id.
    bool is_reused = false;                     // The connection is older than the last hello.
  };

  pb::Message make_hello(bool has_silent_session) const;
  void record_foreign_address(const std::string& address, std::string_view reason);
  void accept_candidate(net::ConnectionId connection);
  void cancel_hellos();
  void expire_hellos();
  bool needs_hello() const;
  void schedule_hello();
  void send_candidate_hello();
  void send_hello(const std::string& address, base::TimePoint hello_time);
  Peer& connect_candidate(const std::string& address);
  bool is_eligible(const std::string& address) const;
  std::string choose_address();
  Peer& get_peer(net::ConnectionId connection);
  Peer take_peer(net::ConnectionId connection);
  void drop_connection(net::ConnectionId connection, std::string error);
  void handle_not_leader(net::ConnectionId connection, const std::string& hint);

  const std::vector<std::string> addresses_;
  const base::Duration heartbeat_interval_;
  base::Executor& executor_;
  const RunningClock& clock_;
  net::Transport& transport_;
  Listener& listener_;

  FailureDetector detector_;
  Peer session_;
  std::vector<Peer> candidates_;  // The other connections, at most one for each address.
  base::TimePoint next_standby_connect_time_;
  bool is_started_ = false;
  bool is_hello_scheduled_ = false;
  bool is_following_hint_ = false;  // The last hello went to a hinted address.
  size_t next_address_index_ = 0;
  std::string hinted_address_;
  std::string last_failed_address_;
  std::map<std::string, std::string> errors_by_address_;
  std::map<std::string, std::string> member_errors_by_address_;
  size_t denial_count_ = 0;
  uint64_t cluster_id_ = 0;
  uint64_t session_address_hash_ = 0;
  std::set<std::string> foreign_addresses_;  // Since the start of the last session.
};

}  // namespace spotps::rpc

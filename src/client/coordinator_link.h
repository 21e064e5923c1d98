#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/session_options.h"
#include "net/transport.h"
#include "protocol/messages.pb.h"

namespace spotps::client {

// Keeps a worker connected to the active coordinator.
//
// When the session's coordinator falls silent, the link sends hellos to the others, and after
// connection_timeout to that coordinator too. It keeps the session until one of them accepts, so a
// coordinator that is only slow or paused costs no leases.
//
// A fleet's TLS handshakes keep a coordinator busy for seconds. So the link connects to the
// standbys before it needs them, and keeps an unanswered hello open while it asks the next
// coordinator.
class CoordinatorLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_coordinator_message(const pb::Message& message) = 0;
    virtual void handle_session_loss() = 0;
    virtual void handle_link_failure(Status error) = 0;
  };

  CoordinatorLink(const WorkerSessionOptions& options, base::Executor& executor,
                  net::Transport& transport, Listener& listener);

  void start();
  void stop();

  // Returns whether the current session has received its WorkerWelcome.
  bool is_welcomed() const { return is_welcomed_; }

  // Returns the time since an active coordinator last sent a message.
  base::Duration get_silence_duration() const { return executor_.now() - last_contact_time_; }

  bool has_session_timed_out() const {
    return get_silence_duration() >= options_.connection_timeout;
  }

  // Sends on the session, with the job's ID. Drops the message if there is no session.
  void send(pb::Message message);
  void send_hello();

  bool owns_connection(net::ConnectionId connection) const;
  void handle_message(net::ConnectionId connection, const pb::Message& message);
  void handle_close(net::ConnectionId connection, const Status& reason);
  void check_timeouts();

  // Excludes a pause of this process from every timeout.
  void skip_pause(base::Duration pause_duration);

 private:
  struct Peer {
    net::ConnectionId connection = 0;
    std::string address;
    std::optional<base::TimePoint> hello_time;  // Set while a candidate has an unanswered hello.
  };

  void accept_candidate(net::ConnectionId connection);
  void expire_hellos();
  void connect_to_standbys();
  bool needs_hello() const;
  void schedule_hello();
  void send_candidate_hello();
  Peer& connect_candidate(const std::string& address);
  bool is_eligible(const std::string& address) const;
  std::string choose_address();
  Peer& get_peer(net::ConnectionId connection);
  Peer take_peer(net::ConnectionId connection);
  void drop_connection(net::ConnectionId connection, const std::string& reason);
  void handle_not_leader(net::ConnectionId connection, const pb::NotLeader& not_leader);
  pb::Message make_hello() const;

  const WorkerSessionOptions& options_;
  base::Executor& executor_;
  net::Transport& transport_;
  Listener& listener_;

  Peer session_;
  std::vector<Peer> candidates_;  // The other connections, at most one for each address.
  bool is_welcomed_ = false;
  bool is_hello_scheduled_ = false;
  bool is_stopped_ = false;
  base::TimePoint last_contact_time_;
  std::optional<base::TimePoint> standby_connect_time_;
  size_t next_address_index_ = 0;
  std::string hinted_address_;
  std::string last_failed_address_;
  std::string last_failure_reason_;
  size_t denial_count_ = 0;
  uint64_t process_nonce_ = 0;
  uint64_t job_id_ = 0;
  uint64_t term_ = 0;
  uint64_t term_nonce_ = 0;
  uint64_t log_index_ = 0;  // The highest that a coordinator has named as durable.
};

}  // namespace spotps::client

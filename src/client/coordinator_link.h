#pragma once

#include <optional>
#include <string>

#include "client/session_options.h"
#include "rpc/leader_link.h"

namespace spotps::client {

// A worker's session with the active coordinator: its hello, and the job and term that it belongs
// to.
class CoordinatorLink final : private rpc::LeaderLink::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_coordinator_message(const pb::Message& message) = 0;
    virtual void handle_session_loss() = 0;
    virtual void handle_link_failure(Status error) = 0;
    // The job has succeeded, and another has followed it.
    virtual void handle_missed_export() = 0;
  };

  CoordinatorLink(const WorkerSessionOptions& options, base::Executor& executor,
                  const rpc::RunningClock& clock, net::Transport& transport, Listener& listener);

  void start();
  void stop();

  // Returns whether the current session has received its WorkerWelcome.
  bool is_welcomed() const { return is_welcomed_; }

  // Returns the nonce of the last term that welcomed the worker.

  // Returns the time since an active coordinator last sent a message.
  base::Duration get_silence_duration() const { return link_.get_silence_duration(); }

  bool is_awaiting_admission() const { return admission_retry_time_.has_value(); }
  bool is_coordinator_suspected() const { return link_.is_leader_suspected(); }
  bool has_session_timed_out() const { return link_.has_leader_failed(); }

  // Sends on the session, with the job's ID. Drops the message if there is no session.
  void send(pb::Message message);
  void send_hello();

  bool owns_connection(net::ConnectionId connection) const {
    return link_.owns_connection(connection);
  }
  void handle_message(net::ConnectionId connection, const pb::Message& message);
  void handle_close(net::ConnectionId connection, const Status& reason) {
    link_.handle_close(connection, reason);
  }
  void check_timeouts();

 private:
  pb::Message make_hello(bool has_silent_session) const override;
  void handle_session_loss() override;
  void handle_link_failure(Status error) override {
    listener_.handle_link_failure(std::move(error));
  }

  void wait_for_admission(const Status& refusal);
  void connect_to_standbys();
  base::TimePoint draw_retry_time();

  const WorkerSessionOptions& options_;
  base::Executor& executor_;
  const rpc::RunningClock& clock_;
  Listener& listener_;
  rpc::LeaderLink link_;

  bool is_welcomed_ = false;
  std::optional<base::TimePoint> standby_connect_time_;
  std::optional<base::TimePoint> admission_retry_time_;  // While it is set, link_ is stopped.
  bool has_logged_refusal_ = false;
  uint64_t process_nonce_ = 0;
  uint64_t job_id_ = 0;
  uint64_t term_ = 0;
  uint64_t term_nonce_ = 0;
  uint64_t log_index_ = 0;  // The highest that a coordinator has named as durable.
};

}  // namespace spotps::client

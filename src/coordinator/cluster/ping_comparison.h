#pragma once

#include <optional>
#include <string>

#include "coordinator/coordinator_context.h"

namespace spotps::coordinator {

// Compares the leader's replies to a standby's pings with the other standby's. Packet loss of a few
// percent delays few replies, and only the comparison tells it from a fault of this machine or of
// the whole network. See journal/bugs/moderate-loss-never-evicted.md.
class PingComparison {
 public:
  explicit PingComparison(CoordinatorContext& context) : context_(context) {}

  // Call with each ping to the leader. is_leader_late is whether the previous one is unanswered.
  void send_ping(const std::string& leader_address, bool is_leader_late);

  // Returns whether the leader's replies have recently been late much more often.
  bool is_leader_worse() const;
  void forget_leader_delays() { leader_delays_ = {}; }

  bool owns_connection(net::ConnectionId connection) const { return connection == connection_; }
  void handle_reply();
  void handle_close() { connection_ = 0; }

  // Closes the connection and forgets the delays.
  void reset();

 private:
  // A decaying count, in which consecutive late replies are one delay.
  struct DelayCounter {
    void add_ping(bool is_late);

    double count = 0;
    bool was_late = false;
  };

  void disconnect();

  CoordinatorContext& context_;
  net::ConnectionId connection_ = 0;
  std::optional<base::TimePoint> contact_time_;  // Of the last reply or connection attempt.
  bool is_reply_awaited_ = false;
  DelayCounter leader_delays_;
  DelayCounter standby_delays_;
};

}  // namespace spotps::coordinator

#pragma once

#include <map>
#include <set>

#include "coordinator/cluster/ping_comparison.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/log/log_cache.h"
#include "protocol/messages.pb.h"
#include "rpc/failure_detector.h"

namespace spotps::coordinator {

// A standby's failure detector for the coordinator that started the last term. A false positive is
// harmless, because the takeover is a conditional append.
class LeaderMonitor {
 public:
  LeaderMonitor(CoordinatorContext& context, const LogCache& cache);

  // Call when the cache holds the whole log as of read_time. Returns why this coordinator should
  // take over, or an empty string.
  std::string check_leader(base::TimePoint read_time);

  // The address is empty if the leader is known to be gone.
  pb::NotLeader make_redirect() const;

  // Records that a server or worker sent hello to this standby.
  void record_redirect(const pb::Message& hello);
  void record_submitter_redirect();

  // Returns the process nonces of the servers that have sent a hello during the leader's silence.
  std::set<uint64_t> list_searching_servers() const;

  bool owns_connection(net::ConnectionId connection) const {
    return connection == connection_ || comparison_.owns_connection(connection);
  }
  // Both require owns_connection(connection).
  void handle_ping_reply(net::ConnectionId connection, const pb::CoordinatorPing& reply);
  void handle_close(net::ConnectionId connection);
  void tick();
  void disconnect();

 private:
  struct Redirect {
    bool is_server = false;
    base::TimePoint first_time;
    base::TimePoint last_time;
    uint64_t worker_term = 0;  // Of the last session.
  };

  void watch_term(const pb::TermStarted& term);
  bool has_recent_read() const;
  void connect();
  void count_redirects(pb::CoordinatorPing& ping);

  CoordinatorContext& context_;
  const LogCache& cache_;
  pb::TermStarted term_;
  rpc::FailureDetector detector_;   // Its heartbeats are ping replies and writes to the store.
  base::Duration late_duration_{};  // The recent time for which ping replies were overdue.
  PingComparison comparison_{context_};

  net::ConnectionId connection_ = 0;
  base::TimePoint connect_time_;
  base::TimePoint ping_time_;
  bool has_connection_replied_ = false;
  bool has_leader_replied_ = false;
  // The start of the last connection, if it failed before any reply.
  std::optional<base::TimePoint> refusal_time_;
  bool has_resigned_ = false;
  // See count_redirected_peers. Of the last ping.
  std::pair<uint32_t, uint32_t> redirected_peer_counts_;
  // After a resignation, a standby that more peers reach has until then to take over.
  base::TimePoint earliest_succession_time_;

  uint64_t write_count_ = 0;
  // When the last write was seen, or else when the latest series of successful reads began.
  base::TimePoint write_time_;
  std::optional<base::TimePoint> last_read_time_;
  base::TimePoint last_reply_time_;
  std::map<uint64_t, Redirect> redirects_by_nonce_;
  // Of the latest series of a submitter's requests.
  base::TimePoint first_submitter_time_;
  base::TimePoint last_submitter_time_;
};

}  // namespace spotps::coordinator

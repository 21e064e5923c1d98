#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "coordinator/coordinator_context.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// Orders standbys by the servers, and then the workers, that reach them and not the leader.
inline std::pair<uint32_t, uint32_t> count_redirected_peers(const pb::CoordinatorPing& ping) {
  return {ping.redirected_server_count(),
          std::max(ping.redirected_worker_count(), ping.departed_worker_count())};
}

// The active coordinator's view of the standbys that ping it.
class StandbySessions {
 public:
  StandbySessions(CoordinatorContext& context, uint64_t term) : context_(context), term_(term) {}

  // A pause starts a new term under the same coordinator.
  void set_term(uint64_t term) { term_ = term; }

  void handle_ping(net::ConnectionId connection, const pb::CoordinatorPing& ping);
  void handle_close(net::ConnectionId connection) { standbys_.erase(connection); }

  // Forgets the standbys that have stopped pinging.
  void tick();

  size_t get_standby_count() const { return standbys_.size(); }

  // Counts this coordinator and the standbys, except for those whose etcd member does not work.
  size_t count_live_coordinators() const;

  // Returns whether some standby is contacted by more servers, or more workers, than these counts.
  bool is_standby_better_connected(size_t server_count, size_t worker_count) const;

  // Returns whether one of these server processes keeps contacting some standby.
  bool has_redirected_server(const std::set<uint64_t>& process_nonces) const;

  // Returns the highest CoordinatorPing::departed_worker_count of the standbys.
  size_t get_departed_worker_count() const;

  // Counts the standbys whose CoordinatorPing::late_ms is at least min_duration.
  size_t count_late_reports(base::Duration min_duration) const;

  // Sets coordinator_disk_errors, for this coordinator too.
  void fill_status(pb::JobStatus& status) const;

  void record_submitter_contact() { submitter_contact_time_ = context_.get_running_time(); }
  // Returns whether a submitter keeps reaching a standby, and none reaches this coordinator.
  bool is_submitter_partitioned() const;

 private:
  struct Standby {
    pb::CoordinatorPing ping;
    base::TimePoint ping_time;
  };

  void measure_load();

  CoordinatorContext& context_;
  uint64_t term_;
  std::map<net::ConnectionId, Standby> standbys_;
  std::map<std::string, std::string> disk_errors_by_address_;
  base::TimePoint load_sample_time_;  // The executor's.
  base::TimePoint running_sample_time_ = context_.get_running_time();
  base::Duration
      stall_time_{};  // For which this process did not run, between the last two samples.
  base::Duration cpu_time_{};
  bool is_busy_ = false;
  base::TimePoint submitter_contact_time_ = context_.get_running_time();
};

}  // namespace spotps::coordinator

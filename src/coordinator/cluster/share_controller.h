#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/cluster/eviction_trial.h"
#include "coordinator/cluster/server_scores.h"

namespace spotps::coordinator {

// What is known of one server at one moment.
struct ServerObservation {
  bool is_lost = false;
  // Its failure detector has yet to decide, and nothing else may replace it until then.
  bool is_undecided = false;
  base::Duration delay{};  // The longest of its heartbeats, log and disk writes.
  bool is_disk_stalled = false;
  // See ServerActivity. It is 1 if the server has stopped the grants.
  double waiting_fraction = 0;
  std::optional<uint64_t> transferred_bytes;  // See ServerReport. Unset before its first report.
  // The size of its memory or disk explains why it blocks the job, and its disk is not stalled.
  bool lacks_capacity = false;
  // It finds no source for a replica, although that shard has a synced replica on a live server.
  bool cannot_copy = false;
  bool is_unreachable = false;  // ReachabilityPolicy excludes it.
};

// Decides which share of an even number of replicas each server should hold. Every push waits for
// every server, so the slowest one sets the job's rate.
//
// A server whose score (see ServerScores) exceeds its peers' by about a second is evicted if the
// job has lost most of the time of those waits, if it stalls repeatedly, or if it has just returned
// from an eviction. Otherwise it loses a quarter of its share. A verdict covers one machine, or one
// zone if most of its machines are slow, and EvictionTrial measures its result. Waits at the normal
// rate count a little, and only while the verdicts pay. A lack of capacity evicts no server. See
// journal/eviction-trials.md.
//
// A server also loses its share while it is unreachable, when it has been replaced, and when it
// fails repeatedly. After a probation that grows with each fault, the share doubles in steps.
// Performs no I/O.
class ShareController {
 public:
  struct Reduction {
    protocol::ServerId server_id = 0;
    bool is_eviction = false;
    std::string reason;
  };

  // checkpoint is the previous coordinator's, or empty.
  ShareController(uint64_t committed_unit_count, const pb::HealthCheckpoint& checkpoint,
                  base::TimePoint now);

  // Call several times per second, and before every change of the map. observations matches
  // map.servers(). Returns the servers that it has evicted, or whose shares it has reduced.
  std::vector<Reduction> update(const pb::ShardMap& map,
                                std::span<const ServerObservation> observations,
                                uint64_t committed_unit_count, base::TimePoint now);

  // Returns what waits for one server have recently cost the job.
  base::Duration get_lost_time() const { return scores_.get_max_excess(); }

  base::Duration get_time_without_commits() const { return update_time_ - commit_time_; }

  // Returns whether most machines have recently been unpunctual, which suggests a fault of this
  // one.
  bool are_most_irregular() const { return are_most_irregular_; }

  // For when the recent waits have a cause other than the servers' speeds.
  void reset_scores();

  // For when the job needs room. Servers that are unhealthy now keep their shares.
  void end_probations();

  // For a server that takes back its replicas after a restart.
  void restore_whole_share(protocol::ServerId server_id) { servers_[server_id].share = 1; }

  // In [0, 1].
  double get_share(protocol::ServerId server_id) const {
    return server_id < servers_.size() ? servers_[server_id].share : 0;
  }

  // Returns whether the share is 0 because of slowness, a partition or repeated faults.
  bool is_evicted(protocol::ServerId server_id) const {
    return server_id < servers_.size() && servers_[server_id].share == 0 &&
           servers_[server_id].fault_count > 1;
  }

  // Has an entry for each server of the last update.
  pb::HealthCheckpoint make_checkpoint() const;

 private:
  struct Server {
    double share = 0;
    int fault_count = 0;
    base::Duration healthy_duration{};    // Towards the next increase of the share.
    base::TimePoint fault_time;           // When fault_count last changed.
    std::optional<uint64_t> incarnation;  // Unset before the first update.
    bool is_lost = false;
    std::optional<uint64_t> transferred_bytes;
    base::TimePoint unhealthy_time;  // The latest.
    base::TimePoint late_until;      // A while after its delay was last rpc::kLateHeartbeatDelay.
    RecentStall peak_delay;
    // A stall is such a delay that is also twice as long as most machines have recently had.
    bool is_stalled = false;
    base::TimePoint irregular_until;  // A while after its last stall.
    int stall_count = 0;              // Until irregular_until.
  };

  // What one update knows of the whole job.
  struct Interval {
    const pb::ShardMap& map;
    std::span<const ServerObservation> observations;
    base::Duration duration{};
    std::vector<int> replica_counts;
    std::vector<bool> is_awaited;  // By log-only replicas.
    bool is_fully_synced = true;
    bool is_shard_unavailable = false;  // Some shard has no synced replica on a live server.
    // By server ID: the other machines can take its replicas.
    std::vector<bool> is_replaceable;
  };

  Interval make_interval(const pb::ShardMap& map, std::span<const ServerObservation> observations,
                         base::TimePoint now);
  std::vector<bool> list_replaceable_servers(const pb::ShardMap& map,
                                             std::span<const ServerObservation> observations) const;
  void record_delays(const Interval& interval);
  void record_faults(protocol::ServerId server_id, const Interval& interval);
  ServerActivity take_activity(protocol::ServerId server_id, const Interval& interval);
  // A queue delays heartbeats too, but leaves no gaps between them.
  static bool is_intermittent(const Server& server) { return server.stall_count > 1; }
  // It is evicted, or has yet to get its whole share back.
  static bool is_on_probation(const Server& server) {
    return server.fault_count > 1 && server.share < 1;
  }
  void add_fault(Server& server, int min_fault_count) const;
  void evict_server(protocol::ServerId server_id, int min_fault_count, std::string_view reason);
  double get_suspicion(protocol::ServerId server_id) const;
  void judge_slowest_server(const Interval& interval);
  bool is_zone_slow(const std::string& zone, const Interval& interval) const;
  void restore_share(Server& server, const Interval& interval) const;
  bool can_end_probation(const Server& server) const;
  void limit_reductions(const Interval& interval);

  std::vector<Server> servers_;
  ServerScores scores_;
  EvictionTrial trial_;
  std::vector<Reduction> reductions_;  // Of the current update.
  bool are_most_irregular_ = false;
  bool is_in_outage_ = false;  // A shard has been unavailable since the last commit.
  base::TimePoint update_time_;
  base::TimePoint commit_time_;  // Of the last update that saw a new commit.
  uint64_t committed_unit_count_;
};

}  // namespace spotps::coordinator

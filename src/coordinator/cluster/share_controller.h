#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/cluster/server_scores.h"

namespace spotps::coordinator {

// What is known of one server at one moment.
struct ServerObservation {
  bool is_lost = false;
  // Its failure detector has yet to decide, and nothing else may replace it until then.
  bool is_undecided = false;
  bool is_punctual = true;  // Its heartbeats, log and disk writes are not overdue.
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
// job has lost most of the time of those waits, or if it stalls repeatedly. Otherwise it loses a
// quarter of its share. Waits at the normal rate count a little, as a trial that is repeated only
// if it has raised the rate. A lack of capacity evicts no server.
//
// A server also loses its share while it is unreachable, when it has been replaced, and when it
// fails repeatedly. After a probation that grows with each fault, the share doubles in steps.
// Performs no I/O.
class ShareController {
 public:
  struct Reduction {
    protocol::ServerId server_id = 0;
    std::string description;
  };

  // checkpoint is the previous coordinator's, or empty.
  ShareController(uint64_t committed_unit_count, const pb::HealthCheckpoint& checkpoint,
                  base::TimePoint now);

  // Call several times per second, and before every change of the map. observations matches
  // map.servers(). Returns the slow or unreachable servers whose shares it has reduced.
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
    base::TimePoint unhealthy_time;   // The latest.
    base::TimePoint irregular_until;  // A while after it was last unpunctual.
    bool is_punctual = true;
    int stall_count = 0;  // The times that it has become unpunctual, until irregular_until.
  };

  // What one update knows of the whole job.
  struct Interval {
    base::Duration duration{};
    std::vector<int> replica_counts;
    bool is_fully_synced = true;
    bool is_shard_unavailable = false;  // All servers of some shard are lost.
    // By server ID: the other machines can take its replicas.
    std::vector<bool> is_replaceable;
    bool is_fault_explained = false;  // By an earlier eviction.
  };

  Interval make_interval(const pb::ShardMap& map, std::span<const ServerObservation> observations,
                         base::TimePoint now);
  std::vector<bool> list_replaceable_servers(const pb::ShardMap& map,
                                             std::span<const ServerObservation> observations) const;
  void record_observation(Server& server, const ServerObservation& observation,
                          uint64_t incarnation, bool is_holder, const Interval& interval) const;
  ServerActivity take_activity(protocol::ServerId server_id, const ServerObservation& observation,
                               const Interval& interval);
  // A queue delays heartbeats too, but leaves no gaps between them.
  bool is_intermittent(const Server& server) const {
    return server.stall_count > 1 && !are_most_irregular_;
  }
  void add_fault(Server& server, int min_fault_count) const;
  std::optional<std::string> reduce_share(protocol::ServerId server_id,
                                          const ServerObservation& observation,
                                          const Interval& interval);
  void restore_share(Server& server, const Interval& interval) const;
  void limit_reductions(const pb::ShardMap& map, std::span<const ServerObservation> observations);

  std::vector<Server> servers_;
  ServerScores scores_;
  bool are_most_irregular_ = false;
  base::TimePoint update_time_;
  base::TimePoint commit_time_;  // Of the last update that saw a new commit.
  uint64_t committed_unit_count_;
  double rate_before_trial_;  // Of a partial reduction that has not raised the rate yet, or 0.
};

}  // namespace spotps::coordinator

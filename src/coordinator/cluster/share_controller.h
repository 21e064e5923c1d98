#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// What is known of one server at one moment.
struct ServerObservation {
  bool is_lost = false;
  bool is_punctual = true;  // Its heartbeats, log and disk writes are not overdue.
  // Most workers wait for it much longer than for the others, or it has stopped the grants.
  bool is_blocking = false;
  // The same wait, for a minority of the workers or more: packet loss delays only some at a time.
  bool is_delaying = false;
  // The size of its memory or disk explains why it blocks the job, and its disk is not stalled.
  bool lacks_capacity = false;
  // It finds no source for a replica, although that shard has a synced replica on a live server.
  bool cannot_copy = false;
  base::Duration disk_stall{};  // The age of its oldest unfinished WAL write.
};

// Decides, from measurements, which share of an even number of replicas each server should hold.
// Every push waits for every server, so the slowest one sets the job's rate.
//
// A server loses its whole share when it blocks the job while the commit rate is far below its
// recent value, when it has been replaced, and when it fails repeatedly. After a probation that
// grows with each fault, the share doubles in steps. A server that is the bottleneck for long,
// without any drop in the rate, loses a quarter of its share, and that is repeated only if it
// raised the rate. If it delays workers and also stalls, which a queue does not explain, it loses
// its whole share, on the same condition or if the rate has dropped. A disk that stalls no worse
// than most have recently done, as during checkpoints, gets the longer timeout of a shared silence.
// A lack of capacity is no fault: it costs at most a quarter of the share at a time.
// See journal/degraded-servers.md. Performs no I/O.
class ShareController {
 public:
  struct Reduction {
    protocol::ServerId server_id = 0;
    std::string description;
  };

  // units_per_second is the job's rate so far, or 0.
  ShareController(uint64_t committed_unit_count, double units_per_second, base::TimePoint now)
      : update_time_(now),
        commit_time_(now),
        committed_unit_count_(committed_unit_count),
        normal_rate_(units_per_second),
        normal_rate_weight_(units_per_second > 0 ? 1 : 0) {}

  // Call several times per second, and before every change of the map. observations matches
  // map.servers(). Returns the slow servers whose shares it has reduced.
  std::vector<Reduction> update(const pb::ShardMap& map,
                                std::span<const ServerObservation> observations,
                                uint64_t committed_unit_count, base::TimePoint now);

  // Returns what waits for single servers have recently cost the job.
  base::Duration get_lost_time() const;

  base::Duration get_time_without_commits() const { return update_time_ - commit_time_; }

  // Returns whether most machines have recently been unpunctual, which suggests a fault of this
  // one.
  bool are_most_irregular() const { return are_most_irregular_; }

  // For a server that takes back its replicas after a restart.
  void restore_whole_share(protocol::ServerId server_id) { servers_[server_id].share = 1; }

  // In [0, 1].
  double get_share(protocol::ServerId server_id) const {
    return server_id < servers_.size() ? servers_[server_id].share : 0;
  }

  // Returns whether the share is 0 because of slowness or of repeated faults.
  bool is_evicted(protocol::ServerId server_id) const {
    return server_id < servers_.size() && servers_[server_id].share == 0 &&
           servers_[server_id].fault_count > 1;
  }

 private:
  struct Server {
    double share = 0;
    uint64_t incarnation = 0;
    bool is_lost = false;
    base::TimePoint unhealthy_time;   // The latest.
    base::TimePoint irregular_until;  // A while after it was last unpunctual.
    int fault_count = 0;
    base::TimePoint fault_time;         // When fault_count last changed.
    base::Duration healthy_duration{};  // Towards the next increase of the share.
    base::Duration lost_job_time{};     // What its blocking has recently cost the job.
    base::TimePoint blame_end_time;
    base::Duration bottleneck_duration{};
    base::Duration delay_duration{};  // The time with is_delaying, less the time without.
    base::Duration stall_duration{};  // The time without is_punctual since delay_duration was 0.
    double missing_unit_count = 0;    // Since then, beyond the gain that justifies a trial.
    base::TimePoint disk_stall_time;  // When a WAL write was last overdue.
    base::Duration max_disk_stall{};  // Reset a while after disk_stall_time.
  };

  // What one update knows of the whole job.
  struct Interval {
    base::Duration duration{};
    double unit_count = 0;
    std::vector<int> replica_counts;
    bool is_fully_synced = true;
    bool is_shard_unavailable = false;  // All servers of some shard are lost.
    bool has_spare_machine = false;
    bool has_outliers_only = false;  // Enough machines are not blocking to take over the replicas.
    bool has_enough_healthy_machines = false;  // The same for punctual ones that delay no workers.
  };

  Interval make_interval(const pb::ShardMap& map, std::span<const ServerObservation> observations,
                         uint64_t committed_unit_count, base::TimePoint now);
  void record_disk_stalls(std::span<const ServerObservation> observations);
  double compute_blame_weight(const pb::ShardMap& map,
                              std::span<const ServerObservation> observations,
                              protocol::ServerId server_id) const;
  void add_fault(Server& server, int min_fault_count) const;
  std::optional<std::string> reduce_share(Server& server, const ServerObservation& observation,
                                          const Interval& interval, double blame_weight);
  bool detect_intermittent_fault(Server& server, const ServerObservation& observation,
                                 const Interval& interval, double blame_weight) const;
  void restore_share(Server& server, const Interval& interval) const;
  void limit_reductions(const pb::ShardMap& map, std::span<const ServerObservation> observations);
  void update_normal_rate(const Interval& interval);
  // normal_rate_ without the bias towards its initial value of 0.
  double get_unbiased_rate() const { return normal_rate_ / std::max(normal_rate_weight_, 1e-9); }

  std::vector<Server> servers_;
  bool are_most_irregular_ = false;
  base::TimePoint update_time_;
  base::TimePoint commit_time_;  // Of the last update that saw a new commit.
  uint64_t committed_unit_count_;
  double normal_rate_;            // Units per second, while no server costs the job time.
  double normal_rate_weight_;     // The total weight of the samples in normal_rate_, in [0, 1].
  double rate_before_trial_ = 0;  // Of a partial reduction that has not raised the rate yet.
  double rate_before_trial_eviction_ = 0;  // The same for an eviction for an intermittent fault.
};

}  // namespace spotps::coordinator

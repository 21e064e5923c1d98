#pragma once

#include <span>
#include <vector>

#include "base/executor.h"
#include "base/rate_average.h"
#include "coordinator/cluster/peer_comparison.h"
#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// What one server has done since the previous update.
struct ServerActivity {
  bool is_scored = false;  // It is live, and has replicas and a share.
  // The fraction of the busy workers that wait much longer for it than for most servers.
  double waiting_fraction = 0;
  bool is_disk_stalled = false;
  // It stalls repeatedly, and most machines do not. Their scores then have another cause.
  bool is_intermittent = false;
  double transferred_bytes = 0;
  // The fraction of the normal progress below which time counts as lost.
  double tolerated_progress = 1;
  // The fraction of the workers' wait that counts as lost although the progress is normal.
  double min_cost = 0;
};

// Gives each server one score: the time that the job has recently lost while it waited for that
// server, beyond what it has lost to the others.
//
// A wait alone proves nothing, because the whole queue of a saturated fleet forms at its slowest
// server, however slightly slower that is. So time is lost only while both the commits and the
// server's own bytes progress more slowly than is normal. Checkpoints and a congested network raise
// all scores, and only a score's excess over the recent median counts. See
// journal/server-scores.md. Performs no I/O.
class ServerScores {
 public:
  explicit ServerScores(const pb::HealthCheckpoint& checkpoint);

  // activities matches map.servers(). unit_count units have committed within duration.
  void update(const pb::ShardMap& map, std::span<const ServerActivity> activities,
              double unit_count, base::Duration duration);

  // Returns the score less twice the median of the machines' recent peaks, or 0.
  base::Duration get_excess(protocol::ServerId server_id) const {
    return base::from_seconds(servers_[server_id].excess_seconds);
  }
  base::Duration get_max_excess() const;

  // Returns the fraction of the time of its waits that the job has lost, in [0, 1].
  double get_severity(protocol::ServerId server_id) const;

  // Returns whether workers wait for the server, or have just done so.
  bool is_blamed(protocol::ServerId server_id) const { return servers_[server_id].blame > 0; }

  void reset_score(protocol::ServerId server_id) { servers_[server_id] = {}; }

  // Both are in units per second.
  double get_normal_rate() const { return normal_units_.get_rate(); }
  double get_recent_rate() const { return recent_units_.get_rate(); }

  // checkpoint has an entry for each server.
  void fill_checkpoint(pb::HealthCheckpoint& checkpoint) const;

 private:
  struct Server {
    double score_seconds = 0;
    double excess_seconds = 0;
    double blame = 0;  // In [0, 1].
    // Since the score was last 0. The second is the part of the first in which progress was lost.
    double waited_seconds = 0;
    double lost_seconds = 0;
    base::RateAverage recent_bytes;
    RecentStall peak_score;
  };

  void update_score(Server& server, const ServerActivity& activity, double seconds) const;
  void compare_scores(const pb::ShardMap& map, std::span<const ServerActivity> activities);

  std::vector<Server> servers_;
  base::RateAverage recent_units_;
  base::RateAverage normal_units_;
  base::RateAverage normal_bytes_;  // Of the mean scored server.
};

}  // namespace spotps::coordinator

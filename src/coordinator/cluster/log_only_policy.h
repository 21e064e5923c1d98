#pragma once

#include <map>
#include <span>

#include "coordinator/cluster/server_monitor.h"
#include "coordinator/cluster/share_controller.h"

namespace spotps::coordinator {

// Decides when the replacement of a lost replica is log-only, and when that ends: either the lost
// server returns, fetches the slices that it has missed and takes its replica back, or the shard is
// copied. The wait is in proportion to the bytes that it can save, and ends with any sign that the
// server is gone for good or that the remaining copy is at risk. See journal/restart-in-place.md.
// Performs no I/O.
class LogOnlyPolicy {
 public:
  // checkpoint is the previous coordinator's, or empty.
  LogOnlyPolicy(const PlacementOptions& options, const std::vector<ServerHealth>& servers,
                ShareController& shares, const pb::HealthCheckpoint& checkpoint,
                base::TimePoint now);

  // Marks the new replicas of change, which plan_replacements has made for map.
  void defer_copies(const pb::ShardMap& map, pb::ShardMapChanged& change) const;

  // Returns the change that ends those waits that are over. Call it several times per second, and
  // append the result.
  pb::ShardMapChanged end_waits(const pb::ShardMap& map, base::TimePoint now);

  // checkpoint has an entry for each server.
  void fill_checkpoint(pb::HealthCheckpoint& checkpoint, base::TimePoint now) const;

 private:
  // Returns for how long each server may be absent; 0 if no wait for it is worthwhile.
  std::vector<base::Duration> list_timeouts(const pb::ShardMap& map) const;
  bool has_healthy_copy(const pb::ShardMap::Shard& shard) const;
  bool is_wait_over(protocol::ServerId server_id, base::Duration timeout,
                    base::TimePoint now) const;
  bool can_take_back(protocol::ServerId server_id, std::span<const protocol::ShardId> shards) const;

  const PlacementOptions& options_;
  const std::vector<ServerHealth>& servers_;
  ShareController& shares_;
  const base::TimePoint start_time_;
  std::map<protocol::ServerId, base::TimePoint> wait_start_times_;
};

}  // namespace spotps::coordinator

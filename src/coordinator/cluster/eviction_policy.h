#pragma once

#include <map>
#include <optional>

#include "coordinator/cluster/placement.h"
#include "coordinator/cluster/server_monitor.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/job/worker_sessions.h"

namespace spotps::coordinator {

// Evicts a server that sends heartbeats but fails its workers. Performs no I/O.
class EvictionPolicy {
 public:
  explicit EvictionPolicy(const PlacementOptions& options) : options_(options) {}

  // Returns the server that it evicts now, if any. servers and availability match map.servers().
  std::optional<protocol::ServerId> update(const pb::ShardMap& map,
                                           std::span<const ServerHealth> servers,
                                           std::span<const Availability> availability,
                                           const ServerFailureReports& failure_reports,
                                           base::TimePoint now);

  // A restart ends an eviction.
  bool is_evicted(protocol::ServerId server_id, const pb::ShardMap& map, base::TimePoint now) const;

 private:
  struct Eviction {
    uint64_t incarnation = 0;
    base::TimePoint end_time;
    int count = 0;
  };

  bool has_stalled_disk(const ServerHealth& server) const;

  const PlacementOptions& options_;
  std::map<protocol::ServerId, base::TimePoint> failure_start_times_;
  std::map<protocol::ServerId, Eviction> evictions_;
  base::TimePoint next_eviction_time_;
};

}  // namespace spotps::coordinator

#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

using ServerSet = std::set<protocol::ServerId>;

// Decides which servers the job does without during a partial network partition. A worker commits
// only if it reaches every server that has a replica, so the policy excludes the servers that leave
// the largest product of such workers and remaining servers. See journal/network-partitions.md.
// Performs no I/O.
class ReachabilityPolicy {
 public:
  // Call several times per second. is_lost matches map.servers(). unreachable_sets has, for each
  // worker, the servers that are not lost and that it cannot reach.
  void update(const pb::ShardMap& map, const std::vector<bool>& is_lost,
              std::span<const ServerSet> unreachable_sets, base::TimePoint now);

  // Returns whether the server should have no replica.
  bool is_excluded(protocol::ServerId server_id) const { return excluded_ids_.contains(server_id); }

  // Returns whether a partition stops all workers, or an eviction for one is about to be decided.
  bool has_unresolved_partition() const { return has_unresolved_partition_; }

 private:
  ServerSet excluded_ids_;
  bool has_unresolved_partition_ = false;
  // Since when an eviction has been worthwhile, without an interruption.
  std::optional<base::TimePoint> eviction_wait_start_time_;
  // Until when the reports may still show the last outage of all links.
  base::TimePoint transition_end_time_;
};

}  // namespace spotps::coordinator

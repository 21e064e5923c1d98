#pragma once

#include <cmath>
#include <span>

#include "protocol/identifiers.h"

namespace spotps::coordinator {

enum class Availability {
  kLive,
  kSuspected,  // Keeps its replicas, and receives none.
  kLost,
};

// What placement knows of one server.
struct ServerCapacity {
  bool is_live() const { return availability == Availability::kLive; }
  bool is_lost() const { return availability == Availability::kLost; }

  Availability availability = Availability::kLive;
  // The fraction of an even number of replicas that it should hold. It receives more only to
  // replace a lost replica, or an unsynced one of an evicted server, that fits nowhere else.
  double share = 1;
  // The replicas, retired ones included, that fit into its memory and disk. It never receives more.
  double max_replica_count = INFINITY;
  // The same with room to grow. It receives more only to replace a lost replica.
  double max_balanced_replica_count = INFINITY;
  // The shards that cannot catch up there, for lack of memory or of a source, in ascending order.
  std::span<const protocol::ShardId> stalled_shards;
  // Positive. An even number of replicas, or of read preferences, is in proportion to it.
  double speed = 1;
  // Its share is 0 and nothing commits, so its replicas may go wherever lost ones may.
  bool stops_job = false;
};

}  // namespace spotps::coordinator

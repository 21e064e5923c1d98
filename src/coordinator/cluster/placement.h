#pragma once

#include <cmath>
#include <span>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

// Pure functions that decide where replicas go. Each takes one ServerCapacity for each server of
// the map, and returns a change without placements if there is nothing that it can do. A change
// makes all workers repeat their stages, so each also evens out the read preferences.
// shard_weights has the number of replicas that each shard's size counts as; empty means 1 for all.

namespace spotps::coordinator {

enum class Availability {
  kLive,
  kSuspected,  // Keeps its replicas, and receives none.
  kLost,
};

struct ServerCapacity {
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

// Places every shard on two live servers of different machines, with even replica counts, even
// read preferences, and each server's partners spread over the others.
pb::ShardMapChanged plan_first_map(const pb::ShardMap& map, uint32_t shard_count,
                                   std::span<const ServerCapacity> capacities);

struct Replacements {
  pb::ShardMapChanged change;
  // If a lost replica fits on no server, nothing is replaced: the job could not go on anyway.
  bool lacks_capacity = false;
};

// Replaces at most one replica of each shard: one that is lost, on the same machine as its partner,
// stalled beside a synced partner, or on a server with a share of 0. A shard whose replicas are
// both lost waits for one of them or, if neither was synced, for a retired one.
Replacements plan_replacements(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                               std::span<const double> shard_weights = {});

// Moves one replica of some fully synced shards, off servers that are draining or above their
// capacity, and from servers with many replicas for their speed to those with few; at most
// max_move_count to each.
pb::ShardMapChanged plan_rebalancing(const pb::ShardMap& map,
                                     std::span<const ServerCapacity> capacities,
                                     uint32_t max_move_count,
                                     std::span<const double> shard_weights = {});

// Returns whether the replicas of server, and of those that are draining already, fit on the other
// live servers.
bool can_drain_server(pb::ShardMap map, std::vector<ServerCapacity> capacities,
                      protocol::ServerId server, std::span<const double> shard_weights = {});

// Returns whether both replicas of some shard are on one machine.
bool has_colocated_replicas(const pb::ShardMap& map);

// Returns the number of machines with a live server that is neither draining nor excluded_server.
size_t count_usable_machines(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                             protocol::ServerId excluded_server);

}  // namespace spotps::coordinator

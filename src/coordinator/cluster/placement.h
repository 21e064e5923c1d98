#pragma once

#include <span>
#include <vector>

#include "coordinator/cluster/server_capacity.h"
#include "protocol/log.pb.h"

// Pure functions that decide where replicas go. Each takes one ServerCapacity for each server of
// the map, and returns a change without placements if there is nothing that it can do. A change
// makes all workers repeat their stages, so each also evens out the read preferences.
// shard_weights has the number of replicas that each shard's size counts as; empty means 1 for all.

namespace spotps::coordinator {

// Places every shard on replica_count live servers of different machines and, where possible, of
// different zones, with even replica counts, even read preferences, and each server's partners
// spread over the others.
pb::ShardMapChanged plan_first_map(const pb::ShardMap& map, uint32_t shard_count,
                                   std::span<const ServerCapacity> capacities,
                                   uint32_t replica_count);

struct Replacements {
  pb::ShardMapChanged change;
  // If a lost replica fits on no server, nothing is replaced: the job could not go on anyway.
  bool lacks_capacity = false;
};

// Replaces at most one replica of each shard: one that is lost, on the same machine as a partner,
// stalled beside a synced partner, or on a server with a share of 0. A shard whose replicas are
// all lost waits for one of them or, if none was synced, for a retired one. shard_order has
// every shard, or is empty for the ascending order.
Replacements plan_replacements(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                               std::span<const double> shard_weights = {},
                               std::span<const protocol::ShardId> shard_order = {});

// Moves one replica of some fully synced shards, off servers that are draining or above their
// capacity, out of the zone of a partner, and from servers with many replicas for their speed to
// those with few; at most max_move_count to each.
pb::ShardMapChanged plan_rebalancing(const pb::ShardMap& map,
                                     std::span<const ServerCapacity> capacities,
                                     uint32_t max_move_count,
                                     std::span<const double> shard_weights = {});

// Makes only the moves out of the zone of a partner, and keeps the other shards' read preferences.
pb::ShardMapChanged plan_zone_separation(const pb::ShardMap& map,
                                         std::span<const ServerCapacity> capacities,
                                         uint32_t max_move_count,
                                         std::span<const double> shard_weights = {});

// Returns whether the replicas of server, and of those that are draining already, fit on the other
// live servers.
bool can_drain_server(pb::ShardMap map, std::vector<ServerCapacity> capacities,
                      protocol::ServerId server, std::span<const double> shard_weights = {});

// Returns whether two replicas of some shard are on one machine.
bool has_colocated_replicas(const pb::ShardMap& map);

// Returns the number of machines with a live server that is neither draining nor excluded_server.
size_t count_usable_machines(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                             protocol::ServerId excluded_server);

}  // namespace spotps::coordinator

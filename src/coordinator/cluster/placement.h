#pragma once

#include <span>

#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

// Pure functions that decide where replicas go. Each takes one Availability for each server of
// the map, and returns a change without placements if there is nothing that it can do.

namespace spotps::coordinator {

enum class Availability {
  kStable,   // Live, and may receive replicas for balance.
  kRecent,   // Live, but receives replicas only to replace others.
  kEvicted,  // Sends heartbeats, but fails its workers.
  kLost,
};

// Places every shard on two live servers of different machines, with even replica counts, even
// read preferences, and each server's partners spread over the others.
pb::ShardMapChanged plan_first_map(const pb::ShardMap& map, uint32_t shard_count,
                                   std::span<const Availability> availability);

// Replaces at most one replica of each shard: one that is lost, evicted, or on the same machine as
// its partner. A shard whose replicas are both lost waits for one of them.
pb::ShardMapChanged plan_replacements(const pb::ShardMap& map,
                                      std::span<const Availability> availability);

// Moves one replica of some fully synced shards, off draining servers and from servers with many
// replicas to those with few; at most max_move_count to each. With nothing to move, it evens out
// the read preferences.
pb::ShardMapChanged plan_rebalancing(const pb::ShardMap& map,
                                     std::span<const Availability> availability,
                                     uint32_t max_move_count);

// Returns whether both replicas of some shard are on one machine, which happens when a server
// restarts on another machine.
bool has_colocated_replicas(const pb::ShardMap& map);

// Returns the number of machines with a live server that is neither draining nor excluded_server.
size_t count_usable_machines(const pb::ShardMap& map, std::span<const Availability> availability,
                             protocol::ServerId excluded_server);

}  // namespace spotps::coordinator

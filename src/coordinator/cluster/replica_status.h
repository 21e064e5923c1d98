#pragma once

#include <span>
#include <string>

#include "coordinator/cluster/server_assessor.h"

// What the status says about servers, shards and zones. servers has an entry for each server of the
// map.

namespace spotps::coordinator {

// Adds what heartbeats tell to each of status.servers.
void fill_server_status(std::span<const ServerHealth> servers, const ServerAssessor& assessor,
                        size_t worker_count, pb::JobStatus& status);

// Counts the under-replicated, log-only and moving shards. is_rebalancing means that every unsynced
// replica of the map comes from a move between live servers.
void fill_shard_counts(const pb::ShardMap& map, std::span<const ServerHealth> servers,
                       bool is_rebalancing, pb::JobStatus& status);

// Counts the shards that no live server has intact, and names those of their holders that are lost
// or may run on another disk. Empty if there are none.
std::string describe_lost_shards(const pb::ShardMap& map, std::span<const ServerHealth> servers);

// Counts the shards whose rows only recovering servers have, and names the server that is furthest
// from the end. Empty if there are none.
std::string describe_recovery(const pb::ShardMap& map, std::span<const ServerHealth> servers);

// Returns why the other zones could not take over the replicas of some zone. Empty if they could,
// or if the live servers are in fewer than two zones.
std::string describe_zone_shortage(const protocol::JobState& state,
                                   std::span<const ServerHealth> servers);

}  // namespace spotps::coordinator

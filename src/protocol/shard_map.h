#pragma once

#include <vector>

#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::protocol {

// Returns the shard's current replica on server_id, or nullptr.
const pb::ShardMap::Replica* find_replica(const pb::ShardMap::Shard& shard, ServerId server_id);

// Returns the servers that may have the shard's data: current replicas first, then retired ones.
std::vector<ServerId> list_holders(const pb::ShardMap::Shard& shard);

// Returns whether the shard's two replicas are on one machine, which happens when a server restarts
// on another machine.
bool is_colocated(const pb::ShardMap& map, const pb::ShardMap::Shard& shard);

// Returns whether the shard has synced replicas on two machines.
bool is_fully_synced(const pb::ShardMap& map, const pb::ShardMap::Shard& shard);

// The effects of log records on the map. log_index is the index of the record's batch.
void apply_server_started(const pb::ServerStarted& record, LogIndex log_index, pb::ShardMap& map);
void apply_shard_map_changed(const pb::ShardMapChanged& record, LogIndex log_index,
                             uint32_t shard_count, pb::ShardMap& map);
void apply_replicas_synced(const pb::ReplicasSynced& record, pb::ShardMap& map);

}  // namespace spotps::protocol

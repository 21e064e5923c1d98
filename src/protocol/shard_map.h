#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::protocol {

inline uint32_t get_replica_count(const pb::JobSpec& spec) {
  return std::max(spec.replica_count(), kMinReplicaCount);
}

inline uint32_t get_replica_count(const pb::ShardMap& map) {
  return map.shards().empty() ? kMinReplicaCount : map.shards(0).replicas_size();
}

// An empty name is no zone, so it is neither the same as another nor different from one.
inline bool is_same_zone(std::string_view left, std::string_view right) {
  return !left.empty() && left == right;
}
inline bool is_other_zone(std::string_view left, std::string_view right) {
  return !left.empty() && !right.empty() && left != right;
}

// Returns the shard's current replica on server_id, or nullptr.
const pb::ShardMap::Replica* find_replica(const pb::ShardMap::Shard& shard, ServerId server_id);

// Returns the servers that may have the shard's data: current replicas first, then retired ones.
std::vector<ServerId> list_holders(const pb::ShardMap::Shard& shard);

// Returns whether a log-only replica of the shard waits for server_id.
bool is_awaited(const pb::ShardMap::Shard& shard, ServerId server_id);

// Returns the number of current replicas on each server.
std::vector<int> count_replicas(const pb::ShardMap& map);

// Returns whether two replicas of the shard are on one machine, which happens when a server
// restarts on another machine.
bool is_colocated(const pb::ShardMap& map, const pb::ShardMap::Shard& shard);

// Returns whether all replicas of the shard are synced, and on different machines.
bool is_fully_synced(const pb::ShardMap& map, const pb::ShardMap::Shard& shard);

// The effects of log records on the map. log_index is the index of the record's batch.
void apply_server_started(const pb::ServerStarted& record, LogIndex log_index, pb::ShardMap& map);
void apply_shard_map_changed(const pb::ShardMapChanged& record, LogIndex log_index,
                             uint32_t shard_count, pb::ShardMap& map);
void apply_replicas_synced(const pb::ReplicasSynced& record, pb::ShardMap& map);

}  // namespace spotps::protocol

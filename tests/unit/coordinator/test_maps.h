#pragma once

#include <fmt/format.h>

#include <vector>

#include "coordinator/cluster/placement.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {

// A shard map and its servers' capacities, changed through log records.
struct TestMap {
  // Machine i is in zone i % zone_count.
  TestMap(int server_count, int servers_per_machine, uint32_t shard_count,
          uint32_t replica_count = 2, int zone_count = 0)
      : shard_count(shard_count) {
    for (int index = 0; index < server_count; ++index) {
      const int machine = index / servers_per_machine;
      start_server(index, fmt::format("machine-{}", machine),
                   zone_count == 0 ? "" : fmt::format("zone-{}", machine % zone_count));
    }
    apply(plan_first_map(map, shard_count, capacities, replica_count));
  }

  void start_server(protocol::ServerId server_id, const std::string& machine,
                    const std::string& zone = "") {
    pb::ServerStarted record;
    record.set_server_id(server_id);
    record.set_machine(machine);
    record.set_zone(zone);
    protocol::apply_server_started(record, ++log_index, map);
    capacities.resize(map.servers_size());
    capacities[server_id] = {};
  }

  // Returns the number of changed shards.
  int apply(const pb::ShardMapChanged& change) {
    if (!change.placements().empty()) {
      protocol::apply_shard_map_changed(change, ++log_index, shard_count, map);
    }
    return change.placements_size();
  }

  void sync_all_replicas() {
    for (auto& shard : *map.mutable_shards()) {
      for (auto& replica : *shard.mutable_replicas()) replica.set_synced(true);
      shard.clear_retired_server_ids();
    }
  }

  // Counts each server's replicas among the first replica_count of each shard.
  std::vector<int> count_replicas(int replica_count = protocol::kMaxReplicaCount) const {
    std::vector<int> counts(map.servers_size());
    for (const auto& shard : map.shards()) {
      for (int index = 0; index < std::min(replica_count, shard.replicas_size()); ++index) {
        ++counts[shard.replicas(index).server_id()];
      }
    }
    return counts;
  }

  uint32_t shard_count;
  pb::ShardMap map;
  std::vector<ServerCapacity> capacities;
  protocol::LogIndex log_index = 0;
};

}  // namespace spotps::coordinator

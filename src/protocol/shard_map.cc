#include "protocol/shard_map.h"

#include <algorithm>

#include "base/errors.h"

namespace spotps::protocol {
namespace {

void place_replicas(const pb::ShardMapChanged::Placement& placement, LogIndex log_index,
                    bool is_first_map, pb::ShardMap::Shard& shard) {
  pb::ShardMap::Shard placed;
  for (const ServerId server_id : placement.server_ids()) {
    auto& replica = *placed.add_replicas();
    if (const auto* kept = find_replica(shard, server_id)) {
      replica = *kept;
      if (std::ranges::count(placement.copying_server_ids(), server_id) > 0 ||
          std::ranges::count(placement.server_ids(), replica.absent_server_id()) > 0) {
        replica.clear_absent_server_id();
      }
    } else {
      replica.set_server_id(server_id);
      replica.set_join_index(log_index);
      replica.set_synced(is_first_map);
      if (placement.has_absent_server_id())
        replica.set_absent_server_id(placement.absent_server_id());
    }
  }
  for (const ServerId server_id : list_holders(shard)) {
    if (find_replica(placed, server_id) == nullptr) placed.add_retired_server_ids(server_id);
  }
  *placed.mutable_restarted_server_ids() = shard.restarted_server_ids();
  shard = std::move(placed);
}

}  // namespace

const pb::ShardMap::Replica* find_replica(const pb::ShardMap::Shard& shard, ServerId server_id) {
  for (const auto& replica : shard.replicas()) {
    if (replica.server_id() == server_id) return &replica;
  }
  return nullptr;
}

std::vector<ServerId> list_holders(const pb::ShardMap::Shard& shard) {
  std::vector<ServerId> holders;
  for (const auto& replica : shard.replicas()) holders.push_back(replica.server_id());
  holders.insert(holders.end(), shard.retired_server_ids().begin(),
                 shard.retired_server_ids().end());
  return holders;
}

bool is_awaited(const pb::ShardMap::Shard& shard, ServerId server_id) {
  return std::ranges::any_of(shard.replicas(), [&](const pb::ShardMap::Replica& replica) {
    return replica.has_absent_server_id() && replica.absent_server_id() == server_id;
  });
}

std::vector<int> count_replicas(const pb::ShardMap& map) {
  std::vector<int> replica_counts(map.servers_size());
  for (const auto& shard : map.shards()) {
    for (const auto& replica : shard.replicas()) ++replica_counts[replica.server_id()];
  }
  return replica_counts;
}

bool is_colocated(const pb::ShardMap& map, const pb::ShardMap::Shard& shard) {
  const auto get_machine = [&](int index) -> const std::string& {
    return map.servers(shard.replicas(index).server_id()).machine();
  };
  for (int right = 1; right < shard.replicas_size(); ++right) {
    for (int left = 0; left < right; ++left) {
      if (get_machine(left) == get_machine(right)) return true;
    }
  }
  return false;
}

bool is_fully_synced(const pb::ShardMap& map, const pb::ShardMap::Shard& shard) {
  return !shard.replicas().empty() &&
         std::ranges::all_of(shard.replicas(), &pb::ShardMap::Replica::synced) &&
         !is_colocated(map, shard);
}

void apply_server_started(const pb::ServerStarted& record, LogIndex log_index, pb::ShardMap& map) {
  const auto server_index = static_cast<int>(record.server_id());
  SPOTPS_CHECK(server_index >= 0 && server_index <= map.servers_size());
  auto& server =
      server_index == map.servers_size() ? *map.add_servers() : *map.mutable_servers(server_index);
  server.set_name(record.name());
  server.set_address(record.address());
  server.set_machine(record.machine());
  server.set_zone(record.zone());
  server.set_process_nonce(record.process_nonce());
  server.set_incarnation(log_index);
  server.set_draining(record.draining());
  for (auto& shard : *map.mutable_shards()) {
    if (std::ranges::count(list_holders(shard), record.server_id()) >
        std::ranges::count(shard.restarted_server_ids(), record.server_id())) {
      shard.add_restarted_server_ids(record.server_id());
    }
    for (auto& replica : *shard.mutable_replicas()) {
      if (replica.server_id() != record.server_id()) continue;
      replica.set_join_index(log_index);
      replica.set_synced(false);
    }
  }
  map.set_version(map.version() + 1);
}

void apply_shard_map_changed(const pb::ShardMapChanged& record, LogIndex log_index,
                             uint32_t shard_count, pb::ShardMap& map) {
  const bool is_first_map = map.shards().empty();
  while (map.shards_size() < static_cast<int>(shard_count)) map.add_shards();
  for (const auto& placement : record.placements()) {
    SPOTPS_CHECK(placement.shard() < shard_count);
    place_replicas(placement, log_index, is_first_map, *map.mutable_shards(placement.shard()));
  }
  map.set_version(map.version() + 1);
}

void apply_replicas_synced(const pb::ReplicasSynced& record, pb::ShardMap& map) {
  if (record.server_id() >= static_cast<ServerId>(map.servers_size()) ||
      map.servers(record.server_id()).incarnation() != record.incarnation()) {
    return;
  }
  const int entry_count = std::min(record.shards_size(), record.durable_indexes_size());
  for (int index = 0; index < entry_count; ++index) {
    if (record.shards(index) >= static_cast<ShardId>(map.shards_size())) continue;
    auto& shard = *map.mutable_shards(record.shards(index));
    for (auto& replica : *shard.mutable_replicas()) {
      if (replica.server_id() == record.server_id() &&
          replica.join_index() <= record.durable_indexes(index)) {
        replica.set_synced(true);
        replica.clear_absent_server_id();
      }
    }
    if (!is_fully_synced(map, shard)) continue;
    shard.clear_retired_server_ids();
    shard.clear_restarted_server_ids();
  }
}

}  // namespace spotps::protocol

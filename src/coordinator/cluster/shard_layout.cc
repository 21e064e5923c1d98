#include "coordinator/cluster/shard_layout.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <set>
#include <utility>

#include "protocol/shard_map.h"

namespace spotps::coordinator {

ServerList append_server(ServerList servers, protocol::ServerId added) {
  servers.push_back(added);
  return servers;
}

ServerList remove_server(ServerList servers, protocol::ServerId removed) {
  servers.erase(std::ranges::find(servers, removed));
  return servers;
}

std::vector<protocol::ServerId> list_targets(const pb::ShardMap& map,
                                             std::span<const ServerCapacity> capacities) {
  std::vector<protocol::ServerId> targets;
  for (protocol::ServerId server = 0; server < capacities.size(); ++server) {
    if (capacities[server].is_live() && !map.servers(server).draining()) targets.push_back(server);
  }
  return targets;
}

ShardLayout::ShardLayout(const pb::ShardMap& map, uint32_t shard_count, uint32_t replica_count,
                         std::span<const ServerCapacity> capacities,
                         std::span<const double> shard_weights)
    : map_(map),
      capacities_(capacities),
      shard_weights_(shard_weights),
      replica_counts_(capacities.size()),
      preferred_counts_(capacities.size()),
      replica_weights_(capacities.size()),
      retained_weights_(capacities.size()) {
  double total_speed = 0;
  for (const protocol::ServerId server : list_targets(map, capacities))
    total_speed += capacities[server].speed;
  const double shards_per_speed = total_speed > 0 ? shard_count / total_speed : 0;
  even_count_ = replica_count * shards_per_speed;
  for (protocol::ServerId server = 0; server < capacities.size(); ++server) {
    preferred_counts_[server] =
        -static_cast<int>(std::lround(shards_per_speed * capacities[server].speed));
  }
  for (const auto& shard : map.shards()) {
    for (const protocol::ServerId server : shard.retired_server_ids()) {
      retained_weights_[server] += get_weight(get_shard_count());
    }
    ServerList servers;
    for (const auto& replica : shard.replicas()) servers.push_back(replica.server_id());
    add_shard(servers);
  }
  original_shards_ = shards_;
}

ShardLayout::ShardLayout(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                         std::span<const double> shard_weights)
    : ShardLayout(map, map.shards_size(), protocol::get_replica_count(map), capacities,
                  shard_weights) {}

bool ShardLayout::is_stalled(protocol::ShardId shard, protocol::ServerId server) const {
  return std::ranges::binary_search(capacities_[server].stalled_shards, shard);
}

bool ShardLayout::shares_machine(protocol::ServerId server, const ServerList& partners) const {
  return std::ranges::any_of(partners, [&](protocol::ServerId partner) {
    return map_.servers(server).machine() == map_.servers(partner).machine();
  });
}

int ShardLayout::count_zone_partners(protocol::ServerId server, const ServerList& partners) const {
  return static_cast<int>(std::ranges::count_if(partners, [&](protocol::ServerId partner) {
    return !capacities_[partner].is_lost() &&
           protocol::is_same_zone(map_.servers(server).zone(), map_.servers(partner).zone());
  }));
}

int ShardLayout::count_shared_shards(protocol::ServerId server, const ServerList& partners) const {
  int shard_count = 0;
  for (const protocol::ServerId partner : partners) {
    const auto entry = shared_counts_.find(std::minmax(server, partner));
    if (entry != shared_counts_.end()) shard_count += entry->second;
  }
  return shard_count;
}

bool ShardLayout::has_room(protocol::ServerId server, protocol::ShardId shard) const {
  return get_stored_weight(server) + get_weight(shard) <= capacities_[server].max_replica_count;
}

bool ShardLayout::is_below_limit(protocol::ServerId server, protocol::ShardId shard) const {
  return replica_counts_[server] < get_share_limit(server) &&
         get_stored_weight(server) + get_weight(shard) <=
             capacities_[server].max_balanced_replica_count;
}

bool ShardLayout::is_above_limit(protocol::ServerId server) const {
  return replica_counts_[server] > get_share_limit(server) || is_overfull(server);
}

void ShardLayout::add_shard(const ServerList& servers) {
  shards_.push_back(servers);
  add_counts(get_shard_count() - 1, 1);
}

void ShardLayout::set_servers(protocol::ShardId shard, const ServerList& servers) {
  for (const protocol::ServerId server : shards_[shard]) {
    if (std::ranges::count(servers, server) == 0) retained_weights_[server] += get_weight(shard);
  }
  for (const protocol::ServerId server : servers) {
    if (std::ranges::count(shards_[shard], server) == 0 && is_retired_holder(server, shard)) {
      retained_weights_[server] -= get_weight(shard);
    }
  }
  add_counts(shard, -1);
  shards_[shard] = servers;
  add_counts(shard, 1);
}

void ShardLayout::balance_read_preferences() {
  const auto shift_from_any_level = [&] {
    const std::set levels(preferred_counts_.begin(), preferred_counts_.end());
    return std::any_of(levels.rbegin(), levels.rend(),
                       [&](int level) { return shift_read_preference(level); });
  };
  while (shift_from_any_level()) {
  }
}

pb::ShardMapChanged ShardLayout::make_change() const {
  pb::ShardMapChanged change;
  for (protocol::ShardId shard = 0; shard < get_shard_count(); ++shard) {
    if (!is_changed(shard)) continue;
    auto& placement = *change.add_placements();
    placement.set_shard(shard);
    for (const protocol::ServerId server : shards_[shard]) placement.add_server_ids(server);
  }
  return change;
}

bool ShardLayout::can_join(protocol::ServerId server, const ServerList& partners) const {
  if (!capacities_[server].is_live() || shares_machine(server, partners)) return false;
  // All drained servers may be removed at once.
  return !is_draining(server) ||
         std::ranges::none_of(partners, [&](auto partner) { return is_draining(partner); });
}

bool ShardLayout::is_retired_holder(protocol::ServerId server, protocol::ShardId shard) const {
  return std::cmp_less(shard, map_.shards_size()) &&
         std::ranges::count(map_.shards(shard).retired_server_ids(), server) > 0;
}

int ShardLayout::get_share_limit(protocol::ServerId server) const {
  const double share = is_draining(server) ? 0 : capacities_[server].share;
  return share < 1 ? static_cast<int>(std::ceil(share * even_count_ * capacities_[server].speed))
                   : INT_MAX;
}

// Searches breadth-first for a chain of shards from a server that is preferred `level` times to
// one that is preferred at least twice less, and swaps them all. Returns whether it found one.
bool ShardLayout::shift_read_preference(int level) {
  // For each live server, the shards that prefer it, with each of their other live servers.
  std::vector<std::vector<std::pair<protocol::ShardId, protocol::ServerId>>> edges(
      capacities_.size());
  for (protocol::ShardId shard = 0; shard < get_shard_count(); ++shard) {
    const protocol::ServerId preferred = shards_[shard].front();
    for (const protocol::ServerId server : std::span(shards_[shard]).subspan(1)) {
      if (capacities_[preferred].is_live() && capacities_[server].is_live())
        edges[preferred].emplace_back(shard, server);
    }
  }
  std::vector<protocol::ServerId> queue;
  for (protocol::ServerId server = 0; server < capacities_.size(); ++server) {
    if (preferred_counts_[server] == level) queue.push_back(server);
  }
  std::map<protocol::ServerId, protocol::ShardId> incoming_shards;
  for (size_t index = 0; index < queue.size(); ++index) {
    for (auto [shard, server] : edges[queue[index]]) {
      if (preferred_counts_[server] == level || !incoming_shards.emplace(server, shard).second) {
        continue;
      }
      queue.push_back(server);
      if (preferred_counts_[server] > level - 2) continue;
      while (incoming_shards.contains(server)) {
        const protocol::ShardId swapped_shard = incoming_shards.at(server);
        ServerList servers = shards_[swapped_shard];
        const protocol::ServerId previous = servers.front();
        std::iter_swap(servers.begin(), std::ranges::find(servers, server));
        set_servers(swapped_shard, servers);
        server = previous;
      }
      return true;
    }
  }
  return false;
}

void ShardLayout::add_counts(protocol::ShardId shard, int count) {
  const ServerList& servers = shards_[shard];
  for (size_t index = 0; index < servers.size(); ++index) {
    replica_counts_[servers[index]] += count;
    replica_weights_[servers[index]] += count * get_weight(shard);
    for (size_t other = 0; other < index; ++other)
      shared_counts_[std::minmax(servers[index], servers[other])] += count;
  }
  preferred_counts_[servers.front()] += count;
}

}  // namespace spotps::coordinator

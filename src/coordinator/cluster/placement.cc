#include "coordinator/cluster/placement.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "coordinator/cluster/shard_layout.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

using ShardPredicate = std::function<bool(protocol::ShardId)>;

// Any server with room and a share is better than none, so the zone ranks after those.
std::optional<protocol::ServerId> select_replacement(const ShardLayout& layout,
                                                     protocol::ShardId shard,
                                                     const ServerList& partners) {
  return layout.select_partner(partners, [&](protocol::ServerId server) {
    return std::tuple(!layout.can_store(server, shard), !layout.has_room(server, shard),
                      layout.has_no_share(server), layout.count_zone_partners(server, partners),
                      !layout.is_below_limit(server, shard), layout.get_load(server, 1),
                      layout.count_shared_shards(server, partners));
  });
}

// Returns a partner that has room for the shard, or else one that still stores its rows.
std::optional<protocol::ServerId> select_fitting_partner(const ShardLayout& layout,
                                                         protocol::ShardId shard,
                                                         const ServerList& partners) {
  const auto can_catch_up = [&](protocol::ServerId server) {
    return !layout.is_stalled(shard, server) && layout.can_store(server, shard);
  };
  const auto best = layout.select_partner(partners, [&](protocol::ServerId server) {
    return std::tuple(!can_catch_up(server), !layout.has_room(server, shard),
                      !layout.is_below_limit(server, shard),
                      layout.count_zone_partners(server, partners), layout.get_load(server, 1));
  });
  return best && can_catch_up(*best) ? best : std::nullopt;
}

// Returns the server within its limits that has the fewest partners in its zone.
std::optional<protocol::ServerId> select_move_target(const ShardLayout& layout,
                                                     protocol::ShardId shard,
                                                     const ServerList& partners) {
  const auto best = layout.select_partner(partners, [&](protocol::ServerId server) {
    return std::tuple(!layout.is_below_limit(server, shard),
                      layout.count_zone_partners(server, partners), layout.get_load(server, 1));
  });
  return best && layout.is_below_limit(*best, shard) ? best : std::nullopt;
}

// A replica joins a partner's zone only if its server must lose it and no other zone can take it.
bool may_join_zone(const ShardLayout& layout, protocol::ShardId shard, protocol::ServerId source,
                   protocol::ServerId target) {
  if (!layout.has_no_share(source) && !layout.is_overfull(source)) return false;
  const ServerList partners = remove_server(layout.get_servers(shard), source);
  return layout.count_zone_partners(target, partners) <=
         layout.count_zone_partners(select_move_target(layout, shard, partners).value_or(target),
                                    partners);
}

// Moves the most useful replica of a movable shard to target, if that relieves a server, separates
// two replicas of one zone, or narrows a difference in loads. Returns whether it moved one.
bool move_replica_to(protocol::ServerId target, const ShardPredicate& is_movable,
                     ShardLayout& layout) {
  std::optional<std::tuple<bool, int, double, int>> best_gain;
  protocol::ShardId best_shard = 0;
  ServerList best_partners;
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    if (!layout.is_below_limit(target, shard) || !is_movable(shard)) continue;
    for (const protocol::ServerId source : layout.get_servers(shard)) {
      const ServerList partners = remove_server(layout.get_servers(shard), source);
      const double surplus = layout.get_load(source, 0) - layout.get_load(target, 1);
      const int zone_gain = layout.count_zone_partners(source, partners) -
                            layout.count_zone_partners(target, partners);
      if ((surplus <= 0 && zone_gain <= 0 && !layout.is_above_limit(source)) ||
          layout.shares_machine(target, partners) ||
          (zone_gain < 0 && !may_join_zone(layout, shard, source, target))) {
        continue;
      }
      const std::tuple gain(layout.is_above_limit(source), zone_gain, surplus,
                            layout.count_shared_shards(source, partners) -
                                layout.count_shared_shards(target, partners));
      if (best_gain && gain <= *best_gain) continue;
      std::tie(best_gain, best_shard, best_partners) = std::tie(gain, shard, partners);
    }
  }
  if (best_gain) layout.set_servers(best_shard, append_server(best_partners, target));
  return best_gain.has_value();
}

// Gives each target up to max_move_count replicas, always to the least loaded.
void move_replicas(std::vector<protocol::ServerId> targets, uint32_t max_move_count,
                   const ShardPredicate& is_movable, ShardLayout& layout) {
  std::map<protocol::ServerId, uint32_t> move_counts;
  while (!targets.empty()) {
    const auto target = std::ranges::min_element(
        targets, {}, [&](protocol::ServerId server) { return layout.get_load(server, 1); });
    if (!move_replica_to(*target, is_movable, layout) || ++move_counts[*target] >= max_move_count) {
      targets.erase(target);
    }
  }
}

bool is_fully_available(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                        protocol::ShardId shard) {
  return protocol::is_fully_synced(map, map.shards(shard)) &&
         std::ranges::all_of(map.shards(shard).replicas(), [&](const auto& replica) {
           return capacities[replica.server_id()].is_live();
         });
}

// Returns the last of servers, apart from the first, for which is_selected holds.
template <typename Predicate>
std::optional<protocol::ServerId> find_replaceable(const ServerList& servers,
                                                   Predicate is_selected) {
  const auto found = std::find_if(servers.rbegin(), servers.rend() - 1, is_selected);
  return found == servers.rend() - 1 ? std::nullopt : std::optional(*found);
}

class ReplacementPlanner {
 public:
  ReplacementPlanner(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                     std::span<const double> shard_weights)
      : map_(map), capacities_(capacities), layout_(map, capacities, shard_weights) {}

  Replacements plan_change(std::span<const protocol::ShardId> shard_order) {
    for (protocol::ShardId index = 0; index < layout_.get_shard_count(); ++index) {
      if (!replace_faulty_replica(shard_order.empty() ? index : shard_order[index]))
        return {.lacks_capacity = true};
    }
    for (const auto& [shard, partners] : evictions_) evict_replica(shard, partners);
    if (layout_.make_change().placements().empty()) return {};
    layout_.balance_read_preferences();
    return {.change = layout_.make_change()};
  }

 private:
  bool is_synced(protocol::ShardId shard, protocol::ServerId server) const {
    return protocol::find_replica(map_.shards(shard), server)->synced();
  }

  // Returns false if a replica that stops the job fits nowhere.
  bool replace_faulty_replica(protocol::ShardId shard) {
    ServerList servers = layout_.get_servers(shard);
    std::ranges::stable_sort(servers, {}, [&](protocol::ServerId server) {
      return std::tuple(capacities_[server].is_lost(), !is_synced(shard, server),
                        capacities_[server].share == 0);
    });
    if (capacities_[servers.front()].is_lost()) {
      if (!is_synced(shard, servers.front())) restore_retired_replica(shard, servers);
      return true;
    }
    const auto stops_job = [&](protocol::ServerId server) {
      return capacities_[server].is_lost() ||
             layout_.shares_machine(server, remove_server(servers, server));
    };
    const auto is_stalled = [&](protocol::ServerId server) {
      return layout_.is_stalled(shard, server) && is_synced(shard, servers.front());
    };
    const auto is_evicted = [&](protocol::ServerId server) {
      return capacities_[server].share == 0;
    };
    if (const auto replaced = find_replaceable(servers, stops_job)) {
      const ServerList partners = remove_server(servers, *replaced);
      const auto target = select_replacement(layout_, shard, partners);
      if (target && !layout_.can_store(*target, shard)) return false;
      if (target) layout_.set_servers(shard, append_server(partners, *target));
    } else if (const auto stalled = find_replaceable(servers, is_stalled)) {
      const ServerList partners = remove_server(servers, *stalled);
      const auto target = select_fitting_partner(layout_, shard, partners);
      if (target) layout_.set_servers(shard, append_server(partners, *target));
    } else if (const auto evicted = find_replaceable(servers, is_evicted)) {
      evictions_.emplace_back(shard, remove_server(servers, *evicted));
    }
    return true;
  }

  // No replica was complete, so a retired one may be. The lost one keeps its slices.
  void restore_retired_replica(protocol::ShardId shard, ServerList servers) {
    const auto& retired_ids = map_.shards(shard).retired_server_ids();
    const auto retired = std::ranges::find_if(
        retired_ids, [&](protocol::ServerId server) { return capacities_[server].is_live(); });
    if (retired == retired_ids.end()) return;
    servers.pop_back();
    servers.insert(servers.begin(), *retired);
    layout_.set_servers(shard, servers);
  }

  void evict_replica(protocol::ShardId shard, const ServerList& partners) {
    const auto target = select_replacement(layout_, shard, partners);
    if (!target) return;
    const bool stops_job = std::ranges::any_of(
        layout_.get_servers(shard),
        [&](protocol::ServerId server) { return capacities_[server].stops_job; });
    if (stops_job && layout_.has_no_share(*target)) return move_to_draining_server(shard, partners);
    // A share grows only while all replicas are synced, so it must not hold back an unsynced one.
    const bool may_exceed_share =
        (stops_job || !protocol::is_fully_synced(map_, map_.shards(shard))) &&
        !layout_.has_no_share(*target) && layout_.has_room(*target, shard);
    if (layout_.is_below_limit(*target, shard) || may_exceed_share) {
      layout_.set_servers(shard, append_server(partners, *target));
    }
  }

  // A drain ends only on servers with a share, so this is the last resort, as for a lost replica.
  void move_to_draining_server(protocol::ShardId shard, const ServerList& partners) {
    const auto is_unsuitable = [&](protocol::ServerId server) {
      return !layout_.is_draining(server) || capacities_[server].share == 0 ||
             !layout_.can_store(server, shard);
    };
    const auto target = layout_.select_partner(partners, is_unsuitable);
    if (target && !is_unsuitable(*target))
      layout_.set_servers(shard, append_server(partners, *target));
  }

  const pb::ShardMap& map_;
  const std::span<const ServerCapacity> capacities_;
  ShardLayout layout_;
  // With the servers that stay. Lost replicas get the room first.
  std::vector<std::pair<protocol::ShardId, ServerList>> evictions_;
};

}  // namespace

pb::ShardMapChanged plan_first_map(const pb::ShardMap& map, uint32_t shard_count,
                                   std::span<const ServerCapacity> capacities,
                                   uint32_t replica_count) {
  const std::vector<protocol::ServerId> targets = list_targets(map, capacities);
  if (targets.empty()) return {};
  ShardLayout layout(map, shard_count, replica_count, capacities, /*shard_weights=*/{});
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    ServerList servers = {targets[shard % targets.size()]};
    while (servers.size() < replica_count) {
      const auto added = layout.select_partner(servers, [&](protocol::ServerId server) {
        return std::tuple(layout.is_draining(server), layout.count_zone_partners(server, servers),
                          layout.count_shared_shards(server, servers));
      });
      if (!added) return {};
      servers.push_back(*added);
    }
    layout.add_shard(servers);
  }
  move_replicas(
      targets, UINT32_MAX, [](protocol::ShardId) { return true; }, layout);
  layout.balance_read_preferences();
  return layout.make_change();
}

Replacements plan_replacements(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                               std::span<const double> shard_weights,
                               std::span<const protocol::ShardId> shard_order) {
  return ReplacementPlanner(map, capacities, shard_weights).plan_change(shard_order);
}

pb::ShardMapChanged plan_rebalancing(const pb::ShardMap& map,
                                     std::span<const ServerCapacity> capacities,
                                     uint32_t max_move_count,
                                     std::span<const double> shard_weights) {
  ShardLayout layout(map, capacities, shard_weights);
  const auto is_movable = [&](protocol::ShardId shard) {
    return !layout.is_changed(shard) && is_fully_available(map, capacities, shard);
  };
  move_replicas(list_targets(map, capacities), max_move_count, is_movable, layout);
  layout.balance_read_preferences();
  return layout.make_change();
}

pb::ShardMapChanged plan_zone_separation(const pb::ShardMap& map,
                                         std::span<const ServerCapacity> capacities,
                                         uint32_t max_move_count,
                                         std::span<const double> shard_weights) {
  ShardLayout layout(map, capacities, shard_weights);
  std::map<protocol::ServerId, uint32_t> move_counts;
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    if (!is_fully_available(map, capacities, shard)) continue;
    ServerList sources = layout.get_servers(shard);
    std::ranges::stable_sort(sources, std::greater(),
                             [&](protocol::ServerId server) { return layout.get_load(server, 0); });
    for (const protocol::ServerId source : sources) {
      const ServerList partners = remove_server(layout.get_servers(shard), source);
      const auto target = select_move_target(layout, shard, partners);
      if (!target || move_counts[*target] >= max_move_count ||
          layout.count_zone_partners(*target, partners) >=
              layout.count_zone_partners(source, partners)) {
        continue;
      }
      ++move_counts[*target];
      layout.set_servers(shard, append_server(partners, *target));
      break;
    }
  }
  return layout.make_change();
}

bool can_drain_server(pb::ShardMap map, std::vector<ServerCapacity> capacities,
                      protocol::ServerId server, std::span<const double> shard_weights) {
  map.mutable_servers(server)->set_draining(true);
  // Probations, suspicions and retired replicas are temporary.
  for (ServerCapacity& capacity : capacities) {
    if (capacity.availability == Availability::kSuspected) capacity = {};
    capacity.share = 1;
  }
  for (auto& shard : *map.mutable_shards()) shard.clear_retired_server_ids();
  ShardLayout layout(map, capacities, shard_weights);
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    for (const protocol::ServerId source : ServerList(layout.get_servers(shard))) {
      if (!layout.is_draining(source)) continue;
      const ServerList partners = remove_server(layout.get_servers(shard), source);
      const auto target = select_move_target(layout, shard, partners);
      if (!target) return false;
      layout.set_servers(shard, append_server(partners, *target));
    }
  }
  return true;
}

bool has_colocated_replicas(const pb::ShardMap& map) {
  return std::ranges::any_of(map.shards(), [&](const pb::ShardMap::Shard& shard) {
    return protocol::is_colocated(map, shard);
  });
}

size_t count_usable_machines(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                             protocol::ServerId excluded_server) {
  std::set<std::string_view> machines;
  for (const protocol::ServerId server : list_targets(map, capacities)) {
    if (server != excluded_server) machines.insert(map.servers(server).machine());
  }
  return machines.size();
}

}  // namespace spotps::coordinator

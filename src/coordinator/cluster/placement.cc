#include "coordinator/cluster/placement.h"

#include <algorithm>
#include <array>
#include <climits>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

// The first server is preferred for reads.
using ServerPair = std::array<protocol::ServerId, protocol::kReplicaCount>;
using ShardPredicate = std::function<bool(protocol::ShardId)>;

bool is_live(const ServerCapacity& capacity) {
  return capacity.availability == Availability::kLive;
}

std::vector<protocol::ServerId> list_targets(const pb::ShardMap& map,
                                             std::span<const ServerCapacity> capacities) {
  std::vector<protocol::ServerId> targets;
  for (protocol::ServerId server = 0; server < capacities.size(); ++server) {
    if (is_live(capacities[server]) && !map.servers(server).draining()) {
      targets.push_back(server);
    }
  }
  return targets;
}

// A shard map under modification, with the counts that placement decisions compare.
class Layout {
 public:
  Layout(const pb::ShardMap& map, uint32_t shard_count, std::span<const ServerCapacity> capacities,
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
    even_count_ = protocol::kReplicaCount * shards_per_speed;
    for (protocol::ServerId server = 0; server < capacities.size(); ++server) {
      preferred_counts_[server] =
          -static_cast<int>(std::lround(shards_per_speed * capacities[server].speed));
    }
    for (const auto& shard : map.shards()) {
      for (const protocol::ServerId server : shard.retired_server_ids()) {
        retained_weights_[server] += get_weight(get_shard_count());
      }
      add_shard({shard.replicas(0).server_id(), shard.replicas(1).server_id()});
    }
    original_pairs_ = pairs_;
  }

  protocol::ShardId get_shard_count() const { return pairs_.size(); }
  ServerPair get_pair(protocol::ShardId shard) const { return pairs_[shard]; }
  double get_load(protocol::ServerId server, int added_count) const {
    return (replica_counts_[server] + added_count) / capacities_[server].speed;
  }
  bool is_draining(protocol::ServerId server) const { return map_.servers(server).draining(); }
  bool are_colocated(protocol::ServerId left, protocol::ServerId right) const {
    return map_.servers(left).machine() == map_.servers(right).machine();
  }
  bool is_changed(protocol::ShardId shard) const {
    return shard >= original_pairs_.size() || pairs_[shard] != original_pairs_[shard];
  }

  bool has_room(protocol::ServerId server, protocol::ShardId shard) const {
    return get_stored_weight(server) + get_weight(shard) <= capacities_[server].max_replica_count;
  }
  // A retired holder needs no room, because it still stores the rows.
  bool can_store(protocol::ServerId server, protocol::ShardId shard) const {
    return has_room(server, shard) || is_retired_holder(server, shard);
  }
  bool is_below_limit(protocol::ServerId server, protocol::ShardId shard) const {
    return replica_counts_[server] < get_share_limit(server) &&
           get_stored_weight(server) + get_weight(shard) <=
               capacities_[server].max_balanced_replica_count;
  }
  bool is_above_limit(protocol::ServerId server) const {
    return replica_counts_[server] > get_share_limit(server) ||
           replica_weights_[server] > capacities_[server].max_replica_count;
  }

  int get_shared_count(protocol::ServerId left, protocol::ServerId right) const {
    const auto entry = shared_counts_.find(std::minmax(left, right));
    return entry == shared_counts_.end() ? 0 : entry->second;
  }

  void add_shard(ServerPair pair) {
    pairs_.push_back(pair);
    add_counts(get_shard_count() - 1, 1);
  }

  void set_pair(protocol::ShardId shard, ServerPair pair) {
    for (const protocol::ServerId server : pairs_[shard]) {
      if (std::ranges::count(pair, server) == 0) retained_weights_[server] += get_weight(shard);
    }
    for (const protocol::ServerId server : pair) {
      if (std::ranges::count(pairs_[shard], server) == 0 && is_retired_holder(server, shard)) {
        retained_weights_[server] -= get_weight(shard);
      }
    }
    add_counts(shard, -1);
    pairs_[shard] = pair;
    add_counts(shard, 1);
  }

  // Returns the live server, of another machine than partner's, with the lowest rank.
  template <typename RankFunction>
  std::optional<protocol::ServerId> select_partner(protocol::ServerId partner,
                                                   RankFunction get_rank) const {
    std::optional<protocol::ServerId> best;
    for (size_t offset = 1; offset < capacities_.size(); ++offset) {
      const auto server = static_cast<protocol::ServerId>((partner + offset) % capacities_.size());
      if (!is_live(capacities_[server]) || are_colocated(server, partner)) continue;
      // All drained servers may be removed at once.
      if (is_draining(server) && is_draining(partner)) continue;
      if (!best || get_rank(server) < get_rank(*best)) best = server;
    }
    return best;
  }

  std::optional<protocol::ServerId> select_replacement(protocol::ShardId shard,
                                                       protocol::ServerId partner) const {
    return select_partner(partner, [&](protocol::ServerId server) {
      return std::tuple(!can_store(server, shard), !has_room(server, shard),
                        !is_below_limit(server, shard), get_share_limit(server) == 0,
                        get_load(server, 1), get_shared_count(server, partner));
    });
  }

  bool is_stalled(protocol::ShardId shard, protocol::ServerId server) const {
    return std::ranges::binary_search(capacities_[server].stalled_shards, shard);
  }

  // Returns a partner that has room for the shard, or else one that still stores its rows.
  std::optional<protocol::ServerId> select_fitting_partner(protocol::ShardId shard,
                                                           protocol::ServerId partner) const {
    const auto can_catch_up = [&](protocol::ServerId server) {
      return !is_stalled(shard, server) && can_store(server, shard);
    };
    const auto best = select_partner(partner, [&](protocol::ServerId server) {
      return std::tuple(!can_catch_up(server), !has_room(server, shard),
                        !is_below_limit(server, shard), get_load(server, 1));
    });
    return best && can_catch_up(*best) ? best : std::nullopt;
  }

  // Swaps read preferences until no chain of swaps narrows the difference between two servers.
  void balance_read_preferences() {
    const auto shift_from_any_level = [&] {
      const std::set levels(preferred_counts_.begin(), preferred_counts_.end());
      return std::any_of(levels.rbegin(), levels.rend(),
                         [&](int level) { return shift_read_preference(level); });
    };
    while (shift_from_any_level()) {
    }
  }

  pb::ShardMapChanged make_change() const {
    pb::ShardMapChanged change;
    for (protocol::ShardId shard = 0; shard < get_shard_count(); ++shard) {
      if (!is_changed(shard)) continue;
      auto& placement = *change.add_placements();
      placement.set_shard(shard);
      for (const protocol::ServerId server : pairs_[shard]) placement.add_server_ids(server);
    }
    return change;
  }

 private:
  double get_weight(protocol::ShardId shard) const {
    return shard_weights_.empty() ? 1 : shard_weights_[shard];
  }

  bool is_retired_holder(protocol::ServerId server, protocol::ShardId shard) const {
    return std::cmp_less(shard, map_.shards_size()) &&
           std::ranges::count(map_.shards(shard).retired_server_ids(), server) > 0;
  }

  double get_stored_weight(protocol::ServerId server) const {
    return replica_weights_[server] + retained_weights_[server];
  }

  int get_share_limit(protocol::ServerId server) const {
    const double share = is_draining(server) ? 0 : capacities_[server].share;
    return share < 1 ? static_cast<int>(std::ceil(share * even_count_ * capacities_[server].speed))
                     : INT_MAX;
  }

  // Searches breadth-first for a chain of shards from a server that is preferred `level` times to
  // one that is preferred at least twice less, and swaps them all. Returns whether it found one.
  bool shift_read_preference(int level) {
    std::vector<std::vector<protocol::ShardId>> preferred_shards(capacities_.size());
    for (protocol::ShardId shard = 0; shard < get_shard_count(); ++shard) {
      const auto [first, second] = pairs_[shard];
      if (is_live(capacities_[first]) && is_live(capacities_[second]))
        preferred_shards[first].push_back(shard);
    }
    std::vector<protocol::ServerId> queue;
    for (protocol::ServerId server = 0; server < capacities_.size(); ++server) {
      if (preferred_counts_[server] == level) queue.push_back(server);
    }
    std::map<protocol::ServerId, protocol::ShardId> incoming_shards;
    for (size_t index = 0; index < queue.size(); ++index) {
      for (const protocol::ShardId shard : preferred_shards[queue[index]]) {
        protocol::ServerId server = pairs_[shard][1];
        if (preferred_counts_[server] == level || !incoming_shards.emplace(server, shard).second) {
          continue;
        }
        queue.push_back(server);
        if (preferred_counts_[server] > level - 2) continue;
        while (incoming_shards.contains(server)) {
          const protocol::ShardId swapped_shard = incoming_shards.at(server);
          const auto [first, second] = pairs_[swapped_shard];
          set_pair(swapped_shard, {second, first});
          server = first;
        }
        return true;
      }
    }
    return false;
  }

  void add_counts(protocol::ShardId shard, int count) {
    const ServerPair pair = pairs_[shard];
    for (const protocol::ServerId server : pair) {
      replica_counts_[server] += count;
      replica_weights_[server] += count * get_weight(shard);
    }
    preferred_counts_[pair[0]] += count;
    shared_counts_[std::minmax(pair[0], pair[1])] += count;
  }

  const pb::ShardMap& map_;
  const std::span<const ServerCapacity> capacities_;
  const std::span<const double> shard_weights_;
  std::vector<ServerPair> original_pairs_;
  std::vector<ServerPair> pairs_;
  std::vector<int> replica_counts_;
  std::vector<int> preferred_counts_;  // In excess of an even number.
  std::vector<double> replica_weights_;
  std::vector<double> retained_weights_;  // Of retired replicas.
  double even_count_ = 0;                 // At speed 1.
  std::map<std::pair<protocol::ServerId, protocol::ServerId>, int> shared_counts_;
};

// Moves the most useful replica of a movable shard to target, if that relieves a server or narrows
// a difference in loads. Returns whether it moved one.
bool move_replica_to(protocol::ServerId target, const ShardPredicate& is_movable, Layout& layout) {
  std::optional<std::tuple<bool, double, int>> best_gain;
  protocol::ShardId best_shard = 0;
  protocol::ServerId best_partner = 0;
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    if (!layout.is_below_limit(target, shard) || !is_movable(shard)) continue;
    const ServerPair pair = layout.get_pair(shard);
    for (int index = 0; index < protocol::kReplicaCount; ++index) {
      const protocol::ServerId source = pair[index];
      const protocol::ServerId partner = pair[1 - index];
      const double surplus = layout.get_load(source, 0) - layout.get_load(target, 1);
      if ((surplus <= 0 && !layout.is_above_limit(source)) ||
          layout.are_colocated(partner, target)) {
        continue;
      }
      const std::tuple gain(
          layout.is_above_limit(source), surplus,
          layout.get_shared_count(source, partner) - layout.get_shared_count(target, partner));
      if (best_gain && gain <= *best_gain) continue;
      std::tie(best_gain, best_shard, best_partner) = std::tie(gain, shard, partner);
    }
  }
  if (best_gain) layout.set_pair(best_shard, {best_partner, target});
  return best_gain.has_value();
}

// Gives each target up to max_move_count replicas, always to the least loaded.
void move_replicas(std::vector<protocol::ServerId> targets, uint32_t max_move_count,
                   const ShardPredicate& is_movable, Layout& layout) {
  std::map<protocol::ServerId, uint32_t> move_counts;
  while (!targets.empty()) {
    const auto target = std::ranges::min_element(
        targets, {}, [&](protocol::ServerId server) { return layout.get_load(server, 1); });
    if (!move_replica_to(*target, is_movable, layout) || ++move_counts[*target] >= max_move_count) {
      targets.erase(target);
    }
  }
}

}  // namespace

pb::ShardMapChanged plan_first_map(const pb::ShardMap& map, uint32_t shard_count,
                                   std::span<const ServerCapacity> capacities) {
  const std::vector<protocol::ServerId> servers = list_targets(map, capacities);
  if (servers.empty()) return {};
  Layout layout(map, shard_count, capacities, /*shard_weights=*/{});
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    const protocol::ServerId first = servers[shard % servers.size()];
    const auto second = layout.select_partner(first, [&](protocol::ServerId server) {
      return std::pair(layout.is_draining(server), layout.get_shared_count(server, first));
    });
    if (!second) return {};
    layout.add_shard({first, *second});
  }
  move_replicas(
      servers, UINT32_MAX, [](protocol::ShardId) { return true; }, layout);
  layout.balance_read_preferences();
  return layout.make_change();
}

Replacements plan_replacements(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
                               std::span<const double> shard_weights) {
  Layout layout(map, map.shards_size(), capacities, shard_weights);
  const auto is_lost = [&](protocol::ServerId server) {
    return capacities[server].availability == Availability::kLost;
  };
  std::vector<std::pair<protocol::ShardId, protocol::ServerId>> evictions;  // With the kept server.
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    const auto get_rank = [&](protocol::ServerId server) {
      return std::tuple(is_lost(server),
                        !protocol::find_replica(map.shards(shard), server)->synced(),
                        capacities[server].share == 0);
    };
    auto [kept, replaced] = layout.get_pair(shard);
    if (get_rank(replaced) < get_rank(kept)) std::swap(kept, replaced);
    if (is_lost(kept)) {
      // Neither replica was complete, so a retired one may be. The lost one keeps its slices.
      const auto& retired_ids = map.shards(shard).retired_server_ids();
      const auto retired = std::ranges::find_if(
          retired_ids, [&](protocol::ServerId server) { return is_live(capacities[server]); });
      if (retired != retired_ids.end() &&
          !protocol::find_replica(map.shards(shard), kept)->synced()) {
        layout.set_pair(shard, {*retired, kept});
      }
      continue;
    }
    if (is_lost(replaced) || layout.are_colocated(kept, replaced)) {
      const auto target = layout.select_replacement(shard, kept);
      if (target && !layout.can_store(*target, shard)) return {.lacks_capacity = true};
      if (target) layout.set_pair(shard, {kept, *target});
    } else if (layout.is_stalled(shard, replaced) &&
               protocol::find_replica(map.shards(shard), kept)->synced()) {
      const auto target = layout.select_fitting_partner(shard, kept);
      if (target) layout.set_pair(shard, {kept, *target});
    } else if (capacities[replaced].share == 0) {
      evictions.emplace_back(shard, kept);
    }
  }
  for (const auto& [shard, kept] : evictions) {
    const auto target = layout.select_replacement(shard, kept);
    if (!target) continue;
    const bool stops_job = std::ranges::any_of(
        layout.get_pair(shard),
        [&](protocol::ServerId server) { return capacities[server].stops_job; });
    // A share grows only while all replicas are synced, so it must not hold back an unsynced one.
    const bool may_exceed_share =
        (stops_job || !protocol::is_fully_synced(map, map.shards(shard))) &&
        capacities[*target].share > 0 && !layout.is_draining(*target) &&
        layout.has_room(*target, shard);
    if (layout.is_below_limit(*target, shard) || may_exceed_share) {
      layout.set_pair(shard, {kept, *target});
    }
  }
  if (layout.make_change().placements().empty()) return {};
  layout.balance_read_preferences();
  return {.change = layout.make_change()};
}

pb::ShardMapChanged plan_rebalancing(const pb::ShardMap& map,
                                     std::span<const ServerCapacity> capacities,
                                     uint32_t max_move_count,
                                     std::span<const double> shard_weights) {
  Layout layout(map, map.shards_size(), capacities, shard_weights);
  const auto is_healthy = [&](protocol::ShardId shard) {
    const auto [first, second] = layout.get_pair(shard);
    return protocol::is_fully_synced(map, map.shards(shard)) && is_live(capacities[first]) &&
           is_live(capacities[second]);
  };
  move_replicas(
      list_targets(map, capacities), max_move_count,
      [&](protocol::ShardId shard) { return !layout.is_changed(shard) && is_healthy(shard); },
      layout);
  layout.balance_read_preferences();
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
  Layout layout(map, map.shards_size(), capacities, shard_weights);
  for (protocol::ShardId shard = 0; shard < layout.get_shard_count(); ++shard) {
    for (int index = 0; index < protocol::kReplicaCount; ++index) {
      ServerPair pair = layout.get_pair(shard);
      if (!layout.is_draining(pair[index])) continue;
      const auto target = layout.select_partner(pair[1 - index], [&](protocol::ServerId candidate) {
        return std::pair(!layout.is_below_limit(candidate, shard), layout.get_load(candidate, 1));
      });
      if (!target || !layout.is_below_limit(*target, shard)) return false;
      pair[index] = *target;
      layout.set_pair(shard, pair);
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

#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/cluster/server_capacity.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// The servers of a shard's replicas, of which the first is preferred for reads. A replica's
// partners are the other ones.
using ServerList = absl::InlinedVector<protocol::ServerId, protocol::kMaxReplicaCount>;

ServerList append_server(ServerList servers, protocol::ServerId added);
ServerList remove_server(ServerList servers, protocol::ServerId removed);

// Returns the live servers that are not draining.
std::vector<protocol::ServerId> list_targets(const pb::ShardMap& map,
                                             std::span<const ServerCapacity> capacities);

// A shard map under modification, with the counts that placement decisions compare.
class ShardLayout {
 public:
  // shard_count and replica_count are the job's, because the map may have no shards yet.
  ShardLayout(const pb::ShardMap& map, uint32_t shard_count, uint32_t replica_count,
              std::span<const ServerCapacity> capacities, std::span<const double> shard_weights);
  ShardLayout(const pb::ShardMap& map, std::span<const ServerCapacity> capacities,
              std::span<const double> shard_weights);

  protocol::ShardId get_shard_count() const { return shards_.size(); }
  const ServerList& get_servers(protocol::ShardId shard) const { return shards_[shard]; }
  double get_load(protocol::ServerId server, int added_count) const {
    return (replica_counts_[server] + added_count) / capacities_[server].speed;
  }
  bool is_draining(protocol::ServerId server) const { return map_.servers(server).draining(); }
  bool is_changed(protocol::ShardId shard) const {
    return shard >= original_shards_.size() || shards_[shard] != original_shards_[shard];
  }
  bool is_stalled(protocol::ShardId shard, protocol::ServerId server) const;

  bool shares_machine(protocol::ServerId server, const ServerList& partners) const;
  // Counts the partners in the server's zone, apart from lost ones.
  int count_zone_partners(protocol::ServerId server, const ServerList& partners) const;
  // Counts the shards that the server has in common with each of partners.
  int count_shared_shards(protocol::ServerId server, const ServerList& partners) const;

  bool has_room(protocol::ServerId server, protocol::ShardId shard) const;
  // A retired holder needs no room, because it still stores the rows.
  bool can_store(protocol::ServerId server, protocol::ShardId shard) const {
    return has_room(server, shard) || is_retired_holder(server, shard);
  }
  // Limits are those of the server's share and of its room to grow.
  bool is_below_limit(protocol::ServerId server, protocol::ShardId shard) const;
  bool is_above_limit(protocol::ServerId server) const;
  bool has_no_share(protocol::ServerId server) const { return get_share_limit(server) == 0; }
  bool is_overfull(protocol::ServerId server) const {
    return replica_weights_[server] > capacities_[server].max_replica_count;
  }

  void add_shard(const ServerList& servers);
  void set_servers(protocol::ShardId shard, const ServerList& servers);

  // Returns the live server, of another machine than any of partners, with the lowest rank.
  template <typename RankFunction>
  std::optional<protocol::ServerId> select_partner(const ServerList& partners,
                                                   RankFunction get_rank) const {
    std::optional<protocol::ServerId> best;
    for (size_t offset = 1; offset < capacities_.size(); ++offset) {
      const auto server =
          static_cast<protocol::ServerId>((partners.front() + offset) % capacities_.size());
      if (can_join(server, partners) && (!best || get_rank(server) < get_rank(*best)))
        best = server;
    }
    return best;
  }

  // Swaps read preferences until no chain of swaps narrows the difference between two servers.
  void balance_read_preferences();

  pb::ShardMapChanged make_change() const;

 private:
  double get_weight(protocol::ShardId shard) const {
    return shard_weights_.empty() ? 1 : shard_weights_[shard];
  }
  double get_stored_weight(protocol::ServerId server) const {
    return replica_weights_[server] + retained_weights_[server];
  }
  bool can_join(protocol::ServerId server, const ServerList& partners) const;
  bool is_retired_holder(protocol::ServerId server, protocol::ShardId shard) const;
  int get_share_limit(protocol::ServerId server) const;
  bool shift_read_preference(int level);
  void add_counts(protocol::ShardId shard, int count);

  const pb::ShardMap& map_;
  const std::span<const ServerCapacity> capacities_;
  const std::span<const double> shard_weights_;
  std::vector<ServerList> original_shards_;
  std::vector<ServerList> shards_;
  std::vector<int> replica_counts_;
  std::vector<int> preferred_counts_;  // In excess of an even number.
  std::vector<double> replica_weights_;
  std::vector<double> retained_weights_;  // Of retired replicas.
  double even_count_ = 0;                 // At speed 1.
  std::map<std::pair<protocol::ServerId, protocol::ServerId>, int> shared_counts_;
};

}  // namespace spotps::coordinator

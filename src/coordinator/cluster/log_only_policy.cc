#include "coordinator/cluster/log_only_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "coordinator/cluster/server_resources.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

// A server that has returned gets this multiple of its timeout to load its files and catch up.
constexpr int kRecoveryTimeoutFactor = 5;

bool would_share_machine(const pb::ShardMap& map, const pb::ShardMap::Shard& shard,
                         const pb::ShardMap::Replica& log_only) {
  return std::ranges::any_of(shard.replicas(), [&](const pb::ShardMap::Replica& other) {
    return &other != &log_only && map.servers(other.server_id()).machine() ==
                                      map.servers(log_only.absent_server_id()).machine();
  });
}

}  // namespace

LogOnlyPolicy::LogOnlyPolicy(const PlacementOptions& options,
                             const std::vector<ServerHealth>& servers, ShareController& shares,
                             const pb::HealthCheckpoint& checkpoint, base::TimePoint now)
    : options_(options), servers_(servers), shares_(shares), start_time_(now) {
  for (int server_id = 0; server_id < checkpoint.servers_size(); ++server_id) {
    wait_start_times_[server_id] =
        now - std::chrono::milliseconds(checkpoint.servers(server_id).awaited_ms());
  }
}

void LogOnlyPolicy::fill_checkpoint(pb::HealthCheckpoint& checkpoint, base::TimePoint now) const {
  for (const auto& [server_id, start_time] : wait_start_times_) {
    if (std::cmp_greater_equal(server_id, checkpoint.servers_size())) continue;
    checkpoint.mutable_servers(static_cast<int>(server_id))
        ->set_awaited_ms((now - start_time) / std::chrono::milliseconds(1));
  }
}

void LogOnlyPolicy::defer_copies(const pb::ShardMap& map, pb::ShardMapChanged& change) const {
  if (change.placements().empty()) return;
  const std::vector<base::Duration> timeouts = list_timeouts(map);
  for (auto& placement : *change.mutable_placements()) {
    const pb::ShardMap::Shard& shard = map.shards(placement.shard());
    const auto is_placed = [&](protocol::ServerId server_id) {
      return std::ranges::count(placement.server_ids(), server_id) > 0;
    };
    const auto replaced =
        std::ranges::find_if_not(shard.replicas(), is_placed, &pb::ShardMap::Replica::server_id);
    // A retired holder may have rows of its own.
    if (replaced == shard.replicas().end() ||
        std::ranges::any_of(shard.retired_server_ids(), is_placed))
      continue;
    const protocol::ServerId server_id = replaced->server_id();
    if (replaced->synced() && servers_[server_id].liveness == Liveness::kLost &&
        timeouts[server_id] >= rpc::kNodeTimeout && has_healthy_copy(shard)) {
      placement.set_absent_server_id(server_id);
    }
  }
}

pb::ShardMapChanged LogOnlyPolicy::end_waits(const pb::ShardMap& map, base::TimePoint now) {
  std::map<protocol::ServerId, std::vector<protocol::ShardId>> awaited_shards;
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    for (const auto& replica : map.shards(shard).replicas()) {
      if (replica.has_absent_server_id())
        awaited_shards[replica.absent_server_id()].push_back(shard);
    }
  }
  std::erase_if(wait_start_times_,
                [&](const auto& entry) { return !awaited_shards.contains(entry.first); });
  if (awaited_shards.empty()) return {};
  const std::vector<base::Duration> timeouts = list_timeouts(map);
  // Each change makes all workers repeat their stages, so the servers of a lost zone share one.
  pb::ShardMapChanged change;
  std::set<protocol::ShardId> placed_shards;
  for (const auto& [server_id, shards] : awaited_shards) {
    wait_start_times_.try_emplace(server_id, now);
    const bool is_over = is_wait_over(server_id, timeouts[server_id], now);
    const bool has_returned = can_take_back(server_id, shards);
    const pb::ServerReport& report = servers_[server_id].report;
    int placed_count = 0;
    int returned_count = 0;
    for (const protocol::ShardId index : shards) {
      const pb::ShardMap::Shard& shard = map.shards(static_cast<int>(index));
      const auto log_only =
          std::ranges::find_if(shard.replicas(), [absent_id = server_id](const auto& replica) {
            return replica.has_absent_server_id() && replica.absent_server_id() == absent_id;
          });
      const bool returns = has_returned &&
                           std::ranges::binary_search(report.recovered_shards(), index) &&
                           !would_share_machine(map, shard, *log_only);
      if (!has_returned && !is_over && has_healthy_copy(shard)) continue;
      // A shard has one placement in a change.
      if (!placed_shards.insert(index).second) continue;
      ++placed_count;
      auto& placement = *change.add_placements();
      placement.set_shard(index);
      for (const auto& replica : shard.replicas())
        placement.add_server_ids(returns && &replica == &*log_only ? server_id
                                                                   : replica.server_id());
      if (!returns) placement.add_copying_server_ids(log_only->server_id());
      returned_count += returns ? 1 : 0;
    }
    if (placed_count == 0) continue;
    spdlog::info("server {} takes back {} replicas, and {} are copied",
                 map.servers(server_id).name(), returned_count, placed_count - returned_count);
    if (returned_count > 0) shares_.restore_whole_share(server_id);
  }
  return change;
}

std::vector<base::Duration> LogOnlyPolicy::list_timeouts(const pb::ShardMap& map) const {
  std::vector<base::Duration> timeouts(map.servers_size());
  std::vector<int> replica_counts = protocol::count_replicas(map);
  const auto is_leaving = [&](protocol::ServerId server_id) {
    return map.servers(server_id).draining() || servers_[server_id].report.requests_drain();
  };
  // A drain may have a deadline, and no replica moves until all are synced.
  for (protocol::ServerId server_id = 0; server_id < timeouts.size(); ++server_id) {
    if (is_leaving(server_id) && replica_counts[server_id] > 0 &&
        servers_[server_id].liveness != Liveness::kLost)
      return timeouts;
  }
  for (const auto& shard : map.shards()) {
    for (const auto& replica : shard.replicas()) {
      if (replica.has_absent_server_id()) ++replica_counts[replica.absent_server_id()];
    }
  }
  const double seconds_per_replica =
      static_cast<double>(estimate_replica_size(servers_).disk_bytes) /
      options_.restart_wait_bytes_per_second;
  for (protocol::ServerId server_id = 0; server_id < timeouts.size(); ++server_id) {
    if (is_leaving(server_id) || shares_.is_evicted(server_id) ||
        servers_[server_id].is_machine_unreachable)
      continue;
    timeouts[server_id] =
        base::from_seconds(std::min(seconds_per_replica * replica_counts[server_id],
                                    base::to_seconds(options_.max_restart_wait)));
  }
  return timeouts;
}

bool LogOnlyPolicy::has_healthy_copy(const pb::ShardMap::Shard& shard) const {
  return std::ranges::any_of(shard.replicas(), [&](const pb::ShardMap::Replica& replica) {
    return replica.synced() && servers_[replica.server_id()].liveness != Liveness::kLost &&
           !shares_.is_evicted(replica.server_id());
  });
}

bool LogOnlyPolicy::is_wait_over(protocol::ServerId server_id, base::Duration timeout,
                                 base::TimePoint now) const {
  const ServerHealth& server = servers_[server_id];
  if (server.liveness != Liveness::kLost) timeout *= kRecoveryTimeoutFactor;
  // A new coordinator does not know the replicas' size before the first reports.
  return now - start_time_ >= rpc::kNodeTimeout &&
         now - wait_start_times_.at(server_id) >= std::max(timeout, rpc::kNodeTimeout);
}

// A share above 0 means that the server has been punctual for a while, and that workers reach it.
bool LogOnlyPolicy::can_take_back(protocol::ServerId server_id,
                                  std::span<const protocol::ShardId> shards) const {
  const ServerHealth& server = servers_[server_id];
  if (server.liveness != Liveness::kLive || server.is_suspected) return false;
  const auto is_unrecoverable = [&](protocol::ShardId shard) {
    return std::ranges::binary_search(server.report.unrecoverable_shards(), shard);
  };
  return std::ranges::all_of(shards, [&](protocol::ShardId shard) {
    return is_unrecoverable(shard) ||
           (shares_.get_share(server_id) > 0 &&
            std::ranges::binary_search(server.report.recovered_shards(), shard));
  });
}

}  // namespace spotps::coordinator

#include "coordinator/cluster/replica_status.h"

#include <fmt/ranges.h>

#include <set>

#include "coordinator/cluster/server_resources.h"
#include "protocol/recovery_progress.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

bool is_usable(const pb::ShardMap::Server& server, const ServerHealth& health) {
  return health.liveness != Liveness::kLost && !server.draining();
}

std::set<std::string_view> list_usable_zones(const pb::ShardMap& map,
                                             std::span<const ServerHealth> servers) {
  std::set<std::string_view> zones;
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    const pb::ShardMap::Server& server = map.servers(server_id);
    if (!server.zone().empty() && is_usable(server, servers[server_id]))
      zones.insert(server.zone());
  }
  return zones;
}

bool are_in_one_zone(const pb::ShardMap& map, std::span<const protocol::ServerId> server_ids) {
  return std::ranges::all_of(server_ids, [&](protocol::ServerId server_id) {
    return protocol::is_same_zone(map.servers(server_id).zone(), map.servers(server_ids[0]).zone());
  });
}

// Returns whether some commit of the shard has all its copies in one zone. The commits before a
// move are on the synced replicas and the retired holders, and the later ones on the current
// replicas.
bool is_in_one_zone(const pb::ShardMap& map, const pb::ShardMap::Shard& shard) {
  std::vector<protocol::ServerId> earlier_ids(shard.retired_server_ids().begin(),
                                              shard.retired_server_ids().end());
  std::vector<protocol::ServerId> current_ids;
  for (const auto& replica : shard.replicas()) {
    current_ids.push_back(replica.server_id());
    if (replica.synced()) earlier_ids.push_back(replica.server_id());
  }
  return are_in_one_zone(map, earlier_ids) || are_in_one_zone(map, current_ids);
}

}  // namespace

void fill_server_status(std::span<const ServerHealth> servers, const ServerAssessor& assessor,
                        size_t worker_count, pb::JobStatus& status) {
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    const ServerHealth& health = servers[server_id];
    pb::ServerStatus& server = *status.mutable_servers(server_id);
    if (health.liveness != Liveness::kLive && server.state() != "drained") {
      server.set_state("lost");
    } else if (assessor.get_shares().is_evicted(server_id) && server.state() == "live") {
      server.set_state("evicted");
    }
    server.set_applied_index(health.report.applied_index());
    server.set_row_count(health.report.row_count());
    server.set_staged_bytes(health.report.staged_bytes());
    server.set_table_bytes(health.report.table_bytes());
    server.set_copied_shard_count(health.report.copied_shard_count());
    server.set_fetched_slice_bytes(health.report.fetched_slice_bytes());
    const pb::ServerResources& resources = health.report.resources();
    server.set_free_memory_bytes(resources.free_memory_bytes());
    server.set_free_disk_bytes(resources.free_disk_bytes());
    server.set_cpu_seconds(resources.cpu_seconds());
    server.set_share(assessor.get_shares().get_share(server_id));
    server.set_exhausted_resource(resources.exhausted_resource());
    if (server.exhausted_resource().empty() && !has_descriptors_for(health, worker_count + 1)) {
      server.set_exhausted_resource("file descriptors");
    }
    server.set_last_error(assessor.get_last_error(server_id));
  }
}

void fill_shard_counts(const pb::ShardMap& map, std::span<const ServerHealth> servers,
                       bool is_rebalancing, pb::JobStatus& status) {
  const auto is_available = [&](protocol::ServerId server_id) {
    // A restart that is being appended has already replaced the process that was synced.
    return servers[server_id].liveness == Liveness::kLive &&
           servers[server_id].report.incarnation() != 0;
  };
  const bool has_several_zones = list_usable_zones(map, servers).size() > 1;
  status.set_under_replicated_shard_count(0);
  for (const pb::ShardMap::Shard& shard : map.shards()) {
    const bool is_well_placed =
        std::ranges::all_of(shard.replicas(), is_available, &pb::ShardMap::Replica::server_id) &&
        !(has_several_zones && is_in_one_zone(map, shard));
    if (is_well_placed && protocol::is_fully_synced(map, shard)) continue;
    // A move starts from synced replicas. The retired one keeps the earlier commits and the new one
    // has the later ones, until a restart or a replacement changes the map's version.
    if (is_well_placed && is_rebalancing &&
        std::ranges::all_of(shard.retired_server_ids(), is_available)) {
      status.set_moving_shard_count(status.moving_shard_count() + 1);
      continue;
    }
    status.set_under_replicated_shard_count(status.under_replicated_shard_count() + 1);
    if (std::ranges::any_of(shard.replicas(), &pb::ShardMap::Replica::has_absent_server_id))
      status.set_log_only_shard_count(status.log_only_shard_count() + 1);
  }
}

std::string describe_lost_shards(const pb::ShardMap& map, std::span<const ServerHealth> servers) {
  const auto is_lost = [&](protocol::ServerId server_id) {
    return servers[server_id].liveness == Liveness::kLost;
  };
  size_t lost_shard_count = 0;
  std::set<std::string_view> names;
  std::string cause;
  for (protocol::ShardId index = 0; std::cmp_less(index, map.shards_size()); ++index) {
    const pb::ShardMap::Shard& shard = map.shards(static_cast<int>(index));
    const auto lacks_copy = [&](protocol::ServerId server_id) {
      return is_lost(server_id) ||
             std::ranges::binary_search(servers[server_id].report.stalled_shards(), index);
    };
    if (!std::ranges::all_of(shard.replicas(), lacks_copy, &pb::ShardMap::Replica::server_id))
      continue;
    ++lost_shard_count;
    // A live holder that has not restarted has already given all that it has.
    const auto may_have_more = [&](protocol::ServerId server_id) {
      return is_lost(server_id) || std::ranges::count(shard.restarted_server_ids(), server_id) > 0;
    };
    const std::vector<protocol::ServerId> holders = protocol::list_holders(shard);
    const bool is_cause_known = std::ranges::any_of(holders, may_have_more);
    for (const protocol::ServerId server_id : holders) {
      if (is_cause_known && !may_have_more(server_id)) continue;
      names.insert(map.servers(server_id).name());
      if (cause.empty() && is_lost(server_id) && servers[server_id].has_reported_exit) {
        cause = fmt::format("server {} has exited: {}", map.servers(server_id).name(),
                            servers[server_id].last_error);
      }
    }
  }
  if (lost_shard_count == 0) return {};
  if (!cause.empty()) {
    return fmt::format("waiting for {} of {} shards, whose holders are {}; {}", lost_shard_count,
                       map.shards_size(), fmt::join(names, ", "), cause);
  }
  return fmt::format(
      "waiting for {} of {} shards that have no intact copy on a live server: start the lost "
      "servers, or those with an empty or old disk, on their latest disks; the holders are {}",
      lost_shard_count, map.shards_size(), fmt::join(names, ", "));
}

std::string describe_recovery(const pb::ShardMap& map, std::span<const ServerHealth> servers) {
  const auto is_recovering = [&](protocol::ServerId server_id) {
    return servers[server_id].liveness != Liveness::kLost &&
           servers[server_id].report.has_recovery_progress();
  };
  const auto lacks_rows = [&](const pb::ShardMap::Replica& replica) {
    return replica.has_absent_server_id() || is_recovering(replica.server_id()) ||
           servers[replica.server_id()].liveness == Liveness::kLost;
  };
  size_t shard_count = 0;
  std::set<protocol::ServerId> server_ids;
  for (const pb::ShardMap::Shard& shard : map.shards()) {
    if (!std::ranges::all_of(shard.replicas(), lacks_rows)) continue;
    std::vector<protocol::ServerId> holders = protocol::list_holders(shard);
    std::erase_if(holders, std::not_fn(is_recovering));
    shard_count += holders.empty() ? 0 : 1;
    server_ids.insert(holders.begin(), holders.end());
  }
  if (shard_count == 0) return {};
  const protocol::ServerId last_id = std::ranges::max(server_ids, {}, [&](protocol::ServerId id) {
    const pb::RecoveryProgress& progress = servers[id].report.recovery_progress();
    return std::pair(progress.unloaded_checkpoint_count(),
                     progress.segment_count() - progress.replayed_segment_count());
  });
  return fmt::format(
      "waiting for {} of {} shards, which {} restarted servers are recovering; server {} has {}",
      shard_count, map.shards_size(), server_ids.size(), map.servers(last_id).name(),
      protocol::describe_recovery_progress(servers[last_id].report.recovery_progress()));
}

std::string describe_zone_shortage(const protocol::JobState& state,
                                   std::span<const ServerHealth> servers) {
  const pb::ShardMap& map = state.get_shard_map();
  const std::set<std::string_view> zones = list_usable_zones(map, servers);
  if (zones.size() < 2 || map.shards().empty()) return {};
  const uint32_t replica_count = protocol::get_replica_count(map);
  const ReplicaSize size = estimate_replica_size(servers);
  const auto compute_total_bytes = [&](uint64_t replica_bytes) {
    return std::max(static_cast<double>(replica_bytes) * map.shards_size() * replica_count,
                    compute_initial_model_bytes(state.get_spec()));
  };
  for (const std::string_view zone : zones) {
    std::set<std::string_view> machines;
    double memory_bytes = 0;
    double disk_bytes = 0;
    for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
      const pb::ShardMap::Server& server = map.servers(server_id);
      if (server.zone() == zone || !is_usable(server, servers[server_id])) continue;
      const pb::ServerReport& report = servers[server_id].report;
      if (!report.has_resources()) return {};
      machines.insert(server.machine());
      memory_bytes += kMaxUtilization * report.resources().memory_capacity_bytes();
      disk_bytes += kMaxUtilization * report.resources().disk_capacity_bytes();
    }
    const std::string effect = fmt::format("the loss of zone {} would stop the job", zone);
    if (machines.size() < replica_count) {
      return fmt::format(
          "{}: its replicas need servers on {} machines, and the other zones have {}", effect,
          replica_count, machines.size());
    }
    constexpr double kMebibyte = 1 << 20;
    for (const auto& [resource, required_bytes, available_bytes] :
         {std::tuple("memory", compute_total_bytes(size.memory_bytes), memory_bytes),
          std::tuple("disk space", compute_total_bytes(size.disk_bytes), disk_bytes)}) {
      if (required_bytes <= available_bytes) continue;
      return fmt::format(
          "{}: its replicas need {:.0f} MiB of {}, and the other zones have room for {:.0f} MiB",
          effect, required_bytes / kMebibyte, resource, available_bytes / kMebibyte);
    }
  }
  return {};
}

}  // namespace spotps::coordinator

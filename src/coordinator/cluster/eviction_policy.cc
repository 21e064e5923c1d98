#include "coordinator/cluster/eviction_policy.h"

#include <set>

#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

constexpr int kMaxDoublingCount = 6;

bool fails_most_workers(protocol::ServerId server_id, const ServerFailureReports& failure_reports) {
  const auto entry = failure_reports.worker_counts_by_server.find(server_id);
  return entry != failure_reports.worker_counts_by_server.end() &&
         2 * entry->second > failure_reports.busy_worker_count;
}

// Returns whether the server holds replicas, and each has a synced partner on a live server.
bool has_synced_partners(protocol::ServerId server_id, const pb::ShardMap& map,
                         std::span<const Availability> availability) {
  bool holds_replicas = false;
  for (const auto& shard : map.shards()) {
    if (protocol::find_replica(shard, server_id) == nullptr) continue;
    holds_replicas = true;
    const auto& partner = shard.replicas(shard.replicas(0).server_id() == server_id ? 1 : 0);
    if (!partner.synced() || availability[partner.server_id()] > Availability::kRecent) {
      return false;
    }
  }
  return holds_replicas;
}

}  // namespace

std::optional<protocol::ServerId> EvictionPolicy::update(
    const pb::ShardMap& map, std::span<const ServerHealth> servers,
    std::span<const Availability> availability, const ServerFailureReports& failure_reports,
    base::TimePoint now) {
  std::set<std::string_view> failing_machines;
  std::optional<protocol::ServerId> candidate;
  for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
    const bool is_stalled = has_stalled_disk(servers[server_id]);
    if (availability[server_id] == Availability::kEvicted && is_stalled) {
      base::TimePoint& end_time = evictions_[server_id].end_time;
      end_time = std::max(end_time, now + options_.eviction_timeout);
    }
    if (availability[server_id] > Availability::kRecent ||
        (!is_stalled && !fails_most_workers(server_id, failure_reports))) {
      failure_start_times_.erase(server_id);
      continue;
    }
    failing_machines.insert(map.servers(server_id).machine());
    const base::TimePoint start_time =
        failure_start_times_.try_emplace(server_id, now).first->second;
    if (now - start_time >= options_.eviction_timeout + 2 * servers[server_id].grace &&
        count_usable_machines(map, availability, server_id) >= protocol::kReplicaCount &&
        has_synced_partners(server_id, map, availability)) {
      candidate = server_id;
    }
  }
  // When most machines fail their workers, the cause is overload or the workers' network, and
  // moving replicas would add to it.
  const size_t machine_count = count_usable_machines(map, availability, servers.size());
  if (!candidate || now < next_eviction_time_ || 2 * failing_machines.size() >= machine_count) {
    return std::nullopt;
  }
  next_eviction_time_ = now + options_.eviction_interval;
  Eviction& eviction = evictions_[*candidate];
  eviction.incarnation = map.servers(*candidate).incarnation();
  eviction.end_time =
      now + options_.eviction_duration * (1 << std::min(eviction.count++, kMaxDoublingCount));
  return candidate;
}

bool EvictionPolicy::is_evicted(protocol::ServerId server_id, const pb::ShardMap& map,
                                base::TimePoint now) const {
  const auto entry = evictions_.find(server_id);
  return entry != evictions_.end() && now < entry->second.end_time &&
         entry->second.incarnation == map.servers(server_id).incarnation();
}

bool EvictionPolicy::has_stalled_disk(const ServerHealth& server) const {
  return std::chrono::milliseconds(server.report.sync_stall_ms()) >= options_.eviction_timeout;
}

}  // namespace spotps::coordinator

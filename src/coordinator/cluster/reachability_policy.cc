#include "coordinator/cluster/reachability_policy.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>

#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

// An eviction copies replicas, so it must raise Candidate::score by this factor.
constexpr double kMinEvictionGain = 1.1;
// The workers on all sides of a partition report within this time of each other.
constexpr base::Duration kEvictionDelay = 2 * rpc::kWorkerHeartbeatInterval;
// At the start and the end of an outage of all links, a worker's connections fail and recover up to
// this far apart, so its report resembles a partition.
constexpr base::Duration kOutageTransitionTime = rpc::kMaxTimeoutExtension;
// Bounds the search if many workers report different sets.
constexpr size_t kMaxReportedCandidateCount = 16;

// The number of workers that report each set of unreachable servers.
using WorkerCounts = std::map<ServerSet, size_t>;

struct Candidate {
  ServerSet excluded_ids;
  // The workers that reach all remaining servers, times those servers. 0 if they cannot hold the
  // replicas.
  size_t score = 0;
  // Every shard has a synced replica on a remaining server, so none depends on a copy across the
  // partition.
  bool has_all_shards = false;
};

// Returns the keys of counts, the one with the highest count first.
template <typename Key>
std::vector<Key> sort_keys_by_count(const std::map<Key, size_t>& counts) {
  std::vector<Key> keys;
  keys.reserve(counts.size());
  for (const auto& [key, count] : counts) keys.push_back(key);
  std::ranges::stable_sort(keys, std::greater(), [&](const Key& key) { return counts.at(key); });
  return keys;
}

// The exact optimum is a maximum edge biclique, which is NP-hard. The workers on one side of a
// partition report equal sets, and faults of single links rank their servers by worker count.
std::set<ServerSet> list_candidate_sets(const WorkerCounts& worker_counts,
                                        const ServerSet& spare_ids) {
  std::vector<ServerSet> reported_sets = sort_keys_by_count(worker_counts);
  reported_sets.resize(std::min(reported_sets.size(), kMaxReportedCandidateCount));
  std::set<ServerSet> sets(reported_sets.begin(), reported_sets.end());
  sets.emplace();
  ServerSet unreachable_spare_ids;
  std::map<protocol::ServerId, size_t> counts_by_server;
  for (const auto& [server_ids, worker_count] : worker_counts) {
    for (const protocol::ServerId server_id : server_ids)
      counts_by_server[server_id] += worker_count;
    if (std::ranges::includes(spare_ids, server_ids))
      unreachable_spare_ids.insert(server_ids.begin(), server_ids.end());
  }
  sets.insert(unreachable_spare_ids);
  ServerSet prefix;
  for (const protocol::ServerId server_id : sort_keys_by_count(counts_by_server)) {
    prefix.insert(server_id);
    sets.insert(prefix);
  }
  return sets;
}

Candidate evaluate_candidate(const pb::ShardMap& map, const std::vector<bool>& is_lost,
                             const WorkerCounts& worker_counts, const ServerSet& excluded_ids) {
  const auto is_remaining = [&](protocol::ServerId server_id) {
    return !is_lost[server_id] && !excluded_ids.contains(server_id);
  };
  size_t server_count = 0;
  std::set<std::string_view> machines;
  // A draining server is the last resort for one replica of a shard.
  bool has_draining_server = false;
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    if (!is_remaining(server_id)) continue;
    if (map.servers(server_id).draining()) {
      has_draining_server = true;
    } else {
      ++server_count;
      machines.insert(map.servers(server_id).machine());
    }
  }
  Candidate candidate{.excluded_ids = excluded_ids};
  if (machines.size() + (has_draining_server ? 1 : 0) < protocol::get_replica_count(map))
    return candidate;
  for (const auto& [server_ids, worker_count] : worker_counts) {
    if (std::ranges::includes(excluded_ids, server_ids))
      candidate.score += worker_count * server_count;
  }
  candidate.has_all_shards = std::ranges::all_of(map.shards(), [&](const auto& shard) {
    return std::ranges::any_of(shard.replicas(), [&](const pb::ShardMap::Replica& replica) {
      return replica.synced() && is_remaining(replica.server_id());
    });
  });
  return candidate;
}

// Returns whether most workers reach no server.
bool is_outage(const std::vector<bool>& is_lost, std::span<const ServerSet> unreachable_sets) {
  ServerSet live_ids;
  for (protocol::ServerId server_id = 0; server_id < is_lost.size(); ++server_id) {
    if (!is_lost[server_id]) live_ids.insert(server_id);
  }
  const auto isolated_count = std::ranges::count_if(unreachable_sets, [&](const ServerSet& ids) {
    return !ids.empty() && std::ranges::includes(ids, live_ids);
  });
  return 2 * isolated_count > std::ssize(unreachable_sets);
}

}  // namespace

void ReachabilityPolicy::update(const pb::ShardMap& map, const std::vector<bool>& is_lost,
                                std::span<const ServerSet> unreachable_sets, base::TimePoint now) {
  WorkerCounts worker_counts;
  for (const ServerSet& server_ids : unreachable_sets) ++worker_counts[server_ids];
  // Excluding these needs no further eviction.
  ServerSet spare_ids = excluded_ids_;
  const std::vector<int> replica_counts = protocol::count_replicas(map);
  for (protocol::ServerId server_id = 0; server_id < replica_counts.size(); ++server_id) {
    if (replica_counts[server_id] == 0) spare_ids.insert(server_id);
  }
  Candidate baseline;
  std::vector<Candidate> evictions;
  for (const ServerSet& server_ids : list_candidate_sets(worker_counts, spare_ids)) {
    Candidate candidate = evaluate_candidate(map, is_lost, worker_counts, server_ids);
    if (!std::ranges::includes(spare_ids, server_ids)) {
      evictions.push_back(std::move(candidate));
    } else if (candidate.score > baseline.score) {
      baseline = std::move(candidate);
    }
  }
  std::erase_if(evictions, [&](const Candidate& candidate) {
    return static_cast<double>(candidate.score) <=
           kMinEvictionGain * static_cast<double>(baseline.score);
  });
  has_unresolved_partition_ =
      !evictions.empty() ||
      (baseline.score == 0 && !std::ranges::all_of(unreachable_sets, &ServerSet::empty));
  excluded_ids_ = std::move(baseline.excluded_ids);
  if (is_outage(is_lost, unreachable_sets)) transition_end_time_ = now + kOutageTransitionTime;
  if (evictions.empty()) return eviction_wait_start_time_.reset();
  if (!eviction_wait_start_time_) eviction_wait_start_time_ = now;
  base::Duration delay = kEvictionDelay;
  if (*eviction_wait_start_time_ < transition_end_time_) delay += kOutageTransitionTime;
  if (now - *eviction_wait_start_time_ < delay) return;
  eviction_wait_start_time_.reset();
  excluded_ids_ = std::ranges::max(evictions, {}, [](const Candidate& candidate) {
                    return std::tuple(candidate.has_all_shards, candidate.score,
                                      -std::ssize(candidate.excluded_ids));
                  }).excluded_ids;
}

}  // namespace spotps::coordinator

#include "coordinator/cluster/share_controller.h"

#include <fmt/format.h>

#include <set>

#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr base::Duration kZero{};
// Slowness shows only under load, and each return of a slow server costs the job seconds.
constexpr int kSlowFaultCount = 3;
constexpr int kMaxFaultCount = 4;
constexpr double kFirstShare = 0.25;
// A server that stops the job is evicted after the node timeout; its score lags by a heartbeat.
constexpr base::Duration kMaxExcess = rpc::kNodeTimeout - rpc::kHeartbeatInterval;
// See ServerActivity::tolerated_progress. Copies of replicas slow healthy servers.
constexpr double kToleratedProgress = 0.8;
constexpr double kToleratedProgressWhileCopying = 0.25;
// The severity from which the job is faster without the server, however few others it has.
constexpr double kMinEvictedSeverity = 0.4;
// See ServerActivity::min_cost. With these, a trial starts after about 5 s and 2 s.
constexpr double kTrialCost = 0.4;
constexpr double kIntermittentTrialCost = 0.8;
// Servers that share a fault reach their verdicts at about the same time; see get_suspicion.
constexpr double kMinSharedSuspicion = 0.5;

// 1, 4, 16 and 64 times the node timeout.
base::Duration get_probation(int fault_count) {
  return rpc::kNodeTimeout * (1 << 2 * std::max(fault_count - 1, 0));
}

bool is_usable(const ServerObservation& observation) {
  return !observation.is_lost && !observation.is_unreachable;
}

template <typename Predicate>
size_t count_machines(const pb::ShardMap& map, std::span<const ServerObservation> observations,
                      Predicate is_counted) {
  std::set<std::string_view> machines;
  for (protocol::ServerId server_id = 0; server_id < observations.size(); ++server_id) {
    if (is_usable(observations[server_id]) && !map.servers(server_id).draining() &&
        is_counted(server_id)) {
      machines.insert(map.servers(server_id).machine());
    }
  }
  return machines.size();
}

}  // namespace

ShareController::ShareController(uint64_t committed_unit_count,
                                 const pb::HealthCheckpoint& checkpoint, base::TimePoint now)
    : scores_(checkpoint),
      trial_(checkpoint, now),
      update_time_(now),
      commit_time_(now),
      committed_unit_count_(committed_unit_count) {
  for (const auto& server : checkpoint.servers()) {
    servers_.push_back({.share = 1 - server.missing_share(),
                        .fault_count = static_cast<int>(server.fault_count()),
                        .healthy_duration = std::chrono::milliseconds(server.healthy_ms()),
                        .fault_time = now});
  }
}

std::vector<ShareController::Reduction> ShareController::update(
    const pb::ShardMap& map, std::span<const ServerObservation> observations,
    uint64_t committed_unit_count, base::TimePoint now) {
  servers_.resize(observations.size(), {.share = 1});
  const auto unit_count = static_cast<double>(
      committed_unit_count - std::exchange(committed_unit_count_, committed_unit_count));
  if (unit_count > 0) commit_time_ = now;
  const Interval interval = make_interval(map, observations, now);
  is_in_outage_ = interval.is_shard_unavailable || (is_in_outage_ && unit_count == 0);
  record_delays(interval);
  std::vector<ServerActivity> activities;
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    record_faults(server_id, interval);
    activities.push_back(take_activity(server_id, interval));
  }
  scores_.update(map, activities, unit_count, interval.duration);
  trial_.update(unit_count, interval.duration, interval.is_fully_synced, now);
  judge_slowest_server(interval);
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    Server& server = servers_[server_id];
    if (server.is_lost || interval.replica_counts[server_id] == 0 || server.share == 0)
      scores_.reset_score(server_id);
    if (!server.is_lost) restore_share(server, interval);
  }
  limit_reductions(interval);
  return std::exchange(reductions_, {});
}

void ShareController::end_probations() {
  for (Server& server : servers_) {
    if (can_end_probation(server)) server.share = 1;
  }
}

void ShareController::reset_scores() {
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id)
    scores_.reset_score(server_id);
}

ShareController::Interval ShareController::make_interval(
    const pb::ShardMap& map, std::span<const ServerObservation> observations, base::TimePoint now) {
  Interval interval{.map = map,
                    .observations = observations,
                    .duration = now - std::exchange(update_time_, now),
                    .replica_counts = protocol::count_replicas(map),
                    .is_awaited = std::vector<bool>(observations.size()),
                    .is_replaceable = list_replaceable_servers(map, observations)};
  for (const auto& shard : map.shards()) {
    bool is_available = false;
    for (const auto& replica : shard.replicas()) {
      const ServerObservation& observation = observations[replica.server_id()];
      interval.is_fully_synced &= replica.synced();
      is_available |= replica.synced() && !observation.is_lost && !observation.is_undecided;
      if (replica.has_absent_server_id()) interval.is_awaited[replica.absent_server_id()] = true;
    }
    interval.is_shard_unavailable |= !is_available;
  }
  return interval;
}

std::vector<bool> ShareController::list_replaceable_servers(
    const pb::ShardMap& map, std::span<const ServerObservation> observations) const {
  const size_t machine_count = count_machines(map, observations, [](auto) { return true; });
  // See ServerCapacity::stops_job.
  bool has_last_resort = false;
  for (protocol::ServerId server_id = 0; server_id < observations.size(); ++server_id) {
    has_last_resort |= map.servers(server_id).draining() && is_usable(observations[server_id]) &&
                       !servers_[server_id].is_stalled && servers_[server_id].share > 0 &&
                       get_time_without_commits() >= rpc::kNodeTimeout;
  }
  std::vector<bool> is_replaceable;
  for (const pb::ShardMap::Server& server : map.servers()) {
    // machine_count includes the server's own machine, unless it is draining.
    is_replaceable.push_back(machine_count + (server.draining() || has_last_resort ? 1 : 0) >
                             protocol::get_replica_count(map));
  }
  return is_replaceable;
}

void ShareController::record_delays(const Interval& interval) {
  std::vector<std::optional<double>> peak_delays(servers_.size());
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    const ServerObservation& observation = interval.observations[server_id];
    if (observation.is_lost) continue;
    RecentStall& peak_delay = servers_[server_id].peak_delay;
    // A failover delays the first reports of all servers.
    if (!is_in_outage_)
      peak_delay.add_sample(base::to_seconds(observation.delay), interval.duration);
    peak_delays[server_id] = peak_delay.get_seconds();
  }
  const base::Duration min_stall =
      std::max(rpc::kLateHeartbeatDelay,
               base::from_seconds(2 * compute_machine_median(interval.map, peak_delays)));
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    const ServerObservation& observation = interval.observations[server_id];
    Server& server = servers_[server_id];
    if (observation.delay >= rpc::kLateHeartbeatDelay)
      server.late_until = update_time_ + rpc::kMaxTimeoutExtension;
    if (update_time_ >= server.irregular_until) server.stall_count = 0;
    const bool was_stalled = std::exchange(server.is_stalled, observation.delay >= min_stall);
    if (server.is_stalled && !was_stalled) ++server.stall_count;
    if (server.is_stalled) server.irregular_until = update_time_ + rpc::kMaxTimeoutExtension;
    if (!is_usable(observation) || observation.waiting_fraction > 0.5 || server.is_stalled)
      server.unhealthy_time = update_time_;
  }
  are_most_irregular_ =
      2 * count_machines(interval.map, interval.observations,
                         [&](auto id) { return update_time_ < servers_[id].late_until; }) >
      count_machines(interval.map, interval.observations, [](auto) { return true; });
}

// These faults need no trial: the job cannot use the server at all.
void ShareController::record_faults(protocol::ServerId server_id, const Interval& interval) {
  Server& server = servers_[server_id];
  const ServerObservation& observation = interval.observations[server_id];
  const bool is_holder = interval.replica_counts[server_id] > 0;
  const uint64_t incarnation = interval.map.servers(server_id).incarnation();
  if (!server.incarnation) {
    if (!is_holder && server.fault_count == 0) server.share = 0;
    server.is_lost = interval.is_awaited[server_id];  // The previous coordinator has counted that.
  }
  const bool has_restarted =
      std::exchange(server.incarnation, incarnation).value_or(incarnation) != incarnation;
  const bool was_lost = server.is_lost;
  server.is_lost = observation.is_lost || (was_lost && observation.is_undecided);
  const bool has_failed =
      was_lost ? has_restarted && server.is_lost : has_restarted || server.is_lost;
  if (!is_usable(observation) && !is_holder) server.share = 0;
  if (server.is_lost || has_failed) server.healthy_duration = kZero;
  // An outage, such as a power loss of the cluster, is no fault of one server.
  if (has_failed && (is_holder || interval.is_awaited[server_id]) && !is_in_outage_) {
    if (server.fault_count == 0) return add_fault(server, 1);
    return evict_server(server_id, 2, "it has failed again soon after an earlier fault");
  }
  if (server.is_lost || !is_holder || server.share == 0) return;
  if (observation.is_unreachable) {
    evict_server(server_id, 2, "it sends heartbeats, but workers cannot reach it");
  } else if (observation.cannot_copy && interval.is_replaceable[server_id]) {
    evict_server(server_id, kMaxFaultCount, "it cannot copy replicas from other servers");
  }
}

ServerActivity ShareController::take_activity(protocol::ServerId server_id,
                                              const Interval& interval) {
  Server& server = servers_[server_id];
  const ServerObservation& observation = interval.observations[server_id];
  const uint64_t byte_count = observation.transferred_bytes.value_or(0);
  const uint64_t previous_byte_count =
      std::exchange(server.transferred_bytes, observation.transferred_bytes).value_or(byte_count);
  const bool has_rate_fallen =
      scores_.get_recent_rate() * EvictionTrial::kMinGain < scores_.get_normal_rate();
  const bool may_try =
      trial_.has_paid() || (is_intermittent(server) && (server.share < 1 || has_rate_fallen));
  const bool is_copying = !interval.is_fully_synced && server.fault_count == 0;
  return {.is_scored = !server.is_lost && !observation.is_undecided && server.share > 0 &&
                       interval.replica_counts[server_id] > 0 && !interval.is_shard_unavailable,
          .waiting_fraction = observation.waiting_fraction,
          .is_disk_stalled = observation.is_disk_stalled,
          .is_intermittent = is_intermittent(server),
          .transferred_bytes =
              static_cast<double>(byte_count - std::min(previous_byte_count, byte_count)),
          .tolerated_progress = observation.lacks_capacity ? 0
                                : is_copying               ? kToleratedProgressWhileCopying
                                                           : kToleratedProgress,
          .min_cost = may_try && interval.is_fully_synced && interval.is_replaceable[server_id]
                          ? (is_intermittent(server) ? kIntermittentTrialCost : kTrialCost)
                          : 0};
}

void ShareController::add_fault(Server& server, int min_fault_count) const {
  server.fault_count = std::clamp(server.fault_count + 1, min_fault_count, kMaxFaultCount);
  server.fault_time = update_time_;
  server.healthy_duration = kZero;
}

void ShareController::evict_server(protocol::ServerId server_id, int min_fault_count,
                                   std::string_view reason) {
  if (!is_evicted(server_id))
    reductions_.push_back({server_id, /*is_eviction=*/true, std::string(reason)});
  add_fault(servers_[server_id], min_fault_count);
  servers_[server_id].share = 0;
}

// Returns the server's excess over the one that a verdict requires, or 0 unless workers wait for
// it. A server with earlier faults needs less.
double ShareController::get_suspicion(protocol::ServerId server_id) const {
  if (!scores_.is_blamed(server_id)) return 0;
  return std::max(servers_[server_id].fault_count, 1) *
         base::to_seconds(scores_.get_excess(server_id)) /
         base::to_seconds(kMaxExcess * trial_.get_backoff_factor());
}

void ShareController::judge_slowest_server(const Interval& interval) {
  if (trial_.is_settling(update_time_)) return;
  protocol::ServerId slowest_id = 0;
  double max_suspicion = 0;
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    if (!interval.is_replaceable[server_id] || get_suspicion(server_id) <= max_suspicion) continue;
    slowest_id = server_id;
    max_suspicion = get_suspicion(server_id);
  }
  if (max_suspicion < 1) return;
  Server& slowest = servers_[slowest_id];
  const double severity = scores_.get_severity(slowest_id);
  const bool is_severe = severity >= kMinEvictedSeverity;
  if (!is_severe && !interval.is_fully_synced) return scores_.reset_score(slowest_id);
  const bool was_evicted = slowest.fault_count > 1;
  const bool is_eviction = is_severe || ((is_intermittent(slowest) || is_on_probation(slowest)) &&
                                         !interval.observations[slowest_id].lacks_capacity);
  if (is_eviction) {
    const pb::ShardMap::Server& location = interval.map.servers(slowest_id);
    const bool evicts_zone = is_zone_slow(location.zone(), interval);
    std::string reason = is_severe || !is_intermittent(slowest)
                             ? "it is too slow: the job waits for it"
                             : "it is too slow: it stalls intermittently, and workers wait for it";
    if (evicts_zone)
      reason = fmt::format("it is too slow, like most machines of zone {}", location.zone());
    for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
      const pb::ShardMap::Server& other = interval.map.servers(server_id);
      if (evicts_zone ? other.zone() == location.zone()
                      : other.machine() == location.machine() &&
                            get_suspicion(server_id) >= kMinSharedSuspicion) {
        evict_server(server_id, was_evicted ? kMaxFaultCount : kSlowFaultCount, reason);
      }
    }
  } else {
    slowest.share *= 1 - kFirstShare;
    slowest.healthy_duration = -get_probation(kMaxFaultCount);
    reductions_.push_back(
        {slowest_id, /*is_eviction=*/false,
         fmt::format(
             "is slower than the others, and keeps {:.0f}% of an even share of the replicas",
             100 * slowest.share)});
    reset_scores();  // No replica is rebalanced while any has an excess.
  }
  trial_.start((1 - severity) * scores_.get_normal_rate(), is_eviction, update_time_);
}

// Requires that most of its machines are slow or on probation, and that the job can do without it.
bool ShareController::is_zone_slow(const std::string& zone, const Interval& interval) const {
  const auto count_if = [&](const auto& is_counted) {
    return count_machines(interval.map, interval.observations, is_counted);
  };
  const auto is_in_zone = [&](auto id) { return interval.map.servers(id).zone() == zone; };
  const size_t slow_count = count_if([&](auto id) {
    return is_in_zone(id) &&
           (is_on_probation(servers_[id]) || get_suspicion(id) >= kMinSharedSuspicion);
  });
  const size_t remaining_count =
      count_if([&](auto id) { return !is_in_zone(id) && !is_evicted(id); });
  // When most machines look slow, the cause is overload or the network.
  return !zone.empty() && slow_count > 1 && 2 * slow_count > count_if(is_in_zone) &&
         remaining_count >= protocol::get_replica_count(interval.map) &&
         2 * remaining_count >= count_if([](auto) { return true; });
}

void ShareController::restore_share(Server& server, const Interval& interval) const {
  if (server.fault_count > 0 && server.share == 1 &&
      update_time_ - server.fault_time >= 2 * get_probation(std::max(server.fault_count, 3))) {
    --server.fault_count;
    server.fault_time = update_time_;
  }
  if (server.share == 1) return;
  if (server.unhealthy_time == update_time_) {
    // A server that is unhealthy for a tenth of the time makes no progress.
    server.healthy_duration -= std::clamp(server.healthy_duration, kZero, 9 * interval.duration);
    return;
  }
  // Packet loss delays only a few heartbeats.
  if (server.fault_count > 1 && update_time_ < server.irregular_until) return;
  if (server.share == 0 || interval.is_fully_synced) server.healthy_duration += interval.duration;
  if (server.healthy_duration < get_probation(server.fault_count - (server.share > 0 ? 1 : 0)))
    return;
  server.healthy_duration = kZero;
  server.share = std::clamp(2 * server.share, kFirstShare, 1.0);
}

bool ShareController::can_end_probation(const Server& server) const {
  return update_time_ - server.unhealthy_time >= rpc::kNodeTimeout;
}

// Ends the probation of the best servers while fewer machines have a whole share than a shard has
// replicas.
void ShareController::limit_reductions(const Interval& interval) {
  const auto is_reduced = [&](protocol::ServerId server_id) {
    return servers_[server_id].share < 1 && servers_[server_id].fault_count > 0;
  };
  while (count_machines(interval.map, interval.observations, std::not_fn(is_reduced)) <
         protocol::get_replica_count(interval.map)) {
    Server* best = nullptr;
    for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
      if (!is_reduced(server_id) || !can_end_probation(servers_[server_id])) continue;
      if (!best || servers_[server_id].fault_count < best->fault_count) best = &servers_[server_id];
    }
    if (best == nullptr) return;
    best->share = 1;
  }
}

pb::HealthCheckpoint ShareController::make_checkpoint() const {
  pb::HealthCheckpoint checkpoint;
  trial_.fill_checkpoint(checkpoint);
  for (const Server& server : servers_) {
    auto& entry = *checkpoint.add_servers();
    entry.set_missing_share(static_cast<float>(1 - server.share));
    entry.set_fault_count(server.fault_count);
    entry.set_healthy_ms(
        static_cast<int32_t>(server.healthy_duration / std::chrono::milliseconds(1)));
  }
  scores_.fill_checkpoint(checkpoint);
  return checkpoint;
}

}  // namespace spotps::coordinator

#include "coordinator/cluster/share_controller.h"

#include <fmt/format.h>

#include <set>

#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr base::Duration kZero{};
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
// A trial must raise the rate by this factor.
constexpr double kMinTrialGain = 1 + kFirstShare / 2;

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

// When most machines look faulty, the cause is overload or the network, and moving replicas would
// add to it.
bool are_enough_machines(const pb::ShardMap& map, size_t count, size_t total_count) {
  return count >= protocol::get_replica_count(map) && 2 * count >= total_count;
}

}  // namespace

ShareController::ShareController(uint64_t committed_unit_count,
                                 const pb::HealthCheckpoint& checkpoint, base::TimePoint now)
    : scores_(checkpoint),
      update_time_(now),
      commit_time_(now),
      committed_unit_count_(committed_unit_count),
      rate_before_trial_(checkpoint.rate_before_trial()) {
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
  std::vector<ServerActivity> activities;
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    record_observation(servers_[server_id], observations[server_id],
                       map.servers(server_id).incarnation(), interval.replica_counts[server_id] > 0,
                       interval);
    activities.push_back(take_activity(server_id, observations[server_id], interval));
  }
  scores_.update(map, activities, unit_count, interval.duration);
  if (scores_.get_normal_rate() > rate_before_trial_ * kMinTrialGain) rate_before_trial_ = 0;

  std::vector<Reduction> reductions;
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    Server& server = servers_[server_id];
    if (server.is_lost || interval.replica_counts[server_id] == 0 || server.share == 0) {
      scores_.reset_score(server_id);
    } else if (auto description = reduce_share(server_id, observations[server_id], interval)) {
      reductions.push_back({server_id, *std::move(description)});
    }
    if (!server.is_lost) restore_share(server, interval);
  }
  limit_reductions(map, observations);
  return reductions;
}

void ShareController::reset_scores() {
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id)
    scores_.reset_score(server_id);
}

ShareController::Interval ShareController::make_interval(
    const pb::ShardMap& map, std::span<const ServerObservation> observations, base::TimePoint now) {
  Interval interval{.duration = now - std::exchange(update_time_, now),
                    .replica_counts = protocol::count_replicas(map)};
  for (const auto& shard : map.shards()) {
    bool is_available = false;
    for (const auto& replica : shard.replicas()) {
      interval.is_fully_synced &= replica.synced();
      is_available |= !observations[replica.server_id()].is_lost;
    }
    interval.is_shard_unavailable |= !is_available;
  }
  const size_t machine_count = count_machines(map, observations, [](auto) { return true; });
  interval.is_replaceable = list_replaceable_servers(map, observations);
  const auto was_unpunctual = [&](auto id) { return now < servers_[id].irregular_until; };
  are_most_irregular_ = 2 * count_machines(map, observations, was_unpunctual) > machine_count;
  // This coordinator's link is then the likely cause. It delays the log, and with it healthy
  // servers, so at most one fault is assumed: that of its own machine.
  interval.is_fault_explained =
      are_most_irregular_ &&
      count_machines(map, observations, [this](auto id) { return is_evicted(id); }) > 0;
  return interval;
}

std::vector<bool> ShareController::list_replaceable_servers(
    const pb::ShardMap& map, std::span<const ServerObservation> observations) const {
  const size_t machine_count = count_machines(map, observations, [](auto) { return true; });
  // See ServerCapacity::stops_job.
  bool has_last_resort = false;
  for (protocol::ServerId server_id = 0; server_id < observations.size(); ++server_id) {
    has_last_resort |= map.servers(server_id).draining() && is_usable(observations[server_id]) &&
                       observations[server_id].is_punctual && servers_[server_id].share > 0 &&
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

void ShareController::record_observation(Server& server, const ServerObservation& observation,
                                         uint64_t incarnation, bool is_holder,
                                         const Interval& interval) const {
  if (!server.incarnation && !is_holder && server.fault_count == 0) server.share = 0;
  const bool has_failed =
      !server.is_lost &&
      (observation.is_lost || incarnation != server.incarnation.value_or(incarnation));
  if (has_failed && is_holder && !interval.is_shard_unavailable) add_fault(server, 1);
  server.is_lost = observation.is_lost;
  server.incarnation = incarnation;
  if (!is_usable(observation) && !is_holder) server.share = 0;
  if (server.is_lost || has_failed) server.healthy_duration = kZero;
  if (!is_usable(observation) || observation.waiting_fraction > 0.5 || !observation.is_punctual)
    server.unhealthy_time = update_time_;
  if (update_time_ >= server.irregular_until) server.stall_count = 0;
  if (std::exchange(server.is_punctual, observation.is_punctual) && !observation.is_punctual)
    ++server.stall_count;
  if (!observation.is_punctual) server.irregular_until = update_time_ + rpc::kMaxTimeoutExtension;
}

ServerActivity ShareController::take_activity(protocol::ServerId server_id,
                                              const ServerObservation& observation,
                                              const Interval& interval) {
  Server& server = servers_[server_id];
  const uint64_t byte_count = observation.transferred_bytes.value_or(0);
  const uint64_t previous_byte_count =
      std::exchange(server.transferred_bytes, observation.transferred_bytes).value_or(byte_count);
  const bool may_try =
      rate_before_trial_ == 0 ||
      (is_intermittent(server) &&
       (server.share < 1 || scores_.get_recent_rate() * kMinTrialGain < scores_.get_normal_rate()));
  const bool is_excused = !interval.is_fully_synced && server.fault_count == 0;
  return {.is_scored = !server.is_lost && !observation.is_undecided && server.share > 0 &&
                       interval.replica_counts[server_id] > 0 && !interval.is_shard_unavailable,
          .waiting_fraction = observation.waiting_fraction,
          .is_disk_stalled = observation.is_disk_stalled,
          .transferred_bytes =
              static_cast<double>(byte_count - std::min(previous_byte_count, byte_count)),
          .tolerated_progress = observation.lacks_capacity ? 0
                                : is_excused               ? kToleratedProgressWhileCopying
                                                           : kToleratedProgress,
          .min_cost = may_try && interval.is_fully_synced && interval.is_replaceable[server_id]
                          ? (is_intermittent(server) ? kIntermittentTrialCost : kTrialCost)
                          : 0};
}

void ShareController::add_fault(Server& server, int min_fault_count) const {
  server.fault_count = std::clamp(server.fault_count + 1, min_fault_count, kMaxFaultCount);
  server.fault_time = update_time_;
  server.healthy_duration = kZero;
  if (server.fault_count > 1) server.share = 0;
}

std::optional<std::string> ShareController::reduce_share(protocol::ServerId server_id,
                                                         const ServerObservation& observation,
                                                         const Interval& interval) {
  Server& server = servers_[server_id];
  if (observation.is_unreachable) {
    add_fault(server, 2);
    return "is evicted: it sends heartbeats, but workers cannot reach it";
  }
  if (!interval.is_replaceable[server_id]) return std::nullopt;
  if (observation.cannot_copy) {
    add_fault(server, kMaxFaultCount);
    return "is evicted: it cannot copy replicas from other servers";
  }
  // A server with earlier faults has less credit.
  if (interval.is_fault_explained || !scores_.is_blamed(server_id) ||
      scores_.get_excess(server_id) < kMaxExcess / std::max(server.fault_count, 1)) {
    return std::nullopt;
  }
  const bool is_severe = scores_.get_severity(server_id) >= kMinEvictedSeverity;
  scores_.reset_score(server_id);
  if (!is_severe && !interval.is_fully_synced) return std::nullopt;
  if (!is_severe) rate_before_trial_ = scores_.get_normal_rate();
  if (is_severe || (is_intermittent(server) && !observation.lacks_capacity)) {
    // A fault that outlasts a probation shows only under load, and each retry costs the job time.
    // It costs seconds if the load also delays this coordinator's messages.
    const bool is_returning = server.fault_count > (server.share < 1 ? 0 : 1);
    add_fault(server, is_returning || are_most_irregular_ ? kMaxFaultCount : 2);
    return is_severe ? "is evicted: it sends heartbeats, but the job waits for it"
                     : "is evicted: it stalls intermittently, and workers wait for it";
  }
  server.share *= 1 - kFirstShare;
  server.healthy_duration = -get_probation(kMaxFaultCount);
  return fmt::format(
      "is slower than the others, and keeps {:.0f}% of an even share of the replicas",
      100 * server.share);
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

// Ends the probation of the best servers while too few machines have a whole share.
void ShareController::limit_reductions(const pb::ShardMap& map,
                                       std::span<const ServerObservation> observations) {
  const auto is_reduced = [&](protocol::ServerId server_id) {
    return servers_[server_id].share < 1 && servers_[server_id].fault_count > 0;
  };
  while (!are_enough_machines(map, count_machines(map, observations, std::not_fn(is_reduced)),
                              count_machines(map, observations, [](auto) { return true; }))) {
    Server* best = nullptr;
    for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
      if (!is_reduced(server_id) ||
          update_time_ - servers_[server_id].unhealthy_time < rpc::kNodeTimeout)
        continue;
      if (!best || servers_[server_id].fault_count < best->fault_count) best = &servers_[server_id];
    }
    if (best == nullptr) return;
    best->share = 1;
  }
}

pb::HealthCheckpoint ShareController::make_checkpoint() const {
  pb::HealthCheckpoint checkpoint;
  checkpoint.set_rate_before_trial(static_cast<float>(rate_before_trial_));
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

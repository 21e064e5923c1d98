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
// An outlier is charged for the time that the job loses against this fraction of its normal rate.
constexpr double kToleratedRate = 0.8;
// The same while replicas are copied, which slows healthy servers.
constexpr double kToleratedRateWhileCopying = 0.25;
// A trial must raise the rate by this factor.
constexpr double kMinTrialGain = 1 + kFirstShare / 2;
// Of the time for which a server delays workers.
constexpr double kToleratedStallFraction = 0.01;
// The checkpoints of healthy servers stall their WALs for times that differ by up to this factor.
constexpr int kMaxCommonStallRatio = 2;
// A disk whose stall is common may be hung all the same, so it only gets a longer timeout.
constexpr double kCommonStallWeight =
    1.0 * rpc::kNodeTimeout / (rpc::kNodeTimeout + rpc::kMaxTimeoutExtension);

// 1, 4, 16 and 64 times the node timeout.
base::Duration get_probation(int fault_count) {
  return rpc::kNodeTimeout * (1 << 2 * std::max(fault_count - 1, 0));
}

template <typename Predicate>
size_t count_machines(const pb::ShardMap& map, std::span<const ServerObservation> observations,
                      Predicate is_counted) {
  std::set<std::string_view> machines;
  for (protocol::ServerId server_id = 0; server_id < observations.size(); ++server_id) {
    if (!observations[server_id].is_lost && !map.servers(server_id).draining() &&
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

std::vector<ShareController::Reduction> ShareController::update(
    const pb::ShardMap& map, std::span<const ServerObservation> observations,
    uint64_t committed_unit_count, base::TimePoint now) {
  const Interval interval = make_interval(map, observations, committed_unit_count, now);
  if (interval.unit_count > 0) commit_time_ = now;
  const bool is_first_update = servers_.empty();
  record_disk_stalls(observations);
  std::vector<Reduction> reductions;
  for (protocol::ServerId server_id = 0; server_id < observations.size(); ++server_id) {
    const ServerObservation& observation = observations[server_id];
    const uint64_t incarnation = map.servers(server_id).incarnation();
    const bool is_holder = interval.replica_counts[server_id] > 0;
    if (server_id == servers_.size()) {
      servers_.push_back(
          {.share = is_holder ? 1.0 : 0.0, .incarnation = incarnation, .unhealthy_time = now});
      // The previous coordinator may have had a reason to give it no replicas.
      if (is_first_update && !is_holder) {
        add_fault(servers_.back(), 1);
        servers_.back().healthy_duration = -get_probation(2);
      }
    }
    Server& server = servers_[server_id];
    const bool has_failed =
        !server.is_lost && (observation.is_lost || incarnation != server.incarnation);
    if (has_failed && is_holder && !interval.is_shard_unavailable) add_fault(server, 1);
    server.is_lost = observation.is_lost;
    server.incarnation = incarnation;
    if (server.is_lost && !is_holder) server.share = 0;
    if (server.is_lost || has_failed) server.healthy_duration = kZero;
    if (server.is_lost || !is_holder || server.share == 0) {
      server.lost_job_time = server.bottleneck_duration = kZero;
      server.delay_duration = server.stall_duration = kZero;
    } else if (observation.cannot_copy && interval.has_spare_machine) {
      add_fault(server, kMaxFaultCount);
      reductions.push_back({server_id, "is evicted: it cannot copy replicas from other servers"});
    } else if (auto description =
                   reduce_share(server, observation, interval,
                                compute_blame_weight(map, observations, server_id))) {
      reductions.push_back({server_id, *std::move(description)});
    }
    if (server.is_lost || observation.is_blocking || !observation.is_punctual)
      server.unhealthy_time = now;
    if (!observation.is_punctual) server.irregular_until = now + rpc::kMaxTimeoutExtension;
    if (!server.is_lost) restore_share(server, interval);
  }
  limit_reductions(map, observations);
  update_normal_rate(interval);
  return reductions;
}

ShareController::Interval ShareController::make_interval(
    const pb::ShardMap& map, std::span<const ServerObservation> observations,
    uint64_t committed_unit_count, base::TimePoint now) {
  Interval interval{
      .duration = now - std::exchange(update_time_, now),
      .unit_count = static_cast<double>(committed_unit_count -
                                        std::exchange(committed_unit_count_, committed_unit_count)),
      .replica_counts = std::vector<int>(observations.size())};
  for (const auto& shard : map.shards()) {
    bool is_available = false;
    for (const auto& replica : shard.replicas()) {
      ++interval.replica_counts[replica.server_id()];
      interval.is_fully_synced &= replica.synced();
      is_available |= !observations[replica.server_id()].is_lost;
    }
    interval.is_shard_unavailable |= !is_available;
  }
  const size_t machine_count = count_machines(map, observations, [](auto) { return true; });
  interval.has_spare_machine = machine_count > protocol::get_replica_count(map);
  const auto can_take_replicas = [&](auto is_counted) {
    return !interval.is_shard_unavailable &&
           are_enough_machines(map, count_machines(map, observations, is_counted), machine_count);
  };
  // If most machines' heartbeats are irregular, this coordinator's link is the likely cause. It
  // delays the log, and with it healthy servers, so at most one fault is assumed: that of its own
  // machine.
  const auto is_irregular = [&](auto id) {
    return id < servers_.size() && now < servers_[id].irregular_until;
  };
  are_most_irregular_ = 2 * count_machines(map, observations, is_irregular) > machine_count;
  const bool has_evicted_machine =
      count_machines(map, observations, [this](auto id) { return is_evicted(id); }) > 0;
  interval.has_outliers_only =
      !(are_most_irregular_ && has_evicted_machine) &&
      can_take_replicas([&](auto id) { return !observations[id].is_blocking; });
  interval.has_enough_healthy_machines = can_take_replicas(
      [&](auto id) { return observations[id].is_punctual && !observations[id].is_delaying; });
  return interval;
}

void ShareController::record_disk_stalls(std::span<const ServerObservation> observations) {
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    Server& server = servers_[server_id];
    if (observations[server_id].disk_stall >= rpc::kLateHeartbeatDelay) {
      server.disk_stall_time = update_time_;
      server.max_disk_stall = std::max(server.max_disk_stall, observations[server_id].disk_stall);
    } else if (update_time_ - server.disk_stall_time >= rpc::kReassignmentDeadline) {
      server.max_disk_stall = kZero;
    }
  }
}

// Returns the fraction of the job's lost time that the server is charged with. All servers start
// their periodic checkpoints together, and the job waits for the last to finish.
double ShareController::compute_blame_weight(const pb::ShardMap& map,
                                             std::span<const ServerObservation> observations,
                                             protocol::ServerId server_id) const {
  if (observations[server_id].lacks_capacity) return 0;
  const Server& server = servers_[server_id];
  // Workers' reports lag behind the end of a stall.
  if (server.max_disk_stall == kZero || update_time_ - server.disk_stall_time >= rpc::kNodeTimeout)
    return 1;
  const size_t machine_count = count_machines(map, observations, [](auto) { return true; });
  const base::Duration min_equal_stall =
      std::max(observations[server_id].disk_stall - rpc::kNodeTimeout, rpc::kLateHeartbeatDelay);
  const auto has_equal_stall = [&](auto id) {
    return observations[id].disk_stall >= min_equal_stall;
  };
  if (2 * count_machines(map, observations, has_equal_stall) > machine_count) return 0;
  const auto had_similar_stall = [&](auto id) {
    return id < servers_.size() &&
           kMaxCommonStallRatio * servers_[id].max_disk_stall >= server.max_disk_stall;
  };
  return 2 * count_machines(map, observations, had_similar_stall) > machine_count
             ? kCommonStallWeight
             : 1;
}

void ShareController::add_fault(Server& server, int min_fault_count) const {
  server.fault_count = std::clamp(server.fault_count + 1, min_fault_count, kMaxFaultCount);
  server.fault_time = update_time_;
  server.healthy_duration = kZero;
  if (server.fault_count > 1) server.share = 0;
}

// A queue at a saturated server delays workers too, but leaves no gaps between its heartbeats.
bool ShareController::detect_intermittent_fault(Server& server,
                                                const ServerObservation& observation,
                                                const Interval& interval,
                                                double blame_weight) const {
  const bool is_comparable = interval.is_fully_synced && interval.has_enough_healthy_machines;
  const bool is_delaying = is_comparable && observation.is_delaying && !observation.lacks_capacity;
  server.delay_duration =
      std::max(kZero, server.delay_duration + (is_delaying ? 1 : -1) * interval.duration);
  if (is_comparable && !observation.is_punctual && blame_weight == 1)
    server.stall_duration += interval.duration;
  server.missing_unit_count +=
      normal_rate_ / kMinTrialGain * base::to_seconds(interval.duration) - interval.unit_count;
  if (server.delay_duration == kZero) {
    server.stall_duration = kZero;
    server.missing_unit_count = 0;
  }
  return is_delaying && (rate_before_trial_eviction_ == 0 || server.missing_unit_count > 0) &&
         server.delay_duration >= rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval) &&
         server.stall_duration >=
             base::scale_duration(server.delay_duration, kToleratedStallFraction);
}

std::optional<std::string> ShareController::reduce_share(Server& server,
                                                         const ServerObservation& observation,
                                                         const Interval& interval,
                                                         double blame_weight) {
  const bool is_outlier = observation.is_blocking && interval.has_outliers_only;
  // Workers notice an intermittent fault only for a part of the time that it costs.
  if (is_outlier) server.blame_end_time = update_time_ + rpc::kWorkerHeartbeatInterval;
  const bool is_blamed = update_time_ < server.blame_end_time;
  const bool is_excused = !interval.is_fully_synced && server.fault_count == 0;
  const double tolerated_rate =
      normal_rate_ * (is_excused ? kToleratedRateWhileCopying : kToleratedRate);
  // A server that was slow from the job's start has kept normal_rate_ low, so the credit is
  // bounded.
  const double useful_seconds = std::min(interval.unit_count / std::max(tolerated_rate, 1e-9),
                                         2 * base::to_seconds(interval.duration));
  base::Duration lost_time = interval.duration - base::from_seconds(useful_seconds);
  if (lost_time > kZero) lost_time = base::scale_duration(lost_time, blame_weight);
  server.lost_job_time =
      std::max(kZero, server.lost_job_time +
                          (is_blamed ? lost_time : std::min(lost_time, -interval.duration / 10)));
  server.bottleneck_duration =
      std::max(kZero, server.bottleneck_duration + (is_outlier ? 1 : -1) * interval.duration);

  // A server with earlier faults has less credit.
  if (server.lost_job_time >= rpc::kNodeTimeout / std::max(server.fault_count, 1)) {
    // A fault that outlasts a probation shows only under load, and each retry costs the job time.
    // It costs seconds if the load also delays this coordinator's messages.
    const bool is_returning = server.fault_count > 0 && server.share < 1;
    add_fault(server, is_returning || are_most_irregular_ ? kMaxFaultCount : 2);
    return "is evicted: it sends heartbeats, but the job waits for it";
  }
  // normal_rate_ may include this fault's cost, and a smaller share would not lower that cost.
  if (detect_intermittent_fault(server, observation, interval, blame_weight)) {
    rate_before_trial_eviction_ = get_unbiased_rate();
    add_fault(server, 2);
    return "is evicted: it stalls intermittently, and workers wait for it";
  }
  if (server.bottleneck_duration < rpc::kReassignmentDeadline / 2) return std::nullopt;
  server.bottleneck_duration = kZero;
  if (!interval.is_fully_synced || rate_before_trial_ != 0) return std::nullopt;
  rate_before_trial_ = get_unbiased_rate();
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

base::Duration ShareController::get_lost_time() const {
  base::Duration lost_time{};
  for (const Server& server : servers_) lost_time += server.lost_job_time;
  return lost_time;
}

void ShareController::update_normal_rate(const Interval& interval) {
  const double averaging_seconds =
      base::to_seconds(rpc::kReassignmentDeadline) * (get_lost_time() > kZero ? 5 : 0.5);
  const double seconds = base::to_seconds(interval.duration);
  normal_rate_ += (interval.unit_count - normal_rate_ * seconds) / (averaging_seconds + seconds);
  if (normal_rate_ > 0)
    normal_rate_weight_ += (1 - normal_rate_weight_) * seconds / (averaging_seconds + seconds);
  for (double* previous_rate : {&rate_before_trial_, &rate_before_trial_eviction_}) {
    if (get_unbiased_rate() > *previous_rate * kMinTrialGain) *previous_rate = 0;
  }
}

}  // namespace spotps::coordinator
